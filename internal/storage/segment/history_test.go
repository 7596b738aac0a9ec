package segment_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

// chainHistory is the segment.History of the segment of ledgers.
type chainHistory struct {
	*segmenttest.Chain
	ledgers chain.Range
}

func (h chainHistory) GetState(_ context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	return archive.ParseState(h.Snapshots[checkpoint].State)
}

func (h chainHistory) HasShadows(_ context.Context, ledger chain.Sequence) (bool, error) {
	if !slices.Contains(bucketlist.ListHistoryCheckpoints(h.ledgers), ledger.Checkpoint()) {
		return false, errors.New("the checkpoint is not listed")
	}
	header, err := archive.ParseHeader(h.GetLedger(ledger).Header)
	return segment.HasShadows(header.Version), err
}

// checkRows checks file both as verify and as a clone does, and requires that the two agree.
func checkRows(t *testing.T, source *segmenttest.Chain, file []byte) (segment.CheckResult, error) {
	t.Helper()
	reader, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	options := segment.CheckOptions{History: chainHistory{source, reader.Info().Receipt.Range}, IsFull: true}
	_, verifyError := reader.Check(t.Context(), options)
	options.BuildsIndex = true
	result, err := reader.Check(t.Context(), options)
	if errors.Is(err, segment.ErrCorrupt) != errors.Is(verifyError, segment.ErrCorrupt) {
		t.Fatalf("the checks disagree: %v and %v", err, verifyError)
	}
	return result, err
}

// newUpgradingChain returns a chain that changes from merges with shadows to merges without them.
func newUpgradingChain(t *testing.T, last chain.Sequence) *segmenttest.Chain {
	parameters := generatortest.NewPublicParameters(last, 0.5)
	parameters.Upgrades = slices.Clone(scenario.PublicUpgrades)
	for i := range parameters.Upgrades {
		parameters.Upgrades[i][0] /= 3
	}
	return segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, parameters), last)
}

func TestEveryRowOfTheWriterPassesAndNoForgedOne(t *testing.T) {
	const last, size = 4095, chain.DefaultSegmentSize
	source := newUpgradingChain(t, last)
	counts := map[string]int{}
	for index := range size.Index(last) + 1 {
		ledgers := size.Range(index)
		file := source.WriteSegment(t, ledgers)
		_, err := checkRows(t, source, file)
		require.NoError(t, err)
		var rows []segmenttest.FileRow
		_, err = checkRows(t, source, segmenttest.EditFileRows(t, file, func(edited []segmenttest.FileRow) []segmenttest.FileRow {
			rows = slices.Clone(edited)
			for i := range edited {
				if edited[i].Kind == segmenttest.KindMerge {
					edited[i].SizeBytes = uint64(i%2) << 63
				}
			}
			return edited
		}))
		require.NoError(t, err)
		for i, row := range rows {
			if row.Kind < segmenttest.KindInline || row.Checkpoint != ledgers.First.Checkpoint() {
				continue
			}
			forgeries := map[string][]segmenttest.FileRow{"no row": nil}
			switch row.Kind {
			case segmenttest.KindLedgers:
				earlier, larger := row, row
				earlier.Offset, larger.SizeBytes = row.Offset-1, row.SizeBytes+1
				forgeries["another range"], forgeries["another size"] = []segmenttest.FileRow{earlier}, []segmenttest.FileRow{larger}
			case segmenttest.KindMerge:
				row.Offset++
				forgeries["another level"] = []segmenttest.FileRow{row}
			}
			for name, replacement := range forgeries {
				forged := segmenttest.EditFileRows(t, file, func(edited []segmenttest.FileRow) []segmenttest.FileRow {
					return slices.Replace(edited, i, i+1, replacement...)
				})
				if _, err := checkRows(t, source, forged); !errors.Is(err, segment.ErrCorrupt) {
					t.Errorf("%s for %+v: expected ErrCorrupt, actual %v", name, row, err)
				}
				counts[name]++
			}
		}
	}
	if len(counts) != 4 {
		t.Errorf("expected 4 kinds of forgery, actual %v", counts)
	}
}

