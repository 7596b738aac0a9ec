package objectfiles

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/wire/storeclient"
)

// openWithSpareBytes returns a directory whose disk has spareBytes beside the reserve.
func openWithSpareBytes(t *testing.T, spareBytes int64) *Directory {
	fileSystem := memfs.New()
	disk := localdisk.New(localdisk.Options{
		FS: fileSystem, Directory: "/store", GetIndexBytes: func() int64 { return 0 }, ReportFailure: func(error) {},
	})
	d, err := Open(Options{FS: fileSystem, Directory: "/store", Disk: disk, IsQuarantined: func(chain.Sequence) bool { return false }})
	require.NoError(t, errors.Join(err, fileSystem.MkdirAll("/store")))
	fileSystem.SetCapacity(localdisk.ReservedBytes + spareBytes)
	return d
}

func TestProofRefusesAnObjectOfAnotherHash(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	_, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	if len(objects) == 0 {
		t.Fatal("expected a segment with an object")
	}
	d := openWithSpareBytes(t, 1<<30)
	for id, object := range objects {
		var forged bytes.Buffer
		require.NoError(t, segment.WriteObject(&forged, id, func(file io.Writer) error {
			return segment.EncodeFile(file, bytes.NewReader([]byte("\x80\x00\x00\x04abcd")))
		}))
		err := d.putObject(objectFile{id, int64(forged.Len())}, 0, &forged, true)
		if !errors.Is(err, storeclient.ErrInvalidSegment) || d.HoldsObject(id) {
			t.Fatalf("an object of another hash: expected ErrInvalidSegment, actual %v", err)
		}
		require.NoError(t, d.putObject(objectFile{id, int64(len(object))}, 0, bytes.NewReader(object), true))
		if !d.HoldsObject(id) {
			t.Fatal("expected the object with its hash to be held")
		}
	}
}

func TestObjectThatDoesNotFitIsRefusedBeforeItIsWritten(t *testing.T) {
	const spareBytes = 1 << 20
	d := openWithSpareBytes(t, spareBytes)
	createObject := func(expectedBytes int64) (isWritten bool, err error) {
		err = d.CreateObject(segment.ObjectID{Checkpoint: 63, Hash: chain.Hash{1}}, expectedBytes, func(file io.Writer) error {
			isWritten = true
			_, err := file.Write(make([]byte, expectedBytes))
			return err
		})
		return isWritten, err
	}
	if isWritten, err := createObject(spareBytes / 8); !isWritten || err != nil {
		t.Fatalf("small object: expected a write and no error, actual %t and %v", isWritten, err)
	}
	if isWritten, err := createObject(2 * spareBytes); isWritten || !errors.Is(err, storeclient.ErrDiskFull) {
		t.Fatalf("large object: expected no write and ErrDiskFull, actual %t and %v", isWritten, err)
	}
}

func TestConcurrentFilesAreReservedOnlyIfAllFit(t *testing.T) {
	const sizeBytes = 1 << 20
	d := openWithSpareBytes(t, sizeBytes*5/2)
	// createObjects writes half of an object, creates the next one, and then finishes its own.
	var createObjects func(index byte) error
	errorsByIndex := map[byte]error{}
	createObjects = func(index byte) error {
		return d.CreateObject(segment.ObjectID{Checkpoint: 63, Hash: chain.Hash{index}}, sizeBytes, func(file io.Writer) error {
			_, err := file.Write(make([]byte, sizeBytes/2))
			if index < 3 {
				errorsByIndex[index+1] = createObjects(index + 1)
			}
			_, lastError := file.Write(make([]byte, sizeBytes/2))
			return errors.Join(err, lastError)
		})
	}
	if err := createObjects(1); err != nil || errorsByIndex[2] != nil || !errors.Is(errorsByIndex[3], storeclient.ErrDiskFull) {
		t.Fatalf("expected two objects and a refusal, actual %v and %v", err, errorsByIndex)
	}
	if unwrittenBytes := d.options.Disk.ComputeRequiredBytes(0) - localdisk.ReservedBytes; unwrittenBytes != 0 {
		t.Errorf("%d bytes stay reserved", unwrittenBytes)
	}
}

func TestObjectOfUnknownSizeThatDidNotFitKeepsTheStoreFull(t *testing.T) {
	synctest.Test(t, testObjectOfUnknownSizeThatDidNotFitKeepsTheStoreFull)
}

func testObjectOfUnknownSizeThatDidNotFitKeepsTheStoreFull(t *testing.T) {
	const spareBytes = 4 << 20
	d := openWithSpareBytes(t, spareBytes)
	writtenBytes := 0
	err := d.CreateObject(segment.ObjectID{Checkpoint: 63, Hash: chain.Hash{1}}, 0, func(file io.Writer) (err error) {
		for err == nil {
			var byteCount int
			byteCount, err = file.Write(make([]byte, 64<<10))
			writtenBytes += byteCount
		}
		return err
	})
	if !errors.Is(err, storeclient.ErrDiskFull) || writtenBytes > spareBytes {
		t.Errorf("expected ErrDiskFull within %d bytes, actual %v after %d", spareBytes, err, writtenBytes)
	}
	time.Sleep(time.Minute) // longer than a disk counts as full whatever its free space
	if d.options.Disk.GetSpace().FullError == nil {
		t.Error("the store accepts files again, although no space was freed")
	}
}
