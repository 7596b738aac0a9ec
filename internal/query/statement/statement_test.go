package statement_test

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// decodeBalance uses the SDK's decoder, which the product does not.
func decodeBalance(t *testing.T, encoded []byte) int64 {
	var entry xdr.LedgerEntry
	if encoded == nil {
		return 0
	}
	if require.NoError(t, entry.UnmarshalBinary(encoded)); entry.Data.Account != nil {
		return int64(entry.Data.Account.Balance)
	}
	return int64(entry.Data.TrustLine.Balance)
}

// checkLedger compares each account's rows in ledger with its final entries, and returns all rows.
// state holds the balances that earlier ledgers left, by LedgerKey.
func checkLedger(t *testing.T, ledger *chain.Ledger, networkID chain.Hash, state map[string]int64) (allRows []statement.Row) {
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	final, err := ledgerview.GetFinalEntries(ledger.Meta, ledgerview.IsBalanceKey)
	require.NoError(t, err)
	keysByAccount := map[[32]byte][]string{}
	for key := range final {
		owner, _ := ledgerview.GetOwner([]byte(key))
		keysByAccount[owner] = append(keysByAccount[owner], key)
	}
	for account, keys := range keysByAccount {
		activity, err := statement.ExtractActivity(statement.Scope{Account: account}, ledger.Sequence, 0, transactions, networkID)
		require.NoError(t, err)
		rows, err := statement.NewSparseReconciler(func(asset ledgerview.Asset, _ chain.Sequence) (int64, error) {
			key := ledgerview.EncodeBalanceKey(account, asset)
			if balance, isKnown := state[string(key)]; isKnown {
				return balance, nil
			}
			return decodeBalance(t, final[string(key)]), nil // the ledger did not change it
		}).AppendRows(nil, activity)
		require.NoError(t, err)
		for _, key := range keys {
			balance, isKnown := state[key]
			for _, row := range rows {
				if row.Asset == ledgerview.GetBalanceAsset([]byte(key)) {
					if isKnown && row.Balance != balance+row.Amount {
						t.Fatalf("row %+v does not follow the balance %d", row, balance)
					}
					balance, isKnown = row.Balance, true
				}
			}
			if state[key] = decodeBalance(t, final[key]); isKnown && balance != state[key] {
				t.Fatalf("ledger %d, key %x: expected balance %d, actual %d", ledger.Sequence, key, state[key], balance)
			}
		}
		allRows = append(allRows, rows...)
	}
	return allRows
}

func TestRowsOfRealLedgersAddUpWithoutAdjustmentsFromProtocol8(t *testing.T) {
	var mutex sync.Mutex
	counts := map[movement.Type]int{}
	t.Run("files", func(t *testing.T) {
		recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
			for _, recorded := range file.Chains {
				state := map[string]int64{}
				if recorded.Ledgers[0].Sequence <= 2 { // the oldest meta omits the root account's previous state
					state[string(ledgerview.EncodeBalanceKey(*xdr.MustAddress(keypair.Root(file.Passphrase).Address()).Ed25519, ledgerview.NativeAsset))] = 1e18
					if strings.HasPrefix(file.Passphrase, "(V)") { // these chains start from other states
						clear(state)
					}
				}
				for _, ledger := range recorded.Ledgers {
					header, err := archive.ParseHeader(ledger.Header)
					require.NoError(t, err)
					for _, row := range checkLedger(t, &ledger, file.NetworkID, state) {
						if row.Type == statement.TypeAdjustment && (header.Version >= 8 || !slices.Contains([]chain.Sequence{7320888, 9652679, 9710976, 9722383}, row.Ledger)) {
							t.Errorf("protocol %d: transaction %s has an adjustment of %d %s", header.Version, row.Hash, row.Amount, row.Asset)
						}
						if row.Balance < 0 {
							t.Errorf("ledger %d: transaction %s has a row with the balance %d %s", row.Ledger, row.Hash, row.Balance, row.Asset)
						}
						mutex.Lock()
						counts[row.Type]++
						mutex.Unlock()
					}
				}
			}
		})
	})
	t.Log(counts)
	for expected := range strings.FieldsSeq(`adjustment fee fee_refund create_account payment path_payment_strict_receive path_payment_strict_send trade
		account_merge inflation create_claimable_balance claim_claimable_balance clawback liquidity_pool_deposit liquidity_pool_withdraw contract_transfer contract_mint`) {
		if counts[movement.Type(expected)] == 0 && len(counts) > 0 {
			t.Errorf("no row has type %s, only %v", expected, slices.Sorted(maps.Keys(counts)))
		}
	}
}

func TestRowsThatContradictABalanceAreAnError(t *testing.T) {
	source := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-11.xdr.zst")
	ledger := source.Chains[0].Ledgers[0]
	transactions, err := ledgerview.GetTransactions(&ledger, source.NetworkID)
	require.NoError(t, err)
	transaction, err := movement.Parse(&transactions[0], source.NetworkID)
	require.NoError(t, err)
	scope := statement.Scope{Account: transaction.GetOperationSource(0).Key}
	activity, err := statement.ExtractActivity(scope, ledger.Sequence, 0, transactions, source.NetworkID)
	require.NoError(t, err)
	if _, err := statement.NewReconciler([]statement.Row{{Asset: ledgerview.NativeAsset, Balance: -1}}, "").AppendRows(nil, activity); !errors.Is(err, statement.ErrUnbalanced) {
		t.Errorf("wrong opening balance: expected ErrUnbalanced, actual %v", err)
	}
	if err := statement.NewReconciler(nil, "").CheckClosing([]statement.Row{{Asset: ledgerview.NativeAsset, Balance: 1}}); !errors.Is(err, statement.ErrUnbalanced) {
		t.Errorf("missing movement: expected ErrUnbalanced, actual %v", err)
	}
}

func TestRecordInJSONGivesTheCSVOfItsRow(t *testing.T) {
	formatter := statement.NewFormatter(movement.NewAccountAddress([32]byte{1}))
	for _, memo := range []string{"", "007", "a\xffb", "\ufffd", "=\"\x00\u2028"} {
		row := &statement.Row{Ledger: 5, Hash: chain.Hash{2}, Type: movement.TypePayment, Asset: ledgerview.NativeAsset, Amount: -3, Balance: 4, Memo: memo, IsMuxed: true}
		encoded, err := json.Marshal(formatter.FormatRecord(row))
		require.NoError(t, err)
		var record statement.Record
		require.NoError(t, json.Unmarshal(encoded, &record))
		if expected, actual := formatter.AppendCSV(nil, row), formatter.AppendRecordCSV(nil, &record); !slices.Equal(actual, expected) {
			t.Errorf("memo %q: expected %q, actual %q", memo, expected, actual)
		}
	}
}
