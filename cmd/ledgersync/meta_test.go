package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/clients/rpcclient"
	"github.com/stellar/go-stellar-sdk/ingest/ledgerbackend"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/support/datastore"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/s3test"
)

// recordedLastLedger gives three segments of 64 ledgers, so that chunks start from snapshots.
const recordedLastLedger = 191

// recordedNetwork is a recorded chain that empty ledgers extend to recordedLastLedger.
type recordedNetwork struct {
	*laketest.Chain
	archiveDirectory, lakeDirectory string
}

func buildRecordedNetwork(t *testing.T, name string) *recordedNetwork {
	n := &recordedNetwork{Chain: laketest.ReadChains(t, "meta-chains/"+name+".xdr.zst")[0]}
	n.archiveDirectory = n.WriteArchive(t, recordedLastLedger)
	n.lakeDirectory = laketest.WriteLake(t, n.Passphrase, 1, n.RecordedMeta)
	return n
}

func (n *recordedNetwork) startSync(t *testing.T, arguments ...string) *commandProcess {
	anchor := formatAnchor(recordedLastLedger, n.Ledgers[len(n.Ledgers)-1].Hash)
	return startSyncFromMirror(t, n.archiveDirectory, append([]string{"--trusted-hash", anchor, "--segment-ledgers", "64"}, arguments...)...)
}

func requireMethods(t *testing.T, url string, expected string) {
	t.Helper()
	for _, path := range []string{"/v1/status", "/v1/audit"} {
		var reply struct{ Provenance []chain.Provenance }
		require.NoError(t, json.Unmarshal(downloadBody(t, url+path, http.StatusOK), &reply))
		var runs []string
		for _, run := range reply.Provenance {
			runs = append(runs, fmt.Sprint(run.Method, " ", run.Range))
		}
		if actual := strings.Join(runs, ", "); actual != expected {
			t.Errorf("provenance in %s: expected %q, actual %q", path, expected, actual)
		}
	}
}

// requireRecordedAnswers checks the balance of each account after each ledger that changes it, each contract event, and the final TTLs.
func (n *recordedNetwork) requireRecordedAnswers(t *testing.T, url string) (eventCount int) {
	client := rpcclient.NewClient(url+"/rpc", nil)
	defer client.Close()
	final := map[string]*xdr.LedgerEntry{}
	for _, ledger := range n.Ledgers {
		var parsed ledgermeta.Ledger
		require.NoError(t, parsed.Parse(ledger.Meta))
		balances := map[string]xdr.Int64{}
		require.NoError(t, parsed.VisitChanges(func(changes *[]ledgermeta.Change) error {
			for _, change := range *changes {
				entry := new(xdr.LedgerEntry)
				if delete(final, string(change.Key)); change.Entry != nil {
					require.NoError(t, entry.UnmarshalBinary(change.Entry))
					final[string(change.Key)] = entry
				}
				if account := entry.Data.Account; account != nil {
					balances[account.AccountId.Address()] = account.Balance
				}
			}
			return nil
		}))
		for address, balance := range balances {
			body := downloadBody(t, fmt.Sprintf("%s/v1/accounts/%s?ledger=%d", url, address, ledger.Sequence), http.StatusOK)
			if expected := fmt.Sprintf(`"%d.%07d"`, balance/1e7, balance%1e7); !bytes.Contains(body, []byte(expected)) {
				t.Errorf("account %s at ledger %d: expected the balance %s, actual %s", address, ledger.Sequence, expected, body)
			}
		}
		for _, transaction := range parsed.Transactions {
			if len(transaction.Events) > 4 {
				var first xdr.ContractEvent
				require.NoError(t, first.UnmarshalBinary(transaction.Events[4:]))
				requireEvent(t, client, ledger.Sequence, first)
				eventCount++
			}
		}
	}
	for key, entry := range final {
		if entry.Data.ContractCode == nil {
			continue
		}
		ttlKey := xdr.LedgerKey{Type: xdr.LedgerEntryTypeTtl, Ttl: &xdr.LedgerKeyTtl{KeyHash: sha256.Sum256([]byte(key))}}
		expected := uint32(final[string(laketest.Encode(t, ttlKey))].Data.Ttl.LiveUntilLedgerSeq)
		reply, err := client.GetLedgerEntries(t.Context(), rpc.GetLedgerEntriesRequest{Keys: []string{base64.StdEncoding.EncodeToString([]byte(key))}})
		if require.NoError(t, err); len(reply.Entries) != 1 || reply.Entries[0].LiveUntilLedgerSeq == nil {
			t.Fatalf("contract code %x: expected one entry with a TTL, actual %d entries", key, len(reply.Entries))
		}
		// Stellar RPC gives 0 for an entry that has expired.
		if actual := *reply.Entries[0].LiveUntilLedgerSeq; actual != expected && (actual != 0 || expected >= recordedLastLedger) {
			t.Errorf("contract code %x: liveUntilLedgerSeq: expected %d, actual %d", key, expected, actual)
		}
	}
	return eventCount
}

