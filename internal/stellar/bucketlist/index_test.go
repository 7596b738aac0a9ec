package bucketlist

import (
	"bytes"
	"fmt"
	"os"
	"testing"
)

// A miss would expose an older version of the entry, which a divergence need not reveal.
func TestFlippedIndexBitOfAnOpenFileNeverHidesAnEntry(t *testing.T) {
	var changes []Change
	for number := range minInterpolatedRecordCount {
		changes = append(changes, Change{Init, newAccountEntry(number, 1)})
	}
	for number := range 40 { // more than a lookup scans by tag
		changes = append(changes, Change{Init, newDataEntry(0, fmt.Sprint("name-", number), 1)})
	}
	source, fixture, directory := New(nil), &directoryFixture{}, openTestDirectory(t, DirectoryOptions{})
	defer source.Close()
	requireNoError(t, source.AddBatch(1, 19, changes))
	fixture.levels, _ = fixture.publishSnapshot(t, source)
	list := fixture.restoreList(t, directory)
	mapped := list.levels[0].curr.file
	file, err := os.OpenFile(mapped.getPath(), os.O_RDWR, 0)
	requireNoError(t, err)
	defer file.Close()
	var keys [][]byte
	for _, change := range changes {
		keys = append(keys, getEntryKey(t, change.Data))
	}
	for offset := mapped.footer.IndexOffset; offset < mapped.footer.getFooterOffset(); offset++ {
		original := mapped.mapping[offset]
		_, err := file.WriteAt([]byte{original ^ 1<<(offset/16%8)}, offset)
		requireNoError(t, err)
		for keyIndex, key := range keys {
			if entry, _, err := list.Get(nil, key); !isDamageError(err) && !bytes.Equal(entry, changes[keyIndex].Data) {
				t.Fatalf("flipped bit at index offset %d: entry %d: expected %x, actual %x, error %v", offset-mapped.footer.IndexOffset, keyIndex, changes[keyIndex].Data, entry, err)
			}
		}
		_, err = file.WriteAt([]byte{original}, offset)
		requireNoError(t, err)
	}
}
