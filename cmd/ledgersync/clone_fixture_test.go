package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// runningNode is a sync command.
type runningNode struct {
	*commandProcess
	url    string
	client *nodeclient.Client
}

func listSyncArguments(directory string, arguments []string) []string {
	return slices.Concat([]string{"sync", "--data", directory, "--listen", "127.0.0.1:0", "--workers", "2"}, arguments)
}

func startNode(t *testing.T, token string, arguments ...string) *runningNode {
	t.Helper()
	return startNodeIn(t, t.TempDir(), token, arguments...)
}

func startNodeIn(t *testing.T, directory, token string, arguments ...string) *runningNode {
	t.Helper()
	node := &runningNode{commandProcess: startCommand(t, listSyncArguments(directory, arguments)...)}
	node.url = node.waitForOutput(t, endpointMarker)
	client, err := nodeclient.New(node.url, token)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	node.client, client.RetryTimeout = client, testTimeout
	return node
}

func (n *runningNode) waitForLedger(t *testing.T, ledger chain.Sequence) (status *protocol.Status) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprint("ledger ", ledger), func() bool {
		if n.hasExited() {
			t.Fatalf("the node has ended:\n%s", n.output.String())
		}
		var err error
		status, err = n.client.GetStatus(t.Context())
		require.NoError(t, err)
		return status.Watermark >= ledger && status.State == protocol.StateSynced
	})
	return status
}

// syncToTarget runs a node until it is synced, and returns its audit report and output.
func syncToTarget(t *testing.T, directory string, expected *protocol.Status, arguments ...string) (report protocol.Audit, output string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "audit.json")
	output = startCommand(t, listSyncArguments(directory, append(arguments, "--exit-when-synced", "--audit-report", path))...).requireExit(t, exitSuccess)
	require.NoError(t, json.Unmarshal([]byte(readTextFile(t, path)), &report))
	if report.Watermark != expected.Watermark || report.HeaderHash != expected.HeaderHash || report.ContentDigest != expected.ContentDigest {
		t.Fatalf("expected ledger %d with digest %s, actual %d with %s:\n%s", expected.Watermark, expected.ContentDigest, report.Watermark, report.ContentDigest, output)
	}
	return report, output
}

func formatLedgerHash(ledger chain.Sequence, hash chain.Hash) string {
	return fmt.Sprintf("%d:%s", ledger, hash)
}

// requireProvenance compares the report with elements such as "1..255 trusted_from_source" and "256..511 replayed".
func requireProvenance(t *testing.T, report protocol.Audit, sourceName string, expected ...string) {
	t.Helper()
	var actual []string
	for _, run := range report.Provenance {
		switch {
		case run.ClonedFrom == "":
			actual = append(actual, fmt.Sprint(run.Range, " replayed"))
		case strings.HasSuffix(run.ClonedFrom, sourceName) && run.ProvenBy == chain.ProofSourceOfTrust && run.Method == chain.MethodExecuted:
			actual = append(actual, fmt.Sprint(run.Range, " ", run.MetaProvenBy))
		default:
			actual = append(actual, fmt.Sprintf("%+v", run))
		}
	}
	if !slices.Equal(expected, actual) {
		t.Fatalf("provenance: expected %q, actual %q", expected, actual)
	}
}

// startInterceptingProxy returns the URL of a proxy of target. intercept may answer a request itself, and then returns true.
func startInterceptingProxy(t *testing.T, target string, intercept func(http.ResponseWriter, *http.Request) bool) string {
	parsed, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(parsed)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// startHistoryMirror serves the archive of source, and counts the requests for files other than the root state.
func startHistoryMirror(t *testing.T, source *generatortest.Chain) (url string, requestCount *atomic.Int64) {
	requestCount, files := new(atomic.Int64), http.FileServer(http.Dir(source.ArchiveDirectory))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if category, _, _ := strings.Cut(request.URL.Path[1:], "/"); category == "transactions" || category == "results" || category == "bucket" {
			requestCount.Add(1)
		}
		files.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func copyDirectory(t *testing.T, source string) string {
	target := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func flipMiddleByte(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2]++
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

type memoryBucket struct {
	hash    chain.Hash
	content []byte
}

func (b memoryBucket) Hash() chain.Hash { return b.hash }
func (b memoryBucket) SizeBytes() int64 { return int64(len(b.content)) }
func (b memoryBucket) Release()         {}

func (b memoryBucket) WriteTo(output io.Writer) (int64, error) {
	return bytes.NewReader(b.content).WriteTo(output)
}

func readSnapshot(t *testing.T, source *generatortest.Chain, checkpoint chain.Sequence) *chain.Snapshot {
	readState := func(checkpoint chain.Sequence) ([]byte, *archive.State) {
		content := []byte(readTextFile(t, filepath.Join(source.ArchiveDirectory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint))))
		state, err := archive.ParseState(content)
		require.NoError(t, err)
		return content, state
	}
	content, state := readState(checkpoint)
	_, previous := readState(checkpoint - chain.CheckpointLedgers)
	snapshot := &chain.Snapshot{State: content}
	for _, hash := range state.ListNewBuckets(previous) {
		content, err := io.ReadAll(archive.NewDecompressor(strings.NewReader(readTextFile(t, filepath.Join(source.ArchiveDirectory, archive.GetBucketPath(hash))))))
		require.NoError(t, err)
		snapshot.NewBuckets = append(snapshot.NewBuckets, memoryBucket{hash, content})
	}
	return snapshot
}

// forgeMeta rewrites a segment of a backup, after the first, with other meta and valid checksums, and returns its receipt.
func forgeMeta(t *testing.T, source *generatortest.Chain, backupDirectory string, ledgers chain.Range) chain.Receipt {
	path := filepath.Join(backupDirectory, clonesource.GetSegmentKey(ledgers))
	original := strings.NewReader(readTextFile(t, path))
	reader, err := segment.Open(original, original.Size())
	require.NoError(t, err)
	var forged bytes.Buffer
	info := reader.Info()
	writer, err := segment.NewWriter(&forged, segment.WriterOptions{Engine: info.Engine, NetworkID: info.NetworkID, First: ledgers.First, Start: info.Receipt.Start})
	require.NoError(t, err)
	for ledger, err := range reader.ReadLedgers(ledgers) {
		require.NoError(t, err)
		var meta xdr.LedgerCloseMeta
		require.NoError(t, meta.UnmarshalBinary(ledger.Meta))
		for _, transaction := range meta.V0.TxProcessing {
			transaction.FeeProcessing[0].State.Data.Account.Balance++
		}
		ledger.Meta, err = meta.MarshalBinary()
		require.NoError(t, err)
		ledger.Method = chain.MethodExecuted
		batch := chain.Batch{Ledgers: []chain.Ledger{ledger}}
		if ledger.Sequence.IsCheckpoint() {
			batch.Snapshot = readSnapshot(t, source, ledger.Sequence)
		}
		require.NoError(t, writer.Append(batch))
	}
	receipt, err := writer.Finish()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, forged.Bytes(), 0o600))
	return receipt
}
