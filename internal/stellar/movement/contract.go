package movement

import (
	"fmt"
	"math"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

func (t *Transaction) decodeContractEvents() ([]xdr.ContractEvent, error) {
	return decodeEvents(t.contractEvents)
}

func decodeEvents(views []xdr.ContractEventView) ([]xdr.ContractEvent, error) {
	events := make([]xdr.ContractEvent, len(views))
	for index, encoded := range views {
		if err := events[index].UnmarshalBinary(encoded); err != nil {
			return nil, fmt.Errorf("decode contract event %d: %w", index, err)
		}
	}
	return events, nil
}

func (c *operationContext) addContractMovements() error {
	events, err := c.decodeContractEvents()
	for index := range events {
		c.addContractMovement(&events[index])
	}
	return err
}

// getEventAsset returns the asset in the last topic of event, if that asset's own
// contract emitted it. Any other contract can emit the same topics.
func getEventAsset(event *xdr.ContractEvent, networkID chain.Hash) (ledgerview.Asset, bool) {
	topics := event.Body.V0.Topics
	if event.ContractId == nil || len(topics) < 3 || topics[0].Sym == nil || topics[len(topics)-1].Str == nil {
		return "", false
	}
	asset, err := ledgerview.ParseAsset(string(*topics[len(topics)-1].Str))
	return asset, err == nil && asset.ComputeContractID(networkID) == chain.Hash(*event.ContractId)
}

// unifyAssetEvent gives an asset contract's event from before protocol 23 the form of CAP-67, which
// names no administrator, and in which a transfer from or to the issuer is a mint or a burn.
// An event that has that form is unchanged, so no protocol version is needed.
func (t *Transaction) unifyAssetEvent(event *xdr.ContractEvent) {
	body := event.Body.V0
	if len(body.Topics) != 4 {
		return
	}
	asset, isAssetEvent := getEventAsset(event, t.networkID)
	if !isAssetEvent {
		return
	}
	switch name, first, second := *body.Topics[0].Sym, body.Topics[1], body.Topics[2]; name {
	case EventMint, EventClawback, eventSetAuthorized:
		body.Topics = slices.Delete(body.Topics, 1, 2)
	case EventTransfer:
		switch classifyTransfer(asset, newEventAddress(first.Address), newEventAddress(second.Address)) {
		case EventMint:
			body.Topics = []xdr.ScVal{newSymbol(EventMint), second, body.Topics[3]}
		case EventBurn:
			body.Topics = []xdr.ScVal{newSymbol(EventBurn), first, body.Topics[3]}
		}
	}
}

// GetField returns the value of the symbol name in a map, or the zero ScVal.
func GetField(structure xdr.ScVal, name xdr.ScSymbol) xdr.ScVal {
	if entries, _ := structure.GetMap(); entries != nil {
		for _, entry := range *entries {
			if key, _ := entry.Key.GetSym(); key == name {
				return entry.Val
			}
		}
	}
	return xdr.ScVal{}
}

// muxedIDField is the key of the recipient's muxed ID or memo in the data of an event.
const muxedIDField = "to_muxed_id"

// parseEventData reads the data of a transfer, mint, burn or clawback: an amount, or a map with one. Either result may be nil.
func parseEventData(data xdr.ScVal) (amount *xdr.Int128Parts, muxedID *xdr.Uint64) {
	if data.I128 != nil {
		return data.I128, nil
	}
	return GetField(data, "amount").I128, GetField(data, muxedIDField).U64
}

// findBurnRecipient returns issuer, with the muxed ID that the operation has passed to the function transfer of assetContract.
// That contract emits a transfer to its issuer as a burn, without the ID. The ID of a nested call stays unknown: its
// arguments are at most in an authorization entry, and whoever submits a transaction can add entries that no call uses.
func (c *operationContext) findBurnRecipient(assetContract xdr.ContractId, issuer Address) Address {
	operation := c.Envelope.Operations()[c.index].Body.InvokeHostFunctionOp
	if operation == nil || operation.HostFunction.InvokeContract == nil { // VisitSummaries decodes no call.
		return issuer
	}
	call := operation.HostFunction.InvokeContract
	isTransfer := call.FunctionName == EventTransfer && len(call.Args) == 3
	if !isTransfer || newEventAddress(&call.ContractAddress) != NewContractAddress(assetContract) {
		return issuer
	}
	if recipient := newEventAddress(call.Args[1].Address); recipient.Unmux() == issuer {
		return recipient
	}
	return issuer
}

// addContractMovement reads an event of an asset contract. Before protocol 23, a
// mint and a clawback name the administrator before the holder.
func (c *operationContext) addContractMovement(event *xdr.ContractEvent) {
	asset, isAssetEvent := getEventAsset(event, c.networkID)
	if !isAssetEvent {
		return
	}
	topics := event.Body.V0.Topics
	exactAmount, muxedID := parseEventData(event.Body.V0.Data)
	holder, issuer := newEventAddress(topics[len(topics)-2].Address).setMuxedID(muxedID), Address{}
	if asset.IsIssued() {
		issuer = NewAccountAddress(asset.GetKey())
	}
	if exactAmount == nil {
		return
	}
	var added *Movement
	switch amount := xdr.Int64(exactAmount.Lo); *topics[0].Sym {
	case EventTransfer:
		added = c.addTransfer(TypeContractTransfer, asset, newEventAddress(topics[1].Address), holder, amount)
	case EventMint:
		added = c.addTransfer(TypeContractMint, asset, issuer, holder, amount)
	case EventBurn:
		added = c.addTransfer(TypeContractBurn, asset, holder, c.findBurnRecipient(*event.ContractId, issuer), amount)
	case EventClawback:
		added = c.addTransfer(TypeContractClawback, asset, holder, issuer, amount)
		added.Event = EventClawback
	default:
		return
	}
	if exactAmount.Hi != 0 || exactAmount.Lo > math.MaxInt64 {
		added.Amount, added.LargeAmount = 0, exactAmount
	}
}
