package movement

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
)

// AddEvents returns a LedgerCloseMeta in the form that stellar-core emits with classic events enabled and
// asset events backfilled: at every protocol, each transaction has TransactionMeta V4 with its Events.
func AddEvents(encoded []byte, networkID chain.Hash) ([]byte, error) {
	ledger, err := ledgermeta.Canonicalize(encoded)
	if err != nil {
		return nil, err
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return nil, err
	}
	transactions, err := ledgerview.GetTransactions(&ledger, networkID)
	if err != nil {
		return nil, err
	}
	var meta xdr.LedgerCloseMeta
	if err := meta.UnmarshalBinary(ledger.Meta); err != nil {
		return nil, err
	}
	parser := NewParser(networkID)
	for index := range transactions {
		parsed, err := parser.Parse(&transactions[index])
		if err != nil {
			return nil, err
		}
		events, err := parsed.ListEvents(header.GetApplyVersion())
		if err != nil {
			return nil, fmt.Errorf("derive the events of transaction %s: %w", parsed.Stored.Hash, err)
		}
		if meta.V0 != nil { // Canonical meta is V0 or V2.
			setEvents(&meta.V0.TxProcessing[index].TxApplyProcessing, events)
		} else {
			setEvents(&meta.V2.TxProcessing[index].TxApplyProcessing, events)
		}
	}
	return meta.MarshalBinary()
}

// setEvents takes canonical meta, which is V2 or V4.
func setEvents(meta *xdr.TransactionMeta, events Events) {
	if classic := meta.V2; classic != nil {
		converted := &xdr.TransactionMetaV4{TxChangesBefore: classic.TxChangesBefore, TxChangesAfter: classic.TxChangesAfter}
		for _, operation := range classic.Operations {
			converted.Operations = append(converted.Operations, xdr.OperationMetaV2{Changes: operation.Changes})
		}
		*meta = xdr.TransactionMeta{V: 4, V4: converted}
	}
	meta.V4.Events = events.Transaction
	for index := range min(len(events.Operations), len(meta.V4.Operations)) {
		meta.V4.Operations[index].Events = events.Operations[index]
	}
}
