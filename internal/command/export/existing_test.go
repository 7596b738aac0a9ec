package export_test

import (
	"bytes"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/export"
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil/s3test"
)

var lakeConfig = sep54.NewConfig("", 8, 4)

func serveMeta(source *segmenttest.Chain) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		first, _ := strconv.Atoi(request.FormValue("from"))
		last, _ := strconv.Atoi(request.FormValue("to"))
		for _, ledger := range source.GetLedgers(chain.Range{First: chain.Sequence(first), Last: chain.Sequence(last)}) {
			_, _ = writer.Write(archive.AppendRecord(nil, ledger.Meta))
		}
	}
}

func runLakeExport(t *testing.T, source *segmenttest.Chain, directory string) error {
	client := source.StartNode(t, source.NewStatus(source.GetRange().Last), serveMeta(source))
	layout := export.LakeLayout{LedgersPerBatch: lakeConfig.LedgersPerBatch, BatchesPerPartition: lakeConfig.BatchesPerPartition}
	_, err := export.RunDataLake(t.Context(), client, export.Options{Directory: directory}, layout)
	return err
}

func writeDirectory(t *testing.T, files map[string][]byte, paths ...string) string {
	directory := t.TempDir()
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), files[path], 0o600))
	}
	return directory
}

func TestExportLeavesPartialOutputOfAnotherChainUnmodified(t *testing.T) {
	source, fork, lake := newChain(t, 1, 300), newChain(t, 2, 400), t.TempDir()
	require.NoError(t, runLakeExport(t, fork, lake))
	files := fork.WriteArchive(t)
	maps.Copy(files, readDirectory(t, lake))
	for _, ledger := range []chain.Sequence{191, 383} {
		for _, path := range []string{archive.GetCheckpointPath(archive.CategoryLedger, ledger), lakeConfig.GetPath(ledger)} {
			directory := writeDirectory(t, files, path)
			_, archiveError := runExport(t, source, serveFiles(source.WriteArchive(t)), directory)
			for _, err := range []error{archiveError, runLakeExport(t, source, directory)} {
				if err == nil || !strings.Contains(err.Error(), "another chain") {
					t.Errorf("%s: expected a refusal of another chain, actual %v", path, err)
				}
			}
			if actual := readDirectory(t, directory); len(actual) != 1 || !bytes.Equal(actual[path], files[path]) {
				t.Errorf("%s: expected only that file, unmodified, actual %d files", path, len(actual))
			}
		}
	}
}

func TestExportWithoutAnEngineKeepsPendingMerges(t *testing.T) {
	source, output := newChain(t, 1, 127), segmenttest.Bucket(archive.AppendRecord(nil, []byte("next")))
	files, statePath, outputPath := source.WriteArchive(t), archive.GetCheckpointPath(archive.CategoryHistory, 127), archive.GetBucketPath(output.Hash())
	state, err := archive.ParseState(files[statePath])
	require.NoError(t, err)
	state.Levels[2].Next = archive.Next{State: archive.NextOutput, Output: output.Hash()}
	var bucket bytes.Buffer
	require.NoError(t, archive.WriteBucketFile(&bucket, output))
	files[statePath], files[archive.RootStatePath], files[outputPath] = state.Encode(), state.Encode(), bucket.Bytes()
	status := source.NewStatus(127)
	status.Identity.Engine = engine.NameNone
	client, directory := source.StartNode(t, status, serveFiles(source.WriteArchive(t))), writeDirectory(t, files, slices.Collect(maps.Keys(files))...)
	_, err = export.Run(t.Context(), client, export.Options{Directory: directory})
	require.NoError(t, err)
	requireArchive(t, directory, files)

	require.NoError(t, os.Remove(filepath.Join(directory, outputPath))) // No state file may refer to an absent bucket.
	_, err = export.Run(t.Context(), client, export.Options{Directory: directory})
	require.NoError(t, err)
	requireArchive(t, directory, source.WriteArchive(t))
}

