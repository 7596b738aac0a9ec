package warehouse

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/query/decoded"
	"ledgersync/internal/query/statement"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/testutil"
)

var publicNetworkID = archive.ComputeNetworkID(network.PublicNetworkPassphrase)

func readEmptyStatement(movement.Address, chain.Sequence) ([]statement.Record, error) {
	return nil, nil
}

// writeTables calls write with a Writer to the files TABLE.parquet, and returns their directory.
func writeTables(t *testing.T, write func(*Writer)) string {
	directory, outputs := t.TempDir(), map[string]io.Writer{}
	for _, table := range Tables {
		file, err := os.Create(filepath.Join(directory, table+".parquet"))
		require.NoError(t, err)
		defer file.Close()
		outputs[table] = file
	}
	writer := NewWriter(outputs, publicNetworkID, Description{}, readEmptyStatement)
	write(writer)
	require.NoError(t, writer.Close())
	return directory
}

func requireRows(t *testing.T, directory, statements, expected string) {
	t.Helper()
	if actual := testutil.QueryDuckDB(t, directory, statements); actual != expected {
		t.Errorf("%s: expected %q, actual %q", statements, expected, actual)
	}
}

func readPublicLedgers(t testing.TB) (ledgers []chain.Ledger, transactionCount int) {
	for _, recorded := range laketest.ReadChains(t, "ledger-close-meta/pubnet-protocol-[23]?.xdr.zst") {
		for _, ledger := range recorded.Ledgers {
			ledgers, transactionCount = append(ledgers, ledger), transactionCount+archive.CountResults(ledger.Results)
		}
	}
	return ledgers, transactionCount
}

func TestDuckDBReadsLedgersOfThePublicNetwork(t *testing.T) {
	t.Parallel()
	ledgers, transactionCount := readPublicLedgers(t)
	directory := writeTables(t, func(writer *Writer) {
		for index := range ledgers {
			require.NoError(t, writer.WriteLedger(&ledgers[index]))
		}
	})
	requireRows(t, directory, `SELECT count(DISTINCT id), count(DISTINCT hash), sum(operation_count) = (
		SELECT count(DISTINCT id) FROM 'operations.parquet' WHERE json_valid(details)) FROM 'transactions.parquet'`,
		fmt.Sprintf("%[1]d|%[1]d|true", transactionCount))
	requireRows(t, directory, `SELECT count(*) FROM 'operations.parquet' o LEFT JOIN 'movements.parquet' m ON o.id = operation_id
		WHERE o.type = 'payment' AND amount IS DISTINCT FROM if(transaction_successful, (details->>'amount')::DECIMAL(38, 7), NULL)`, "0")
	requireRows(t, directory, `SELECT count(*) FROM 'movements.parquet'
		WHERE operation_id = 0 OR '' IN (event, oversized_amount, sender, recipient)`, "0")
	requireRows(t, directory, `SELECT count(*) FROM 'transactions.parquet' WHERE (memo_type = 'text') != (memo_bytes IS NOT NULL)
		OR '' IN (inner_hash, inner_result_code, source_account_muxed, fee_account_muxed, preconditions::VARCHAR)`, "0")
	requireRows(t, directory, `SELECT (SELECT sum(fee_charged) FROM 'transactions.parquet') =
		sum(if(type = 'fee', amount, -amount)) * 10000000 FROM 'movements.parquet' WHERE operation_id IS NULL`, "true")
}

