package bucketlist

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWarmFindsTheRecordsThatGetReads(t *testing.T) {
	for _, count := range []int{minInterpolatedRecordCount / 2, 20 * minInterpolatedRecordCount} {
		var changes []Change
		var lookups []warmLookup
		for number := range count {
			changes = append(changes, Change{Live, newAccountEntry(number, 1)})
			parsed, err := parseEntryKey(changes[number].Data)
			require.NoError(t, err)
			lookups = append(lookups, warmLookup{tag: parsed.computeTag(), filterHash: computeFilterHash(parsed.computeTag())})
		}
		source := buildTestBucket(t, changes...)
		if unclaimed := source.claimLookups(lookups); len(unclaimed) != 0 {
			t.Fatalf("expected all %d lookups to be claimed, actual %d are not", count, len(unclaimed))
		}
		warmRecords(lookups)
		for number, lookup := range lookups {
			if lookup.recordIndex < 0 || !bytes.Equal(source.getRecord(lookup.recordIndex).getPayload(), changes[number].Data) {
				t.Fatalf("account %d of %d: record %d is not its entry", number, count, lookup.recordIndex)
			}
		}
	}
}

func TestWarmLeavesMalformedKeysAndDamageToGet(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{})
	list := fixture.restoreList(t, directory)
	firstKey := getEntryKey(t, list.levels[0].curr.getRecord(0).getPayload())
	require.NoError(t, os.Truncate(directory.getBucketPath(fixture.hash), 0))
	list.Warm([][]byte{nil, firstKey[:9], firstKey})
	if _, _, err := list.Get(nil, firstKey); !isDamageError(err) {
		t.Errorf("expected damage, actual %v", err)
	}
}
