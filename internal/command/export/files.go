package export

import (
	"bytes"
	"context"
	"errors"
	"io"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const archivePrefix = "/archive/"

// exportFile makes path a gzip file whose content passes check, which must read
// to the end. A file that a power loss has torn fails check and is replaced, so
// files need no fsync of their own.
func (e *exporter) exportFile(ctx context.Context, path string, check func(content io.Reader) error) error {
	checkCompressed := func(compressed io.Reader) error {
		content := archive.NewDecompressor(compressed)
		defer content.Close()
		return check(content)
	}
	if existing, _, err := e.output.Get(ctx, path, 0); err == nil {
		if err := errors.Join(checkCompressed(existing), existing.Close()); err == nil {
			e.countKept()
			return ctx.Err()
		}
	}
	return e.client.Get(ctx, archivePrefix+path, func(body io.Reader) error {
		counter := &countingWriter{}
		err := e.output.Put(ctx, path, func(file io.Writer) error {
			counter.output = file
			return checkCompressed(io.TeeReader(body, counter))
		})
		if counter.err != nil {
			return counter.err // A local failure, not invalid content.
		}
		if err == nil {
			e.countWritten(counter.sizeBytes)
		}
		return err
	})
}

func (e *exporter) saveState(ctx context.Context, checkpoint chain.Sequence, content []byte) error {
	path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)
	if existing, err := objectstore.ReadAll(ctx, e.output, path, archive.MaxStateBytes); err == nil && bytes.Equal(existing, content) {
		e.countKept()
		return nil
	}
	err := objectstore.WriteAll(ctx, e.output, path, content)
	if err == nil {
		e.countWritten(len(content))
	}
	return err
}

type countingWriter struct {
	output    io.Writer
	sizeBytes int
	err       error
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.sizeBytes += count
	if err != nil {
		w.err = err
	}
	return count, err
}

func (e *exporter) countKept() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.summary.FilesKept++
}

func (e *exporter) countWritten(sizeBytes int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.summary.FilesWritten++
	e.summary.BytesWritten += uint64(sizeBytes)
}
