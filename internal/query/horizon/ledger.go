package horizon

import (
	"encoding/base64"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/support/render/hal"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// Collection is a kind of record.
type Collection uint8

// The collections. Payments are a subset of the operations.
const (
	Ledgers Collection = iota
	Transactions
	Operations
	Payments
)

// Selection is a sequence of records.
type Selection struct {
	Collection Collection
	IDs        IDRange
	// Account, if not nil, must be a participant.
	Account                                         *[32]byte
	IsDescending, IncludesFailed, JoinsTransactions bool
}

// NewSelection returns all records of successful transactions, in ascending order.
func NewSelection(collection Collection) Selection {
	return Selection{Collection: collection, IDs: IDRange{NewLedgerID(FirstLedger), MaxID}}
}

// GetLedgers returns the ledgers up to last that s may have records of.
func (s *Selection) GetLedgers(last chain.Sequence) chain.Range {
	if s.IDs.IsEmpty() {
		return chain.Range{First: 1}
	}
	ledgers := chain.Range{First: s.IDs.First.GetLedger(), Last: min(s.IDs.Last.GetLedger(), last)}
	if s.Collection == Ledgers && s.IDs.First > NewLedgerID(ledgers.First) {
		ledgers.First++
	}
	return ledgers
}

// SelectTransactions returns the transactions that s needs of a ledger, unless it may need all. Their meta is
// omitted where most do not need it, so the caller reads it again with all meta if Ledger.LacksMeta is true.
func (s *Selection) SelectTransactions() (part ledgerview.Selection, isPartial bool) {
	part = ledgerview.Selection{Account: s.Account, MetaScope: ledgerview.MetaOfAll}
	if s.Collection == Payments && !s.JoinsTransactions {
		part.MetaScope = ledgerview.MetaOfContractTransactions
	}
	if s.Collection != Ledgers && s.IDs.First>>transactionShift == s.IDs.Last>>transactionShift {
		position := int(s.IDs.First & math.MaxUint32 >> transactionShift)
		if position > 0 {
			part.Indexes = []int{position - 1}
		}
		return part, true
	}
	return part, s.Account != nil
}

// Advance removes the records up to id, in the order of s.
func (s *Selection) Advance(id ID) {
	switch {
	case s.IsDescending:
		s.IDs.Last = min(s.IDs.Last, id-1)
	case id == MaxID:
		s.IDs = IDRange{First: MaxID, Last: MaxID - 1}
	default:
		s.IDs.First = max(s.IDs.First, id+1)
	}
}

// AdvancePastLedger removes the records up to those of a ledger, in the order of s.
func (s *Selection) AdvancePastLedger(sequence chain.Sequence) {
	if s.IsDescending {
		s.Advance(NewLedgerID(sequence))
	} else {
		s.Advance(NewLedgerEndID(sequence))
	}
}

// Ledger gives the records of a ledger. It decodes a transaction, and encodes a record, at most once. It is safe for concurrent use.
type Ledger struct {
	Sequence     chain.Sequence
	header       []byte
	closeTime    time.Time
	networkID    chain.Hash
	transactions []transaction
	record       lazy[*Record]
	// byAccount has the indexes of each participant's transactions, after IndexAccounts.
	byAccount map[[32]byte][]int
	// cachedRecords replaces all of the above in a ledger from a Cache.
	isCached      bool
	cachedRecords []*Record
}

// lazy is a value that is computed on first use.
type lazy[Value any] struct {
	once  sync.Once
	value Value
	err   error
}

func (l *lazy[Value]) get(compute func() (Value, error)) (Value, error) {
	l.once.Do(func() { l.value, l.err = compute() })
	return l.value, l.err
}

// LedgerContent is the input of NewLedger.
type LedgerContent struct {
	Sequence  chain.Sequence
	CloseTime int64 // Unix seconds
	// Header is the LedgerHeaderHistoryEntry. Only the collection Ledgers needs it.
	Header []byte
	// Transactions are in apply order. They may be only those that the selection needs.
	Transactions []ledgerview.Transaction
}

// NewLedger returns the records of content, which it retains.
func NewLedger(content LedgerContent, networkID chain.Hash) *Ledger {
	l := &Ledger{
		Sequence: content.Sequence, header: content.Header, closeTime: time.Unix(content.CloseTime, 0).UTC(), networkID: networkID,
		transactions: make([]transaction, len(content.Transactions)),
	}
	for index := range l.transactions {
		l.transactions[index].ledger = l
		l.transactions[index].stored = &content.Transactions[index]
	}
	return l
}

// IndexAccounts makes the cost of a selection by account independent of the size of the ledger. It must precede concurrent use.
func (l *Ledger) IndexAccounts() error {
	l.byAccount = map[[32]byte][]int{}
	for index := range l.transactions {
		parsed, err := l.transactions[index].parse()
		if err != nil {
			return err
		}
		add := func(account [32]byte) {
			if indexes := l.byAccount[account]; len(indexes) == 0 || indexes[len(indexes)-1] != index {
				l.byAccount[account] = append(indexes, index)
			}
		}
		parsed.visitParticipants(add)
		parsed.visitEventParticipants(add)
	}
	return nil
}

// listCandidates returns the ascending indexes of the transactions that may have a record of selection.
func (l *Ledger) listCandidates(selection *Selection) []int {
	if selection.Account != nil && l.byAccount != nil {
		return l.byAccount[*selection.Account]
	}
	var indexes []int
	for index := range l.transactions {
		if selection.Account == nil || l.transactions[index].stored.MayAffectAccount(*selection.Account) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func iterate[Element any](elements []Element, isDescending bool) iter.Seq2[int, Element] {
	if isDescending {
		return slices.Backward(elements)
	}
	return slices.All(elements)
}

// ListRecords yields the ledger's part of selection, and ends after yielding an error.
func (l *Ledger) ListRecords(selection Selection) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		if selection.Collection == Ledgers {
			if selection.IDs.contains(NewLedgerID(l.Sequence)) {
				yield(l.record.get(l.encode))
			}
			return
		}
		for _, record := range iterate(l.cachedRecords, selection.IsDescending) {
			if selection.IDs.contains(record.ID) && !yield(record, nil) {
				return
			}
		}
		for _, index := range iterate(l.listCandidates(&selection), selection.IsDescending) {
			if !l.transactions[index].yieldRecords(&selection, yield) {
				return
			}
		}
	}
}

// countOperations returns the number of operations of an envelope, which a fee bump does not raise.
func countOperations(envelope []byte) (int, error) {
	return xdr.Try(func() int {
		return xdr.TransactionEnvelopeView(envelope).MustTransaction().MustOperations().MustCount()
	})
}

func (l *Ledger) decodeHeader() (entry xdr.LedgerHeaderHistoryEntry, err error) {
	if err := entry.UnmarshalBinary(l.header); err != nil {
		return entry, fmt.Errorf("decode header of ledger %d: %w", l.Sequence, err)
	}
	return entry, nil
}

func (l *Ledger) encode() (*Record, error) {
	entry, err := l.decodeHeader()
	if err != nil {
		return nil, err
	}
	header, id := &entry.Header, NewLedgerID(l.Sequence)
	encodedHeader, _ := header.MarshalBinary() // it was decoded from XDR
	resource := sdk.Ledger{
		ID: entry.Hash.HexString(), PT: fmt.Sprint(id), Hash: entry.Hash.HexString(), PrevHash: header.PreviousLedgerHash.HexString(),
		Sequence: int32(l.Sequence), FailedTransactionCount: new(int32), TxSetOperationCount: new(int32), ClosedAt: l.closeTime,
		TotalCoins: movement.FormatAmount(int64(header.TotalCoins)), FeePool: movement.FormatAmount(int64(header.FeePool)),
		BaseFee: int32(header.BaseFee), BaseReserve: int32(header.BaseReserve), MaxTxSetSize: int32(header.MaxTxSetSize),
		ProtocolVersion: int32(header.LedgerVersion), HeaderXDR: base64.StdEncoding.EncodeToString(encodedHeader),
	}
	for index := range l.transactions {
		stored := l.transactions[index].stored
		operationCount, err := countOperations(stored.Envelope)
		if err != nil {
			return nil, fmt.Errorf("read transaction %s: %w", stored.Hash, err)
		}
		*resource.TxSetOperationCount += int32(operationCount)
		if stored.IsSuccessful() {
			resource.SuccessfulTransactionCount++
			resource.OperationCount += int32(operationCount)
		} else {
			*resource.FailedTransactionCount++
		}
	}
	self := fmt.Sprint("/ledgers/", l.Sequence)
	resource.Links.Self = hal.NewLink(self)
	resource.Links.Transactions = newPagedLink(self + "/transactions")
	resource.Links.Operations = newPagedLink(self + "/operations")
	resource.Links.Payments = newPagedLink(self + "/payments")
	resource.Links.Effects = newPagedLink(self + "/effects")
	return newRecord(id, &resource, nil)
}
