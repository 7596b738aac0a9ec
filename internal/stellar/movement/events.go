package movement

import (
	"slices"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
)

const (
	// versionWithoutStaleAccounts is the first protocol in which operations neither create nor destroy lumens.
	versionWithoutStaleAccounts = 8
)

// Events is the events of one transaction, as stellar-core emits them with classic events enabled.
type Events struct {
	// Transaction holds the fee and its refund.
	Transaction []xdr.TransactionEvent
	// Operations has one element for each operation of a successful transaction: the events of
	// a contract call, or those of a classic operation. Events of assets have the form of CAP-67 at every protocol.
	Operations [][]xdr.ContractEvent
}

// ListEvents returns the events of a transaction with meta. protocolVersion is that before its ledger's upgrades.
func (t *Transaction) ListEvents(protocolVersion uint32) (events Events, err error) {
	operations := t.Envelope.Operations()
	if t.Result.Successful() {
		events.Operations = make([][]xdr.ContractEvent, len(operations))
	}
	for index := range t.Movements {
		switch current := &t.Movements[index]; {
		case current.Event == EventFee:
			events.Transaction = append(events.Transaction, t.newFeeEvent(current))
		case current.Event != "" && operations[current.OperationIndex].Body.Type != xdr.OperationTypeInvokeHostFunction:
			events.Operations[current.OperationIndex] = append(events.Operations[current.OperationIndex], t.newTokenEvent(current))
		}
	}
	for index := range events.Operations {
		switch listed := &events.Operations[index]; operations[index].Body.Type {
		case xdr.OperationTypeInvokeHostFunction:
			*listed, err = t.decodeContractEvents()
			for eventIndex := range *listed {
				t.unifyAssetEvent(&(*listed)[eventIndex])
			}
		case xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags:
			*listed, err = t.appendAuthorizationEvent(*listed, index)
		case xdr.OperationTypeInflation:
		default:
			if protocolVersion < versionWithoutStaleAccounts {
				*listed = t.addLumenDifference(*listed, index)
			}
		}
		if err != nil {
			return Events{}, err
		}
	}
	return events, nil
}

func newSymbol(name string) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvSymbol, Sym: new(xdr.ScSymbol(name))}
}

func newString(text string) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvString, Str: new(xdr.ScString(text))}
}

func newAmount(amount int64) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvI128, I128: &xdr.Int128Parts{Hi: xdr.Int64(amount >> 63), Lo: xdr.Uint64(amount)}}
}

func (t *Transaction) newEvent(asset ledgerview.Asset, data xdr.ScVal, topics ...xdr.ScVal) xdr.ContractEvent {
	return xdr.ContractEvent{
		ContractId: new(xdr.ContractId(asset.ComputeContractID(t.networkID))), Type: xdr.ContractEventTypeContract,
		Body: xdr.ContractEventBody{V0: &xdr.ContractEventV0{Topics: topics, Data: data}},
	}
}

func (t *Transaction) newFeeEvent(fee *Movement) xdr.TransactionEvent {
	stage, payer, amount := xdr.TransactionEventStageTransactionEventStageAfterAllTxs, fee.To, -fee.Amount
	switch fee.Stage {
	case ledgerview.StageFee:
		stage, payer, amount = xdr.TransactionEventStageTransactionEventStageBeforeAllTxs, fee.From, fee.Amount
	case ledgerview.StageAfterOperations:
		stage = xdr.TransactionEventStageTransactionEventStageAfterTx
	}
	return xdr.TransactionEvent{Stage: stage, Event: t.newEvent(fee.Asset, newAmount(amount), newSymbol(EventFee), payer.encodeTopic())}
}

func (t *Transaction) newTokenEvent(current *Movement) xdr.ContractEvent {
	topics, data := []xdr.ScVal{newSymbol(current.Event)}, newAmount(current.Amount)
	if current.Event != EventMint {
		topics = append(topics, current.From.encodeTopic())
	}
	if current.Event == EventTransfer || current.Event == EventMint {
		topics = append(topics, current.To.encodeTopic())
		if muxedID, isPresent := t.getRecipientID(current); isPresent {
			data = xdr.ScVal{Type: xdr.ScValTypeScvMap, Map: new(&xdr.ScMap{{Key: newSymbol("amount"), Val: data}, {Key: newSymbol("to_muxed_id"), Val: muxedID}})}
		}
	}
	return t.newEvent(current.Asset, data, append(topics, newString(current.Asset.FormatCanonical()))...)
}

