package ledgermeta

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/xdrcursor"
)

const (
	wordBytes = 4
	hashBytes = 32
)

// changeOrder ranks the change types of one key.
var changeOrder = [...]int{
	xdr.LedgerEntryChangeTypeLedgerEntryState:    0,
	xdr.LedgerEntryChangeTypeLedgerEntryRestored: 1,
	xdr.LedgerEntryChangeTypeLedgerEntryCreated:  2,
	xdr.LedgerEntryChangeTypeLedgerEntryUpdated:  3,
	xdr.LedgerEntryChangeTypeLedgerEntryRemoved:  4,
}

// Parse replaces l with meta, an untrusted LedgerCloseMeta.
func (l *Ledger) Parse(meta []byte) error {
	if err := xdr.ValidateExact(xdr.LedgerCloseMetaView(meta)); err != nil {
		return fmt.Errorf("parse LedgerCloseMeta: %w", err)
	}
	return l.ParseValid(meta)
}

// ParseValid is Parse for meta that is known to be well-formed, such as canonical meta. It may panic otherwise.
func (l *Ledger) ParseValid(meta []byte) error {
	// An element beyond the next length would keep its whole meta in memory.
	clear(l.Transactions)
	clear(l.Upgrades)
	clear(l.EvictedKeys)
	clear(l.changes)
	clear(l.operations)
	*l = Ledger{
		Transactions: l.Transactions[:0], Upgrades: l.Upgrades[:0], EvictedKeys: l.EvictedKeys[:0],
		sizeBytes: len(meta), changes: l.changes[:0], operations: l.operations[:0], keys: l.keys[:0],
	}
	p := parser{ledger: l, Cursor: meta}
	if err := cmp.Or(xdrcursor.Try(p.readLedger), p.err); err != nil {
		return fmt.Errorf("parse LedgerCloseMeta: %w", err)
	}
	return nil
}

// parser reads validated XDR in one pass.
type parser struct {
	xdrcursor.Cursor
	ledger *Ledger
	err    error
}

func (p *parser) readLedger() {
	l := p.ledger
	version, header, set := p.ReadMetaStart()
	l.Header, l.Set, l.IsGeneralized, l.parallelCount = header, set.XDR, set.IsGeneralized, set.ParallelCount
	for range p.ReadUint32() {
		l.Transactions = append(l.Transactions, p.readTransaction(version))
	}
	if l.parallelCount > len(l.Transactions) {
		p.err = fmt.Errorf("the parallel phase has %d transactions and txProcessing has %d", l.parallelCount, len(l.Transactions))
	}
	for range p.ReadUint32() {
		l.Upgrades = append(l.Upgrades, Upgrade{xdrcursor.ReadValue[xdr.LedgerUpgradeView](&p.Cursor), p.readChanges()})
	}
	if !l.IsGeneralized {
		return
	}
	for range p.ReadUint32() {
		xdrcursor.ReadValue[xdr.ScpHistoryEntryView](&p.Cursor)
	}
	l.MeanStateSizeBytes = p.ReadUint64()
	for range p.ReadUint32() {
		l.EvictedKeys = append(l.EvictedKeys, p.ReadKey())
	}
	slices.SortFunc(l.EvictedKeys, bucketlist.CompareKeys)
}

func (p *parser) readTransaction(ledgerMetaVersion uint32) (transaction Transaction) {
	if ledgerMetaVersion == 2 {
		p.ReadUint32() // ExtensionPoint
	}
	start := p.Cursor
	p.ReadBytes(hashBytes)
	p.ReadResult()
	transaction.Result = p.GetConsumed(start)
	transaction.outcome = parseOutcome(transaction.Result)
	transaction.Fee = p.readChanges()
	p.readTransactionMeta(&transaction)
	if ledgerMetaVersion == 2 {
		transaction.Refund = p.readChanges()
	}
	if transaction.outcome.invocationHash == nil {
		transaction.ReturnValue, transaction.Events = nil, nil
	}
	return transaction
}

func (p *parser) readTransactionMeta(transaction *Transaction) {
	l := p.ledger
	version := p.ReadUint32()
	if version >= 3 {
		p.ReadUint32() // ExtensionPoint
	}
	if version >= 1 {
		transaction.Before = p.readChanges()
		if transaction.outcome.isFeeBump && len(transaction.Fee) > 0 {
			transaction.FeeBump, transaction.Before = splitFeeSource(transaction.Before, transaction.Fee[0].Key)
		}
	}
	first := len(l.operations)
	for range p.ReadUint32() {
		if version == 4 {
			p.ReadUint32() // ExtensionPoint
		}
		l.operations = append(l.operations, p.readChanges())
		if version == 4 {
			transaction.Events = xdrcursor.ReadValue[xdr.OperationMetaV2EventsView](&p.Cursor)
		}
	}
	transaction.Operations = slices.Clip(l.operations[first:])
	if version >= 2 {
		transaction.After = p.readChanges()
	}
	if version >= 3 && p.ReadUint32() == 1 {
		xdrcursor.ReadValue[xdr.SorobanTransactionMetaExtView](&p.Cursor)
		if version == 3 {
			transaction.Events = xdrcursor.ReadValue[xdr.OperationMetaV2EventsView](&p.Cursor)
		}
		if version == 3 || p.ReadUint32() == 1 {
			transaction.ReturnValue = xdrcursor.ReadValue[xdr.ScValView](&p.Cursor)
		}
		if version == 3 {
			p.skipDiagnosticEvents()
		}
	}
	if version == 4 {
		xdrcursor.ReadValue[xdr.TransactionMetaV4EventsView](&p.Cursor)
		p.skipDiagnosticEvents()
	}
}

