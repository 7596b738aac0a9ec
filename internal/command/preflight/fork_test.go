package preflight

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// tamperHeaders returns a copy of the archive of source in which the ledgers from first to the end of that checkpoint have other hashes.
func tamperHeaders(t *testing.T, source *generatortest.Chain, first chain.Sequence) string {
	directory, ledgers := t.TempDir(), first.CheckpointRange()
	require.NoError(t, os.CopyFS(directory, os.DirFS(source.ArchiveDirectory)))
	loaded := segmenttest.LoadChain(t, testutil.ReferenceArchive{Directory: directory, Range: chain.Range{First: 1, Last: ledgers.Last}})
	batch := loaded.GetBatch(ledgers)
	for index := first - ledgers.First; int(index) < len(batch.Ledgers); index++ {
		var entry xdr.LedgerHeaderHistoryEntry
		require.NoError(t, entry.UnmarshalBinary(batch.Ledgers[index].Header))
		entry.Header.FeePool++
		if ledgers.First+index > first {
			entry.Header.PreviousLedgerHash = xdr.Hash(batch.Ledgers[index-1].Header)
		}
		batch.Ledgers[index].Header = archive.EncodeHeaderRecord(segmenttest.Encode(t, entry.Header))
	}
	require.NoError(t, os.Remove(filepath.Join(directory, archive.GetCheckpointPath(archive.CategoryLedger, ledgers.Last))))
	_, err := generator.WriteCheckpoint(directory, batch)
	require.NoError(t, err)
	return directory
}

func TestBadHeaderFileIsNotTakenForAnotherChain(t *testing.T) {
	source, fork := generatortest.Generate(t, 191, 1), generatortest.Generate(t, 191, 2)
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		mirror      string
		anchorCount int
		expected    string
	}{
		"the last header":          {tamperHeaders(t, source, 191), 3, "ledger-000000bf.xdr.gz is bad, or belongs to a fork"},
		"the last file":            {tamperHeaders(t, source, 128), 3, "ledger-000000bf.xdr.gz is bad, or belongs to a fork"},
		"an earlier file":          {tamperHeaders(t, source, 100), 2, "ledger-0000007f.xdr.gz is bad: "},
		"a fork, at its last file": {fork.ArchiveDirectory, 3, "another chain"},
		"a fork, at its first":     {fork.ArchiveDirectory, 1, "another chain"},
	} {
		var mutex sync.Mutex
		var actual string
		options := Options{
			Anchors: anchors[:test.anchorCount],
			Mirrors: []protocol.MirrorConfig{{URL: source.ArchiveDirectory}, {URL: test.mirror}},
		}
		options.Warn = func(message string) {
			mutex.Lock()
			defer mutex.Unlock()
			actual += message + "\n"
		}
		require.NoError(t, RunAll(t.Context(), options))
		if !strings.Contains(actual, test.expected) || strings.Contains(actual, "another chain") != (test.expected == "another chain") {
			t.Errorf("%s: expected %q, actual %q", name, test.expected, actual)
		}
	}
}