// getRecipientID returns an event's to_muxed_id: the recipient's muxed ID, or else the memo.
func (t *Transaction) getRecipientID(current *Movement) (xdr.ScVal, bool) {
	switch memo := t.Envelope.Memo(); {
	case current.Type == TypeTrade || current.Type == TypeInflation || current.Type == "" || current.To.Kind != strkey.VersionByteAccountID:
	case current.To.IsMuxed:
		return xdr.ScVal{Type: xdr.ScValTypeScvU64, U64: new(xdr.Uint64(current.To.MuxedID))}, true
	case memo.Id != nil:
		return xdr.ScVal{Type: xdr.ScValTypeScvU64, U64: memo.Id}, true
	case memo.Text != nil:
		return newString(*memo.Text), true
	case memo.Hash != nil:
		return xdr.ScVal{Type: xdr.ScValTypeScvBytes, Bytes: new(xdr.ScBytes(memo.Hash[:]))}, true
	case memo.RetHash != nil:
		return xdr.ScVal{Type: xdr.ScValTypeScvBytes, Bytes: new(xdr.ScBytes(memo.RetHash[:]))}, true
	}
	return xdr.ScVal{}, false
}

// GetAuthorizationTarget returns the trust line of the AllowTrust or SetTrustLineFlags operation with operationIndex.
func (t *Transaction) GetAuthorizationTarget(operationIndex int) (trustor Address, asset ledgerview.Asset) {
	body := &t.Envelope.Operations()[operationIndex].Body
	if body.AllowTrustOp != nil {
		return NewAccountAddress(*body.AllowTrustOp.Trustor.Ed25519), ledgerview.NewIssuedAsset(body.AllowTrustOp.Asset, t.GetOperationSource(operationIndex).Key)
	}
	return NewAccountAddress(*body.SetTrustLineFlagsOp.Trustor.Ed25519), ledgerview.NewAsset(body.SetTrustLineFlagsOp.Asset)
}

// appendAuthorizationEvent appends set_authorized with the new flag of the operation's trust line.
func (t *Transaction) appendAuthorizationEvent(events []xdr.ContractEvent, operationIndex int) ([]xdr.ContractEvent, error) {
	trustor, asset := t.GetAuthorizationTarget(operationIndex)
	key := ledgerview.EncodeBalanceKey(trustor.Key, asset)
	for change := range t.ListChanges(operationIndex, xdr.LedgerEntryTypeTrustline) {
		if !slices.Equal(change.Key, key) {
			continue
		}
		var entry xdr.LedgerEntry
		if err := entry.UnmarshalBinary(change.After); err != nil {
			return nil, err
		}
		data := xdr.ScVal{Type: xdr.ScValTypeScvBool, B: new(xdr.TrustLineFlags(entry.Data.TrustLine.Flags).IsAuthorized())}
		events = append(events, t.newEvent(asset, data, newSymbol(eventSetAuthorized), trustor.encodeTopic(), newString(asset.FormatCanonical())))
	}
	return events, nil
}

// addLumenDifference adds a mint or a burn for the lumens that an operation created or destroyed.
func (t *Transaction) addLumenDifference(events []xdr.ContractEvent, operationIndex int) []xdr.ContractEvent {
	var difference int64
	for change := range t.ListChanges(operationIndex, xdr.LedgerEntryTypeAccount) {
		if !change.HasPreviousState() {
			return events
		}
		difference += getBalanceDelta(change)
	}
	source := t.GetOperationSource(operationIndex)
	switch {
	case difference > 0:
		return slices.Insert(events, 0, t.newTokenEvent(&Movement{Event: EventMint, Asset: ledgerview.NativeAsset, To: source, Amount: difference}))
	case difference < 0:
		return append(events, t.newTokenEvent(&Movement{Event: EventBurn, Asset: ledgerview.NativeAsset, From: source, Amount: -difference}))
	default:
		return events
	}
}
