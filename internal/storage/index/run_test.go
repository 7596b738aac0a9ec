package index

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

// countingReader counts the reads of a run.
type countingReader struct {
	io.ReaderAt
	readCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	return r.ReaderAt.ReadAt(buffer, offset)
}

func newSingleRunSnapshot(t *testing.T, entries []Entry) (*Snapshot, *countingReader) {
	encoded := encodeRun(entries)
	source := &countingReader{ReaderAt: bytes.NewReader(encoded)}
	reader, _, err := openRun(source, int64(len(encoded)))
	require.NoError(t, err)
	if len(reader.partitions) < 3 {
		t.Fatalf("expected at least 3 partitions, actual %d", len(reader.partitions))
	}
	source.readCount = 0
	return &Snapshot{runs: []runView{newTestView(reader, allLedgers)}}, source
}

func TestLargeRunFindsEveryKeyAndFiltersAbsentOnes(t *testing.T) {
	const keyCount = 70_000
	var entries []Entry
	for i := range keyCount {
		entries = append(entries, Entry{Key: NewTransactionKey(getTestHash(i)), Ledger: chain.Sequence(i + 1)})
	}
	snapshot, source := newSingleRunSnapshot(t, entries)
	for i := range keyCount {
		if found, err := collectSearch(snapshot, NewTransactionKey(getTestHash(-1-i)), allLedgers, Ascending); found != nil || err != nil {
			t.Fatalf("absent key %d: found %v, error %v", i, found, err)
		}
	}
	// One filter line for each search, and two more reads for at most 1% of them.
	if source.readCount > keyCount*102/100 {
		t.Errorf("%d searches for absent keys made %d reads", keyCount, source.readCount)
	}
	for i, entry := range entries {
		if found, err := collectSearch(snapshot, entry.Key, allLedgers, Order(i%2)); err != nil || !slices.Equal(found, []chain.Sequence{entry.Ledger}) {
			t.Fatalf("key %d: found %v, error %v", i, found, err)
		}
	}
}

func TestBusyKeySpansPartitions(t *testing.T) {
	const changeCount = 100_000
	busy := getTrustLineKey(1, 0)
	entries := []Entry{newEntry(getTrustLineKey(1, 1), 7), newEntry(getTrustLineKey(1, 2), changeCount), newEntry(getTrustLineKey(2, 0), 5)}
	var expected []chain.Sequence
	for ledger := chain.Sequence(1); ledger <= changeCount; ledger++ {
		entries, expected = append(entries, Entry{Key: busy, Ledger: ledger}), append(expected, ledger)
	}
	snapshot, source := newSingleRunSnapshot(t, entries)
	actual, err := snapshot.SearchNewest([]KeySet{NewTrustLineSet(getTestHash(1))}, 60_000)
	require.NoError(t, err)
	if expected := (map[Key]chain.Sequence{busy: 60_000, entries[0].Key: entries[0].Ledger}); !maps.Equal(actual, expected) {
		t.Errorf("trust lines: expected %v, actual %v", expected, actual)
	}
	if source.readCount > 12 {
		t.Errorf("3 trust lines took %d reads", source.readCount)
	}
	for _, order := range []Order{Ascending, Descending} {
		if actual, err := collectSearch(snapshot, busy, allLedgers, order); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("order %d: found %d of %d ledgers, error %v", order, len(actual), len(expected), err)
		}
		slices.Reverse(expected)
	}
}

