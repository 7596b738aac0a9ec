package mirror

import (
	"context"

	"ledgersync/internal/stellar/archive"
)

// GetSize returns the size of a file as the first mirror that answers states it,
// or -1 if that mirror states none. Nothing proves the size, so it serves only for
// estimates. Each mirror is asked at most once, for one byte.
func (p *Pool) GetSize(ctx context.Context, file archive.File) (sizeBytes int64, err error) {
	f := &fetch{Request: Request{File: file, IsOptional: true, IsUnproven: true}, pool: p, path: file.Path(), sample: &probe{requestedBytes: 1}}
	_, err = f.run(ctx)
	return f.sample.fileBytes, err
}
