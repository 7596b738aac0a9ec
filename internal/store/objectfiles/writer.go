package objectfiles

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/tail"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/localdisk"
)

// objectBlockBytes is the size of a write to an object's file. An object is one stream with one write in
// flight, so its rate is at most this size over the latency of the disk. See journal/large-objects.md.
const objectBlockBytes = 2 << 20

var objectBlockPool = sync.Pool{New: func() any { return new([objectBlockBytes]byte) }}

// objectWriter writes one block of an object's file while the next is filled. Write, finish and close belong to one goroutine.
type objectWriter struct {
	directory *Directory
	space     *localdisk.Reservation
	id        segment.ObjectID
	output    io.Writer
	// followedPath is the path of the file if other stores may copy it before it is complete, and otherwise empty.
	followedPath string
	// written is what the file has received from this writer.
	written tail.Progress
	// sizeBytes includes the blocks that are not written yet, and the part of an earlier transfer.
	sizeBytes atomic.Int64

	block, spareBlock []byte
	write             errgroup.Group // of spareBlock; its error is sticky
}

// startObjectWriter returns a writer of the part of object id from offset. The caller must call finish, and then close.
func (d *Directory) startObjectWriter(
	space *localdisk.Reservation, id segment.ObjectID, offset int64, output io.Writer, followedPath string,
) *objectWriter {
	w := &objectWriter{directory: d, space: space, id: id, output: localdisk.Writer{File: output}, followedPath: followedPath}
	w.block, w.spareBlock = objectBlockPool.Get().(*[objectBlockBytes]byte)[:0], objectBlockPool.Get().(*[objectBlockBytes]byte)[:0]
	w.sizeBytes.Store(offset)
	space.WaitForWrite = w.waitForBlockWrite
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writers = append(d.writers, w)
	return w
}

func (w *objectWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count := min(len(rest), objectBlockBytes-len(w.block))
		w.block = append(w.block, rest[:count]...)
		rest = rest[count:]
		if len(w.block) < objectBlockBytes {
			break
		}
		if err := w.startBlockWrite(); err != nil {
			return 0, err
		}
	}
	w.sizeBytes.Add(int64(len(data)))
	return len(data), nil
}

// waitForBlockWrite empties spareBlock.
func (w *objectWriter) waitForBlockWrite() error {
	err := w.write.Wait()
	w.space.MarkWritten(len(w.spareBlock))
	w.spareBlock = w.spareBlock[:0]
	return err
}

func (w *objectWriter) startBlockWrite() error {
	if err := w.waitForBlockWrite(); err != nil {
		return err
	}
	if len(w.block) == 0 {
		return nil
	}
	full := w.block
	w.block, w.spareBlock = w.spareBlock, full
	w.write.Go(func() error {
		_, err := io.MultiWriter(w.output, &w.written).Write(full)
		return err
	})
	return nil
}

// finish writes the rest even after sourceErr, so that a transfer can resume there. It returns the error of a write, or else sourceErr.
func (w *objectWriter) finish(sourceErr error) error {
	_ = w.startBlockWrite() // Its error is sticky.
	err := w.waitForBlockWrite()
	if err == nil {
		err = sourceErr
	}
	w.written.Finish(err)
	objectBlockPool.Put((*[objectBlockBytes]byte)(w.block[:objectBlockBytes]))
	objectBlockPool.Put((*[objectBlockBytes]byte)(w.spareBlock[:objectBlockBytes]))
	return err
}

// close unregisters w. Until then GetObjectProgress counts its file, which may be waiting for a sync.
func (w *objectWriter) close() {
	d := w.directory
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writers = slices.DeleteFunc(d.writers, func(other *objectWriter) bool { return other == w })
}

// GetObjectProgress returns the size of the largest file of an object, whether that is complete or being written, or 0.
func (d *Directory) GetObjectProgress(id segment.ObjectID) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sizeBytes := d.sizes[id]
	for _, writer := range d.writers {
		if writer.id == id {
			sizeBytes = max(sizeBytes, writer.sizeBytes.Load())
		}
	}
	return sizeBytes
}

// GetLargestTransferBytes returns the size so far of the largest object that is being written, or 0.
func (d *Directory) GetLargestTransferBytes() (sizeBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, writer := range d.writers {
		sizeBytes = max(sizeBytes, writer.sizeBytes.Load())
	}
	return sizeBytes
}
