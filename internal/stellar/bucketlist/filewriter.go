package bucketlist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

// fileWriter writes a bucket file under a temporary name, on which it holds an
// exclusive lock. It never syncs: readers detect a torn file by its checksums.
type fileWriter struct {
	directory *Directory
	handle    vfs.CacheFile // nil once published
	footer    fileFooter
	// filterPart is the start of the filter, which has filterWordCount words.
	filterPart      filter
	filterWordCount int
	err             error // the first write error; later writes are skipped
}

func (w *fileWriter) writeAt(data []byte, offset int64) {
	if w.err != nil {
		return
	}
	err := w.directory.retryIfFull(func() error {
		_, err := w.handle.WriteAt(data, offset)
		return err
	})
	if err != nil {
		w.err = newDiskError(w.handle.Name(), err)
	}
}

func (w *fileWriter) writeContent(data []byte) {
	w.writeAt(data, w.footer.ContentSize)
	w.footer.ContentSize += int64(len(data))
	w.footer.ContentChecksum = crc32.Update(w.footer.ContentChecksum, checksumTable, data)
}

// Write appends to the content.
func (w *fileWriter) Write(data []byte) (int, error) {
	if w.writeContent(data); w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// startIndex locates and sizes the index from upper bounds of the content.
func (w *fileWriter) startIndex(maxSizeBytes, maxRecordCount int) {
	w.footer.IndexOffset = int64(alignOffset(maxSizeBytes))
	w.filterWordCount = getFilterWordCount(maxRecordCount)
	w.filterPart = make(filter, min(w.filterWordCount, cmp.Or(w.directory.options.MaxFilterBytes/8&^(filterLineWordCount-1), w.filterWordCount)))
}

func (w *fileWriter) writeIndex(data []byte) {
	w.directory.noteProgress()
	w.writeAt(data, w.footer.getFooterOffset())
	w.footer.IndexChecksum = crc32.Update(w.footer.IndexChecksum, checksumTable, data)
}

func (w *fileWriter) writeSlots(slots []slot) {
	w.filterPart.addSlotsToPart(slots, 0, w.filterWordCount)
	w.writeIndex(castSlice[byte](slots))
	w.footer.SlotCount += int64(len(slots))
}

// writeFilter follows the last slot. It reads the slots again for each part of the filter but the first.
func (w *fileWriter) writeFilter() {
	slotsChecksum := w.footer.IndexChecksum
	for start := 0; start < w.filterWordCount && w.err == nil; start += len(w.filterPart) {
		part := w.filterPart[:min(len(w.filterPart), w.filterWordCount-start)]
		if start > 0 {
			clear(part)
			file := &bucketFile{directory: w.directory, handle: w.handle, footer: w.footer}
			_, w.err = file.copyRegion(filterWriter{part, start, w.filterWordCount}, w.footer.IndexOffset, w.footer.getFilterOffset(), slotsChecksum)
		}
		part.setChecksums(start, &w.footer.Hash)
		w.writeIndex(castSlice[byte](part))
		w.footer.FilterWordCount += int64(len(part))
	}
}

// filterWriter adds whole slots to the part of a filter that begins at the word start.
type filterWriter struct {
	part             filter
	start, wordCount int
}

func (w filterWriter) Write(data []byte) (int, error) {
	w.part.addSlotsToPart(castSlice[slot](data), w.start, w.wordCount)
	return len(data), nil
}

// keepClaim updates the modification time until stop is called. A slow mirror
// may send nothing for longer than the stall timeout, and a second download would only slow it further.
func (w *fileWriter) keepClaim() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	path, ticks := w.handle.Name(), time.Tick(w.directory.options.StallTimeout/8)
	go func() {
		for {
			select {
			case <-ticks:
				_ = w.directory.options.FS.Touch(path) // a failure costs a second download
			case <-ctx.Done():
				return
			}
		}
	}()
	return cancel
}

// receiveContent replaces the content with that of reader.
func (w *fileWriter) receiveContent(reader io.Reader) error {
	if err := w.resetContent(); err != nil {
		return err
	}
	return copyContent(w, reader)
}

