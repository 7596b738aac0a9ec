package statefile

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

var requireNoError = segmenttest.RequireNoError

func newRecord(ledger chain.Sequence) *protocol.Record {
	return &protocol.Record{Epoch: 1, Watermark: chain.Watermark{Ledger: ledger}, Members: []protocol.Member{{Name: "store", Address: "host:1"}}}
}

func TestRecordSurvivesPowerLossAtEveryWrite(t *testing.T) {
	for writeCount := range 20 {
		for seed := range uint64(10) {
			fileSystem := memfs.New()
			fileSystem.CutPowerAfter(writeCount)
			file, err := OpenRecordFile(fileSystem, "/")
			requireNoError(t, err)
			var confirmed chain.Sequence
			for file.Update(newRecord(confirmed+1), 0) == nil {
				confirmed++
			}
			state, err := ReadState(fileSystem.Reboot(rand.New(rand.NewPCG(seed, 0))), "/")
			if actual := state.Record.Watermark.Ledger; err != nil || actual < confirmed || actual > confirmed+1 {
				t.Fatalf("writeCount=%d seed=%d: watermark %d after %d was confirmed, %v", writeCount, seed, actual, confirmed, err)
			}
		}
	}
}

func TestRecordSurvivesAFlippedBitAndDeletion(t *testing.T) {
	fileSystem := memfs.New()
	file, err := OpenRecordFile(fileSystem, "/")
	requireNoError(t, errors.Join(err, file.Update(newRecord(1), 0), file.Update(newRecord(2), 0), file.Update(newRecord(3), 2)))
	intact, err := vfs.ReadFile(fileSystem, "/record")
	requireNoError(t, err)
	requireState := func() {
		t.Helper()
		if actual, err := ReadState(fileSystem, "/"); err != nil || !reflect.DeepEqual(actual, file.GetState()) {
			t.Fatalf("state: expected %+v, actual %+v, %v", file.GetState(), actual, err)
		}
	}
	for slot := range slotCount {
		for _, offset := range []int{0, 4, 7, 8, 100} {
			damaged := slices.Clone(intact)
			damaged[slot*slotBytes+offset] ^= 1
			requireNoError(t, vfs.WriteFile(fileSystem, "/record", damaged))
			requireState()
		}
	}
	requireNoError(t, errors.Join(fileSystem.Remove("/record"), file.Update(newRecord(4), 0)))
	requireState()

	requireNoError(t, vfs.WriteFile(fileSystem, "/record", make([]byte, len(intact))))
	if file, err = OpenRecordFile(fileSystem, "/"); !errors.Is(err, ErrRecordDamaged) {
		t.Fatalf("expected ErrRecordDamaged, actual %v", err)
	}
	requireNoError(t, file.Update(newRecord(5), 0))
	requireState()
}

func FuzzDecodeSlot(f *testing.F) {
	slot, err := encodeSlot(State{Generation: 1, Record: *newRecord(1)})
	requireNoError(f, err)
	f.Add(slot)
	f.Fuzz(func(t *testing.T, slot []byte) {
		if _, isIntact := decodeSlot(slot); isIntact {
			slot = slices.Clone(slot)
			slot[slotHeaderBytes] ^= 1
			if _, isIntact := decodeSlot(slot); isIntact {
				t.Fatal("a changed payload was accepted")
			}
		}
	})
}

func TestDigestLogKeepsItsIntactPrefix(t *testing.T) {
	fileSystem, expected := memfs.New(), []chain.Hash{{1}, {2}, {3}, {4}}
	log, err := OpenDigestLog(fileSystem, "/")
	requireNoError(t, errors.Join(err, log.Append(0, expected[:3]), log.Flush(), log.Append(2, expected[2:]), log.Flush()))
	if log.Append(5, expected) == nil {
		t.Fatal("a gap was accepted")
	}
	intact, err := vfs.ReadFile(fileSystem, "/digests")
	requireNoError(t, err)
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for _, content := range [][]byte{flipped, intact[:offset], append(slices.Clone(intact[:offset/digestEntryBytes*digestEntryBytes]), make([]byte, 100)...)} {
			requireNoError(t, vfs.WriteFile(fileSystem, "/digests", content))
			log, err := OpenDigestLog(fileSystem, "/")
			if err != nil || !slices.Equal(log.digests, expected[:offset/digestEntryBytes]) {
				t.Fatalf("damage at offset %d: digests %v, %v", offset, log.digests, err)
			}
		}
	}
}

// pageCache shows every write to its readers, but passes to disk only those
// that a successful Sync follows. Like Linux, it forgets them after a failed one.
type pageCache struct {
	vfs.FS
	disk       vfs.FS
	dirtyPages map[int64][]byte
	syncError  error
}

type cachedFile struct {
	vfs.File
	cache *pageCache
}

func (c *pageCache) OpenReadWrite(path string) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(path)
	return cachedFile{file, c}, err
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.dirtyPages[offset] = slices.Clone(data)
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) Sync() error {
	defer clear(f.cache.dirtyPages)
	file, err := f.cache.disk.OpenReadWrite("/record")
	if err = errors.Join(err, f.cache.syncError); err != nil {
		return err
	}
	for offset, data := range f.cache.dirtyPages {
		_, writeError := file.WriteAt(data, offset)
		err = errors.Join(err, writeError)
	}
	return errors.Join(err, file.Close())
}

func TestRecordIsDurableAfterAFailedSyncAndARestart(t *testing.T) {
	cache := &pageCache{FS: memfs.New(), disk: memfs.New(), dirtyPages: map[int64][]byte{}}
	file, err := OpenRecordFile(cache, "/")
	requireNoError(t, errors.Join(err, file.Update(newRecord(1), 0), file.Update(newRecord(2), 0)))
	cache.syncError = errors.New("input/output error")
	if err := file.Update(newRecord(3), 0); !errors.Is(err, cache.syncError) {
		t.Fatalf("expected the error of Sync, actual %v", err)
	}
	cache.syncError = nil
	file, err = OpenRecordFile(cache, "/")
	requireNoError(t, err)
	if durable, err := ReadState(cache.disk, "/"); err != nil || !reflect.DeepEqual(durable, file.GetState()) {
		t.Fatalf("state on disk: expected %+v, actual %+v, %v", file.GetState(), durable, err)
	}
}
