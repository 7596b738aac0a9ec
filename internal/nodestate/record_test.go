package nodestate

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

var (
	testOwner = Owner{NodeID: "node", Role: consensus.RoleStore}
	testChain = protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: "replay", Passphrase: "Test", SegmentSize: 256}
)

func newState(ledger chain.Sequence) consensus.State {
	return consensus.State{Record: protocol.Record{Epoch: 1, Watermark: chain.Watermark{Ledger: ledger}}}
}

// writeDirectory returns a directory that has saved the watermarks from 1 to last.
func writeDirectory(t *testing.T, fileSystem vfs.FS, last chain.Sequence) *Directory {
	directory, err := Open(fileSystem, "/", testOwner)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.SaveChain(testChain), directory.SaveCommitted(1)))
	for ledger := range last {
		require.NoError(t, directory.SaveState(newState(ledger+1)))
	}
	return directory
}

func requireSnapshot(t *testing.T, fileSystem vfs.FS, expected Snapshot, expectedDamageCount int) {
	t.Helper()
	if actual, damage, err := Read(fileSystem, "/"); err != nil || len(damage) != expectedDamageCount || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %+v with %d damaged files, actual %+v with %v, error %v", expected, expectedDamageCount, actual, damage, err)
	}
}

// flipEachBit calls check once for each bit of the bytes from start to end of a file, while that bit is flipped.
func flipEachBit(t *testing.T, fileSystem vfs.FS, path string, start, end int, check func(offset int)) {
	intact, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	writeByte := func(offset int, value byte) {
		file, err := fileSystem.OpenReadWrite(path)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{value}, int64(offset))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	for offset := start; offset < min(end, len(intact)); offset++ {
		for bit := range 8 {
			writeByte(offset, intact[offset]^1<<bit)
			check(offset)
		}
		writeByte(offset, intact[offset])
	}
}

func TestRecordSurvivesPowerLossAtEveryWrite(t *testing.T) {
	for writeCount := range 30 {
		for seed := range uint64(10) {
			fileSystem := memfs.New()
			fileSystem.CutPowerAfter(writeCount)
			directory, err := Open(fileSystem, "/", testOwner)
			require.NoError(t, err)
			var confirmed chain.Sequence
			for directory.SaveState(newState(confirmed+1)) == nil {
				confirmed++
			}
			snapshot, damage, err := Read(fileSystem.Reboot(rand.New(rand.NewPCG(seed, 0))), "/")
			err = errors.Join(err, errors.Join(damage...))
			if actual := snapshot.Consensus.Record.Watermark.Ledger; err != nil || actual < confirmed || actual > confirmed+1 {
				t.Fatalf("writeCount=%d seed=%d: watermark %d after %d was confirmed, %v", writeCount, seed, actual, confirmed, err)
			}
		}
	}
}

func TestRecordSurvivesEachFlippedBitAndDeletion(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	directory := writeDirectory(t, fileSystem, 3)
	slot, err := encodeSlot(directory.GetSnapshot())
	require.NoError(t, err)
	newestSlot := int(directory.GetSnapshot().WriteCount % 2)
	for index := range slotCount {
		byteCount := slotHeaderBytes + 1
		if index == newestSlot {
			byteCount += len(slot)
		}
		flipEachBit(t, fileSystem, "/record", index*slotBytes, index*slotBytes+byteCount, func(int) {
			requireSnapshot(t, fileSystem, directory.GetSnapshot(), 0)
		})
	}
	require.NoError(t, errors.Join(fileSystem.Remove("/record"), directory.SaveState(newState(4))))
	requireSnapshot(t, fileSystem, directory.GetSnapshot(), 0)

	require.NoError(t, vfs.WriteFile(fileSystem, "/record", make([]byte, slotCount*slotBytes)))
	requireSnapshot(t, fileSystem, Snapshot{Owner: testOwner, Chain: &testChain}, 1)
	directory, err = Open(fileSystem, "/", testOwner)
	require.NoError(t, errors.Join(err, directory.SaveState(newState(5))))
	requireSnapshot(t, fileSystem, directory.GetSnapshot(), 0)
}

