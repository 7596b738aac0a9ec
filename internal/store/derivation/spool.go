package derivation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// A complete file is kept for a while after its last reader, for further range requests. An archive file that is being
// written continues for as long: a range needs the whole file, which may take longer than any one request of a client waits.
const (
	maxIdleSpoolCount = 4
	idleSpoolTimeout  = time.Minute
)

var errNoSpace = errors.New("the temporary files of derived buckets would take over half of the store's spare disk space")

type spoolKey struct {
	hash     chain.Hash
	encoding Encoding
}

// spool is the file of a large derived bucket, with the page checksums of an object.
type spool struct {
	key       spoolKey
	isBounded bool               // its derivation uses one of boundedSlots, which a request has acquired
	cancel    context.CancelFunc // ends the derivation
	done      chan struct{}      // closed once the next four fields are set

	file      vfs.File
	sizeBytes int64
	content   *io.SectionReader
	err       error

	// The fields below are guarded by spoolTable.mutex.
	referenceCount int // of the requests
	hasSlot        bool
	isComplete     bool
	idleTimer      *time.Timer // set while it has no reference
}

type spoolTable struct {
	sizeBytes atomic.Int64 // of all open files

	mutex     sync.Mutex
	files     map[spoolKey]*spool
	idle      []*spool // complete and without references, oldest first
	fileCount int
}

// openSpool returns the file of a merge, which concurrent requests share. contentBytes is as for openStream.
func (d *Deriver) openSpool(ctx context.Context, bucket segment.BucketInfo, encoding Encoding, contentBytes int64) (File, error) {
	t, key := &d.spools, spoolKey{bucket.Hash, encoding}
	t.mutex.Lock()
	current := t.files[key]
	if current == nil {
		spoolContext, cancel := context.WithCancel(context.Background())
		isBounded := encoding == EncodingArchive && contentBytes <= d.maxSerialBucketBytes
		current = &spool{key: key, isBounded: isBounded, hasSlot: isBounded, cancel: cancel, done: make(chan struct{})}
		t.files[key] = current
		t.fileCount++
		path := filepath.Join(d.options.Directory, fmt.Sprint("derived-", t.fileCount, vfs.TemporarySuffix))
		go func() {
			defer cancel()
			current.err = d.runTracked(spoolContext, func(ctx context.Context) error { return d.writeSpool(ctx, current, path, bucket, contentBytes) })
			if isBounded && errors.Is(current.err, errTooLarge) {
				d.measuredSizes.Add(bucket.Hash, d.maxSerialBucketBytes+1)
			}
			t.finish(current)
			t.closeIdle(maxIdleSpoolCount)
		}()
	}
	t.addReference(current)
	t.mutex.Unlock()
	return t.waitForSpool(ctx, current)
}

// openExistingSpool is openSpool for a file that is complete, or whose derivation has started and is one that access waits for.
func (t *spoolTable) openExistingSpool(ctx context.Context, key spoolKey, access Access) (_ File, isFound bool) {
	t.mutex.Lock()
	current := t.files[key]
	if isFound = current != nil && (current.isComplete || access == AccessRandom || access == AccessSequential && current.isBounded); isFound {
		t.addReference(current)
	}
	t.mutex.Unlock()
	if !isFound {
		return File{}, false
	}
	file, err := t.waitForSpool(ctx, current)
	return file, err == nil
}

// callAfterBoundedSpool calls release once no bounded derivation of key is running. It does not block.
func (t *spoolTable) callAfterBoundedSpool(key spoolKey, release func()) {
	t.mutex.Lock()
	current := t.files[key]
	isRunning := current != nil && current.isBounded && !current.isComplete
	t.mutex.Unlock()
	if !isRunning {
		release()
		return
	}
	go func() {
		<-current.done
		release()
	}()
}

// addReference requires the mutex.
func (t *spoolTable) addReference(current *spool) {
	if current.referenceCount++; current.referenceCount == 1 && current.idleTimer != nil {
		current.idleTimer.Stop()
		current.idleTimer = nil
		t.idle = slices.DeleteFunc(t.idle, func(other *spool) bool { return other == current })
	}
}