func requireEvent(t *testing.T, client *rpcclient.Client, ledger chain.Sequence, expected xdr.ContractEvent) {
	var filter rpc.EventFilter
	if expected.ContractId != nil {
		filter.ContractIDs = []string{strkey.MustEncode(strkey.VersionByteContract, expected.ContractId[:])}
	}
	if topics := expected.Body.V0.Topics; len(topics) > 0 {
		filter.Topics = []rpc.TopicFilter{{{ScVal: laketest.Encode(t, topics[0])}, {Wildcard: new(rpc.WildCardZeroOrMore)}}}
	}
	reply, err := client.GetEvents(t.Context(), rpc.GetEventsRequest{StartLedger: uint32(ledger), EndLedger: uint32(ledger + 1), Filters: []rpc.EventFilter{filter}, Pagination: &rpc.PaginationOptions{Limit: 10000}})
	require.NoError(t, err)
	value := base64.StdEncoding.EncodeToString(laketest.Encode(t, expected.Body.V0.Data))
	if !slices.ContainsFunc(reply.Events, func(event rpc.EventInfo) bool { return event.ValueXDR == value }) {
		t.Errorf("getEvents of ledger %d: none of %d events has the value %s", ledger, len(reply.Events), value)
	}
}

// requireExportedLake reads an export with the SDK's buffered storage backend.
func (n *recordedNetwork) requireExportedLake(t *testing.T, url string, last chain.Sequence, arguments ...string) {
	directory := t.TempDir()
	arguments = append([]string{"export", "--node", url, "--format", "data-lake", "--output", directory}, arguments...)
	startCommand(t, arguments...).requireExit(t, exitSuccess, fmt.Sprintf("ledgers 2..%d ", last), " 0 kept")
	store, err := datastore.NewFilesystemDataStoreWithPath(directory)
	require.NoError(t, err)
	schema, err := datastore.LoadSchema(t.Context(), store, datastore.DataStoreConfig{NetworkPassphrase: n.Passphrase})
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(directory, schema.GetObjectKeyFromSequenceNumber(150)), 20))
	startCommand(t, arguments[:7]...).requireExit(t, exitSuccess, " 1 objects written")
	startCommand(t, append(arguments[:7:7], "--ledgers-per-batch", "7")...).requireExit(t, exitFailure, "holds a lake with --ledgers-per-batch")

	backend, err := ledgerbackend.NewBufferedStorageBackend(ledgerbackend.BufferedStorageBackendConfig{BufferSize: 8, NumWorkers: 4, RetryWait: time.Millisecond}, store, schema)
	require.NoError(t, err)
	defer backend.Close()
	require.NoError(t, backend.PrepareRange(t.Context(), ledgerbackend.BoundedRange(2, uint32(last))))
	for _, expected := range n.Ledgers[:last-1] {
		coreMeta, err := ledgermeta.ConvertToCoreForm(expected.Meta)
		require.NoError(t, err)
		actual, err := backend.GetLedger(t.Context(), uint32(expected.Sequence))
		if require.NoError(t, err); !bytes.Equal(laketest.Encode(t, actual), coreMeta) {
			t.Fatalf("the exported meta of ledger %d differs from the core form of the recorded one", expected.Sequence)
		}
	}
}

func TestLakeOfAnEarlierReleaseGivesTheSameDigestAndIsRepaired(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "unit-protocol-21-soroban")
	var canonicalRecords [][]byte
	for _, ledger := range n.Ledgers {
		canonicalRecords = append(canonicalRecords, ledger.Meta)
	}
	url := n.startSync(t, "--meta-source", n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)
	directory := laketest.WriteLake(t, n.Passphrase, 64, canonicalRecords)
	expectedDigest := downloadStatus(t, url).ContentDigest.String()
	for _, expectedSummary := range []string{" 3 objects written", " 0 objects written"} {
		n.startSync(t, "--exit-when-synced", "--engine", "meta", "--meta-source", directory).requireExit(t, exitSuccess, expectedDigest)
		startCommand(t, "export", "--node", url, "--format", "data-lake", "--output", directory).requireExit(t, exitSuccess, expectedSummary)
	}
}

