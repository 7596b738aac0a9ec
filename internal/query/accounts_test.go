package query_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/ingest"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
)

type transactionReply struct {
	Hash             string `json:"hash"`
	Ledger           uint32 `json:"ledger"`
	ApplicationOrder uint32 `json:"application_order"`
	Successful       bool   `json:"successful"`
	Envelope         string `json:"envelope_xdr"`
	Result           string `json:"result_xdr"`
	Meta             string `json:"meta_xdr"`
}

type balanceReply struct {
	AssetCode string `json:"asset_code"`
	Balance   string `json:"balance"`
	Entry     string `json:"entry_xdr"`
}

type accountReply struct {
	Ledger   chain.Sequence `json:"ledger"`
	Entry    string         `json:"entry_xdr"`
	Balances []balanceReply `json:"balances"`
}

func newExpectedTransaction(t testing.TB, transaction ingest.LedgerTransaction) transactionReply {
	return transactionReply{
		transaction.Hash.HexString(), transaction.Ledger.LedgerSequence(), transaction.Index, transaction.Successful(),
		encodeBase64(t, transaction.Envelope), encodeBase64(t, transaction.Result.Result), encodeBase64(t, transaction.UnsafeMeta),
	}
}

func formatTime(unixSeconds int64, nanoseconds int64) string {
	return url.QueryEscape(time.Unix(unixSeconds, nanoseconds).In(time.FixedZone("", 3600)).Format(time.RFC3339Nano))
}

func TestTransactionsAreFoundByEitherHash(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		feeBumpCount := 0
		for _, transaction := range node.listTransactions(t, 1, 130) {
			hashes := []xdr.Hash{transaction.Hash}
			if transaction.Envelope.IsFeeBump() {
				hashes, feeBumpCount = append(hashes, transaction.Result.InnerHash()), feeBumpCount+1
			}
			for _, hash := range hashes {
				var actual transactionReply
				if node.getJSON("/v1/transactions/"+hash.HexString(), &actual); actual != newExpectedTransaction(t, transaction) {
					t.Fatalf("transaction %x: expected %+v, actual %+v", hash, newExpectedTransaction(t, transaction), actual)
				}
			}
		}
		if feeBumpCount == 0 {
			t.Error("the chain has no fee bump")
		}
	})
}

func encodeAccountKey(t testing.TB, address string) []byte {
	return segmenttest.Encode(t, xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: xdr.MustAddress(address)}})
}

func (n *testNode) requireAccount(state ledgerState, address string, sequence chain.Sequence) (exists bool) {
	path, accountID := fmt.Sprintf("/v1/accounts/%s?ledger=%d", address, sequence), xdr.MustAddress(address)
	entry := state[encodeBase64(n.t, xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: accountID}})]
	if entry == nil {
		n.requireError(path, 404, "not_found")
		return false
	}
	expected := map[balanceReply]bool{{Balance: amount.String(entry.Data.Account.Balance)}: true}
	for _, other := range state {
		if other != nil && other.Data.TrustLine != nil && other.Data.TrustLine.AccountId.Equals(accountID) {
			var assetType, code string
			require.NoError(n.t, other.Data.TrustLine.Asset.Extract(&assetType, &code, nil))
			expected[balanceReply{code, amount.String(other.Data.TrustLine.Balance), encodeBase64(n.t, other)}] = true
		}
	}
	var actual accountReply
	n.getJSON(path, &actual)
	if actual.Entry != encodeBase64(n.t, entry) || len(actual.Balances) != len(expected) ||
		slices.ContainsFunc(actual.Balances, func(balance balanceReply) bool { return !expected[balance] }) {
		n.t.Fatalf("%s: expected balances %v, actual %+v", path, expected, actual)
	}
	return true
}

func TestPastAccountsMatchSequentialState(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		state := ledgerState{}
		existed, recreationCount := map[string]bool{}, 0
		for sequence := chain.Sequence(2); sequence <= testWatermark; sequence++ {
			addresses := state.applyChanges(t, node.listChanges(t, sequence))
			if sequence%50 == 0 {
				maps.Copy(addresses, existed)
			}
			for address := range addresses {
				previously, isKnown := existed[address]
				if existed[address] = node.requireAccount(state, address, sequence); existed[address] && isKnown && !previously {
					recreationCount++
				}
			}
		}
		if recreationCount == 0 {
			t.Error("the chain has no account that was merged and created again")
		}
	})
}

// archiveFiles is a bucketlist.BucketSource of the files of an archive, by path.
type archiveFiles map[string][]byte

func (f archiveFiles) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	content := archive.NewDecompressor(bytes.NewReader(f[archive.GetBucketPath(hash)]))
	defer content.Close()
	return consume(content)
}

