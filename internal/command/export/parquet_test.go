package export_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/export"
	"ledgersync/internal/command/warehouse"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil/s3test"
)

// parquetNode is a node with a replayed chain, whose watermark and whose replies with meta a test may change.
type parquetNode struct {
	t          *testing.T
	source     *segmenttest.Chain
	passphrase string
	watermark  chain.Sequence
	handler    http.Handler
	// skipsCheck is export.ParquetOptions.SkipsCheck.
	skipsCheck bool
}

func newParquetNode(t *testing.T, transactionsPerLedger float64) *parquetNode {
	parameters := generatortest.NewPublicParameters(383, transactionsPerLedger)
	source := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, parameters), 383)
	return &parquetNode{t, source, generator.GetPassphrase(parameters), 383, serveMeta(source), false}
}

func (n *parquetNode) runExport(location string, first, last chain.Sequence, ledgersPerFile uint32) (export.Summary, error) {
	status := n.source.NewStatus(n.watermark)
	status.Identity.Passphrase = n.passphrase
	return export.RunParquet(n.t.Context(), n.source.StartNode(n.t, status, n.handler), export.Options{Directory: location},
		export.ParquetOptions{Ledgers: chain.Range{First: first, Last: last}, LedgersPerFile: ledgersPerFile, SkipsCheck: n.skipsCheck})
}

// exportAll returns the files of one undisturbed export with partitions of 100 ledgers.
func (n *parquetNode) exportAll() map[string][]byte {
	directory := n.t.TempDir()
	_, err := n.runExport(directory, 0, 0, 100)
	require.NoError(n.t, err)
	return readDirectory(n.t, directory)
}

func requireFiles(t *testing.T, directory string, expected map[string][]byte) {
	t.Helper()
	if actual := readDirectory(t, directory); !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the directory with %d files differs from the expected %d files", len(actual), len(expected))
	}
}

func TestParquetExportNeverLosesOrRepeatsARow(t *testing.T) {
	node, directory := newParquetNode(t, 2), t.TempDir()
	expected := node.exportAll()
	for _, step := range []struct {
		first, last                 chain.Sequence
		expectedFirst, expectedLast chain.Sequence // of the second partition
		expectedWrittenCount        uint64
	}{
		{150, 160, 150, 160, 5}, {155, 155, 150, 160, 0}, {170, 205, 150, 199, 10}, {110, 111, 110, 199, 5},
		{0, 0, 100, 199, 20}, {0, 0, 100, 199, 0},
	} {
		summary, err := node.runExport(directory, step.first, step.last, 100)
		require.NoError(t, err)
		rows, err := parquet.ReadFile[warehouse.LedgerRow](filepath.Join(directory, "ledgers", "0000000100.parquet"))
		require.NoError(t, err)
		if len(rows) != int(step.expectedLast-step.expectedFirst+1) || rows[0].Sequence != int64(step.expectedFirst) {
			t.Errorf("%+v: actual %d rows from ledger %d", step, len(rows), rows[0].Sequence)
		}
		if summary.FilesWritten != step.expectedWrittenCount || summary.LedgersDone != uint64(summary.Checkpoint-summary.FirstLedger+1) {
			t.Errorf("%+v: actual summary %+v", step, summary)
		}
	}
	requireFiles(t, directory, expected)

	require.NoError(t, os.Remove(filepath.Join(directory, "ledgers", "0000000000.parquet")))
	require.NoError(t, os.Truncate(filepath.Join(directory, "movements", "0000000100.parquet"), 100))
	require.NoError(t, os.Truncate(filepath.Join(directory, "operations", "0000000300.parquet"), 0))
	require.NoError(t, os.Truncate(filepath.Join(directory, "ledgers", "0000000300.parquet"), 5))
	summary, err := node.runExport(directory, 0, 0, 0)
	if err != nil || summary.FilesKept != 5 {
		t.Errorf("repair: expected 5 kept files, actual summary %+v and error %v", summary, err)
	}
	requireFiles(t, directory, expected)
}

