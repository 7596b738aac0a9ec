package query_test

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// auditBenchmark queries a running node that has synced a large chain, and checks
// each answer against the buckets of that chain's archive.
type auditBenchmark struct {
	*nodeclient.Client
	archiveDirectory string
	watermark        chain.Sequence
	// named holds an account for each time that a sample of transactions names it, so it is as uneven as the traffic.
	named []string
}

// BenchmarkAudit needs LEDGERSYNC_BENCHMARK_NODE, a URL, and LEDGERSYNC_BENCHMARK_ARCHIVE, a directory.
func BenchmarkAudit(b *testing.B) {
	a := &auditBenchmark{archiveDirectory: os.Getenv("LEDGERSYNC_BENCHMARK_ARCHIVE")}
	var err error
	if a.Client, err = nodeclient.New(os.Getenv("LEDGERSYNC_BENCHMARK_NODE"), ""); err != nil || a.archiveDirectory == "" {
		b.Skip("set LEDGERSYNC_BENCHMARK_NODE to a synced node and LEDGERSYNC_BENCHMARK_ARCHIVE to its mirror's directory")
	}
	status, err := a.GetStatus(b.Context())
	require.NoError(b, err)
	a.watermark = (status.Watermark + 1).Checkpoint() - chain.CheckpointLedgers
	counts, memoCounts := map[string]int{}, map[string]int{}
	for range 300 {
		var page struct {
			Transactions []struct {
				Source     string `json:"source_account"`
				Memo       string
				Operations []struct{ To string }
			}
		}
		require.NoError(b, a.GetJSON(b.Context(), fmt.Sprintf("/v1/ledgers/%d/transactions?limit=200", a.watermark-rand.N(a.watermark/4)), &page))
		for _, transaction := range page.Transactions {
			a.named = append(a.named, transaction.Source)
			if len(transaction.Operations) > 0 && transaction.Operations[0].To != "" {
				if a.named = append(a.named, transaction.Operations[0].To); transaction.Memo != "" {
					memoCounts[transaction.Operations[0].To]++
				}
			}
		}
	}
	for _, account := range a.named {
		counts[account]++
	}
	getBusiest := func(counts map[string]int) string {
		return slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
	}
	b.Run("statement", func(b *testing.B) { a.measureStatement(b, getBusiest(counts)) })
	if len(memoCounts) > 0 {
		b.Run("memo of deposits", func(b *testing.B) { a.measureMemoPages(b, getBusiest(memoCounts)) })
		b.Run("memo of the busiest account", func(b *testing.B) { a.measureMemoPages(b, getBusiest(counts)) })
	}
	b.Run("balances", a.measureBalances)
}

// visitBalances visits the balance of each account and trust line in the buckets of a checkpoint, newest version first.
func (a *auditBenchmark) visitBalances(b *testing.B, checkpoint chain.Sequence, visit func(account [32]byte, key string, stroops int64, isLive bool)) {
	content, err := os.ReadFile(filepath.Join(a.archiveDirectory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)))
	require.NoError(b, err)
	var state struct {
		CurrentBuckets []struct{ Curr, Snap chain.Hash }
	}
	require.NoError(b, json.Unmarshal(content, &state))
	for _, level := range state.CurrentBuckets {
		for _, hash := range slices.DeleteFunc([]chain.Hash{level.Curr, level.Snap}, chain.Hash.IsZero) {
			file, err := os.Open(filepath.Join(a.archiveDirectory, archive.GetBucketPath(hash)))
			require.NoError(b, err)
			records := archive.NewRecordReader(bufio.NewReader(archive.NewDecompressor(file)), archive.MaxRecordBytes)
			for record, err := records.AppendNext(nil); !errors.Is(err, io.EOF); record, err = records.AppendNext(record[:0]) {
				require.NoError(b, err)
				switch entry := xdr.BucketEntryView(record); entry.MustType() {
				case xdr.BucketEntryTypeMetaentry:
				case xdr.BucketEntryTypeDeadentry:
					if key := entry.MustDeadEntry(); key.MustType() <= xdr.LedgerEntryTypeTrustline {
						visit([32]byte(key[8:]), string(key), 0, false)
					}
				default:
					if data := entry.MustLiveEntry().MustData(); data.MustType() == xdr.LedgerEntryTypeAccount {
						visit([32]byte(data[8:]), string(xdr.LedgerKeyView(data).MustRaw()), data.MustAccount().MustBalance().MustValue(), true)
					} else if data.MustType() == xdr.LedgerEntryTypeTrustline {
						visit([32]byte(data[8:]), string(xdr.LedgerKeyView(data).MustRaw()), data.MustTrustLine().MustBalance().MustValue(), true)
					}
				}
			}
			require.NoError(b, file.Close())
		}
	}
}

// readExpectedBalances returns each account's balances in ascending order.
func (a *auditBenchmark) readExpectedBalances(b *testing.B, checkpoint chain.Sequence, isSelected func(account [32]byte) bool) map[string][]int64 {
	expected, isSeen := map[string][]int64{}, map[string]bool{}
	a.visitBalances(b, checkpoint, func(account [32]byte, key string, stroops int64, isLive bool) {
		if !isSelected(account) || isSeen[key] {
			return
		}
		if isSeen[key] = true; isLive {
			address := xdr.AccountId{Ed25519: new(xdr.Uint256(account))}.Address()
			expected[address] = slices.Sorted(slices.Values(append(expected[address], stroops)))
		}
	})
	return expected
}

