package ledgerview

import (
	"unsafe"

	"ledgersync/internal/chain"
)

// TableRowBytes is the memory of one transaction in a Table.
const TableRowBytes = int64(unsafe.Sizeof(tableRow{}))

// Table locates the transactions of a ledger. Its rows hold offsets and no
// pointers, so the garbage collector does not scan the tables in a cache.
type Table struct {
	ledger *chain.Ledger
	rows   []tableRow
}

type tableRow struct {
	hash, innerHash                    chain.Hash
	envelope, result, feeChanges, meta span
}

// span is a part of a byte slice. The zero value stands for nil.
type span struct{ start, end uint32 }

// newSpan requires that part is empty or aliases whole.
func newSpan(whole, part []byte) span {
	if len(part) == 0 {
		return span{}
	}
	start := uint32(uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&whole[0])))
	return span{start, start + uint32(len(part))}
}

func (s span) getBytes(whole []byte) []byte {
	if s.end == 0 {
		return nil
	}
	return whole[s.start:s.end:s.end]
}

// NewTable returns the result of GetTransactions as a Table. ledger must not change afterwards.
func NewTable(ledger *chain.Ledger, networkID chain.Hash) (*Table, error) {
	transactions, err := GetTransactions(ledger, networkID)
	if err != nil {
		return nil, err
	}
	table := &Table{ledger: ledger, rows: make([]tableRow, len(transactions))}
	for index := range transactions {
		current := &transactions[index]
		table.rows[index] = tableRow{
			hash: current.Hash, innerHash: current.InnerHash,
			envelope: newSpan(ledger.Transactions, current.Envelope), result: newSpan(ledger.Results, current.Result),
			feeChanges: newSpan(ledger.Meta, current.FeeChanges), meta: newSpan(ledger.Meta, current.Meta),
		}
	}
	return table, nil
}

// Count returns the number of transactions.
func (t *Table) Count() int { return len(t.rows) }

// GetTransaction returns the transaction with index in apply order.
func (t *Table) GetTransaction(index int) Transaction {
	row := &t.rows[index]
	return Transaction{
		Index: index, Hash: row.hash, InnerHash: row.innerHash,
		Envelope: row.envelope.getBytes(t.ledger.Transactions), Result: row.result.getBytes(t.ledger.Results),
		FeeChanges: row.feeChanges.getBytes(t.ledger.Meta), Meta: row.meta.getBytes(t.ledger.Meta),
	}
}

// FindTransaction has the result of the function of the same name.
func (t *Table) FindTransaction(hash chain.Hash) (Transaction, bool) {
	for index := range t.rows {
		if row := &t.rows[index]; (&Transaction{Hash: row.hash, InnerHash: row.innerHash}).HasHash(hash) {
			return t.GetTransaction(index), true
		}
	}
	return Transaction{}, false
}