func TestParquetExportReplacesADamagedFile(t *testing.T) {
	node, directory := newParquetNode(t, 2), t.TempDir()
	_, err := node.runExport(directory, 0, 0, 100)
	require.NoError(t, err)
	expected := readDirectory(t, directory)
	for _, key := range []string{"ledgers/0000000100.parquet", "token_movements/0000000300.parquet"} {
		content := slices.Clone(expected[key])
		require.NoError(t, warehouse.CheckFile(bytes.NewReader(content), int64(len(content))))
		for offset := range content {
			content[offset] ^= 1 << (offset % 8)
			require.ErrorIs(t, warehouse.CheckFile(bytes.NewReader(content), int64(len(content))), warehouse.ErrDamaged, "offset %d", offset)
			content[offset] = expected[key][offset]
		}
	}

	const damagedKey = "operations/0000000100.parquet"
	content := slices.Clone(expected[damagedKey])
	content[100]++
	require.NoError(t, os.WriteFile(filepath.Join(directory, damagedKey), content, 0o600))
	// The request has a part of the partition, and the new files must have all its ledgers.
	for _, expectedWrittenCount := range []uint64{5, 0} {
		summary, err := node.runExport(directory, 150, 0, 0)
		if err != nil || summary.FilesWritten != expectedWrittenCount || summary.FilesKept != 15-expectedWrittenCount {
			t.Errorf("expected %d written of 15 files, actual summary %+v and error %v", expectedWrittenCount, summary, err)
		}
		requireFiles(t, directory, expected)
	}
}

func TestParquetExportResumesBrokenRepliesAndWritesNoWrongMeta(t *testing.T) {
	node, directory := newParquetNode(t, 2), t.TempDir()
	expected, intact := node.exportAll(), node.handler
	var brokenURLs sync.Map
	node.handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		intact.ServeHTTP(recorder, request)
		content := recorder.Body.Bytes()
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		if _, wasBroken := brokenURLs.LoadOrStore(request.URL.String(), true); !wasBroken {
			content = content[:len(content)/2]
		}
		_, _ = writer.Write(content)
	})
	_, err := node.runExport(directory, 0, 0, 100)
	require.NoError(t, err)
	requireFiles(t, directory, expected)

	// No hash of the ledger covers its changes, so only the content digest shows a wrong entry.
	node.handler, directory = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/statement") { // The wrong balance looks like an adjustment.
			_, _ = writer.Write([]byte("{}"))
			return
		}
		recorder := httptest.NewRecorder()
		intact.ServeHTTP(recorder, request)
		const accountEntryOfLedger130 = "\x00\x00\x00\x82\x00\x00\x00\x00\x00\x00\x00\x00"
		content := recorder.Body.Bytes()
		content[bytes.LastIndex(content, []byte(accountEntryOfLedger130))+len(accountEntryOfLedger130)+32+7] ^= 1
		_, _ = writer.Write(content)
	}), t.TempDir()
	if _, err := node.runExport(directory, 128, 140, 100); err == nil || !strings.Contains(err.Error(), "content digest") {
		t.Errorf("expected an error about the content digest, actual %v", err)
	}
	requireFiles(t, directory, nil)
}

func TestParquetExportLeavesAnotherOutputUnmodified(t *testing.T) {
	node, directory := newParquetNode(t, 2), t.TempDir()
	_, err := node.runExport(directory, 200, 250, 100)
	require.NoError(t, err)
	expected := readDirectory(t, directory)
	requireRefusal := func(exporter *parquetNode, ledgersPerFile uint32, expectedText string) {
		t.Helper()
		if _, err := exporter.runExport(directory, 1, 50, ledgersPerFile); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expected an error with %q, actual %v", expectedText, err)
		}
		requireFiles(t, directory, expected)
	}
	requireRefusal(node, 64, "--ledgers-per-file 100, not 64")
	requireRefusal(newParquetNode(t, 1), 0, "another chain")
	behind := *node
	behind.watermark = 127
	requireRefusal(&behind, 0, "beyond the node's watermark 127")

	lock, err := vfs.OS{}.Lock(directory)
	require.NoError(t, err)
	if _, err := node.runExport(directory, 0, 0, 0); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("expected ErrLocked, actual %v", err)
	}
	require.NoError(t, lock.Close())

	require.NoError(t, parquet.WriteFile(filepath.Join(directory, "ledgers", "0000000000.parquet"), []struct{ Sequence int }{{1}}))
	expected = readDirectory(t, directory)
	requireRefusal(node, 0, "another program's file")
}

