package scan_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/scan"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
)

func generateArchive(t *testing.T, ledgerCount chain.Sequence, upgrades ...scenario.Upgrade) string {
	parameters := generatortest.NewPublicParameters(ledgerCount, 5)
	parameters.Upgrades = upgrades
	return generatortest.GenerateFrom(t, parameters).ArchiveDirectory
}

func TestTruePendingMergesPassInEveryRange(t *testing.T) {
	t.Parallel()
	for _, upgrades := range [][]scenario.Upgrade{
		{{0, 1}}, {{0, 11}}, {{0, 10}, {0.3, 11}, {0.6, 12}}, {{0, 9}, {0.48, 19}}, {{0, 10}, {0.498, 11}}, scenario.PublicUpgrades,
	} {
		t.Run(fmt.Sprint(upgrades), func(t *testing.T) {
			t.Parallel()
			const lastLedger = 1151
			directory := generateArchive(t, lastLedger, upgrades...)
			for checkpoint := chain.Sequence(63); checkpoint <= lastLedger; checkpoint += chain.CheckpointLedgers {
				for _, from := range []chain.Sequence{checkpoint, checkpoint / 4} {
					report, err := scan.Run(t.Context(), scan.Options{URL: directory, From: from, To: checkpoint})
					if require.NoError(t, err); !report.IsClean {
						t.Fatalf("ledgers %d to %d: expected a clean report, actual %+v", from, checkpoint, report)
					}
					if report.Range.First == 1 {
						require.Zero(t, report.InexactMerges, "ledgers 1 to %d", checkpoint)
					}
				}
			}
		})
	}
}

// editBucket writes the bucket of the records of hash after edit to directory, and returns its hash.
func editBucket(t *testing.T, directory string, hash chain.Hash, edit func(records [][]byte) [][]byte) chain.Hash {
	compressed, err := os.ReadFile(filepath.Join(directory, archive.GetBucketPath(hash)))
	require.NoError(t, err)
	content, err := io.ReadAll(archive.NewDecompressor(bytes.NewReader(compressed)))
	require.NoError(t, err)
	var records [][]byte
	for len(content) > 0 {
		_, rest, err := archive.SplitRecord(content)
		require.NoError(t, err)
		records, content = append(records, content[:len(content)-len(rest)]), rest
	}
	edited := segmenttest.Bucket(bytes.Join(edit(records), nil))
	var file bytes.Buffer
	require.NoError(t, archive.WriteBucketFile(&file, edited))
	path := filepath.Join(directory, archive.GetBucketPath(edited.Hash()))
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, file.Bytes(), 0o600))
	return edited.Hash()
}

// requireRefusal scans directory while edit is applied to the state file at path, which must be the only problem.
func requireRefusal(t *testing.T, options scan.Options, path, expectedReason string, edit func(*archive.State)) {
	t.Helper()
	original, err := os.ReadFile(filepath.Join(options.URL, path))
	require.NoError(t, err)
	state, err := archive.ParseState(original)
	require.NoError(t, err)
	edit(state)
	require.NoError(t, os.WriteFile(filepath.Join(options.URL, path), state.Encode(), 0o600))
	report, err := scan.Run(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(options.URL, path), original, 0o600))
	if len(report.Problems) != 1 || report.Problems[0].Path != path || !strings.Contains(report.Problems[0].Reason, expectedReason) {
		t.Errorf("from ledger %d: expected only %s, with %q, actual %+v", options.From, path, expectedReason, report)
	}
}

