package worker

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/storeclient"
)

const (
	// maxObjectLeadBytes is how far the fetch of an object runs ahead of its fastest upload. More would
	// fill the source's link and delay its queries, without ending the upload sooner.
	maxObjectLeadBytes = 32 << 20
	// objectLeadTimeout ends each wait for an upload, so that the source's connection stays alive.
	objectLeadTimeout = 20 * time.Millisecond
)

// clonedObject is a bucket object that is fetched, proven and uploaded at the same time. Uploads
// get its last byte only after the proof, so no store can commit it earlier. It is safe for concurrent use.
type clonedObject struct {
	id   segment.ObjectID
	body io.ReadCloser
	// statedBytes is the size that the source states, or negative.
	statedBytes int64

	mutex    sync.Mutex
	content  *spool
	isProven bool
	// sentBytes is the progress of the fastest upload. It is math.MaxInt64 once the fetch must not wait for any.
	sentBytes int64
	changed   chan struct{} // closed at the next change; nil while nothing waits
}

// openClonedObject starts the transfer of an object into content. The caller calls close.
func openClonedObject(ctx context.Context, origin clonesource.Files, id segment.ObjectID, content *spool) (*clonedObject, error) {
	body, sizeBytes, err := origin.OpenObject(ctx, id, 0)
	if err != nil {
		return nil, err
	}
	return &clonedObject{id: id, body: body, statedBytes: sizeBytes, content: content}, nil
}

func (o *clonedObject) close() {
	_ = o.body.Close() // The proof has reported any failure.
	o.content.release()
}

// update calls modify under the mutex, and wakes waitUntil.
func (o *clonedObject) update(modify func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if modify(); o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// waitUntil calls isReady under the mutex until it reports true or ctx ends.
func (o *clonedObject) waitUntil(ctx context.Context, isReady func() bool) error {
	o.mutex.Lock()
	for !isReady() {
		if o.changed == nil {
			o.changed = make(chan struct{})
		}
		changed := o.changed
		o.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		o.mutex.Lock()
	}
	o.mutex.Unlock()
	return nil
}

// Write appends fetched bytes.
func (o *clonedObject) Write(content []byte) (count int, err error) {
	ctx, cancel := context.WithTimeout(o.content.ctx, objectLeadTimeout)
	defer cancel()
	_ = o.waitUntil(ctx, func() bool { return o.content.sizeBytes-maxObjectLeadBytes <= o.sentBytes }) // The timeout is no failure.
	o.update(func() { count, err = o.content.Write(content) })
	return count, err
}

// prove reads the object to its end, and writes it to observer too. After an error the caller cancels the uploads.
func (o *clonedObject) prove(observer io.Writer) error {
	err := segment.CheckObject(o.id, io.TeeReader(io.LimitReader(o.body, maxFetchedBytes), io.MultiWriter(observer, o)))
	o.update(func() {
		if err == nil && o.statedBytes >= 0 && o.statedBytes != o.content.sizeBytes {
			err = fmt.Errorf("object %s has %d bytes, but its source stated %d", o.id, o.content.sizeBytes, o.statedBytes)
		}
		o.isProven = err == nil
	})
	return err
}

func (o *clonedObject) getFetchedBytes() int64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.content.sizeBytes
}

func (o *clonedObject) noteSent(sentBytes int64) {
	o.update(func() { o.sentBytes = max(o.sentBytes, sentBytes) })
}

// upload makes one attempt to store the object at address. It calls onGranted, which is idempotent, before a long wait too.
func (o *clonedObject) upload(ctx context.Context, client *storeclient.Client, address string, onGranted func()) error {
	// A store that refuses a size counts as full until that size fits, so a false one must not reach it.
	spareBytes, err := client.GetSpareBytes(ctx, address)
	if err != nil {
		return err
	}
	sizeBytes := o.statedBytes
	if sizeBytes <= 0 || sizeBytes > spareBytes/2 {
		onGranted()
		o.noteSent(math.MaxInt64)
		if err := o.waitUntil(ctx, func() bool {
			sizeBytes = o.content.sizeBytes
			return o.isProven
		}); err != nil {
			return err
		}
	}
	if err := client.UploadObject(ctx, address, o.id.String(), clonedObjectReader{ctx, o}, sizeBytes, onGranted); err != nil {
		return err
	}
	o.noteSent(math.MaxInt64) // The store may have had the object.
	return o.waitUntil(ctx, func() bool { return o.isProven })
}

// clonedObjectReader is an io.ReaderAt that waits for the bytes of an object until ctx ends.
type clonedObjectReader struct {
	ctx    context.Context
	object *clonedObject
}

func (r clonedObjectReader) ReadAt(buffer []byte, offset int64) (count int, readErr error) {
	o, end := r.object, offset+int64(len(buffer))
	o.noteSent(end)
	waitErr := o.waitUntil(r.ctx, func() bool {
		isReadable := o.isProven || end <= o.content.sizeBytes && end < o.statedBytes
		if isReadable {
			count, readErr = o.content.ReadAt(buffer, offset)
		}
		return isReadable
	})
	return count, cmp.Or(waitErr, readErr)
}
