// Package warehouse writes ledgers as the Parquet tables of a data warehouse. docs/warehouse.md is the reference of their columns.
package warehouse

import (
	"fmt"
	"strings"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// A column that may be null has a pointer. With the option "optional" instead, parquet-go 0.32 writes some nulls as zero values.

// LedgerRow is a row of the table ledgers.
type LedgerRow struct {
	ID                         int64   `parquet:"id,delta"`
	Sequence                   int64   `parquet:"sequence,delta"`
	ClosedAtMilliseconds       int64   `parquet:"closed_at,timestamp(millisecond),delta"`
	Hash                       string  `parquet:"hash"`
	PreviousHash               string  `parquet:"prev_hash"`
	ProtocolVersion            int64   `parquet:"protocol_version"`
	SuccessfulTransactionCount int32   `parquet:"successful_transaction_count"`
	FailedTransactionCount     int32   `parquet:"failed_transaction_count"`
	OperationCount             int32   `parquet:"operation_count"`
	SetOperationCount          int32   `parquet:"tx_set_operation_count"`
	TotalCoins                 Decimal `parquet:"total_coins,decimal(7:38)"`
	FeePool                    Decimal `parquet:"fee_pool,decimal(7:38)"`
	BaseFee                    int64   `parquet:"base_fee_in_stroops"`
	BaseReserve                int64   `parquet:"base_reserve_in_stroops"`
	MaxSetSize                 int64   `parquet:"max_tx_set_size"`
}

// TransactionRow is a row of the table transactions.
type TransactionRow struct {
	ID                   int64   `parquet:"id,delta"`
	Ledger               int64   `parquet:"ledger,delta"`
	ClosedAtMilliseconds int64   `parquet:"closed_at,timestamp(millisecond),delta"`
	Hash                 string  `parquet:"hash"`
	InnerHash            *string `parquet:"inner_hash"`
	IsSuccessful         bool    `parquet:"successful"`
	ResultCode           string  `parquet:"result_code,dict"`
	InnerResultCode      *string `parquet:"inner_result_code,dict"`
	SourceAccount        string  `parquet:"source_account,dict"`
	SourceAccountMuxed   *string `parquet:"source_account_muxed"`
	SequenceNumber       int64   `parquet:"source_account_sequence"`
	FeeAccount           string  `parquet:"fee_account,dict"`
	FeeAccountMuxed      *string `parquet:"fee_account_muxed"`
	FeeCharged           int64   `parquet:"fee_charged"`
	MaxFee               int64   `parquet:"max_fee"`
	OperationCount       int32   `parquet:"operation_count"`
	MemoType             string  `parquet:"memo_type,dict"`
	Memo                 *string `parquet:"memo"`
	MemoBytes            *[]byte `parquet:"memo_bytes"`
	Preconditions        *string `parquet:"preconditions,json"`
}

// OperationRow is a row of the table operations.
type OperationRow struct {
	ID                   int64   `parquet:"id,delta"`
	TransactionID        int64   `parquet:"transaction_id,delta"`
	Ledger               int64   `parquet:"ledger,delta"`
	ClosedAtMilliseconds int64   `parquet:"closed_at,timestamp(millisecond),delta"`
	IsSuccessful         bool    `parquet:"transaction_successful"`
	Type                 string  `parquet:"type,dict"`
	TypeNumber           int32   `parquet:"type_i"`
	SourceAccount        string  `parquet:"source_account,dict"`
	SourceAccountMuxed   *string `parquet:"source_account_muxed"`
	ResultCode           *string `parquet:"result_code,dict"`
	Details              string  `parquet:"details,json"`
}

// rowBuilder converts one ledger at a time. Its slices are valid until the next call of convertLedger.
type rowBuilder struct {
	networkID      chain.Hash
	parser         *movement.Parser
	readStatement  StatementReader
	checker        balanceChecker
	ledger         LedgerRow
	transactions   []TransactionRow
	operations     []OperationRow
	movements      []MovementRow
	tokenMovements []TokenMovementRow
	buffer         []byte
}

func (b *rowBuilder) convertLedger(ledger *chain.Ledger) error {
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return err
	}
	transactions, err := ledgerview.GetTransactions(ledger, b.networkID)
	if err != nil {
		return err
	}
	b.ledger = LedgerRow{
		ID: int64(horizon.NewLedgerID(ledger.Sequence)), Sequence: int64(ledger.Sequence), ClosedAtMilliseconds: header.CloseTime * 1000,
		Hash: ledger.Hash.String(), PreviousHash: header.PreviousHash.String(), ProtocolVersion: int64(header.Version),
		TotalCoins: convertStroops(header.TotalCoins), FeePool: convertStroops(header.FeePool),
		BaseFee: int64(header.BaseFee), BaseReserve: int64(header.BaseReserve), MaxSetSize: int64(header.MaxTxSetSize),
	}
	b.transactions, b.operations = b.transactions[:0], b.operations[:0]
	b.movements, b.tokenMovements = b.movements[:0], b.tokenMovements[:0]
	if ledger.Sequence == 1 {
		return b.addGenesis()
	}
	b.checker.startLedger(header.Version)
	for index := range transactions {
		if err := b.addTransaction(&transactions[index]); err != nil {
			return fmt.Errorf("transaction %s: %w", transactions[index].Hash, err)
		}
	}
	return b.addAdjustments(ledger.Sequence)
}

