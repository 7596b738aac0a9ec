package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	archivePrefix = "/archive/"
	// An archive is meant to be published, so only the umask restricts access.
	directoryMode = 0o777
	fileMode      = 0o666
)

// exportFile makes path a gzip file whose content passes check, which must read
// to the end. A file that a power loss has torn fails check and is replaced, so
// files need no fsync of their own.
func (e *exporter) exportFile(ctx context.Context, path string, check func(content io.Reader) error) error {
	checkCompressed := func(compressed io.Reader) error {
		content := archive.NewDecompressor(compressed)
		defer content.Close()
		return check(content)
	}
	localPath := e.getLocalPath(path)
	if existing, err := os.Open(localPath); err == nil {
		if err := errors.Join(checkCompressed(existing), existing.Close()); err == nil {
			e.countKept()
			return ctx.Err()
		}
	}
	return e.client.Get(ctx, archivePrefix+path, func(body io.Reader) error {
		counter := &countingWriter{}
		err := writeFile(localPath, func(file *os.File) error {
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

func (e *exporter) saveState(checkpoint chain.Sequence, content []byte) error {
	path := e.getLocalPath(archive.GetCheckpointPath(archive.CategoryHistory, checkpoint))
	if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, content) {
		e.countKept()
		return nil
	}
	err := writeFile(path, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
	if err == nil {
		e.countWritten(len(content))
	}
	return err
}

// writeFile replaces path atomically. The temporary name is fixed, so the next
// run reuses a file that a killed run left behind.
func writeFile(path string, write func(*os.File) error) error {
	temporaryPath := path + vfs.TemporarySuffix
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	file, err := os.OpenFile(temporaryPath, flags, fileMode)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(filepath.Dir(path), directoryMode); err == nil {
			file, err = os.OpenFile(temporaryPath, flags, fileMode)
		}
	}
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath)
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