func TestDuckDBReadsExtremeAmountsAndTextThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	account := xdr.MustMuxedAddress(keypair.Root("account").Address())
	recipient := movement.NewMuxedAddress(account)
	recipient.IsMuxed, recipient.MuxedID = true, math.MaxUint64
	directory := writeTables(t, func(writer *Writer) {
		builder := &writer.builder
		for index, memo := range []xdr.Memo{{}, xdr.MemoText(""), xdr.MemoText("a\xff\x00é")} {
			operation := xdr.OperationBody{Type: xdr.OperationTypeManageData, ManageDataOp: &xdr.ManageDataOp{DataName: "\"\xff"}}
			envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{
				Tx: xdr.Transaction{SourceAccount: account, Memo: memo, Operations: []xdr.Operation{{Body: operation}}},
			}}
			result := xdr.TransactionResult{Result: xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxBadSeq}}
			stored := ledgerview.Transaction{Index: index, Envelope: laketest.Encode(t, envelope), Result: laketest.Encode(t, result)}
			require.NoError(t, builder.addTransaction(&stored))
		}
		asset := ledgerview.NewIssuedAsset(xdr.AssetCode{AssetCode4: &xdr.AssetCode4{'A', 0xff}}, [32]byte{})
		builder.addMovements(&builder.transactions[0], []movement.Movement{
			{Asset: asset, Amount: math.MaxInt64, To: recipient},
			{Asset: asset, LargeAmount: &xdr.Int128Parts{Hi: 0x4b3b4ca85a86c47a, Lo: 0x098a223fffffffff}},
			{Asset: asset, LargeAmount: &xdr.Int128Parts{Hi: 0x4b3b4ca85a86c47a, Lo: 0x098a224000000000}},
			{Asset: asset, To: movement.Address{Kind: recipient.Kind, IsMuxed: true}},
		})
		builder.addTokenMovements(&builder.transactions[0], []movement.TokenMovement{
			{Amount: big.NewInt(-20), RecipientMemo: "a\xff"}, {Amount: new(big.Int).Neg(decimalLimit)},
		})
		require.NoError(t, writer.writeRows())
	})
	requireRows(t, directory, "SELECT memo, hex(memo_bytes) FROM 'transactions.parquet' WHERE memo IS DISTINCT FROM ''",
		"NULL|NULL\na\ufffdé|61FF00C3A9")
	requireRows(t, directory, "SELECT DISTINCT details->>'name', result_code FROM 'operations.parquet'", "\"\ufffd|NULL")
	requireRows(t, directory, "SELECT amount, length(oversized_amount), recipient_memo FROM 'token_movements.parquet'",
		"-20|NULL|a\ufffd\nNULL|40|NULL")
	requireRows(t, directory, "SELECT asset[:2], amount, oversized_amount, recipient_muxed_id, credits_recipient FROM 'movements.parquet'",
		"A\ufffd|922337203685.4775807|NULL|18446744073709551615|true\n"+
			"A\ufffd|9999999999999999999999999999999.9999999|NULL|NULL|false\n"+
			"A\ufffd|NULL|10000000000000000000000000000000.0000000|NULL|false\n"+
			"A\ufffd|0.0000000|NULL|0|false")
}

func TestDetailsEqualTheJSONOfTheAPI(t *testing.T) {
	t.Parallel()
	ledgers, _ := readPublicLedgers(t)
	for index := range ledgers {
		transactions, err := ledgerview.GetTransactions(&ledgers[index], publicNetworkID)
		require.NoError(t, err)
		for _, stored := range transactions {
			described, err := decoded.DecodeTransaction(&stored, publicNetworkID)
			require.NoError(t, err)
			expected, err := jsonreply.Marshal(described.Operations)
			require.NoError(t, err)
			actual, err := appendJSON(nil, described.Operations)
			require.NoError(t, err)
			if string(expected) != string(actual) {
				var expectedValue, actualValue any // The API escapes more characters.
				require.NoError(t, json.Unmarshal(expected, &expectedValue))
				if json.Unmarshal(actual, &actualValue) != nil || !reflect.DeepEqual(expectedValue, actualValue) {
					t.Fatalf("transaction %s: expected %s, actual %s", stored.Hash, expected, actual)
				}
			}
		}
	}
}

func BenchmarkWritePublicLedgers(b *testing.B) {
	ledgers, transactionCount := readPublicLedgers(b)
	outputs := map[string]io.Writer{}
	for _, table := range Tables {
		outputs[table] = io.Discard
	}
	for b.Loop() {
		writer := NewWriter(outputs, publicNetworkID, Description{}, readEmptyStatement)
		for index := range ledgers {
			require.NoError(b, writer.WriteLedger(&ledgers[index]))
		}
		require.NoError(b, writer.Close())
	}
	b.ReportMetric(float64(b.N*transactionCount)/b.Elapsed().Seconds(), "transactions/s")
}