func TestFalsePendingMergeIsListed(t *testing.T) {
	t.Parallel()
	const checkpoint, lastLedger = 703, 767 // The merge into level 4 is committed by ledger 768, and that into level 5 by 1024.
	editOutput := func(edit func([][]byte) [][]byte) func(*testing.T, string, *archive.Levels, int) chain.Hash {
		return func(t *testing.T, directory string, levels *archive.Levels, index int) chain.Hash {
			return editBucket(t, directory, levels[index].Next.Output, edit)
		}
	}
	for name, forge := range map[string]func(t *testing.T, directory string, levels *archive.Levels, index int) chain.Hash{
		"another bucket":   func(_ *testing.T, _ string, levels *archive.Levels, _ int) chain.Hash { return levels[0].Curr },
		"a large bucket":   func(_ *testing.T, _ string, levels *archive.Levels, _ int) chain.Hash { return levels[4].Curr },
		"the empty bucket": func(*testing.T, string, *archive.Levels, int) chain.Hash { return chain.Hash{} },
		"a missing entry":  editOutput(func(records [][]byte) [][]byte { return records[:len(records)/2] }),
		"a repeated entry": editOutput(func(records [][]byte) [][]byte { return append(records, records[len(records)-1]) }),
		"a changed entry": editOutput(func(records [][]byte) [][]byte {
			slices.MaxFunc(records, func(a, b []byte) int { return len(a) - len(b) })[11] ^= 1 // in lastModifiedLedgerSeq
			return records
		}),
		"no bucket format": editOutput(func(records [][]byte) [][]byte { return [][]byte{archive.AppendRecord(nil, []byte("text"))} }),
	} {
		for _, version := range []float64{9, 11} {
			t.Run(fmt.Sprintf("%s at protocol %v", name, version), func(t *testing.T) {
				t.Parallel()
				directory := generateArchive(t, lastLedger+chain.CheckpointLedgers, scenario.Upgrade{0, version})
				for index := 1; index <= 5; index++ {
					for _, options := range []scan.Options{{URL: directory}, {URL: directory, From: checkpoint, To: checkpoint}} {
						path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)
						requireRefusal(t, options, path, fmt.Sprintf("false pending merge of level %d", index), func(state *archive.State) {
							state.Levels[index].Next.Output = forge(t, directory, &state.Levels, index)
						})
					}
				}
			})
		}
	}
}

func TestOutputWithShadowedEntriesIsListed(t *testing.T) {
	t.Parallel()
	directory := generateArchive(t, 511, scenario.Upgrade{0, 9})
	for index := 2; index <= 4; index++ { // Each of these merges has the snap above it as its only input.
		expected := fmt.Sprintf("false pending merge of level %d", index)
		requireRefusal(t, scan.Options{URL: directory}, archive.RootStatePath, expected, func(state *archive.State) {
			state.Levels[index].Next.Output = state.Levels[index-1].Snap
		})
	}
}

func TestFormsThatStellarCoreRefusesAreListed(t *testing.T) {
	t.Parallel()
	const refusal = "stellar-core refuses"
	for _, path := range []string{archive.GetCheckpointPath(archive.CategoryHistory, 191), archive.RootStatePath} {
		shadowed := scan.Options{URL: generateArchive(t, 255, scenario.Upgrade{0, 9})}
		later := scan.Options{URL: generateArchive(t, 255, scenario.Upgrade{0, 19})}
		for index := range 5 {
			requireRefusal(t, later, path, refusal, func(state *archive.State) {
				state.Levels[index].Next = archive.Next{State: archive.NextOutput, Output: state.Levels[0].Curr}
			})
			if index > 0 {
				requireRefusal(t, shadowed, path, refusal, func(state *archive.State) { state.Levels[index].Next = archive.Next{} })
			}
		}
		requireRefusal(t, shadowed, path, "false pending merge of level 9", func(state *archive.State) {
			state.Levels[9].Next = archive.Next{State: archive.NextOutput, Output: state.Levels[0].Curr} // No merge has started there.
		})
	}
}

func TestInputsInPlaceOfAnOutputAreListed(t *testing.T) {
	t.Parallel()
	directory := generateArchive(t, 127, scenario.Upgrade{0, 9})
	path := filepath.Join(directory, archive.RootStatePath)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, state := range []string{"2", "7"} {
		require.NoError(t, os.WriteFile(path, bytes.Replace(original, []byte(`"state": 1`), []byte(`"state": `+state), 1), 0o600))
		report, err := scan.Run(t.Context(), scan.Options{URL: directory})
		if require.NoError(t, err); len(report.Problems) != 1 || !strings.Contains(report.Problems[0].Reason, "its state is "+state) {
			t.Errorf("state %s: expected one refusal, actual %+v", state, report)
		}
	}
}