// waitForSpool keeps the caller's reference until ctx ends.
func (t *spoolTable) waitForSpool(ctx context.Context, current *spool) (File, error) {
	context.AfterFunc(ctx, func() { t.release(current, context.Cause(ctx)) })
	select {
	case <-current.done:
	case <-ctx.Done():
		return File{}, ctx.Err()
	}
	if current.err != nil {
		return File{}, current.err
	}
	return File{SectionReader: io.NewSectionReader(current.content, 0, current.content.Size())}, nil
}

func (d *Deriver) writeSpool(ctx context.Context, target *spool, path string, bucket segment.BucketInfo, contentBytes int64) (err error) {
	if !target.isBounded {
		if err := d.unboundedSlots.acquireSlot(ctx); err != nil {
			return err
		}
		defer d.unboundedSlots.releaseSlot()
		d.spools.mutex.Lock()
		target.hasSlot = true
		d.spools.mutex.Unlock()
	}
	stream, err := d.openStream(ctx, bucket, target.key.encoding, contentBytes)
	if err != nil {
		return err
	}
	if target.file, err = d.options.FS.Create(path); err != nil {
		return err
	}
	if err := d.options.FS.Remove(path); err != nil { // No crash leaves the content behind.
		return err
	}
	err = segment.WriteObject(writerFunc(func(data []byte) (int, error) { return d.appendToSpool(target, data) }), bucket.GetObjectID(), stream.WriteStream)
	if err == nil {
		target.content, err = segment.OpenObject(bucket.GetObjectID(), target.file, target.sizeBytes)
	}
	return err
}

// appendToSpool keeps all spools within half of the space that would be spare without them.
func (d *Deriver) appendToSpool(target *spool, data []byte) (int, error) {
	t, offset := &d.spools, target.sizeBytes
	target.sizeBytes += int64(len(data))
	t.sizeBytes.Add(int64(len(data)))
	hasSpace := func() bool { return t.sizeBytes.Load() <= d.options.GetSpareBytes()-int64(len(data)) }
	if !hasSpace() {
		if t.closeIdle(0); !hasSpace() {
			return 0, errNoSpace
		}
	}
	// WriteAt starts no writeback, so a file that is soon closed need not reach the disk.
	return target.file.WriteAt(data, offset)
}

// finish publishes the result of a derivation. A failure is not kept, nor is the file of a cancelled derivation.
func (t *spoolTable) finish(finished *spool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if finished.isComplete = finished.err == nil && t.files[finished.key] == finished; !finished.isComplete {
		t.deleteSpool(finished)
	} else if finished.referenceCount == 0 {
		t.idle = append(t.idle, finished)
	}
	close(finished.done)
}

// deleteSpool requires the mutex, and that nothing uses the file.
func (t *spoolTable) deleteSpool(deleted *spool) {
	if t.files[deleted.key] == deleted {
		delete(t.files, deleted.key)
	}
	if deleted.file != nil {
		_ = deleted.file.Close() // Its content is no longer needed.
	}
	t.sizeBytes.Add(-deleted.sizeBytes)
}

// release removes the reference of a request whose context has ended with cause.
func (t *spoolTable) release(released *spool, cause error) {
	t.mutex.Lock()
	released.referenceCount--
	switch {
	case released.referenceCount > 0 || t.files[released.key] != released:
	case released.isComplete:
		t.idle = append(t.idle, released)
		t.startIdleTimer(released)
	case released.key.encoding == EncodingArchive && released.hasSlot && !errors.Is(cause, errTooLarge):
		t.startIdleTimer(released)
	default:
		t.cancelSpool(released)
	}
	t.mutex.Unlock()
	t.closeIdle(maxIdleSpoolCount)
}

// startIdleTimer ends idle after idleSpoolTimeout, unless it gets a reference. It requires the mutex.
func (t *spoolTable) startIdleTimer(idle *spool) {
	var timer *time.Timer
	timer = time.AfterFunc(idleSpoolTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		switch {
		case idle.idleTimer != timer || t.files[idle.key] != idle:
		case idle.isComplete:
			t.closeSpool(idle)
		default:
			t.cancelSpool(idle)
		}
	})
	idle.idleTimer = timer
}

// cancelSpool ends a derivation in progress. It requires the mutex.
func (t *spoolTable) cancelSpool(cancelled *spool) {
	delete(t.files, cancelled.key)
	cancelled.cancel()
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
	t.deleteSpool(closed)
}
