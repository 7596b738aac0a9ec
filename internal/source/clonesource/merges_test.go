package clonesource

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
)

func TestPendingMergesAreProvenByTheLedgersThatCommitThem(t *testing.T) {
	const last, size = 2111, chain.SegmentSize(128)
	generated := generatortest.GenerateFrom(t, generatortest.NewPublicParameters(last, 2))
	source, output := segmenttest.ReplayChain(t, generated, last), &objectstore.Directory{Path: t.TempDir()}
	writeSegment := func(ledgers chain.Range) {
		require.NoError(t, objectstore.WriteAll(t.Context(), output, GetSegmentKey(ledgers), source.WriteSegment(t, ledgers)))
	}
	for index := range size.Index(last) + 1 {
		writeSegment(chain.Range{First: size.Range(index).First, Last: min(size.Range(index).Last, last)})
	}
	files, err := OpenDirectory(t.Context(), output.Path)
	require.NoError(t, err)
	proveRange := func(ledgers chain.Range) error {
		request := &protocol.CloneRequest{
			Range: ledgers, Hash: source.GetLedger(ledgers.Last).Hash, ProofEnd: last,
			Digests: []chain.Anchor{{Ledger: ledgers.Last, Hash: source.ComputeContentDigest(ledgers.Last)}},
		}
		if ledgers.First > 1 {
			request.PreviousDigest = source.ComputeContentDigest(ledgers.First - 1)
		}
		for _, checkpoint := range append(bucketlist.ListHistoryCheckpoints(ledgers), bucketlist.ListCommitCheckpoints(ledgers, last)...) {
			request.HistoryAnchors = append(request.HistoryAnchors, chain.Anchor{Ledger: checkpoint, Hash: source.GetLedger(checkpoint).Hash})
		}
		segments, err := FetchSegments(t.Context(), files, ledgers, "")
		require.NoError(t, err)
		defer segments.Close()
		return segments.Prove(t.Context(), protocol.Identity{Engine: engine.NameReplay, Passphrase: generated.Manifest.Passphrase, SegmentSize: size}, request,
			History{Readers: []FileReader{files.ReadFile}, MetaReaders: []MetaReader{files.ReadMeta}, Shadows: new(segment.ShadowCache), Commits: new(CommitCache)})
	}
	for index := range size.Index(last) {
		if err := proveRange(size.Range(index)); err != nil {
			t.Errorf("true segment %s: %v", size.Range(index), err)
		}
	}
	if err := proveRange(chain.Range{First: 2048, Last: last}); !errors.Is(err, ErrUncommittedMerge) {
		t.Errorf("the merge into level 6, which ledger 4096 commits: expected %v, actual %v", ErrUncommittedMerge, err)
	}

	ledgers, trueSnapshots := chain.Range{First: 640, Last: 767}, maps.Clone(source.Snapshots)
	requireRefusal := func(checkpoint chain.Sequence, expected string, forge func(*archive.State)) {
		t.Helper()
		source.EditState(t, checkpoint, forge)
		writeSegment(ledgers)
		if err := proveRange(ledgers); !errors.Is(err, ErrWrongData) || !strings.Contains(err.Error(), expected) {
			t.Errorf("forged state file of checkpoint %d: expected wrong data with %q, actual %v", checkpoint, expected, err)
		}
		source.Snapshots = maps.Clone(trueSnapshots)
	}
	for level := range 7 {
		for _, checkpoint := range []chain.Sequence{703, 767} {
			expected := "pending merge"
			if checkpoint < ledgers.Last {
				expected = "" // The next checkpoint may lack a row.
			}
			requireRefusal(checkpoint, expected, func(state *archive.State) {
				state.Levels[level].Next = archive.Next{State: archive.NextOutput, Output: state.Levels[0].Curr}
			})
			requireRefusal(checkpoint, expected, func(state *archive.State) {
				state.Levels[level].Next = archive.Next{State: archive.NextOutput - state.Levels[level].Next.State}
			})
		}
	}
	requireRefusal(ledgers.Last, "passphrase", func(state *archive.State) { state.NetworkPassphrase = "" })
}