// listUnrefutedOutputs returns the outputs of the merge into the level with index that lack one entry, and that no bucket refutes.
func listUnrefutedOutputs(t *testing.T, directory string, checkpoint chain.Sequence, index int) (outputs []chain.Hash) {
	fetchBucket := func(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		compressed, err := os.ReadFile(filepath.Join(directory, archive.GetBucketPath(hash)))
		return errors.Join(err, consume(archive.NewDecompressor(bytes.NewReader(compressed))))
	}
	original, err := os.ReadFile(filepath.Join(directory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)))
	require.NoError(t, err)
	for recordIndex, recordCount := 0, 1; recordIndex < recordCount; recordIndex++ {
		state, err := archive.ParseState(original)
		require.NoError(t, err)
		next := &state.Levels[index].Next
		next.Output = editBucket(t, directory, next.Output, func(records [][]byte) [][]byte {
			recordCount = len(records)
			return slices.Delete(records, recordIndex, recordIndex+1)
		})
		checker := bucketlist.NewMergeChecker(nil, state, fetchBucket)
		isExact, err := checker.CheckOutput(t.Context(), index)
		checker.Close()
		if errors.Is(err, bucketlist.ErrFalseMerge) {
			continue
		}
		require.NoError(t, err)
		require.False(t, isExact, "level %d without entry %d", index, recordIndex)
		outputs = append(outputs, next.Output)
	}
	require.Equal(t, index > 1, len(outputs) > 0, "whether level %d has an entry that is superseded after its merge began", index)
	return outputs
}

func TestFalseOutputThatNoBucketRefutesIsListed(t *testing.T) {
	t.Parallel()
	const checkpoint = 703
	directory := generateArchive(t, checkpoint+chain.CheckpointLedgers, scenario.Upgrade{0, 9})
	path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)
	require.Empty(t, listUnrefutedOutputs(t, directory, checkpoint, 1))
	forgeries := map[int]chain.Hash{}
	for _, index := range []int{2, 3} {
		forgeries[index] = listUnrefutedOutputs(t, directory, checkpoint, index)[0]
	}
	requireRefusals := func(options scan.Options, expectedReason string) {
		for index, output := range forgeries {
			requireRefusal(t, options, path, expectedReason, func(state *archive.State) { state.Levels[index].Next.Output = output })
		}
	}
	requireRefusals(scan.Options{URL: directory}, "false pending merge of level")
	requireRefusals(scan.Options{URL: directory, From: checkpoint, To: checkpoint}, "false pending merge of level")

	require.NoError(t, os.Remove(filepath.Join(directory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint-64))))
	requireRefusals(scan.Options{URL: directory, From: checkpoint}, "false pending merge: ledger 704")
	report, err := scan.Run(t.Context(), scan.Options{URL: directory, From: checkpoint, To: checkpoint})
	require.NoError(t, err)
	require.True(t, report.IsClean, "a file below the range is no problem")
	require.GreaterOrEqual(t, report.InexactMerges, uint64(len(forgeries)))
}

// The shadows of this merge are in a state file below the range, and its commit is above it.
func TestFalseDeepOutputThatPassesIsCountedAsInexact(t *testing.T) {
	t.Parallel()
	const checkpoint = 703
	directory := generateArchive(t, checkpoint, scenario.Upgrade{0, 9})
	path := filepath.Join(directory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	state, err := archive.ParseState(original)
	require.NoError(t, err)
	state.Levels[4].Next.Output = listUnrefutedOutputs(t, directory, checkpoint, 4)[0]
	require.NoError(t, os.WriteFile(path, state.Encode(), 0o600))
	report, err := scan.Run(t.Context(), scan.Options{URL: directory, From: checkpoint})
	require.NoError(t, err)
	require.NotZero(t, report.InexactMerges)
}
