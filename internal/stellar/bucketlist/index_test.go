package bucketlist

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A miss would expose an older version of the entry, which a divergence need not reveal.
// openDamageableList returns the only file of a list, and a check of every lookup and a scan while the file has content at offset.
func openDamageableList(t *testing.T) (*bucketFile, func(offset int64, content []byte)) {
	var changes []Change
	for number := range minInterpolatedRecordCount {
		changes = append(changes, Change{Init, newAccountEntry(number, 1)})
	}
	for number := range 40 { // more than a lookup scans by tag
		changes = append(changes, Change{Init, newDataEntry(0, fmt.Sprint("name-", number), 1)})
	}
	source, fixture, directory := New(nil), &directoryFixture{}, openTestDirectory(t, DirectoryOptions{})
	defer source.Close()
	require.NoError(t, source.AddBatch(1, 19, changes))
	fixture.levels, _ = fixture.publishSnapshot(t, source)
	list := fixture.restoreList(t, directory)
	mapped := list.levels[0].curr.file
	file, err := os.OpenFile(mapped.getPath(), os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	var keys [][]byte
	for _, change := range changes {
		keys = append(keys, getEntryKey(t, change.Data))
	}
	return mapped, func(offset int64, content []byte) {
		original := bytes.Clone(mapped.mapping[offset:][:len(content)])
		_, err := file.WriteAt(content, offset)
		require.NoError(t, err)
		for keyIndex, key := range keys {
			if entry, _, err := list.Get(nil, key); !isDamageError(err) && !bytes.Equal(entry, changes[keyIndex].Data) {
				t.Fatalf("%d damaged bytes at index offset %d: entry %d: expected %x, actual %x, error %v", len(content), offset-mapped.footer.IndexOffset, keyIndex, changes[keyIndex].Data, entry, err)
			}
		}
		accountCount := 0
		if err := list.Scan(keys[0][:4], func([]byte) { accountCount++ }); !isDamageError(err) && accountCount != minInterpolatedRecordCount {
			t.Fatalf("%d damaged bytes at index offset %d: expected %d accounts, actual %d, error %v", len(content), offset-mapped.footer.IndexOffset, minInterpolatedRecordCount, accountCount, err)
		}
		_, err = file.WriteAt(original, offset)
		require.NoError(t, err)
	}
}

func TestFlippedIndexBitOfAnOpenFileNeverHidesAnEntry(t *testing.T) {
	t.Parallel()
	for _, mask := range []byte{1, 3} {
		t.Run(fmt.Sprint("mask ", mask), func(t *testing.T) {
			t.Parallel()
			mapped, checkDamage := openDamageableList(t)
			for offset := mapped.footer.IndexOffset; offset < mapped.footer.getFooterOffset(); offset++ {
				checkDamage(offset, []byte{mapped.mapping[offset] ^ mask<<(offset/16%8)})
			}
		})
	}
}

func TestZeroedOrMisplacedIndexPageNeverHidesAnEntry(t *testing.T) {
	t.Parallel()
	const pageBytes = 128
	mapped, checkDamage := openDamageableList(t)
	first, last := mapped.footer.IndexOffset, mapped.footer.getFooterOffset()-pageBytes
	for offset := first; offset <= last; offset += int64(slotSizeBytes) {
		checkDamage(offset, make([]byte, pageBytes))
		for _, source := range []int64{first, last, offset - pageBytes, offset - int64(slotSizeBytes), min(offset+pageBytes, last)} {
			checkDamage(offset, bytes.Clone(mapped.mapping[source:][:pageBytes]))
		}
	}
}

func TestMergeDoesNotCopyADamagedTag(t *testing.T) {
	t.Parallel()
	mapped, _ := openDamageableList(t)
	file, err := os.OpenFile(mapped.getPath(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{mapped.mapping[mapped.footer.IndexOffset+1] ^ 3}, mapped.footer.IndexOffset+1)
	require.NoError(t, err)
	if _, err := (&merge{older: mapped.newView(mapped.mapping), dropDead: true}).run(nil, nil); !isDamageError(err) {
		t.Errorf("expected damage, actual %v", err)
	}
}