func (p *parser) skipDiagnosticEvents() {
	p.ledger.sizeBytes -= len(xdrcursor.ReadValue[xdr.TransactionMetaV4DiagnosticEventsView](&p.Cursor)) - wordBytes
}

func (p *parser) readChanges() []Change {
	l := p.ledger
	first := len(l.changes)
	for range p.ReadUint32() {
		change := Change{Type: xdr.LedgerEntryChangeType(p.ReadUint32())}
		if change.Type == xdr.LedgerEntryChangeTypeLedgerEntryRemoved {
			change.Key = p.ReadKey()
		} else {
			change.Entry = p.ReadEntry()
			keyStart := len(l.keys)
			var err error
			if l.keys, err = bucketlist.AppendKey(l.keys, change.Entry); err != nil {
				p.err = err
			}
			change.Key = slices.Clip(l.keys[keyStart:])
		}
		l.changes = append(l.changes, change)
	}
	changes := slices.Clip(l.changes[first:])
	slices.SortStableFunc(changes, compareChanges)
	return changes
}

// splitFeeSource separates the first STATE and UPDATED of key from changes, which
// is sorted. If the inner transaction changes key too, the first UPDATED is the one that equals the second STATE.
func splitFeeSource(changes []Change, key []byte) (pair, rest []Change) {
	start := slices.IndexFunc(changes, func(change Change) bool { return bytes.Equal(change.Key, key) })
	if start < 0 || start+1 == len(changes) || !bytes.Equal(changes[start+1].Key, key) {
		return nil, changes
	}
	if run := changes[start:]; len(run) >= 4 && bytes.Equal(run[3].Key, key) {
		for _, order := range [...][4]int{{0, 2, 1, 3}, {0, 3, 1, 2}, {1, 2, 0, 3}, {1, 3, 0, 2}} {
			if bytes.Equal(run[order[1]].Entry, run[order[2]].Entry) {
				run[0], run[1], run[2], run[3] = run[order[0]], run[order[1]], run[order[2]], run[order[3]]
				break
			}
		}
	}
	state, updated := changes[start], changes[start+1]
	copy(changes[2:], changes[:start])
	changes[0], changes[1] = state, updated
	return changes[:2:2], changes[2:]
}

func compareChanges(a, b Change) int {
	if string(a.Key) == string(b.Key) {
		return changeOrder[a.Type] - changeOrder[b.Type]
	}
	return bucketlist.CompareKeys(a.Key, b.Key)
}

// outcome is what the meta of a transaction must agree with in its result.
type outcome struct {
	isFeeBump      bool
	operationCount int // of a successful transaction
	isSoroban      bool
	// invocationHash is the hash of the return value and events of a successful InvokeHostFunction.
	invocationHash []byte
}

// parseOutcome reads a valid TransactionResultPair.
func parseOutcome(pair []byte) (result outcome) {
	const codeOffset = hashBytes + 8 // after the transaction hash and feeCharged
	p := xdrcursor.Cursor(pair[codeOffset:])
	code := xdr.TransactionResultCode(p.ReadUint32())
	result.isFeeBump = code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerFailed
	if code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess {
		p.ReadBytes(codeOffset)
		code = xdr.TransactionResultCode(p.ReadUint32())
	}
	if code != xdr.TransactionResultCodeTxSuccess {
		return result
	}
	result.operationCount = int(p.ReadUint32())
	if result.operationCount != 1 || xdr.OperationResultCode(p.ReadUint32()) != xdr.OperationResultCodeOpInner {
		return result
	}
	switch xdr.OperationType(p.ReadUint32()) {
	case xdr.OperationTypeInvokeHostFunction:
		result.isSoroban = true
		if xdr.InvokeHostFunctionResultCode(p.ReadUint32()) == xdr.InvokeHostFunctionResultCodeInvokeHostFunctionSuccess {
			result.invocationHash = p.ReadBytes(hashBytes)
		}
	case xdr.OperationTypeExtendFootprintTtl, xdr.OperationTypeRestoreFootprint:
		result.isSoroban = true
	}
	return result
}