func TestExportWritesClearedMergesOnlyOnRequest(t *testing.T) {
	source := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, generatortest.NewPublicParameters(2111, 0.1)), 127)
	complete, status := source.WriteArchive(t), source.NewStatus(127)
	for _, checkpoint := range []chain.Sequence{63, 127} {
		source.EditState(t, checkpoint, func(state *archive.State) {
			for level := range state.Levels {
				state.Levels[level].Next = archive.Next{}
			}
		})
	}
	status.Identity.Engine = engine.NameNone
	client, paths := source.StartNode(t, status, serveFiles(source.WriteArchive(t))), slices.Collect(maps.Keys(complete))
	empty, partial, whole := t.TempDir(), writeDirectory(t, complete, paths...), writeDirectory(t, complete, paths...)
	require.NoError(t, os.Remove(filepath.Join(partial, archive.GetCheckpointPath(archive.CategoryHistory, 127))))
	for _, directory := range []string{empty, partial} {
		expected := readDirectory(t, directory)
		_, err := export.Run(t.Context(), client, export.Options{Directory: directory})
		if err == nil || !strings.Contains(err.Error(), "--accept-cleared-merges") || !maps.EqualFunc(expected, readDirectory(t, directory), bytes.Equal) {
			t.Errorf("expected a refusal that keeps the %d files, actual error %v", len(expected), err)
		}
	}
	for _, options := range []export.Options{{Directory: whole}, {Directory: empty, AcceptsClearedMerges: true}} {
		_, err := export.Run(t.Context(), client, options)
		require.NoError(t, err)
	}
	requireArchive(t, whole, complete)
}

func TestLakeExportComparesTheMetaOfExistingObjects(t *testing.T) {
	source, directory := segmenttest.ReplayChain(t, generatortest.Generate(t, 127, 1), 127), t.TempDir()
	ledgers, path := source.GetLedgers(lakeConfig.GetBatchRange(100)), lakeConfig.GetPath(100)
	require.NoError(t, runLakeExport(t, source, directory))
	for isWrong, edit := range map[bool]func(*xdr.LedgerCloseMetaV0){
		false: func(meta *xdr.LedgerCloseMetaV0) {
			meta.ScpInfo = []xdr.ScpHistoryEntry{{V0: new(xdr.ScpHistoryEntryV0)}}
		},
		true: func(meta *xdr.LedgerCloseMetaV0) {
			for _, transaction := range meta.TxProcessing {
				transaction.FeeProcessing[1].Updated.Data.Account.Balance++
			}
		},
	} {
		var records [][]byte
		for _, ledger := range ledgers {
			var meta xdr.LedgerCloseMeta
			require.NoError(t, meta.UnmarshalBinary(ledger.Meta))
			edit(meta.V0)
			records = append(records, segmenttest.Encode(t, meta))
		}
		content := sep54.EncodeBatch(ledgers[0].Sequence, records)
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), content, 0o600))
		if err := runLakeExport(t, source, directory); (err != nil) != isWrong || isWrong && !strings.Contains(err.Error(), path) {
			t.Errorf("isWrong=%v: actual error %v", isWrong, err)
		}
		if !bytes.Equal(readDirectory(t, directory)[path], content) {
			t.Errorf("isWrong=%v: %s was replaced", isWrong, path)
		}
	}
}

func TestExportKeepsTheTrustedHashesOfTheOperator(t *testing.T) {
	source, fork := newChain(t, 1, 191), newChain(t, 2, 191)
	var content bytes.Buffer
	require.NoError(t, archive.WriteTrustedHashes(&content,
		[]chain.Anchor{{Ledger: 63, Hash: source.GetLedger(63).Hash}, {Ledger: 127, Hash: source.GetLedger(127).Hash}}))
	directory := writeDirectory(t, map[string][]byte{export.TrustedHashesName: content.Bytes()}, export.TrustedHashesName)
	if _, err := runExport(t, fork, serveFiles(fork.WriteArchive(t)), directory); err == nil || len(readDirectory(t, directory)) != 1 {
		t.Errorf("another chain: expected a refusal before any write, actual error %v", err)
	}
	summary, err := runExport(t, source, serveFiles(source.WriteArchive(t)), directory)
	if err != nil || summary.HasTrustedHashes || !bytes.Equal(readDirectory(t, directory)[export.TrustedHashesName], content.Bytes()) {
		t.Errorf("expected an unmodified %s, actual summary %+v and error %v", export.TrustedHashesName, summary, err)
	}
}

func TestExportKeepsTheRootStateOfAnOverlappingExport(t *testing.T) {
	source, laterFiles := newChain(t, 1, 127), newChain(t, 1, 191).WriteArchive(t)
	files := source.WriteArchive(t)
	directory := writeDirectory(t, newChain(t, 1, 63).WriteArchive(t), archive.RootStatePath)
	_, err := runExport(t, source, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = os.WriteFile(filepath.Join(directory, archive.RootStatePath), laterFiles[archive.RootStatePath], 0o600) // as in S3, which has no lock
		serveFiles(files)(writer, request)
	}), directory)
	if err == nil || !bytes.Equal(readDirectory(t, directory)[archive.RootStatePath], laterFiles[archive.RootStatePath]) {
		t.Errorf("expected an error and the later root state, actual error %v", err)
	}
}

