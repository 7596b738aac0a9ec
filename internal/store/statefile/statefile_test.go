package statefile

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"ledgersync/internal/chain"
	"ledgersync/internal/protocol"
	"ledgersync/internal/segment/segmenttest"
	"ledgersync/internal/vfs"
	"ledgersync/internal/vfs/memfs"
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
