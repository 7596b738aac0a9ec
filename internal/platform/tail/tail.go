// Package tail lets readers follow a file that is being appended to, each at its own rate. The writer never waits for them.
package tail

import (
	"cmp"
	"context"
	"io"
	"sync"
)

// Progress is the readable size of one file. Its zero value is an empty file that is still growing. It is safe for concurrent use.
type Progress struct {
	mutex     sync.Mutex
	sizeBytes int64
	err       error         // io.EOF once the file is complete
	changed   chan struct{} // closed at the next change; nil while nothing waits
}

// Write counts data, which the caller has appended to the file. It never fails.
func (p *Progress) Write(data []byte) (int, error) {
	p.update(func() { p.sizeBytes += int64(len(data)) })
	return len(data), nil
}

// Finish marks the file as complete if err is nil, and otherwise as invalid. Only its first call has an effect.
func (p *Progress) Finish(err error) {
	if err == io.EOF { //nolint:errorlint // only a bare io.EOF would be mistaken for success
		err = io.ErrUnexpectedEOF
	}
	p.update(func() { p.err = cmp.Or(p.err, err, io.EOF) })
}

func (p *Progress) update(modify func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if modify(); p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// GetSizeBytes returns the present size.
func (p *Progress) GetSizeBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sizeBytes
}

// WaitForBytes returns the number of bytes after offset, once there are any. It returns a bare io.EOF at
// the end of a complete file, the error of Finish at any offset of an invalid one, or the cause of ctx.
func (p *Progress) WaitForBytes(ctx context.Context, offset int64) (int64, error) {
	for {
		p.mutex.Lock()
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		byteCount, err, changed := p.sizeBytes-offset, p.err, p.changed
		p.mutex.Unlock()
		switch isValid := err == nil || err == io.EOF; { //nolint:errorlint // a wrapped io.EOF is a truncation
		case isValid && byteCount > 0:
			return byteCount, nil
		case err != nil:
			return 0, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}