func TestPastAccountsMatchBuckets(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		files := node.WriteArchive(t)
		state, err := archive.ParseState(node.Snapshots[127].State)
		require.NoError(t, err)
		list, err := bucketlist.RestoreState(t.Context(), nil, state, archiveFiles(files))
		require.NoError(t, err)
		defer list.Close()
		for address := range node.groupByParticipant(t) {
			expected, exists, err := list.Get(nil, encodeAccountKey(t, address))
			require.NoError(t, err)
			var actual struct {
				Entry []byte `json:"entry_xdr"`
			}
			if path := "/v1/accounts/" + address + "?ledger=127"; !exists {
				node.requireError(path, 404, "not_found")
			} else if node.getJSON(path, &actual); !bytes.Equal(actual.Entry, expected) {
				t.Errorf("%s: expected %x, actual %x", path, expected, actual.Entry)
			}
		}
	})
}

func TestAccountAtTime(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		path, closeTime := "/v1/accounts/"+node.getRootAddress(), node.getCloseTime(t, 128)
		for parameters, expected := range map[string]chain.Sequence{
			"": testWatermark, "?at=" + formatTime(closeTime, 0): 128, "?at=" + formatTime(closeTime, -1): 127, "?ledger=1": 1,
			"?at=" + formatTime(node.getCloseTime(t, testWatermark), 0): testWatermark,
		} {
			var actual accountReply
			if node.getJSON(path+parameters, &actual); actual.Ledger != expected {
				t.Errorf("%q: expected ledger %d, actual %d", parameters, expected, actual.Ledger)
			} else if expected == 1 && actual.Balances[0].Balance != "100000000000.0000000" {
				t.Errorf("genesis balance is %s", actual.Balances[0].Balance)
			}
		}
	})
}

func (c *testChain) groupByParticipant(t testing.TB) map[string][]transactionReply {
	histories := map[string][]transactionReply{}
	for _, transaction := range c.listTransactions(t, 1, testWatermark) {
		expected := newExpectedTransaction(t, transaction)
		for _, address := range slices.Compact(slices.Sorted(slices.Values(listParticipants(transaction.Envelope)))) {
			histories[address] = append(histories[address], expected)
		}
	}
	return histories
}

// readHistory follows the cursors and returns all transactions and the size of the largest page.
func (n *testNode) readHistory(address, parameters string) (history []transactionReply, maxPageSize int) {
	for cursor := new(string); cursor != nil; {
		var page struct {
			Transactions []transactionReply `json:"transactions"`
			NextCursor   *string            `json:"next_cursor"`
		}
		n.getJSON(fmt.Sprintf("/v1/accounts/%s/transactions?%s&cursor=%s", address, parameters, *cursor), &page)
		history, maxPageSize, cursor = append(history, page.Transactions...), max(maxPageSize, len(page.Transactions)), page.NextCursor
	}
	return history, maxPageSize
}

func TestAccountHistory(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		histories, busiest := node.groupByParticipant(t), ""
		for address, expected := range histories {
			if actual, _ := node.readHistory(address, "order=asc"); !slices.Equal(actual, expected) {
				t.Fatalf("account %s: expected %d transactions, actual %d, or they differ", address, len(expected), len(actual))
			}
			if len(expected) > len(histories[busiest]) {
				busiest = address
			}
		}
		ascending := slices.DeleteFunc(histories[busiest], func(transaction transactionReply) bool { return transaction.Ledger < 120 || transaction.Ledger > 150 })
		descending := slices.Clone(ascending)
		slices.Reverse(descending)
		first, last := node.getCloseTime(t, chain.Sequence(ascending[0].Ledger)), node.getCloseTime(t, chain.Sequence(descending[0].Ledger))
		for parameters, expected := range map[string][]transactionReply{
			"limit=3&from=120&to=150":            ascending,
			"limit=3&from=120&to=150&order=desc": descending,
			"limit=3&from_time=" + formatTime(first, 0) + "&to_time=" + formatTime(last, 0): ascending,
		} {
			if actual, pageSize := node.readHistory(busiest, parameters); !slices.Equal(actual, expected) || pageSize != 3 {
				t.Errorf("%s: expected %d transactions, actual %d in pages of %d, or they differ", parameters, len(expected), len(actual), pageSize)
			}
		}
		limited := startNode(t, nodeOptions{Options: query.Options{MaxPageBytes: 1}})
		if actual, pageSize := limited.readHistory(busiest, "from=120&to=150"); !slices.Equal(actual, ascending) || pageSize != 1 {
			t.Errorf("with a byte limit: expected %d transactions, actual %d in pages of %d", len(ascending), len(actual), pageSize)
		}
	})
}
