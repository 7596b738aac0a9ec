package mirror

import (
	"context"
	"errors"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/archive"
)

// GetSize returns the size of a file as the first mirror that answers states it,
// or -1 if that mirror states none. Nothing proves the size, so it serves only for
// estimates. Each mirror is asked at most once, for one byte.
func (p *Pool) GetSize(ctx context.Context, file archive.File) (sizeBytes int64, err error) {
	return p.requestSize(ctx, file, nil)
}

// requestSize is GetSize. Unless only is nil, it asks that mirror alone, and the reply is no progress of ctx.
func (p *Pool) requestSize(ctx context.Context, file archive.File, only *mirror) (sizeBytes int64, err error) {
	if only != nil {
		ctx = activity.WithObserver(ctx, func() {})
	}
	request := Request{File: file, IsOptional: true, IsUnproven: true}
	f := &fetch{Request: request, pool: p, path: file.Path(), only: only, statedBytes: &sizeBytes}
	_, err = f.run(ctx)
	return sizeBytes, err
}

// recordStatedSize finishes a request of requestSize.
func (f *fetch) recordStatedSize(t *transfer) error {
	if *f.statedBytes = t.progress.response.fileBytes; *f.statedBytes == 0 {
		return errors.New("the file is empty")
	}
	return nil
}
