package statement

import (
	"cmp"
	"strconv"
	"time"
	"unicode/utf8"

	"ledgersync/internal/platform/spreadsheet"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// Record is a Row as clients see it. An absent value is null in JSON and empty in CSV.
type Record struct {
	Ledger              uint32  `json:"ledger"`
	ClosedAt            string  `json:"closed_at"`
	TransactionHash     *string `json:"transaction_hash"`
	OperationIndex      *int    `json:"operation_index"`
	Type                string  `json:"type"`
	Asset               *string `json:"asset"`
	Amount              *string `json:"amount"`
	Balance             *string `json:"balance"`
	Counterparty        *string `json:"counterparty"`
	CounterpartyMuxedID *string `json:"counterparty_muxed_id"`
	Memo                *string `json:"memo"`
	MuxedID             *string `json:"muxed_id"`
	// MemoBytes is set for a memo that is not UTF-8, which a JSON string cannot hold.
	MemoBytes []byte `json:"memo_bytes,omitempty"`
	// Source is SourceEvents for a token, and empty for a balance in the state.
	Source string `json:"source,omitempty"`
}

// SourceEvents labels a balance that is a sum of a contract's events.
const SourceEvents = "events"

// columns names the fields of formatFields. The account comes first, so that a
// reader which does not know the byte order mark misnames none of the others.
var columns = [...]string{
	"account", "ledger", "closed_at", "transaction_hash", "operation_index", "type", "asset", "amount", "balance",
	"counterparty", "counterparty_muxed_id", "memo", "muxed_id",
}

// Formatter formats the rows of one statement. It reuses the text that consecutive rows share.
type Formatter struct {
	account  string
	assets   map[ledgerview.Asset]string
	previous Row
	// The text of the fields of previous.
	ledger, closedAt, hash string
}

// NewFormatter returns the Formatter for the statement of account.
func NewFormatter(account movement.Address) *Formatter {
	return &Formatter{account: account.Unmux().String(), assets: map[ledgerview.Asset]string{}}
}

func formatMuxedID(id uint64, isMuxed bool) string {
	if !isMuxed {
		return ""
	}
	return strconv.FormatUint(id, 10)
}

func (f *Formatter) formatFields(row *Row) [len(columns)]string {
	if row.Ledger != f.previous.Ledger {
		f.ledger, f.closedAt = strconv.FormatUint(uint64(row.Ledger), 10), time.Unix(row.CloseTime, 0).UTC().Format(time.RFC3339)
	}
	if row.Hash.IsZero() {
		f.hash = ""
	} else if row.Hash != f.previous.Hash {
		f.hash = row.Hash.String()
	}
	f.previous = *row
	asset, isKnown := f.assets[row.Asset]
	if !isKnown && row.Asset != "" {
		asset = row.Asset.String()
		f.assets[row.Asset] = asset
	}
	if row.Token.IsContract() {
		asset = row.Token.String()
	}
	var operationIndex string
	amount, balance := row.LargeAmount, row.LargeBalance
	if row.OperationIndex >= 0 {
		operationIndex = strconv.Itoa(row.OperationIndex)
	}
	if amount == "" && row.HasAmount() {
		amount = movement.FormatAmount(row.Amount)
	}
	if balance == "" && !row.HasNoBalance {
		balance = movement.FormatAmount(row.Balance)
	}
	return [...]string{
		f.account, f.ledger, f.closedAt, f.hash, operationIndex, string(row.Type), asset, amount, balance,
		row.Counterparty.Unmux().String(), formatMuxedID(row.Counterparty.MuxedID, row.Counterparty.IsMuxed), row.Memo, formatMuxedID(row.MuxedID, row.IsMuxed),
	}
}

// FormatRecord returns row for a JSON reply.
func (f *Formatter) FormatRecord(row *Row) Record {
	fields := f.formatFields(row)
	getOptional := func(column int) *string {
		if fields[column] == "" {
			return nil
		}
		return new(fields[column])
	}
	record := Record{
		Ledger: uint32(row.Ledger), ClosedAt: fields[2], TransactionHash: getOptional(3),
		Type: fields[5], Asset: getOptional(6), Amount: getOptional(7), Balance: getOptional(8),
		Counterparty: getOptional(9), CounterpartyMuxedID: getOptional(10), Memo: getOptional(11), MuxedID: getOptional(12),
	}
	if row.OperationIndex >= 0 {
		record.OperationIndex = new(row.OperationIndex)
	}
	if row.Token.IsContract() {
		record.Source = SourceEvents
	}
	if !utf8.ValidString(row.Memo) {
		record.MemoBytes = []byte(row.Memo)
	}
	return record
}

// AppendCSVHeader appends the start of a CSV file.
func AppendCSVHeader(text []byte) []byte { return spreadsheet.AppendHeader(text, columns[:]...) }

// AppendCSV appends row as a line of CSV.
func (f *Formatter) AppendCSV(text []byte, row *Row) []byte {
	return appendFields(text, f.formatFields(row))
}

// AppendRecordCSV is AppendCSV for the result of FormatRecord.
func (f *Formatter) AppendRecordCSV(text []byte, record *Record) []byte {
	getText := func(field *string) string {
		if field == nil {
			return ""
		}
		return *field
	}
	var operationIndex string
	if record.OperationIndex != nil {
		operationIndex = strconv.Itoa(*record.OperationIndex)
	}
	return appendFields(text, [...]string{
		f.account, strconv.FormatUint(uint64(record.Ledger), 10), record.ClosedAt, getText(record.TransactionHash),
		operationIndex, record.Type, getText(record.Asset), getText(record.Amount),
		getText(record.Balance), getText(record.Counterparty), getText(record.CounterpartyMuxedID),
		cmp.Or(string(record.MemoBytes), getText(record.Memo)), getText(record.MuxedID),
	})
}

func appendFields(text []byte, fields [len(columns)]string) []byte {
	const assetColumn, memoColumn = 6, 11
	fields[assetColumn], fields[memoColumn] = spreadsheet.EscapeText(fields[assetColumn]), spreadsheet.EscapeIdentifier(fields[memoColumn])
	return spreadsheet.AppendRow(text, fields[:]...)
}
