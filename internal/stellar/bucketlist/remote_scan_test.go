package bucketlist

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// The buckets of the tests then have several blocks.
func init() { layoutBlockBytes = 1024 }

// requireEqualScan compares everything that eviction reads of one deep bucket.
func requireEqualScan(t *testing.T, random *rand.Rand, keys [][]byte, whole, shallow *List) {
	id := listBucketIDs()[2*shallow.deep.FirstLevel-1+random.IntN(4)%(2*(LevelCount-shallow.deep.FirstLevel)+1)]
	// The higher versions come first, since a loaded bucket states its own.
	var expectedBytes int64
	for _, minVersion := range []uint32{20, 19, 12, 0} {
		expectedBytes, _ = whole.MeasureIfNewer(id, minVersion)
		if actual, err := shallow.MeasureIfNewer(id, minVersion); err != nil || actual != expectedBytes {
			t.Fatalf("ledger %d: %+v from version %d: expected %d bytes, actual %d, %v", whole.Ledger(), id, minVersion, expectedBytes, actual, err)
		}
	}
	for offset := int64(0); offset < expectedBytes; {
		minBytes := 1 + random.Int64N(1<<random.IntN(12))
		expected, err := whole.SkipRecords(id, offset, minBytes)
		require.NoError(t, err)
		if actual, err := shallow.SkipRecords(id, offset, minBytes); err != nil || actual != expected {
			t.Fatalf("ledger %d: %d bytes from %d of %+v: expected %d, actual %d, %v", whole.Ledger(), minBytes, offset, id, expected, actual, err)
		}
		if _, err := shallow.SkipRecords(id, expected-4, 1); err == nil {
			t.Fatalf("ledger %d: offset %d within a record of %+v is accepted", whole.Ledger(), expected-4, id)
		}
		offset = expected
	}
	var asked []string
	for _, index := range random.Perm(len(keys))[:len(keys)/2] {
		asked = append(asked, string(keys[index]))
	}
	shallow.NewPrefetch(false).AddEvictedKey(keys[random.IntN(len(keys))], whole.Ledger()+1)
	expected, err := whole.LocateEntries(id, asked)
	require.NoError(t, err)
	if actual, err := shallow.LocateEntries(id, asked); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("ledger %d: entries of %+v: expected %x, actual %x, %v", whole.Ledger(), id, expected, actual, err)
	}
}

func TestShallowListSumsTheSizesOfAllBuckets(t *testing.T) {
	h := newDeepHistory(t, 1, 8191, 2, 100)
	whole, err := Restore(t.Context(), nil, h.last, *h.levels[h.last], h.fetchBucket)
	require.NoError(t, err)
	defer whole.Close()
	shallow, _ := h.restoreShallow(t, nil, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 1 << 20})
	expected := whole.SumLocalBucketSizes()
	if actual, err := shallow.SumBucketSizes(); err != nil || actual != expected || shallow.SumLocalBucketSizes() >= expected {
		t.Errorf("expected %d bytes, actual %d of which %d are local, %v", expected, actual, shallow.SumLocalBucketSizes(), err)
	}
}

func TestFailedQueryIsNeverAnEmptyBucket(t *testing.T) {
	h := newDeepHistory(t, 1, 8191, 2, 100)
	list, source := h.restoreShallow(t, nil, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 1 << 20})
	source.queryErr = errors.New("the store is away")
	id, absentKey := BucketID{Level: MinDeepLevel}, getEntryKey(t, newEntryEncoder(newContractData(1<<30))(0))
	if sizeBytes, err := list.MeasureIfNewer(id, 20); sizeBytes != 0 || err != nil {
		t.Errorf("a bucket of protocol 19 needs no query: expected 0 bytes, actual %d, %v", sizeBytes, err)
	}
	_, _, getErr := list.Get(nil, absentKey)
	_, describeErr := list.MeasureIfNewer(id, 0)
	_, sumErr := list.SumBucketSizes()
	_, skipErr := list.SkipRecords(id, 0, 1)
	_, locateErr := list.LocateEntries(id, []string{string(absentKey)})
	for index, err := range []error{getErr, describeErr, sumErr, skipErr, locateErr} {
		if !errors.Is(err, ErrDeepUnavailable) {
			t.Errorf("call %d: expected ErrDeepUnavailable, actual %v", index, err)
		}
	}
}

func TestForecastDescribesLaterDeepBuckets(t *testing.T) {
	h := newDeepHistory(t, 1, 8191, 2, 100)
	list, _ := h.restoreShallow(t, nil, 4095, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 1 << 20})
	forecast := list.NewScanForecast()
	for checkpoint := chain.Sequence(4095); checkpoint <= h.last; checkpoint += chain.CheckpointLedgers {
		for _, id := range listBucketIDs()[2*MinDeepLevel:] {
			position := Position{checkpoint, id}
			expected := len(h.contents[h.getHash(position)])
			if actual, err := forecast.MeasureIfNewer(position, 0); err != nil || int(actual) != expected {
				t.Fatalf("size of %+v: expected %d, actual %d, %v", position, expected, actual, err)
			}
		}
	}
}

func TestKeyAndLayoutQueriesOfAFileWithAFlippedBitGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	var changes []Change
	var keys []string
	for number := range 60 {
		entry := newEntryEncoder(newContractData(number))(1)
		if keys = append(keys, string(getEntryKey(t, entry))); number%3 == 0 {
			changes = append(changes, Change{Kind: Live, Data: entry})
		} else if number%3 == 1 {
			changes = append(changes, Change{Kind: Dead, Data: getEntryKey(t, entry)})
		}
	}
	served, _ := openServedBucket(t, changes)
	parts := &fakeParts{source: &fakeDeepSource{}, buckets: []*ServedBucket{served}}
	queries := []func() (any, error){func() (any, error) { return queryKeys(parts, keys, false) }}
	for blockIndex := range served.SizeBytes()/layoutBlockBytes + 1 {
		queries = append(queries, func() (any, error) { return queryLayout(parts, blockIndex) })
	}
	var answers []any
	for _, query := range queries {
		answer, err := query()
		require.NoError(t, err)
		answers = append(answers, answer)
	}
	file, err := os.OpenFile(served.file.getPath(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	intact, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	for bit := 0; bit < 8*len(intact); bit += 7 {
		_, err := file.WriteAt([]byte{intact[bit/8] ^ 1<<(bit%8)}, int64(bit/8))
		require.NoError(t, err)
		for index, query := range queries {
			if actual, err := query(); !errors.Is(err, ErrDamaged) && !reflect.DeepEqual(actual, answers[index]) {
				t.Fatalf("bit %d of byte %d: query %d: expected ErrDamaged or %v, actual %v, %v", bit%8, bit/8, index, answers[index], actual, err)
			}
		}
		_, err = file.WriteAt(bytes.Clone(intact[bit/8:][:1]), int64(bit/8))
		require.NoError(t, err)
	}
}