func TestRecordedChainsSyncAcrossProtocol20(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"unit-protocol-21-soroban", "standalone-protocol-22", "standalone-protocol-23-load"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := buildRecordedNetwork(t, name)
			n.startSync(t, "--exit-when-synced").requireExit(t, exitFailure, "--meta-source")
			url := n.startSync(t, "--meta-source", n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)
			upgrade := slices.IndexFunc(n.Ledgers, func(ledger chain.Ledger) bool { return ledger.Header[35] >= 20 }) + 2
			requireMethods(t, url, fmt.Sprintf("executed 1..%d, proven_meta %d..%d", upgrade-1, upgrade, recordedLastLedger))
			requireSameArchive(t, n.archiveDirectory, url)
			eventCount := n.requireRecordedAnswers(t, url)
			if t.Logf("%d transactions with events", eventCount); eventCount == 0 && strings.HasSuffix(name, "soroban") {
				t.Error("the chain has no contract event")
			}
			n.requireExportedLake(t, url, recordedLastLedger)
			n.requireExportedLake(t, url, 179, "--ledgers-per-batch", "30", "--batches-per-partition", "2")

			follower := startSyncFromMirror(t, n.archiveDirectory, "--network", url+"/rpc").waitForEndpoint(t, recordedLastLedger)
			requireMethods(t, follower, fmt.Sprintf("executed 1..%d, proven_meta %d..%d", upgrade-1, upgrade, recordedLastLedger))

			second := n.startSync(t, "--engine", "meta", "--meta-source", url+"/rpc").waitForEndpoint(t, recordedLastLedger)
			requireMethods(t, second, fmt.Sprintf("proven_meta 1..%d", recordedLastLedger))
			if expected, actual := downloadStatus(t, url).ContentDigest, downloadStatus(t, second).ContentDigest; actual != expected {
				t.Errorf("content digest from Stellar RPC: expected %s, actual %s", expected, actual)
			}
		})
	}
}

// copyRecords returns the recorded meta, and the first ledger from protocol 20 with transactions. A change to its parsed form changes the records.
func (n *recordedNetwork) copyRecords(t *testing.T) ([][]byte, chain.Sequence, *ledgermeta.Ledger) {
	records := slices.Clone(n.RecordedMeta)
	index := slices.IndexFunc(n.Ledgers, func(ledger chain.Ledger) bool { return ledger.Results != nil && ledger.Header[35] >= 20 })
	records[index] = bytes.Clone(records[index])
	var parsed ledgermeta.Ledger
	require.NoError(t, parsed.Parse(records[index]))
	return records, n.Ledgers[index].Sequence, &parsed
}

func TestMetaThatTheStateRefutesHaltsUnlessItIsTrusted(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records, ledger, parsed := n.copyRecords(t)
	parsed.Transactions[0].Fee[1].Entry[51] ^= 1 // in the balance
	wrong := laketest.WriteLake(t, n.Passphrase, 64, records)

	n.startSync(t, "--exit-when-synced", "--engine", "meta", "--meta-source", wrong).requireExit(t, exitNoGoodCopy, fmt.Sprintf("meta of ledger %d is not proven", ledger), wrong, "#trusted=true")

	url := n.startSync(t, "--engine", "meta", "--meta-source", wrong+"#trusted=true", "--meta-source", n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)
	requireMethods(t, url, fmt.Sprintf("proven_meta 1..%d", recordedLastLedger))

	url = n.startSync(t, "--engine", "meta", "--meta-source", wrong+"#trusted=true").waitForEndpoint(t, recordedLastLedger)
	requireMethods(t, url, fmt.Sprintf("proven_meta 1..%d, trusted_meta %d..63, proven_meta 64..%d", ledger-1, ledger, recordedLastLedger))
	requireSameArchive(t, n.archiveDirectory, url)
	if sources := downloadStatus(t, url).Mirrors; len(sources) != 2 || len(sources[1].RejectedFiles) != 1 || sources[1].RejectedFiles[0].Path != sep54.NewConfig("", 64, 1000).GetPath(ledger) {
		t.Errorf("expected the object of ledger %d to be held against the lake, actual %+v", ledger, sources)
	}
}

