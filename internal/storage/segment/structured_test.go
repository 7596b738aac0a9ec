package segment_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

func openFile(t testing.TB, file []byte) *segment.Reader {
	t.Helper()
	reader, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	return reader
}

func TestLedgersThatTheCodecDoesNotSupportAreStoredPlainly(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 191, MaxTransactions: 3})
	const large, unaligned = 20, 150
	source.Ledgers[large-1].Meta = append(bytes.Clone(source.Ledgers[large-1].Meta), make([]byte, ledgercodec.MaxMetaBytes)...)
	source.Ledgers[unaligned-1].Meta = append(bytes.Clone(source.Ledgers[unaligned-1].Meta), 1)
	reader := openFile(t, source.WriteSegment(t, source.GetRange()))
	require.NoError(t, reader.CheckContent(t.Context()))
	for actual, err := range reader.ReadLedgers(source.GetRange()) {
		require.NoError(t, err)
		sequence := actual.Sequence
		excerpt, err := reader.ReadExcerpt(sequence, &ledgerview.Selection{}, nil)
		isPlain := sequence == large || sequence.Checkpoint() == chain.Sequence(unaligned).Checkpoint()
		if err != nil || (excerpt == nil) != isPlain || !bytes.Equal(actual.Meta, source.Ledgers[sequence-1].Meta) {
			t.Fatalf("ledger %d: expected the same meta in a plain block: %t; actual excerpt %v, error %v", sequence, isPlain, excerpt, err)
		}
	}
}

func TestTranscodedSegmentEqualsAWrittenOne(t *testing.T) {
	replayed := segmenttest.ReplayChain(t, generatortest.Generate(t, 191, 20), 191)
	for _, ledgers := range []chain.Range{{First: 1, Last: 191}, {First: 70, Last: 140}} {
		segment.SetTargetStructuredBytes(t, 1)
		source := openFile(t, replayed.WriteSegment(t, ledgers))
		segment.SetTargetStructuredBytes(t, 1<<20)
		var converted bytes.Buffer
		_, err := source.Convert(t.Context(), &converted, func(segment.ObjectID) (io.Writer, error) { return io.Discard, nil })
		if err != nil || !bytes.Equal(converted.Bytes(), replayed.WriteSegment(t, ledgers)) {
			t.Errorf("ledgers %s: the converted segment differs; error %v", ledgers, err)
		}
	}
}

func TestFinalEntriesOfAnAccountAreThoseOfTheWholeLedger(t *testing.T) {
	replayed := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, generatortest.NewPublicParameters(127, 10)), 127)
	reader := openFile(t, replayed.WriteSegment(t, replayed.GetRange()))
	for _, ledger := range replayed.Ledgers {
		entries, err := ledgerview.GetFinalEntries(ledger.Meta, ledgerview.IsBalanceKey)
		require.NoError(t, err)
		for key, expected := range entries {
			// A key ends with its owner, its issuer or its pool.
			selection := segment.EntrySelection{Ledger: ledger.Sequence, Accounts: [][32]byte{[32]byte([]byte(key[len(key)-32:]))}}
			selection.Matches = func(candidate []byte) bool { return string(candidate) == key }
			require.NoError(t, reader.VisitFinalEntries([]segment.EntrySelection{selection}, nil, func(actual map[string][]byte, _ *chain.Ledger) {
				if !reflect.DeepEqual(actual, map[string][]byte{key: expected}) {
					t.Fatalf("ledger %d, key %x: expected %x, actual %x", ledger.Sequence, key, expected, actual)
				}
			}))
		}
	}
}

// generateContractChain returns 383 ledgers that pass through protocols 19 to 30.
func generateContractChain(t *testing.T) *segmenttest.Chain {
	parameters := generatortest.NewContractParameters(383, 10)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	source := &segmenttest.Chain{
		NetworkID: archive.ComputeNetworkID(generator.GetPassphrase(parameters)), Snapshots: map[chain.Sequence]*chain.Snapshot{},
	}
	for range parameters.Ledgers {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		if source.Ledgers = append(source.Ledgers, closed.Ledger); closed.Snapshot == nil {
			continue
		}
		snapshot := &chain.Snapshot{State: closed.Snapshot.State}
		for _, bucket := range closed.Snapshot.NewBuckets {
			var content bytes.Buffer
			_, err := bucket.WriteTo(&content)
			require.NoError(t, err)
			snapshot.NewBuckets = append(snapshot.NewBuckets, segmenttest.Bucket(content.Bytes()))
		}
		slices.SortFunc(snapshot.NewBuckets, func(a, b chain.Bucket) int { return strings.Compare(a.Hash().String(), b.Hash().String()) })
		closed.Snapshot.Release()
		source.Snapshots[closed.Sequence] = snapshot
	}
	return source
}

