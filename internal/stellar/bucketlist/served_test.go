package bucketlist

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
)

// listMixedEntries returns entries that fill several filter partitions. The data entries of
// one account, and the balances of one contract, are runs of one prefix that span blocks and partitions.
func listMixedEntries() (entries [][]byte) {
	for number := range minPartitionHashCount + 5000 {
		entries = append(entries, newAccountEntry(number, 1), newDataEntry(0, fmt.Sprint(number), 1), newBalanceEntry(number))
		if number < 9000 {
			entries = append(entries, newDataEntry(1+number/9, fmt.Sprint(number), 1), newEntryEncoder(newContractData(number))(1))
		}
	}
	return entries
}

// absentPagesFile reports every page as absent.
type absentPagesFile struct {
	vfs.CacheFile
	readCount int
}

func (*absentPagesFile) IsResident([]byte, int, int) bool { return false }
func (f *absentPagesFile) StartRead(int64, int64)         { f.readCount++ }

func TestServedBucketAnswersAsAScanOfItsRecords(t *testing.T) {
	t.Parallel()
	var changes []Change
	var keys []string
	var selectors []selector
	isAdded := map[string]bool{}
	for index, entry := range listMixedEntries() {
		ledgerKey := string(getEntryKey(t, entry))
		if index%7 != 0 && !isAdded[ledgerKey] {
			changes = append(changes, Change{Live, entry})
			isAdded[ledgerKey] = true
		}
		// Each selector for a long run reads all of it.
		parsed, _ := parseEntryKey(entry)
		isInLongRun := isHashedType(parsed.entryType) || bytes.HasPrefix(parsed.fields, newDataEntry(0, "", 1)[8:][:accountIDSizeBytes])
		if !isInLongRun || index%4001 == 0 {
			selectors = append(selectors, newPrefixSelector(parsed.computePrefix()))
		}
		if !isInLongRun || isHashedType(parsed.entryType) || index%4001 == 0 {
			selectors = append(selectors, parsed.computeSelector())
			keys = append(keys, ledgerKey)
		}
	}
	served, content := openServedBucket(t, changes)
	if len(served.partitions) < 3 {
		t.Fatalf("expected at least 3 filter partitions, actual %d", len(served.partitions))
	}
	recordsBySelector, recordsByKey := map[shortSelector][]byte{}, map[string]locatedRecord{}
	var expectedAnswer []byte
	_, offset := parseMetadata(content)
	visitRecords(content[offset:], func(current record) bool {
		parsed := current.getKey()
		for _, asked := range []selector{parsed.computeSelector(), newPrefixSelector(parsed.computePrefix())} {
			recordsBySelector[asked.shorten()] = append(recordsBySelector[asked.shorten()], current...)
		}
		if parsed.entryType == xdr.LedgerEntryTypeData {
			expectedAnswer = append(expectedAnswer, current...)
		}
		recordsByKey[parsed.encode()] = locatedRecord{current, int64(offset)}
		offset += len(current)
		return true
	})
	selectors = append(selectors, 0, 1<<64-1)
	var shortSelectors []shortSelector
	for _, asked := range selectors {
		shortSelectors = append(shortSelectors, asked.shorten())
	}
	slices.Sort(shortSelectors)
	for _, asked := range slices.Compact(shortSelectors) {
		expectedAnswer = append(expectedAnswer, recordsBySelector[asked]...)
	}
	var actual bytes.Buffer
	require.NoError(t, served.WriteAnswer(&actual, encodeQuery(1<<xdr.LedgerEntryTypeData, selectors), nil))
	if !bytes.Equal(actual.Bytes(), expectedAnswer) {
		t.Errorf("the answer to the selectors differs: expected %d bytes, actual %d", len(expectedAnswer), actual.Len())
	}
	found, err := queryKeys(&fakeParts{source: &fakeDeepSource{}, buckets: []*ServedBucket{served}}, keys, false)
	require.NoError(t, err)
	for index, ledgerKey := range keys {
		if expected := recordsByKey[ledgerKey]; !bytes.Equal(found[index].record, expected.record) || found[index].offset != expected.offset {
			t.Fatalf("key %x: expected %x, actual %x", ledgerKey, expected, found[index])
		}
	}
}