func TestLakeInS3IsWrittenAndRead(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	server := s3test.Start(t)
	server.SetEnvironment(t)
	n, location := buildRecordedNetwork(t, "standalone-protocol-22"), server.GetURL(s3test.PrivateBucket, "lake")
	url := n.startSync(t, "--meta-source", n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)
	startCommand(t, "export", "--node", url, "--format", "data-lake", "--output", location, "--ledgers-per-batch", "8").requireExit(t, exitSuccess, "24 objects written")
	n.startSync(t, "--exit-when-synced", "--engine", "meta", "--meta-source", location+"#trusted=true").requireExit(t, exitSuccess, downloadStatus(t, url).ContentDigest.String())
}

func TestCheckProbesMetaSources(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-22")
	check := func(source string) *commandProcess {
		return startCommand(t, "check", "--mirror", n.archiveDirectory, "--trusted-hash", formatAnchor(recordedLastLedger, n.Ledgers[len(n.Ledgers)-1].Hash),
			"--network-passphrase", n.Passphrase, "--meta-source", source)
	}
	check(n.lakeDirectory).requireExit(t, exitSuccess, "is a SEP-54 data lake")
	check(n.archiveDirectory).requireExit(t, exitFailure, "not a SEP-54 data lake")
	check(laketest.WriteLake(t, "other", 1, nil)).requireExit(t, exitFailure, `network passphrase "other"`)
	check(n.lakeDirectory+"#trusted=yes").requireExit(t, exitUsage, `option "trusted=yes" is invalid`)
}

func TestFirstStitchedCopyStaysWhenSourcesDiffer(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records, ledger, parsed := n.copyRecords(t)
	changeIntermediateValue(parsed, lastModifiedByte)
	directory := t.TempDir()
	start := func(last chain.Sequence, lakeDirectory string, arguments ...string) *commandProcess {
		return startCommand(t, append([]string{"sync", "--data", directory, "--mirror", n.archiveDirectory, "--listen", "127.0.0.1:0", "--workers", "1",
			"--trusted-hash", formatAnchor(last, n.Ledgers[last-2].Hash), "--engine", "meta", "--meta-source", lakeDirectory}, arguments...)...)
	}
	start(63, laketest.WriteLake(t, n.Passphrase, 64, records), "--exit-when-synced").requireExit(t, exitSuccess)
	url := start(recordedLastLedger, n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)
	if actual := downloadBody(t, fmt.Sprintf("%s/v1/meta?from=%d&to=%[2]d", url, ledger), http.StatusOK); !bytes.Contains(actual, parsed.Transactions[0].Fee[1].Entry) {
		t.Errorf("ledger %d no longer has the meta that it was stitched with", ledger)
	}
	testutil.WaitUntil(t, "status reports the difference", func() bool {
		return bytes.Contains(downloadBody(t, url+"/v1/status", http.StatusOK), fmt.Appendf(nil, "ledger %d has other meta", ledger))
	})
}

func TestSimulatedLakesGiveTheDigestOfExecution(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "scenario.json", `{
		"chain": {"seed": 3, "ledgers": 2047, "accounts": 2000, "zipf": 1.1, "failed_tx_fraction": 0.35, "mix": "public",
			"upgrades": [[0, 1], [0.2, 8], [0.3, 10], [0.4, 11], [0.5, 13], [0.7, 19]], "load": [[0, 5]]},
		"live": {"close_interval_ms": 200},
		"cluster": {"coordinators": 1, "stores": 1, "workers": 3},
		"lake": {"ledgers_per_batch": 8},
		"mirrors": [{"latency_ms": 10}, {"faults": {"tampered": 0.2, "recompressed": 0.3, "missing": 0.1}}, {"faults": {"truncated": 0.1, "wrong_checkpoint": 0.1, "http_503": 0.05}}],
		"queries": null,
		"expected": {"outcome": "synced"}}`)
	for expected, arguments := range map[string][]string{"synced at": {"--engine", "meta"}, "engine_failure": {"--engine-failure-fraction", "0.03"}} {
		t.Run(arguments[0], func(t *testing.T) {
			t.Parallel()
			report := filepath.Join(t.TempDir(), "report.json")
			output := startCommand(t, append([]string{"sim", "run", "--scenario", path, "--report", report}, arguments...)...).requireExit(t, exitSuccess, "compare the content digests")
			if content, err := os.ReadFile(report); err != nil || !strings.Contains(output+string(content), expected) {
				t.Errorf("expected %q in the report: %v\n%s", expected, err, output)
			}
		})
	}
}
