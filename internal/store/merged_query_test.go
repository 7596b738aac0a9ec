package store_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// encodeAccountRecord returns a record with only the key of an account and, unless it is removed, the ledger of its last change.
func encodeAccountRecord(account byte, isRemoved bool, ledger uint32) []byte {
	payload := binary.BigEndian.AppendUint32([]byte{0, 0, 0, byte(bucketlist.Live)}, ledger)
	if isRemoved {
		payload = []byte{0, 0, 0, byte(bucketlist.Dead)}
	}
	payload = slices.Concat(payload, make([]byte, 8), bytes.Repeat([]byte{account}, 32))
	return append([]byte{0x80, 0, 0, byte(len(payload))}, payload...)
}

func TestMergedQueryGivesTheNewestLiveRecordsOfSeveralStores(t *testing.T) {
	runInBubble(t, testMergedQueryGivesTheNewestLiveRecordsOfSeveralStores)
}

func testMergedQueryGivesTheNewestLiveRecordsOfSeveralStores(t *testing.T) {
	contents := [][]byte{
		slices.Concat(encodeAccountRecord(1, true, 0), encodeAccountRecord(2, false, 20)),
		slices.Concat(encodeAccountRecord(1, false, 10), encodeAccountRecord(2, false, 10), encodeAccountRecord(3, false, 10)),
	}
	expected := slices.Concat(encodeAccountRecord(2, false, 20), encodeAccountRecord(3, false, 10))
	c := newCluster(t)
	mirror := c.startMirror(func(response http.ResponseWriter, request *http.Request) {
		for _, content := range contents {
			if strings.HasSuffix(request.URL.Path, archive.File{Category: archive.CategoryBucket, Bucket: sha256.Sum256(content)}.Path()) {
				_ = archive.WriteBucketFile(response, bytes.NewReader(content))
				return
			}
		}
		http.NotFound(response, request)
	})
	c.mutex.Lock()
	c.settings.ReadThrough, c.settings.Mirrors = true, []protocol.MirrorConfig{{URL: mirror}}
	c.mutex.Unlock()
	var parts []storeclient.LoadedBucket
	var stores []*testStore
	for index, name := range []string{"newer", "older"} {
		stores = append(stores, c.startStore(store.Options{Name: name, Directory: t.TempDir(), FS: vfs.OS{}})) // The cache maps its files.
		parts = append(parts, storeclient.LoadedBucket{Hash: sha256.Sum256(contents[index]), Address: stores[index].Address})
	}
	accountQuery := binary.LittleEndian.AppendUint64(nil, 1)
	requireAnswer := func() {
		t.Helper()
		if answer, err := c.client.QueryMerged(t.Context(), parts, accountQuery); err != nil || !bytes.Equal(answer.Records, expected) {
			t.Fatalf("expected records %x, actual %x, error %v", expected, answer.Records, err)
		}
	}
	requireAnswer()
	if _, err := c.client.QueryMerged(t.Context(), slices.Repeat(parts, 200), accountQuery); err == nil {
		t.Fatal("expected an error for 400 parts")
	}

	stores[1].stop()
	requireAnswer() // from the first store's memory
	if answer, err := c.client.QueryMerged(t.Context(), parts, binary.LittleEndian.AppendUint64(nil, 3)); err == nil {
		t.Fatalf("expected an error without the store of the older bucket, actual records %x", answer.Records)
	}
}