func TestSmallBucketsOfContractLedgersAreDerived(t *testing.T) {
	source, ledgers := generateContractChain(t), chain.Range{First: 64, Last: 383}
	checkRoundTrip(t, source, source.WriteArchive(t), ledgers)
	expected := source.WriteSegment(t, ledgers)
	// Each checkpoint has six, but the first snap of level 2 starts before the segment.
	if counts := countBuckets(t, source, ledgers); counts[segment.StorageLedgers] != 5*6-1 {
		t.Errorf("expected 29 buckets from ledgers, actual counts by storage %v", counts)
	}

	// Format 2 stored them, as every format does for meta that is not proven.
	for i := range source.Ledgers {
		source.Ledgers[i].Method = chain.MethodTrustedMeta
	}
	var stored, converted bytes.Buffer
	proven := []chain.Provenance{{Range: ledgers, Method: chain.MethodExecuted}}
	require.NoError(t, source.OpenSegment(t, ledgers).CopyWithProvenance(&stored, "test", proven))
	for _, file := range [][]byte{stored.Bytes(), expected} {
		converted.Reset()
		_, err := openFile(t, file).Convert(t.Context(), &converted, nil)
		require.NoError(t, errors.Join(err, checkFile(t, converted.Bytes())))
		derivedCount := 0
		for _, snapshot := range source.Snapshots {
			for _, bucket := range snapshot.NewBuckets {
				if info, _ := openFile(t, converted.Bytes()).FindBucket(bucket.Hash()); info.Storage == segment.StorageLedgers {
					derivedCount++
				}
			}
		}
		if derivedCount != 5*6-1 {
			t.Errorf("after a conversion: expected 29 buckets from ledgers, actual %d", derivedCount)
		}
	}
}

type countingFile struct {
	io.ReaderAt
	readCount atomic.Int64
	delay     time.Duration
}

func (f *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount.Add(1)
	time.Sleep(f.delay)
	return f.ReaderAt.ReadAt(buffer, offset)
}

func TestCachedExcerptsEqualUncachedOnesAndReadOnlyTheirRows(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 255, MaxTransactions: 10})
	content := source.WriteSegment(t, source.GetRange())
	file := &countingFile{ReaderAt: bytes.NewReader(content)}
	reader, err := segment.Open(file, int64(len(content)))
	require.NoError(t, err)
	// It has room for two of the four blocks.
	cache, selection := segment.NewBlockCache(2<<20), &ledgerview.Selection{Indexes: []int{0, 2}, MetaScope: ledgerview.MetaOfAll}
	var group sync.WaitGroup
	for first := range chain.Sequence(8) {
		group.Go(func() {
			for step := range chain.Sequence(255) {
				sequence := 1 + (first*40+step*7)%255
				expected, _ := reader.ReadExcerpt(sequence, selection, nil)
				if actual, err := reader.ReadExcerpt(sequence, selection, cache); err != nil || !reflect.DeepEqual(actual, expected) {
					t.Errorf("the excerpt of ledger %d differs; error %v", sequence, err)
				}
			}
		})
	}
	group.Wait()
	countReads := func() int64 {
		file.readCount.Store(0)
		_, err := reader.ReadExcerpt(100, selection, cache)
		require.NoError(t, err)
		return file.readCount.Load()
	}
	countReads()
	cachedCount := countReads()
	if cache = nil; cachedCount != 1 || countReads() < 2 {
		t.Errorf("expected one read with the cache and more without, actual %d and %d", cachedCount, file.readCount.Load())
	}
}

func TestExcerptWaitsForASlowDiskTwice(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, MaxTransactions: 40})
	content := source.WriteSegment(t, source.GetRange())
	synctest.Test(t, func(t *testing.T) {
		file := &countingFile{ReaderAt: bytes.NewReader(content)}
		reader, err := segment.Open(file, int64(len(content)))
		require.NoError(t, err)
		readExcerpt := func(delay time.Duration) (_ *ledgercodec.Excerpt, readCount int64) {
			file.delay = delay
			file.readCount.Store(0)
			excerpt, err := reader.ReadExcerpt(60, &ledgerview.Selection{Indexes: []int{0, 2}, MetaScope: ledgerview.MetaOfAll}, nil)
			require.NoError(t, err)
			return excerpt, file.readCount.Load()
		}
		expected, fastCount := readExcerpt(0)
		if actual, slowCount := readExcerpt(time.Millisecond); slowCount != 2 || fastCount <= 2 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("expected the same excerpt from 2 slow reads and from more fast ones, actual %d and %d", slowCount, fastCount)
		}
	})
}
