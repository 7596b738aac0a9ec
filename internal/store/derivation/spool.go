package derivation

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// A large result is kept for a while after its last reader, for range requests and
// for a client that has timed out before it was complete.
const (
	maxIdleSpoolCount = 4
	idleSpoolTimeout  = time.Minute
)

type spoolKey struct {
	hash     chain.Hash
	encoding Encoding
}

// spool is the file of a large derived bucket, with the page checksums of an object.
type spool struct {
	key  spoolKey
	done chan struct{} // closed once the next three fields are set
	file vfs.File

	content File
	err     error

	referenceCount int // guarded by spoolTable.mutex
	idleTimer      *time.Timer
}

type spoolTable struct {
	mutex     sync.Mutex
	files     map[spoolKey]*spool
	idle      []*spool // without references, oldest first
	fileCount int
}

// openSpool returns the file of bucket, which concurrent requests share.
func (d *Deriver) openSpool(ctx context.Context, bucket segment.BucketInfo, encoding Encoding) (File, error) {
	key := spoolKey{bucket.Hash, encoding}
	current := d.acquireSpool(key, nil)
	if current == nil {
		write, release, err := d.prepareSpool(ctx, bucket, encoding)
		if err != nil {
			return File{}, err
		}
		var isStarted bool
		current = d.acquireSpool(key, func(created *spool, path string) {
			isStarted = true
			d.background.Go(func() {
				created.err = d.writeSpool(created, path, bucket, write)
				release()
				d.spools.finish(created)
			})
		})
		if !isStarted {
			release()
		}
		if current == nil {
			return File{}, d.ctx.Err()
		}
	}
	context.AfterFunc(ctx, func() { d.spools.release(current) })
	select {
	case <-current.done:
	case <-ctx.Done():
		return File{}, ctx.Err()
	}
	if current.err != nil {
		return File{}, current.err
	}
	return File{SectionReader: io.NewSectionReader(current.content, 0, current.content.Size()), ContentBytes: current.content.ContentBytes}, nil
}

// fileWriter writes the file of a bucket, and returns its uncompressed size.
type fileWriter func(file io.Writer) (contentBytes int64, err error)

// prepareSpool reserves what write needs, until release. The archive's gzip
// file depends on the size of the bucket, so it is converted from the spool of EncodingFast.
func (d *Deriver) prepareSpool(ctx context.Context, bucket segment.BucketInfo, encoding Encoding) (write fileWriter, release func(), err error) {
	if encoding == EncodingFast {
		release, err = d.reserveMemory(ctx, bucket)
		return func(file io.Writer) (int64, error) {
			var merger sync.WaitGroup
			var counter countingWriter
			content := startWriter(&merger, func(pipe io.Writer) error {
				counter.output = pipe
				return d.newJob().writeContent(&counter, bucket)
			})
			err := encoding.writeFile(file, content, 0)
			content.Close()
			merger.Wait()
			return counter.sizeBytes, err
		}, release, err
	}
	sourceContext, releaseSource := context.WithCancel(d.ctx) // The conversion outlives ctx.
	stop := context.AfterFunc(ctx, releaseSource)
	source, err := d.openSpool(sourceContext, bucket, EncodingFast)
	var releaseMemory func()
	if stop(); err == nil {
		releaseMemory, err = d.reserveMemory(ctx, bucket)
	}
	if err != nil {
		releaseSource()
		return nil, nil, err
	}
	return func(file io.Writer) (int64, error) {
		return source.ContentBytes, segment.DecodeFile(source, func(content io.Reader) error { return encoding.writeFile(file, content, source.ContentBytes) })
	}, func() { releaseMemory(); releaseSource() }, nil
}

// contains reports whether the bucket with hash has a spool in either encoding.
func (t *spoolTable) contains(hash chain.Hash) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.files[spoolKey{hash, EncodingFast}] != nil || t.files[spoolKey{hash, EncodingArchive}] != nil
}

// acquireSpool returns a new reference to the spool of key. If there is none, it
// returns nil, or creates one and passes a second reference to start.
func (d *Deriver) acquireSpool(key spoolKey, start func(created *spool, path string)) *spool {
	t := &d.spools
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.files[key]
	if current == nil {
		if start == nil || d.ctx.Err() != nil {
			return nil
		}
		current = &spool{key: key, done: make(chan struct{}), referenceCount: 1}
		t.files[key] = current
		t.fileCount++
		start(current, filepath.Join(d.options.Directory, fmt.Sprint("derived-", t.fileCount, vfs.TemporarySuffix)))
	}
	if current.referenceCount++; current.referenceCount == 1 {
		current.idleTimer.Stop()
		t.idle = slices.DeleteFunc(t.idle, func(other *spool) bool { return other == current })
	}
	return current
}

// countingWriter counts the bytes that it passes on.
type countingWriter struct {
	output    io.Writer
	sizeBytes int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.sizeBytes += int64(len(data))
	return w.output.Write(data)
}

func (d *Deriver) writeSpool(target *spool, path string, bucket segment.BucketInfo, write fileWriter) (err error) {
	if target.file, err = d.options.FS.Create(path); err != nil {
		return err
	}
	if err := d.options.FS.Remove(path); err != nil { // No crash leaves the content behind.
		return err
	}
	// WriteAt starts no writeback, so a file that is soon closed need not reach the disk.
	output := &countingWriter{output: io.NewOffsetWriter(target.file, 0)}
	err = segment.WriteObject(output, bucket.GetObjectID(), func(file io.Writer) (err error) {
		target.content.ContentBytes, err = write(file)
		return err
	})
	if err == nil {
		target.content.SectionReader, err = segment.OpenObject(bucket.GetObjectID(), target.file, output.sizeBytes)
	}
	return err
}

// finish publishes the result of a derivation and drops its reference. A failure is not kept.
func (t *spoolTable) finish(finished *spool) {
	if finished.err != nil {
		t.mutex.Lock()
		delete(t.files, finished.key)
		t.mutex.Unlock()
	}
	close(finished.done)
	t.release(finished)
}

func (t *spoolTable) release(released *spool) {
	t.mutex.Lock()
	if released.referenceCount--; released.referenceCount == 0 {
		t.idle = append(t.idle, released)
		released.idleTimer = time.AfterFunc(idleSpoolTimeout, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.closeSpool(released)
		})
		if released.err != nil {
			t.closeSpool(released)
		}
	}
	t.mutex.Unlock()
	t.closeIdle(maxIdleSpoolCount)
}

// closeIdle closes the oldest idle spools until at most remainingCount are left.
func (t *spoolTable) closeIdle(remainingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.idle) > remainingCount {
		t.closeSpool(t.idle[0])
	}
}

// closeSpool requires the mutex. It does nothing unless closed is idle.
func (t *spoolTable) closeSpool(closed *spool) {
	index := slices.Index(t.idle, closed)
	if index < 0 {
		return
	}
	t.idle = slices.Delete(t.idle, index, index+1)
	closed.idleTimer.Stop()
	if t.files[closed.key] == closed {
		delete(t.files, closed.key)
	}
	if closed.file != nil {
		_ = closed.file.Close() // Its content is no longer needed.
	}
}