// A source omits the pending merges from its state files, and states each merge as derived when it is committed.
func TestRowOfAMergeIsAcceptedExactlyIfThatHasNoShadows(t *testing.T) {
	const last, size = 4095, chain.DefaultSegmentSize
	source := newUpgradingChain(t, last)
	contents, states := map[chain.Hash]segmenttest.Bucket{}, map[chain.Sequence]*archive.State{}
	for checkpoint := chain.Sequence(63); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		snapshot := source.Snapshots[checkpoint]
		for _, bucket := range snapshot.NewBuckets {
			contents[bucket.Hash()] = bucket.(segmenttest.Bucket)
		}
		state, err := archive.ParseState(snapshot.State)
		require.NoError(t, err)
		state.ClearPendingMerges()
		states[checkpoint], *snapshot = state, chain.Snapshot{State: state.Encode()}
		for _, hash := range state.ListNewBuckets(states[checkpoint-chain.CheckpointLedgers]) {
			snapshot.NewBuckets = append(snapshot.NewBuckets, contents[hash])
		}
	}
	for i := range source.Ledgers {
		source.Ledgers[i].Method = chain.MethodTrustedMeta // The writer then stores every bucket.
	}
	counts := map[bool]int{}
	for index := 1; index <= size.Index(last); index++ {
		checkpoint, file := size.Range(index).First.Checkpoint(), source.WriteSegment(t, size.Range(index))
		for level := 3; level <= 6; level++ {
			hash, previous := states[checkpoint].Levels[level].Curr, states[checkpoint-chain.CheckpointLedgers]
			if hash.IsZero() || slices.Contains(previous.ListBuckets(), hash) {
				continue
			}
			_, err := checkRows(t, source, segmenttest.EditFileRows(t, file, func(rows []segmenttest.FileRow) []segmenttest.FileRow {
				rows[slices.IndexFunc(rows, func(row segmenttest.FileRow) bool { return row.Hash == hash })] = segmenttest.FileRow{
					Kind: segmenttest.KindMerge, Checkpoint: checkpoint, Offset: uint64(level), Hash: hash,
				}
				return rows
			}))
			isStoredSnap := level == 5 && checkpoint>>9%4 == 3
			expected := bucketlist.HasNoShadows(contents[previous.Levels[level-1].Snap]) && !isStoredSnap
			if counts[expected]++; (err == nil) != expected {
				t.Errorf("level %d at checkpoint %d: expected acceptance %v, actual error %v", level, checkpoint, expected, err)
			}
		}
	}
	if counts[false] < 3 || counts[true] < 3 {
		t.Errorf("expected several merges of both kinds, actual %v", counts)
	}
}

func TestStateFileWithUnhashedAdditionsIsRefused(t *testing.T) {
	source, ledgers := newReplayedChain(t, 511, 2), chain.Range{First: 256, Last: 511}
	original := source.Snapshots[511].State
	for name, change := range map[string]func(*archive.State) []byte{
		"a pending merge without shadows": func(state *archive.State) []byte {
			state.Levels[4].Next = archive.Next{State: archive.NextOutput, Output: state.Levels[3].Curr}
			return state.Encode()
		},
		"another passphrase": func(state *archive.State) []byte {
			state.NetworkPassphrase = "other"
			return state.Encode()
		},
		"another server": func(*archive.State) []byte { return bytes.Replace(original, []byte("ledgersync"), []byte("other"), 1) },
	} {
		state, err := archive.ParseState(original)
		require.NoError(t, err)
		source.Snapshots[511].State = change(state)
		if _, err := checkRows(t, source, source.WriteSegment(t, ledgers)); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("%s: expected ErrCorrupt, actual %v", name, err)
		}
	}
}

// The previous state file names a bucket as a pending merge, so that the bucket does not seem new.
func TestFalsePendingMergeOfThePreviousStateHidesNoRow(t *testing.T) {
	source, ledgers := newReplayedChain(t, 511, 2), chain.Range{First: 256, Last: 511}
	original := source.WriteSegment(t, ledgers)
	var hidden chain.Hash
	forged := segmenttest.EditFileRows(t, original, func(rows []segmenttest.FileRow) []segmenttest.FileRow {
		index := slices.IndexFunc(rows, func(row segmenttest.FileRow) bool { return row.Kind >= segmenttest.KindInline })
		hidden = rows[index].Hash
		return slices.Delete(rows, index, index+1)
	})
	previousState := source.Snapshots[255].State
	for level := range archive.LevelCount {
		state, err := archive.ParseState(previousState)
		require.NoError(t, err)
		state.Levels[level].Next = archive.Next{State: archive.NextOutput, Output: hidden}
		source.Snapshots[255].State = state.Encode()
		if _, err := checkRows(t, source, forged); !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("level %d: expected ErrCorrupt, actual %v", level, err)
		}
		_, err = checkRows(t, source, original)
		require.NoError(t, err)
	}
}
