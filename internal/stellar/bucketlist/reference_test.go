package bucketlist

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

func readReferenceState(t *testing.T, reference testutil.ReferenceArchive, ledger chain.Sequence) (*archive.State, [LevelCount]Level) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(reference.Directory, archive.GetCheckpointPath(archive.CategoryHistory, ledger)))
	require.NoError(t, err)
	state, err := archive.ParseState(data)
	require.NoError(t, err)
	var levels [LevelCount]Level
	for index, current := range state.Levels {
		levels[index] = Level{current.Curr, current.Snap, current.Next.Output, current.Next.State == archive.NextOutput}
	}
	return state, levels
}

func newReferenceFetch(reference testutil.ReferenceArchive) FetchFunc {
	return func(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		compressed, err := os.ReadFile(filepath.Join(reference.Directory, archive.GetBucketPath(hash)))
		if err != nil {
			return err
		}
		content := archive.NewDecompressor(bytes.NewReader(compressed))
		defer content.Close()
		return consume(archive.NewBucketReader(content, hash))
	}
}

func TestRestoredMergesMatchNextCheckpoint(t *testing.T) {
	expectedCounts := map[string]int{"pubnet-protocol-8": 8, "testnet-protocol-22": 8, "futurenet-2025-12-10-last-100": 1}
	for _, reference := range testutil.ListReferenceArchives(t) {
		t.Run(reference.Name, func(t *testing.T) {
			t.Parallel()
			directory := openTestDirectory(t, DirectoryOptions{MaxMemoryBucketBytes: 32 << 10, ArenaBytes: 256 << 10})
			mergeCount := 0
			for ledger := reference.Range.First.Checkpoint(); ledger < reference.Range.Last; ledger += chain.CheckpointLedgers {
				state, levels := readReferenceState(t, reference, ledger)
				list, err := Restore(t.Context(), directory, ledger, levels, newReferenceFetch(reference))
				require.NoError(t, err)
				if expected := state.Levels.ComputeHash(); list.Hash() != expected {
					t.Errorf("ledger %d: list hash: expected %s, actual %s", ledger, expected, list.Hash())
				}
				if actual, _ := new(bucketServer).publishSnapshot(t, list); actual != levels {
					t.Errorf("ledger %d: levels: expected %v, actual %v", ledger, levels, actual)
				}
				following, _ := readReferenceState(t, reference, ledger+chain.CheckpointLedgers)
				for index := 4; index < LevelCount; index++ {
					if next := list.levels[index].next; next != nil && getCommitLedger(ledger, index) == ledger+1 {
						output, err := next.getOutput(directory)
						require.NoError(t, err)
						if expected := following.Levels[index].Curr; output.Hash() != expected {
							t.Errorf("ledger %d, level %d: merge output: expected %s, actual %s", ledger, index, expected, output.Hash())
						}
						mergeCount++
					}
				}
				list.Close()
			}
			if mergeCount < expectedCounts[reference.Name] {
				t.Errorf("compared %d merges, expected at least %d", mergeCount, expectedCounts[reference.Name])
			}
		})
	}
}

func TestKeysMatchReferenceBuckets(t *testing.T) {
	for _, reference := range testutil.ListReferenceArchives(t) {
		t.Run(reference.Name, func(t *testing.T) {
			t.Parallel()
			_, levels := readReferenceState(t, reference, reference.Range.Last)
			list, err := Restore(t.Context(), nil, reference.Range.Last, levels, newReferenceFetch(reference))
			require.NoError(t, err)
			defer list.Close()
			visited := map[string]bool{}
			for _, current := range list.levels {
				checkReferenceBucket(t, list, current.curr, visited)
				checkReferenceBucket(t, list, current.snap, visited)
			}
			if len(visited) == 0 {
				t.Error("the list has no records")
			}
		})
	}
}

// checkReferenceBucket checks key extraction against the SDK, key order against stellar-core, and lookups.
func checkReferenceBucket(t *testing.T, list *List, source *bucket, visited map[string]bool) {
	var previousKey []byte
	for recordIndex := range source.getRecordCount() {
		current := source.getRecord(recordIndex)
		ledgerKey, expected := current.getPayload(), []byte(nil)
		if current.getKind() != Dead {
			var entry xdr.LedgerEntry
			require.NoError(t, entry.UnmarshalBinary(current.getPayload()))
			decodedKey, err := entry.LedgerKey()
			require.NoError(t, err)
			ledgerKey, expected = encodeXDR(decodedKey), current.getPayload()
			if actual := getEntryKey(t, expected); !bytes.Equal(actual, ledgerKey) {
				t.Fatalf("key: expected %x, actual %x", ledgerKey, actual)
			}
		}
		if recordIndex > 0 && (CompareKeys(previousKey, ledgerKey) >= 0 || source.slots[recordIndex-1].tag.getPrefix() > source.slots[recordIndex].tag.getPrefix()) {
			t.Fatalf("key %x does not sort before %x", previousKey, ledgerKey)
		}
		previousKey = ledgerKey
		if !visited[string(ledgerKey)] {
			visited[string(ledgerKey)] = true
			requireEntry(t, list, ledgerKey, expected)
		}
	}
}