func (w *fileWriter) resetContent() error {
	w.footer, w.err = fileFooter{}, nil
	// ext4 writes a truncated file to the disk when it is closed, even if it was empty.
	// That would compete with the stores, for a file that is usually evicted soon.
	sizeBytes, err := w.handle.Size()
	if err == nil && sizeBytes > 0 {
		err = w.handle.Truncate(0)
	}
	if err != nil {
		return newDiskError(w.handle.Name(), err)
	}
	return nil
}

var errEmptyBucketFile = errors.New("the bucket has 0 bytes, but an empty bucket has the zero hash and no file")

// indexContent writes the slots of received content.
func (w *fileWriter) indexContent() (err error) {
	if w.footer.ContentSize == 0 {
		return errEmptyBucketFile
	}
	data, err := mapFile(w.handle, w.footer.ContentSize)
	if err != nil {
		return err
	}
	defer w.handle.Unmap(data)
	defer recoverFault(debug.SetPanicOnFault(true), &err, func() error { return nil })
	w.startIndex(len(data), len(data)/typicalRecordSizeBytes+1)
	buffer := buffers.get(blockSizeBytes)
	defer buffers.put(buffer)
	slots := castSlice[slot](buffer)[:0]
	scanErr := scanRecords(data, func(current slot) {
		if slots = append(slots, current); len(slots) == cap(slots) {
			w.writeSlots(slots)
			slots = slots[:0]
		}
	})
	w.writeSlots(slots)
	// The slots' checksums must describe the verified content, not a copy that has changed since.
	if crc32.Checksum(data, checksumTable) != w.footer.ContentChecksum {
		return &DiskError{Path: w.handle.Name(), Err: fmt.Errorf("%w: content changed before it was indexed", ErrDamaged)}
	}
	return scanErr
}

// publish completes the file, renames it into place and returns its bucket.
func (w *fileWriter) publish(hash chain.Hash) (*bucket, error) {
	w.footer.Magic, w.footer.Hash = fileMagic, hash
	w.writeFilter()
	w.writeAt(w.footer.encode(), w.footer.getFooterOffset())
	if w.err != nil {
		return nil, w.err
	}
	file := &bucketFile{directory: w.directory, handle: w.handle, footer: w.footer}
	if err := w.renameTo(file.getPath()); err != nil {
		return nil, err
	}
	_ = w.handle.TryLock(false) // without the lock the file is merely evictable
	result, err := file.mapBucket()
	if err == nil {
		w.handle = nil
	}
	return result, err
}

// renameTo gives the file its final path. If it was deleted, the open handle still serves this process.
func (w *fileWriter) renameTo(path string) error {
	if !w.handle.IsAt(w.handle.Name()) {
		return nil
	}
	// A merge often gives a bucket that another process has fetched. Replacing that
	// file by the rename would make ext4 write this one to the disk.
	_ = w.directory.options.FS.Remove(path)
	if err := w.directory.options.FS.Rename(w.handle.Name(), path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return newDiskError(path, err)
	}
	return nil
}

// close removes the file unless it was published.
func (w *fileWriter) close() {
	if w.handle != nil {
		w.directory.removeIfSameFile(w.handle.Name(), w.handle)
		w.handle.Close()
	}
}

// copyContent copies a bucket in whole blocks, and refuses one above the size limit.
// It writes one block while it reads the next: both are limited by one core.
func copyContent(writer io.Writer, reader io.Reader) error {
	block, written := buffers.get(blockSizeBytes), buffers.get(blockSizeBytes)
	defer buffers.put(block)
	defer buffers.put(written)
	var write errgroup.Group
	defer func() { _ = write.Wait() }() // after a read error
	var total int64
	for filled := 0; ; {
		count, readErr := reader.Read(block[filled:])
		if readErr != nil && readErr != io.EOF { // A wrapped io.EOF is a truncation.
			return readErr
		}
		total += int64(count)
		if err := archive.CheckBucketSize(total); err != nil {
			return err
		}
		if filled += count; filled == len(block) || readErr != nil {
			if err := write.Wait(); err != nil {
				return err
			}
			content := block[:filled]
			write.Go(func() error {
				_, err := writer.Write(content)
				return err
			})
			if readErr != nil {
				return write.Wait()
			}
			block, written = written, block
			filled = 0
		}
	}
}