func TestEachFlippedBitOfTheIdentityIsRepairedOrRefused(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	expected := writeDirectory(t, fileSystem, 1).GetSnapshot()
	flipEachBit(t, fileSystem, "/identity.json", 0, slotBytes, func(offset int) {
		directory, err := Open(fileSystem, "/", testOwner)
		if err != nil || len(directory.ListDamage()) != 1 || directory.IsNew() {
			t.Fatalf("offset %d: expected one damaged file, actual %+v, error %v", offset, directory, err)
		}
		require.NoError(t, directory.SaveCommitted(0))
		requireSnapshot(t, fileSystem, expected, 0)
	})
	require.NoError(t, fileSystem.Remove("/record"))
	flipEachBit(t, fileSystem, "/identity.json", 0, slotBytes, func(offset int) {
		if _, err := Open(fileSystem, "/", testOwner); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "delete that file") {
			t.Fatalf("offset %d without a record: expected a refusal with the remedy, actual %v", offset, err)
		}
	})
}

func TestDirectoryOfAnotherOwnerIsRefused(t *testing.T) {
	for _, deletedPath := range []string{"/absent", "/record", "/identity.json"} {
		fileSystem := memfs.New()
		writeDirectory(t, fileSystem, 1)
		_ = fileSystem.Remove(deletedPath)
		writeCount := fileSystem.GetWriteCount()
		for _, owner := range []Owner{{NodeID: "other", Role: consensus.RoleStore}, {NodeID: "node", Role: consensus.RoleCoordinator}} {
			if _, err := Open(fileSystem, "/", owner); !errors.Is(err, ErrOtherNode) || fileSystem.GetWriteCount() != writeCount {
				t.Errorf("%+v without %s: expected ErrOtherNode and no write, actual %v", owner, deletedPath, err)
			}
		}
	}
}

func TestRecordOpensWithAnUnreadableSlot(t *testing.T) {
	for _, badSlots := range [][]int{{0}, {1}, {2}, {3}, {0, 1}, {1, 3}} {
		fileSystem := memfs.New()
		writeDirectory(t, fileSystem, 3)
		slotIndex := -1
		fileSystem.SetFault(func(operation, path string) error {
			if operation == "read" && path == "/record" {
				slotIndex++
			}
			if path == "/record" && (operation == "write" || operation == "read" && slices.Contains(badSlots, slotIndex)) {
				return syscall.EIO
			}
			return nil
		})
		directory, err := Open(fileSystem, "/", testOwner)
		if slices.Equal(badSlots, []int{1, 3}) {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("both copies of the newest write are unreadable: expected EIO, actual %v", err)
			}
			continue
		}
		if err != nil || directory.GetSnapshot().Consensus.Record.Watermark.Ledger != 3 {
			t.Fatalf("unreadable slots %v: expected watermark 3, actual %+v, error %v", badSlots, directory, err)
		}
		require.NoError(t, directory.SaveState(newState(4))) // It replaces the file.
	}
}

func FuzzDecodeSlot(f *testing.F) {
	slot, err := encodeSlot(Snapshot{WriteCount: 1, Consensus: newState(1)})
	require.NoError(f, err)
	f.Add(slot)
	f.Fuzz(func(t *testing.T, slot []byte) {
		if len(decodeSlot(slot)) > 0 {
			slot = slices.Clone(slot)
			slot[slotHeaderBytes] ^= 1
			if decodeSlot(slot) != nil {
				t.Fatal("a changed payload was accepted")
			}
		}
	})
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

// A restarted process reads the state whose sync has failed, and saves it again before it acknowledges it.
func TestRecordIsDurableAfterAFailedSyncAndARestart(t *testing.T) {
	cache := &pageCache{FS: memfs.New(), disk: memfs.New(), dirtyPages: map[int64][]byte{}}
	directory := writeDirectory(t, cache, 2)
	cache.syncError = errors.New("input/output error")
	if err := directory.SaveState(newState(3)); !errors.Is(err, cache.syncError) {
		t.Fatalf("expected the error of Sync, actual %v", err)
	}
	cache.syncError = nil
	directory, err := Open(cache, "/", testOwner)
	require.NoError(t, errors.Join(err, directory.SaveState(directory.GetSnapshot().Consensus)))
	requireSnapshot(t, cache.disk, directory.GetSnapshot(), 0)
}