func TestParquetExportReplacesAndReportsFilesOfAnEarlierSchema(t *testing.T) {
	node, directory := newParquetNode(t, 2), t.TempDir()
	expected := node.exportAll()
	_, err := node.runExport(directory, 0, 250, 100)
	require.NoError(t, err)
	for key, content := range readDirectory(t, directory) {
		content = bytes.Replace(content, fmt.Appendf(nil, `"schema_version":%d`, warehouse.SchemaVersion), []byte(`"schema_version":1`), 1)
		require.NoError(t, os.WriteFile(filepath.Join(directory, key), content, 0o600))
	}
	node.skipsCheck = true // The files no longer have their checksums.
	for _, step := range []struct {
		first, last          chain.Sequence
		expectedWrittenCount uint64
		expectedOutdatedKey  string
	}{
		{251, 0, 10, "ledgers/0000000000.parquet"},
		{1, 50, 5, "ledgers/0000000100.parquet"},
		{200, 0, 0, "ledgers/0000000100.parquet"},
		{0, 0, 5, ""},
		{300, 0, 0, ""},
	} {
		summary, err := node.runExport(directory, step.first, step.last, 0)
		if err != nil || summary.FilesWritten != step.expectedWrittenCount || summary.OutdatedKey != step.expectedOutdatedKey {
			t.Errorf("%+v: actual summary %+v and error %v", step, summary, err)
		}
	}
	requireFiles(t, directory, expected)
}

func TestParquetExportRestoresThePartitionIfNoFooterIsValid(t *testing.T) {
	node, directory := newParquetNode(t, 2), t.TempDir()
	_, err := node.runExport(directory, 0, 0, 100)
	require.NoError(t, err)
	expected := readDirectory(t, directory)
	for _, table := range warehouse.Tables {
		require.NoError(t, os.Truncate(filepath.Join(directory, table, "0000000100.parquet"), 100))
	}
	_, err = node.runExport(directory, 150, 160, 0)
	require.NoError(t, err)
	requireFiles(t, directory, expected)
}

func TestParquetExportToS3(t *testing.T) {
	server, node := s3test.Start(t), newParquetNode(t, 2)
	server.SetEnvironment(t)
	location := server.GetURL(s3test.PrivateBucket, "tables")
	_, err := node.runExport(location, 0, 150, 100)
	require.NoError(t, err)
	// The first reply for each range of each file ends after its headers. The rows before ledger 151 must remain.
	var cutRequests sync.Map
	proxy := server.StartProxy(t, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		_, wasCut := cutRequests.LoadOrStore(request.URL.Path+request.Header.Get("Range"), true)
		if wasCut || request.Method != http.MethodGet {
			return false
		}
		reply := httptest.NewRecorder()
		forward.ServeHTTP(reply, request)
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		return true
	})
	if summary, err := node.runExport(proxy.GetURL(s3test.PrivateBucket, "tables"), 151, 0, 0); err != nil || summary.FilesWritten != 15 {
		t.Fatalf("expected 15 written files, actual summary %+v and error %v", summary, err)
	}
	if summary, err := node.runExport(location, 0, 99, 0); err != nil || summary.FilesKept != 5 || summary.FilesWritten != 0 {
		t.Fatalf("expected 5 kept files, actual summary %+v and error %v", summary, err)
	}
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	for key, expected := range node.exportAll() {
		if actual, err := objectstore.ReadAll(t.Context(), store, key, 1<<30); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s: expected the %d bytes of the file, actual %d and error %v", key, len(expected), len(actual), err)
		}
	}
}
