package warehouse

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
)

// The names of the tables.
const (
	TableLedgers        = "ledgers"
	TableTransactions   = "transactions"
	TableOperations     = "operations"
	TableMovements      = "movements"
	TableTokenMovements = "token_movements"
)

// Tables lists the names of all tables.
var Tables = []string{TableLedgers, TableTransactions, TableOperations, TableMovements, TableTokenMovements}

// SchemaVersion must be raised with every change of the columns or of the rows that a ledger gives.
const SchemaVersion = 2

const (
	descriptionKey = "ledgersync"
	// rowGroupBytes is the size after which a row group ends. A Writer holds one of each table in memory.
	rowGroupBytes = 16 << 20
)

var compression = &zstd.Codec{Level: zstd.SpeedFastest}

// Description is what the footer of a file says about its rows.
type Description struct {
	SchemaVersion  int            `json:"schema_version"`
	LedgersPerFile uint32         `json:"ledgers_per_file"`
	FirstLedger    chain.Sequence `json:"first_ledger"`
	LastLedger     chain.Sequence `json:"last_ledger"`
	LastLedgerHash chain.Hash     `json:"last_ledger_hash"`
}

// GetRange returns the ledgers of the file.
func (d *Description) GetRange() chain.Range {
	return chain.Range{First: d.FirstLedger, Last: d.LastLedger}
}

// IsCurrent reports whether the file has the rows that this version writes.
func (d *Description) IsCurrent() bool { return d.SchemaVersion == SchemaVersion }

// ErrNoDescription reports an intact Parquet file that no Writer wrote.
var ErrNoDescription = errors.New("its footer has no valid key " + descriptionKey)

// ReadDescription reads the footer of a file.
func ReadDescription(content io.ReaderAt, sizeBytes int64) (description Description, _ error) {
	file, err := parquet.OpenFile(content, sizeBytes, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return description, err
	}
	if encoded, _ := file.Lookup(descriptionKey); json.Unmarshal([]byte(encoded), &description) != nil {
		return description, ErrNoDescription
	}
	return description, nil
}

type tableWriter[Row any] struct {
	*parquet.GenericWriter[Row]
	output       *checksumWriter
	flushedBytes int64
}

func newTableWriter[Row any](output io.Writer, description []byte) *tableWriter[Row] {
	checksummed := &checksumWriter{output: output, digest: xxhash.New()}
	return &tableWriter[Row]{output: checksummed, GenericWriter: parquet.NewGenericWriter[Row](checksummed,
		parquet.Compression(compression), parquet.KeyValueMetadata(descriptionKey, string(description)),
		parquet.KeyValueMetadata(checksumKey, checksumPlaceholder),
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain), // More readers support it than the library's default.
	)}
}

func (w *tableWriter[Row]) writeRows(rows ...Row) error {
	if _, err := w.Write(rows); err != nil || w.Size()-w.flushedBytes < rowGroupBytes {
		return err
	}
	err := w.Flush()
	w.flushedBytes = w.Size()
	return err
}

// finish writes the remaining rows and the footer.
func (w *tableWriter[Row]) finish() error {
	if err := w.Flush(); err != nil {
		return err
	}
	return w.output.finish(w.Close)
}

// Writer writes one file of each table.
type Writer struct {
	builder        rowBuilder
	ledgers        *tableWriter[LedgerRow]
	transactions   *tableWriter[TransactionRow]
	operations     *tableWriter[OperationRow]
	movements      *tableWriter[MovementRow]
	tokenMovements *tableWriter[TokenMovementRow]
}

// NewWriter returns a Writer to outputs, which has an element for each of Tables.
func NewWriter(outputs map[string]io.Writer, networkID chain.Hash, description Description, readStatement StatementReader) *Writer {
	encoded, _ := json.Marshal(description) // It has only numbers and a hash.
	return &Writer{
		builder:        rowBuilder{networkID: networkID, parser: movement.NewParser(networkID), readStatement: readStatement},
		ledgers:        newTableWriter[LedgerRow](outputs[TableLedgers], encoded),
		transactions:   newTableWriter[TransactionRow](outputs[TableTransactions], encoded),
		operations:     newTableWriter[OperationRow](outputs[TableOperations], encoded),
		movements:      newTableWriter[MovementRow](outputs[TableMovements], encoded),
		tokenMovements: newTableWriter[TokenMovementRow](outputs[TableTokenMovements], encoded),
	}
}

// WriteLedger adds the rows of ledger, which has canonical meta. It does not retain ledger.
func (w *Writer) WriteLedger(ledger *chain.Ledger) error {
	if err := w.builder.convertLedger(ledger); err != nil {
		return fmt.Errorf("convert ledger %d: %w", ledger.Sequence, err)
	}
	return w.writeRows()
}

func (w *Writer) writeRows() error {
	return cmp.Or(w.ledgers.writeRows(w.builder.ledger), w.transactions.writeRows(w.builder.transactions...),
		w.operations.writeRows(w.builder.operations...), w.movements.writeRows(w.builder.movements...),
		w.tokenMovements.writeRows(w.builder.tokenMovements...))
}

// Close writes the remaining rows and the footers. It does not close the outputs.
func (w *Writer) Close() error {
	return cmp.Or(w.ledgers.finish(), w.transactions.finish(), w.operations.finish(), w.movements.finish(), w.tokenMovements.finish())
}