// FuzzRun overwrites part of a one-block run and repairs the checksums, so that
// the input reaches the parsers behind them.
func FuzzRun(f *testing.F) {
	original := buildTestRun(SegmentID{Range: chain.Range{First: 1, Last: 9}})
	reader, _, err := openRun(bytes.NewReader(original), int64(len(original)))
	require.NoError(f, err)
	only := reader.partitions[0]
	boundaries := []int64{0, only.fenceOffset, only.getFilterOffset(), only.getFilterOffset() + filterLineBytes, reader.sizeBytes - trailerBytes, reader.sizeBytes}
	for offset := 0; offset < len(original); offset += 4 {
		f.Add(uint16(offset), []byte{0xff, 0xff, 0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		encoded := slices.Clone(original)
		copy(encoded[int(offset)%len(encoded):], patch)
		for i, start := range boundaries[:len(boundaries)-1] {
			end := boundaries[i+1] - checksumBytes
			byteOrder.PutUint32(encoded[end:], computeChecksum(encoded[start:end], start, 0))
		}
		reader, _, err := openRun(bytes.NewReader(encoded), int64(len(encoded)))
		if err == nil {
			scan := newCursor(reader, false)
			defer scan.release()
			isValid := scan.seekAtOrAbove(&Entry{Key: NewAccountKey(getTestHash(0))})
			for isValid {
				isValid = scan.moveNext()
			}
			view := newTestView(reader, allLedgers)
			err = errors.Join(scan.err, reader.verifyFilters(io.Discard),
				view.collectNewest(newCursor(reader, false), NewTrustLineSet(getTestHash(2)), 5, map[Key]chain.Sequence{}))
		}
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, errNewerRules) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}

// BenchmarkIndex adds segments of 1,300 transactions in random order, then
// searches. 780 and 7,800 segments are 200,000 and 2 million ledgers.
func BenchmarkIndex(b *testing.B) {
	const transactionCount = 1300
	getKey := func(kind keyKind, number uint64) Key {
		return Key{Prefix: uint64(kind)<<kindShift | rand.NewPCG(number, 0).Uint64()>>(64-kindShift)}
	}
	for name, segmentCount := range map[string]int{"segments=780": 780, "segments=7800": 7800} {
		b.Run(name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			accounts := rand.NewZipf(random, 1.1, 1, 500_000)
			runs := make([][]byte, segmentCount)
			for i := range runs {
				var entries []Entry
				for j := range transactionCount {
					ledger := chain.Sequence(1 + 256*i + j*256/transactionCount)
					entries = append(entries, Entry{Key: getKey(kindTransaction, uint64(i*transactionCount+j)), Ledger: ledger})
					for _, account := range []uint64{accounts.Uint64(), accounts.Uint64()} {
						entries = append(entries, newEntry(getKey(kindAccount, account), ledger), newEntry(getKey(kindEntry, account), ledger))
					}
				}
				runs[i] = encodeRun(entries)
			}
			var x *Index
			b.Run("add", func(b *testing.B) {
				for b.Loop() {
					if x != nil {
						require.NoError(b, x.Close())
					}
					var err error
					x, err = Open(Options{FS: vfs.OS{}, Directory: b.TempDir()}, nil)
					require.NoError(b, err)
					for _, i := range random.Perm(segmentCount) {
						require.NoError(b, x.Add(SegmentID{Range: chain.Range{First: chain.Sequence(1 + 256*i), Last: chain.Sequence(256 + 256*i)}}, runs[i]))
						x.waitUntilIdle() // A backlog would give wider merges and fewer runs.
					}
				}
				var sizeBytes int64
				for _, current := range x.runs {
					sizeBytes += current.sizeBytes
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*segmentCount*transactionCount), "ns/transaction")
				b.ReportMetric(float64(sizeBytes)/float64(segmentCount*transactionCount), "B/transaction")
				b.ReportMetric(float64(len(x.runs)), "runs")
			})
			if x == nil {
				return
			}
			defer x.Close()
			snapshot := x.Acquire()
			defer snapshot.Release()
			b.Run("transaction", func(b *testing.B) {
				for b.Loop() {
					key := getKey(kindTransaction, random.Uint64N(uint64(segmentCount*transactionCount)))
					if found, err := collectSearch(snapshot, key, allLedgers, Ascending); len(found) != 1 {
						b.Fatalf("found %v, error %v", found, err)
					}
				}
			})
			b.Run("newest-change", func(b *testing.B) {
				for b.Loop() {
					within := chain.Range{First: 1, Last: chain.Sequence(1 + random.IntN(256*segmentCount))}
					for _, err := range snapshot.Search(getKey(kindEntry, accounts.Uint64()), within, Descending) {
						require.NoError(b, err)
						break
					}
				}
			})
		})
	}
}

func newTestView(reader *runReader, ledgers chain.Range) runView {
	source := newRun(reader, []SegmentID{{Range: ledgers}})
	source.stitched.add(ledgers)
	return newRunView(source)
}

// TestRunHasTheBytesOfItsRulesVersion pins the output of the writer, and that a merge writes the same entries alike.
func TestRunHasTheBytesOfItsRulesVersion(t *testing.T) {
	const expected = "7a4fb7b3d0507f4003b334197a096f4b626a68d28575f459e8c45fa6c5da829c"
	whole := buildTestRun(SegmentID{Range: chain.Range{First: 1, Last: 32_000}})
	if actual := fmt.Sprintf("%x", sha256.Sum256(whole)); actual != expected {
		t.Errorf("SHA-256 of the run: expected %s, actual %s", expected, actual)
	}
	var job merge
	for _, part := range rand.New(rand.NewPCG(1, 1)).Perm(20) { // The parts overlap.
		encoded := buildTestRun(SegmentID{Range: chain.Range{First: chain.Sequence(1 + 1600*part), Last: chain.Sequence(min(1700+1600*part, 32_000))}})
		reader, _, err := openRun(bytes.NewReader(encoded), int64(len(encoded)))
		require.NoError(t, err)
		job.inputs, job.owned = append(job.inputs, newRun(reader, nil)), append(job.owned, nil)
	}
	var merged bytes.Buffer
	if err := job.writeRun(t.Context(), &merged); err != nil || !bytes.Equal(merged.Bytes(), whole) {
		t.Errorf("the merge of the parts differs from the run of the whole; error %v", err)
	}
}