func (b *rowBuilder) addTransaction(stored *ledgerview.Transaction) error {
	parsed, err := b.parser.Parse(stored)
	if err != nil {
		return err
	}
	row, err := b.newTransactionRow(parsed)
	if err != nil {
		return err
	}
	b.transactions = append(b.transactions, row)
	b.ledger.SetOperationCount += row.OperationCount
	if row.IsSuccessful {
		b.ledger.SuccessfulTransactionCount++
		b.ledger.OperationCount += row.OperationCount
	} else {
		b.ledger.FailedTransactionCount++
	}
	for index := range int(row.OperationCount) {
		if err := b.addOperation(&row, parsed, index); err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	b.addMovements(&row, parsed.Movements)
	b.checker.addTransaction(parsed)
	tokenMovements, err := movement.ListTokenMovements(stored, nil, b.networkID)
	b.addTokenMovements(&row, tokenMovements)
	return err
}

func (b *rowBuilder) newTransactionRow(parsed *movement.Transaction) (TransactionRow, error) {
	described, err := decoded.DescribeTransaction(parsed)
	if err != nil {
		return TransactionRow{}, err
	}
	stored := parsed.Stored
	row := TransactionRow{
		ID: int64(horizon.NewTransactionID(chain.Sequence(b.ledger.Sequence), stored.Index)), Ledger: b.ledger.Sequence,
		ClosedAtMilliseconds: b.ledger.ClosedAtMilliseconds, Hash: stored.Hash.String(), IsSuccessful: parsed.Result.Successful(),
		ResultCode: described.ResultCode, InnerResultCode: omitEmpty(described.InnerResultCode),
		SourceAccount: described.SourceAccount, SourceAccountMuxed: omitEmpty(described.AccountMuxed),
		FeeAccount: described.FeeAccount, FeeAccountMuxed: omitEmpty(described.FeeAccountMuxed),
		FeeCharged: described.FeeCharged, MaxFee: described.MaxFee, OperationCount: int32(described.OperationCount),
		MemoType: described.MemoType, SequenceNumber: described.SequenceNumber,
	}
	if !stored.InnerHash.IsZero() {
		row.InnerHash = new(stored.InnerHash.String())
	}
	if described.Memo != nil {
		row.Memo = new(sanitizeText(*described.Memo))
	}
	if parsed.Envelope.Memo().Text != nil {
		row.MemoBytes = &described.MemoBytes
	}
	if len(described.Preconditions) > 0 {
		row.Preconditions = new(string)
		*row.Preconditions, err = b.encodeFields(described.Preconditions)
	}
	return row, err
}

func omitEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return new(text)
}

// sanitizeText replaces each byte that is not UTF-8, for which readers refuse a whole file, and removes NUL, as Horizon does.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if character == 0 {
			return -1
		}
		return character
	}, text)
}

func (b *rowBuilder) encodeFields(fields decoded.Fields) (_ string, err error) {
	b.buffer, err = appendObject(b.buffer[:0], fields)
	return string(b.buffer), err
}

// takeText removes a field that has a column of its own. It returns "" if the field is absent or null.
func takeText(fields decoded.Fields, name string) string {
	text, _ := fields[name].(string)
	delete(fields, name)
	return text
}

func (b *rowBuilder) addOperation(transaction *TransactionRow, parsed *movement.Transaction, index int) error {
	fields, err := decoded.DescribeOperation(parsed, index)
	if err != nil {
		return err
	}
	row := OperationRow{
		ID: transaction.ID + int64(index) + 1, TransactionID: transaction.ID, Ledger: transaction.Ledger,
		ClosedAtMilliseconds: transaction.ClosedAtMilliseconds, IsSuccessful: transaction.IsSuccessful,
		Type: takeText(fields, "type"), TypeNumber: int32(parsed.Envelope.Operations()[index].Body.Type),
		SourceAccount: takeText(fields, "source_account"), SourceAccountMuxed: omitEmpty(takeText(fields, "source_account_muxed")),
		ResultCode: omitEmpty(takeText(fields, "result_code")),
	}
	delete(fields, "type_i")
	row.Details, err = b.encodeFields(fields)
	b.operations = append(b.operations, row)
	return err
}