func TestRepeatedExportsKeepASingleHashOfTheOperator(t *testing.T) {
	source := newChain(t, 1, 191)
	var content bytes.Buffer
	require.NoError(t, archive.WriteTrustedHashes(&content, []chain.Anchor{{Ledger: 63, Hash: source.GetLedger(63).Hash}}))
	for _, expected := range []string{content.String(), `[[191, "` + source.GetLedger(191).Hash.String() + `"]]`} {
		directory := writeDirectory(t, map[string][]byte{export.TrustedHashesName: []byte(expected)}, export.TrustedHashesName)
		for range 2 {
			_, err := runExport(t, source, serveFiles(source.WriteArchive(t)), directory)
			require.NoError(t, err)
		}
		if actual := string(readDirectory(t, directory)[export.TrustedHashesName]); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}

func TestLakeExportKeepsTheLayoutOfALakeWithoutAManifest(t *testing.T) {
	source, directory := newChain(t, 1, 127), t.TempDir()
	require.NoError(t, runLakeExport(t, source, directory))
	expected, client := readDirectory(t, directory), source.StartNode(t, source.NewStatus(127), serveMeta(source))
	require.NoError(t, os.Remove(filepath.Join(directory, sep54.ConfigPath)))
	if _, err := export.RunDataLake(t.Context(), client, export.Options{Directory: directory}, export.LakeLayout{LedgersPerBatch: 2}); err == nil {
		t.Error("expected a refusal of another layout")
	}
	_, err := export.RunDataLake(t.Context(), client, export.Options{Directory: directory}, export.LakeLayout{})
	if actual := readDirectory(t, directory); err != nil || !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("expected the original %d files, actual %d and error %v", len(expected), len(actual), err)
	}
}

func TestLakeExportRefusesTheOlderPathsOfALakeWithAManifest(t *testing.T) {
	source, original := newChain(t, 1, 63), t.TempDir()
	require.NoError(t, runLakeExport(t, source, original))
	for _, renamePath := range []func(string) string{filepath.Base, strings.NewReplacer(".zst", ".zstd").Replace} {
		directory := t.TempDir()
		for path, content := range readDirectory(t, original) {
			path = filepath.Join(directory, renamePath(path))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		expected, err := readDirectory(t, directory), runLakeExport(t, source, directory)
		if err == nil || !strings.Contains(err.Error(), "nonstandard path") || !maps.EqualFunc(readDirectory(t, directory), expected, bytes.Equal) {
			t.Errorf("expected a refusal and no change, actual error %v", err)
		}
	}
}

func TestExportToS3ExcludesAnotherChainBeforeItsFirstFile(t *testing.T) {
	server := s3test.Start(t)
	server.SetEnvironment(t)
	source, fork, location := newChain(t, 1, 63), newChain(t, 2, 63), server.GetURL(s3test.PrivateBucket, "output")
	files, forkFiles := source.WriteArchive(t), fork.WriteArchive(t)
	exportFork := sync.OnceFunc(func() {
		_, archiveError := runExport(t, fork, serveFiles(forkFiles), location)
		for _, err := range []error{archiveError, runLakeExport(t, fork, location)} {
			if err == nil || !strings.Contains(err.Error(), "another chain") {
				t.Errorf("expected a refusal of another chain, actual %v", err)
			}
		}
	})
	_, err := runExport(t, source, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		exportFork()
		serveFiles(files)(writer, request)
	}), location)
	require.NoError(t, err)
}

func TestClassicEventsReplaceAPlainLakeAndAreThenKept(t *testing.T) {
	source, directory := newChain(t, 1, 127), t.TempDir()
	parameters := generatortest.NewPublicParameters(127, 3)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	for index := range source.Ledgers { // Events need meta that agrees with the results.
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		closed.Snapshot.Release()
		source.Ledgers[index] = closed.Ledger
	}
	status := source.NewStatus(source.GetRange().Last)
	status.Identity.Passphrase = generator.GetPassphrase(parameters)
	client := source.StartNode(t, status, serveMeta(source))
	for index, test := range []struct{ hasClassicEvents, isWritten bool }{{false, true}, {true, true}, {true, false}, {false, false}} {
		options := export.Options{Directory: directory, HasClassicEvents: test.hasClassicEvents}
		summary, err := export.RunDataLake(t.Context(), client, options, export.LakeLayout{LedgersPerBatch: 8})
		if require.NoError(t, err); (summary.FilesWritten > 0) != test.isWritten {
			t.Errorf("export %d, %+v: actual %+v", index, test, summary)
		}
	}
}
