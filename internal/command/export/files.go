package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"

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
		reader := &errorRecorder{input: existing}
		if err := errors.Join(checkCompressed(reader), existing.Close()); err == nil {
			e.countKept()
			return ctx.Err()
		} else if reader.err != nil {
			return reader.err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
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

// saveState writes content, the node's file of state, unless the existing one has pending merges that the node cannot know.
func (e *exporter) saveState(ctx context.Context, checkpoint *chain.Ledger, state *archive.State, content []byte) error {
	path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint.Sequence)
	existing, err := objectstore.ReadIfPresent(ctx, e.output, path, archive.MaxStateBytes)
	if err == nil && !e.hasPendingMerges {
		content, err = e.keepPendingMerges(ctx, checkpoint, state, content, existing)
	}
	if err != nil {
		return err
	}
	if bytes.Equal(existing, content) {
		e.countKept()
		return nil
	}
	err = objectstore.WriteAll(ctx, e.output, path, content)
	if err == nil {
		e.countWritten(len(content))
	}
	return err
}

// errorRecorder tells a failed read from invalid content. A file that cannot be read may be intact, so it must not be replaced.
type errorRecorder struct {
	input io.Reader
	err   error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if err != nil && err != io.EOF { // Only io.EOF itself is the end.
		r.err = err
	}
	return count, err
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