func requireEntry(t failer, list *List, ledgerKey, expected []byte) {
	t.Helper()
	actual, found, err := list.Get(nil, ledgerKey)
	if err != nil || found != (expected != nil) || !bytes.Equal(actual, expected) {
		t.Fatalf("ledger %d, key %x: expected %x, actual %x (found %t, error %v)", list.Ledger(), ledgerKey, expected, actual, found, err)
	}
}

func TestRestoreRefusesMergeWithShadows(t *testing.T) {
	references := testutil.ListReferenceArchives(t)
	reference := references[slices.IndexFunc(references, func(candidate testutil.ReferenceArchive) bool { return candidate.Name == "pubnet-genesis" })]
	_, levels := readReferenceState(t, reference, 63)
	levels[3].HasNext = false
	if _, err := Restore(t.Context(), nil, 63, levels, newReferenceFetch(reference)); !errors.Is(err, ErrMergeNotRestartable) {
		t.Fatalf("expected ErrMergeNotRestartable, actual %v", err)
	}
}

type scenarioLedger struct {
	Header       []byte `json:"header"`
	Transactions []struct {
		FeeChanges []byte `json:"fee_changes"`
		Meta       []byte `json:"meta"`
	} `json:"transactions"`
}

// computeNetChanges reduces the recorded meta of a ledger to one change per key.
func (s *scenarioLedger) computeNetChanges(t *testing.T, list *List) []Change {
	var recorded xdr.LedgerEntryChanges
	for _, transaction := range s.Transactions {
		var feeChanges xdr.LedgerEntryChanges
		require.NoError(t, feeChanges.UnmarshalBinary(transaction.FeeChanges))
		recorded = append(recorded, feeChanges...)
	}
	for _, transaction := range s.Transactions {
		var meta xdr.TransactionMeta
		require.NoError(t, meta.UnmarshalBinary(transaction.Meta))
		recorded = append(recorded, meta.V1.TxChanges...)
		for _, operation := range meta.V1.Operations {
			recorded = append(recorded, operation.Changes...)
		}
	}
	finalEntries := map[string][]byte{}
	for _, change := range recorded {
		if change.Removed != nil {
			finalEntries[string(encodeXDR(change.Removed))] = nil
		} else if entry, _ := change.GetLedgerEntry(); change.State == nil {
			finalEntries[string(getEntryKey(t, encodeXDR(entry)))] = encodeXDR(entry)
		}
	}
	var changes []Change
	for ledgerKey, entry := range finalEntries {
		_, existed, err := list.Get(nil, []byte(ledgerKey))
		require.NoError(t, err)
		switch {
		case existed && entry == nil:
			changes = append(changes, Change{Dead, []byte(ledgerKey)})
		case existed:
			changes = append(changes, Change{Live, entry})
		case entry != nil:
			changes = append(changes, Change{Init, entry})
		}
	}
	return changes
}

func TestHorizonScenariosReproduceHashes(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), "horizon-scenarios", "*.jsonl"))
	if len(paths) == 0 {
		t.Fatal("no scenario files")
	}
	root := encodeXDR(xdr.LedgerEntry{LastModifiedLedgerSeq: 1, Data: xdr.LedgerEntryData{Account: &xdr.AccountEntry{
		AccountId: xdr.MustAddress("GBRPYHIL2CI3FNQ4BXLFMNDLFJUNPU2HY3ZMFSHONUCEOASW7QC7OX2H"), Balance: 1e18, Thresholds: xdr.Thresholds{1},
	}}})
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			list := New(nil)
			defer list.Close()
			for line := range bytes.Lines(data) {
				var ledger scenarioLedger
				require.NoError(t, json.Unmarshal(line, &ledger))
				var header xdr.LedgerHeader
				require.NoError(t, header.UnmarshalBinary(ledger.Header))
				changes := ledger.computeNetChanges(t, list)
				if header.LedgerSeq == 1 {
					changes = []Change{{Init, root}}
				}
				require.NoError(t, list.AddBatch(chain.Sequence(header.LedgerSeq), uint32(header.LedgerVersion), changes))
				if expected := chain.Hash(header.BucketListHash); list.Hash() != expected {
					t.Fatalf("ledger %d: expected %s, actual %s", header.LedgerSeq, expected, list.Hash())
				}
			}
		})
	}
}
