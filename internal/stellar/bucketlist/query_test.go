package bucketlist

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// servedFixture is an open ServedBucket whose file a test overwrites in place.
type servedFixture struct {
	served *ServedBucket
	file   *os.File
	intact []byte
	// queries asks for each key, for each prefix, for absent keys and for whole types. answers is what the intact file gives.
	queries, answers [][]byte
}

func openServedBucket(t testing.TB, changes []Change) (served *ServedBucket, content []byte) {
	sorted := buildTestBucket(t, changes...)
	defer sorted.Release()
	content = slices.Clone(sorted.data)
	return loadServedContent(t, content), content
}

func newContentFetch(content []byte) FetchFunc {
	return func(_ context.Context, _ chain.Hash, consume func(io.Reader) error) error {
		return consume(bytes.NewReader(content))
	}
}

func loadServedContent(t testing.TB, content []byte) *ServedBucket {
	served, err := openTestDirectory(t, DirectoryOptions{}).LoadServed(t.Context(), sha256.Sum256(content), newContentFetch(content))
	require.NoError(t, err)
	t.Cleanup(served.Release)
	return served
}

func newServedFixture(t *testing.T, recordCount int) *servedFixture {
	var changes []Change
	f := &servedFixture{queries: [][]byte{encodeQuery(1<<xdr.LedgerEntryTypeAccount, nil), encodeQuery(1<<xdr.LedgerEntryTypeData|residentTypes, nil)}}
	for number := range recordCount + recordCount/8 {
		entry := newDataEntry(number/6, string(rune('a'+number%6)), 1)
		if number%3 == 0 {
			entry = newAccountEntry(number, 1)
		}
		parsed, _ := parseEntryKey(entry)
		f.queries = append(f.queries, encodeQuery(0, []selector{selector(parsed.computeTag())}))
		if number%6 == 1 {
			f.queries = append(f.queries, encodeQuery(0, []selector{newPrefixSelector(parsed.computeTag().getPrefix())}))
		}
		change := Change{Kind: []Kind{Live, Dead, Init, Live, Init}[number%5], Data: entry}
		if change.Kind == Dead {
			change.Data = getEntryKey(t, entry)
		}
		if number < recordCount {
			changes = append(changes, change)
		}
	}
	var content []byte
	var err error
	f.served, content = openServedBucket(t, changes)
	f.file, err = os.OpenFile(f.served.file.getPath(), os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { f.file.Close() })
	f.intact, err = io.ReadAll(f.file)
	require.NoError(t, err)
	for _, query := range f.queries {
		answer, err := f.getAnswer(query)
		require.NoError(t, err)
		f.answers = append(f.answers, answer)
	}
	if actual := len(f.answers[0]) + len(f.answers[1]) + len(appendMetadata(nil, 19)); actual != len(content) {
		t.Fatalf("size of the answers for all types: expected %d, actual %d", len(content), actual)
	}
	return f
}

func (f *servedFixture) getAnswer(query []byte) ([]byte, error) {
	var answer bytes.Buffer
	err := f.served.WriteAnswer(&answer, query, nil)
	return answer.Bytes(), err
}

// requireNoWrongAnswer overwrites the file at offset, makes every query and restores the file. It reports whether any query failed.
func (f *servedFixture) requireNoWrongAnswer(t *testing.T, offset int, damaged []byte) (isDetected bool) {
	_, err := f.file.WriteAt(damaged, int64(offset))
	require.NoError(t, err)
	for index, query := range f.queries {
		actual, err := f.getAnswer(query)
		if isDetected = isDetected || err != nil; err != nil && !errors.Is(err, ErrDamaged) || err == nil && !bytes.Equal(actual, f.answers[index]) {
			t.Fatalf("%d bytes at offset %d of %+v: query %x: expected ErrDamaged or %x, actual %x, %v", len(damaged), offset, f.served.file.footer, query, f.answers[index], actual, err)
		}
	}
	_, err = f.file.WriteAt(f.intact[offset:][:len(damaged)], int64(offset))
	require.NoError(t, err)
	return isDetected
}

func TestServedBucketWithAFlippedBitGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	// The larger bucket has many blocks, and only every 61st bit flipped.
	for recordCount, bitStep := range map[int]int{12: 1, 256: 61} {
		f, detectedCount := newServedFixture(t, recordCount), 0
		for bit := 0; bit < 8*len(f.intact); bit += bitStep {
			if f.requireNoWrongAnswer(t, bit/8, []byte{f.intact[bit/8] ^ 1<<(bit%8)}) {
				detectedCount++
			}
		}
		if detectedCount == 0 {
			t.Errorf("no query of the bucket with %d records met a flipped bit", recordCount)
		}
	}
}

func TestServedBucketWithAWrongPageGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	const pageBytes = 512
	f, detectedCount := newServedFixture(t, 256), 0
	for offset := 0; offset < len(f.intact); offset += pageBytes {
		sizeBytes := min(pageBytes, len(f.intact)-offset)
		pages := [][]byte{make([]byte, sizeBytes), bytes.Repeat([]byte{0xff}, sizeBytes)}
		for _, source := range []int{offset - pageBytes, offset + pageBytes, 0, len(f.intact) - sizeBytes} {
			if source >= 0 && source+sizeBytes <= len(f.intact) {
				pages = append(pages, slices.Clone(f.intact[source:][:sizeBytes]))
			}
		}
		for _, page := range pages {
			if f.requireNoWrongAnswer(t, offset, page) {
				detectedCount++
			}
		}
	}
	if detectedCount == 0 {
		t.Error("no query met a wrong page")
	}
}

func TestServedBucketReportsATruncatedFile(t *testing.T) {
	f := newServedFixture(t, 200)
	require.NoError(t, f.file.Truncate(0))
	if _, err := f.getAnswer(f.queries[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("expected ErrDamaged, actual %v", err)
	}
}