func TestBlockIndexDoesNotDependOnHowTheContentArrives(t *testing.T) {
	var changes []Change
	for number := range 300 {
		changes = append(changes, Change{Live, newAccountEntry(number, 1)}, Change{Live, newBalanceEntry(number)})
	}
	sorted := buildTestBucket(t, changes...)
	defer sorted.Release()
	var expected blockIndexBuilder
	expected.addContent(sorted.data)
	require.NoError(t, expected.finish())
	for _, pieceBytes := range []int{1, 3, 4, 100, 1001} {
		var actual blockIndexBuilder
		for piece := range slices.Chunk(sorted.data, pieceBytes) {
			actual.addContent(piece)
		}
		require.NoError(t, actual.finish())
		if !reflect.DeepEqual(&actual.blockIndex, &expected.blockIndex) || actual.version != expected.version {
			t.Errorf("the index from pieces of %d bytes differs", pieceBytes)
		}
	}
}

func TestServedBucketWithOnlyMetadataAnswersNothing(t *testing.T) {
	served := loadServedContent(t, appendMetadata(nil, 19))
	var actual bytes.Buffer
	require.NoError(t, served.WriteAnswer(&actual, encodeQuery(residentTypes, []selector{0, 6}), nil))
	parts := &fakeParts{source: &fakeDeepSource{}, buckets: []*ServedBucket{served}}
	found, err := queryKeys(parts, []string{string(getEntryKey(t, newBalanceEntry(1))), string(getEntryKey(t, newAccountEntry(1, 1)))}, false)
	require.NoError(t, err)
	layout, err := queryLayout(parts, 0)
	require.NoError(t, err)
	if actual.Len()+len(found[0].record)+len(found[1].record) != 0 || layout.version != 19 || len(layout.boundaries) != 1 {
		t.Errorf("expected no record, actual %x, %x and the layout %+v", actual.Bytes(), found, layout)
	}
}

func TestMalformedServedBucketIsRefused(t *testing.T) {
	sorted := buildTestBucket(t, Change{Live, newAccountEntry(1, 1)}, Change{Live, newAccountEntry(2, 1)})
	defer sorted.Release()
	for name, content := range map[string][]byte{
		"truncated": sorted.data[:len(sorted.data)-4], "unsorted": slices.Concat(sorted.getRecord(1), sorted.getRecord(0)),
		"empty record": make([]byte, 8),
	} {
		hash := sha256.Sum256(content)
		if _, err := openTestDirectory(t, DirectoryOptions{}).LoadServed(t.Context(), hash, newContentFetch(content)); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestLookupStartsAllReadsOfABatchBeforeItWaits(t *testing.T) {
	const keyCount = 100
	var changes []Change
	var selectors []selector
	for number := range 20 * keyCount {
		changes = append(changes, Change{Live, newAccountEntry(number, 1)})
	}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(changes))[:keyCount] {
		parsed, _ := parseEntryKey(changes[index].Data)
		selectors = append(selectors, selector(parsed.computeTag()))
	}
	served, _ := openServedBucket(t, changes)
	var expected, actual bytes.Buffer
	require.NoError(t, served.WriteAnswer(&expected, encodeQuery(0, selectors), nil))
	file := &absentPagesFile{CacheFile: served.file.handle}
	served.file.handle = file
	var readCounts []int
	require.NoError(t, served.WriteAnswer(&actual, encodeQuery(0, selectors), func(read func()) {
		readCounts = append(readCounts, file.readCount)
		read()
	}))
	if !slices.Equal(readCounts, []int{keyCount}) || !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		t.Errorf("expected one wait after %d reads and the same answer, actual waits after %v", keyCount, readCounts)
	}
}
