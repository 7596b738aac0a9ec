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
	events := make([]xdr.ContractEvent, len(t.contractEvents))
	for index, encoded := range t.contractEvents {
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
		switch classifyTransfer(asset, newContractAddress(first.Address), newContractAddress(second.Address)) {
		case EventMint:
			body.Topics = []xdr.ScVal{newSymbol(EventMint), second, body.Topics[3]}
		case EventBurn:
			body.Topics = []xdr.ScVal{newSymbol(EventBurn), first, body.Topics[3]}
		}
	}
}

// addContractMovement reads an event of an asset contract. Before protocol 23, a
// mint and a clawback name the administrator before the holder.
func (c *operationContext) addContractMovement(event *xdr.ContractEvent) {
	asset, isAssetEvent := getEventAsset(event, c.networkID)
	if !isAssetEvent {
		return
	}
	topics, data := event.Body.V0.Topics, event.Body.V0.Data
	holder, issuer := newContractAddress(topics[len(topics)-2].Address), Address{}
	if asset.IsIssued() {
		issuer = NewAccountAddress(asset.GetKey())
	}
	if entries, isMap := data.GetMap(); isMap && entries != nil {
		for _, entry := range *entries {
			if name, _ := entry.Key.GetSym(); name == "amount" {
				data = entry.Val
			} else if name == "to_muxed_id" && entry.Val.U64 != nil {
				holder.MuxedID, holder.IsMuxed = uint64(*entry.Val.U64), true
			}
		}
	}
	if data.I128 == nil {
		return
	}
	var added *Movement
	switch amount := xdr.Int64(data.I128.Lo); *topics[0].Sym {
	case EventTransfer:
		added = c.addTransfer(TypeContractTransfer, asset, newContractAddress(topics[1].Address), holder, amount)
	case EventMint:
		added = c.addTransfer(TypeContractMint, asset, issuer, holder, amount)
	case EventBurn:
		added = c.addTransfer(TypeContractBurn, asset, holder, issuer, amount)
	case EventClawback:
		added = c.addTransfer(TypeContractClawback, asset, holder, issuer, amount)
		added.Event = EventClawback
	default:
		return
	}
	if data.I128.Hi != 0 || data.I128.Lo > math.MaxInt64 {
		added.Amount, added.LargeAmount = 0, data.I128
	}
}