// visitStatement passes each CSV record of a statement to visit, with the indexes of the columns.
func (a *auditBenchmark) visitStatement(b *testing.B, path string, visit func(record []string, columns map[string]int)) {
	require.NoError(b, a.Get(b.Context(), path, func(body io.Reader) error {
		records, columns := csv.NewReader(bufio.NewReaderSize(body, 1<<20)), map[string]int{}
		header, err := records.Read()
		for index, name := range header {
			columns[name] = index
		}
		for records.ReuseRecord = true; err == nil; {
			var record []string
			if record, err = records.Read(); err == nil {
				visit(record, columns)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}))
}

func (a *auditBenchmark) measureStatement(b *testing.B, account string) {
	key := [32]byte(*xdr.MustAddress(account).Ed25519)
	isZero := func(stroops int64) bool { return stroops == 0 }
	expected := slices.DeleteFunc(a.readExpectedBalances(b, a.watermark, func(other [32]byte) bool { return other == key })[account], isZero)
	rowCount := 0
	for b.Loop() {
		sums := map[string]int64{}
		a.visitStatement(b, fmt.Sprintf("/v1/accounts/%s/statement?format=csv&to=%d", account, a.watermark), func(record []string, columns map[string]int) {
			text := record[columns["amount"]]
			if record[columns["type"]] == "opening_balance" {
				text = record[columns["balance"]]
			}
			stroops, _ := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64) // a closing balance has no amount
			sums[record[columns["asset"]]], rowCount = sums[record[columns["asset"]]]+stroops, rowCount+1
		})
		if actual := slices.DeleteFunc(slices.Sorted(maps.Values(sums)), isZero); !slices.Equal(actual, expected) {
			b.Fatalf("account %s: expected balances %v, actual sums %v", account, expected, actual)
		}
	}
	b.ReportMetric(float64(rowCount)/float64(b.N), "movements")
	b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "movements/s")
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

// measureMemoPages draws each memo as often as the account's movements have it.
func (a *auditBenchmark) measureMemoPages(b *testing.B, account string) {
	const pageSize = 200
	type movement struct {
		Hash            string `json:"transaction_hash"`
		Amount, Balance string
	}
	path := fmt.Sprintf("/v1/accounts/%s/statement?to=%d", account, a.watermark)
	var memos []string
	expected, rowCount := map[string][]movement{}, 0
	a.visitStatement(b, path+"&format=csv", func(record []string, columns map[string]int) {
		rowCount++
		if memo := record[columns["memo"]]; memo != "" && !strings.ContainsAny(memo, `'\`) {
			if memos = append(memos, strings.Clone(memo)); len(expected[memo]) < pageSize {
				expected[memo] = append(expected[memo], movement{record[columns["transaction_hash"]], record[columns["amount"]], record[columns["balance"]]})
			}
		}
	})
	if len(memos) == 0 {
		b.Skipf("account %s has no movement with a memo", account)
	}
	var latencies []time.Duration
	for b.Loop() {
		var page struct{ Movements []movement }
		memo, start := memos[rand.N(len(memos))], time.Now()
		require.NoError(b, a.GetJSON(b.Context(), path+"&memo="+url.QueryEscape(memo), &page))
		if latencies = append(latencies, time.Since(start)); !reflect.DeepEqual(page.Movements, expected[memo]) {
			b.Fatalf("memo %q: expected %d movements, actual %d, or they differ", memo, len(expected[memo]), len(page.Movements))
		}
	}
	reportLatencies(b, latencies)
	b.ReportMetric(float64(rowCount), "movements")
}

// measureBalances asks each time for other accounts at another checkpoint: half of them as the traffic names them, half uniformly.
func (a *auditBenchmark) measureBalances(b *testing.B) {
	const accountCount = 10_000
	var latencies []time.Duration
	for b.Loop() {
		b.StopTimer()
		checkpoint, selected := (a.watermark - rand.N(a.watermark/10)).Checkpoint(), map[[32]byte]bool{}
		for attempt := 0; len(selected) < accountCount/2 && attempt < len(a.named); attempt++ {
			selected[*xdr.MustAddress(a.named[rand.N(len(a.named))]).Ed25519] = true
		}
		slice := byte(rand.N(16)) // a sixteenth of all accounts is enough to draw from
		expected := a.readExpectedBalances(b, checkpoint, func(account [32]byte) bool { return account[31]%16 == slice || selected[account] })
		for address := range expected {
			if len(selected) < accountCount {
				selected[*xdr.MustAddress(address).Ed25519] = true
			}
		}
		var accounts []string
		for account := range selected {
			accounts = append(accounts, xdr.AccountId{Ed25519: new(xdr.Uint256(account))}.Address())
		}
		var reply balancesReply
		b.StartTimer()
		start := time.Now()
		require.NoError(b, a.PostJSON(b.Context(), "/v1/balances", map[string]any{"accounts": accounts, "ledger": checkpoint}, &reply))
		latencies = append(latencies, time.Since(start))
		for index, address := range accounts {
			var actual []int64
			for _, balance := range reply.Accounts[index].Balances {
				actual = append(actual, balance.Stroops)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected[address]) {
				b.Fatalf("account %s at ledger %d: expected %v, actual %v", address, checkpoint, expected[address], actual)
			}
		}
		b.ReportMetric(float64(len(accounts)), "accounts")
	}
	reportLatencies(b, latencies)
}
