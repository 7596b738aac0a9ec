package generator

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"ledgersync/internal/storage/vfs"
)

var fileBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// writeFile replaces path atomically, creates its parents and returns its size.
// Concurrent calls may have the same path. It does not sync, because generated
// data can be generated again.
func writeFile(path string, write func(io.Writer) error) (sizeBytes int64, err error) {
	temporaryPath := fmt.Sprintf("%s.%x%s", path, rand.Uint64(), vfs.TemporarySuffix)
	file, err := os.Create(temporaryPath)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(filepath.Dir(path), 0o777); err == nil {
			file, err = os.Create(temporaryPath)
		}
	}
	if err != nil {
		return 0, err
	}
	buffer := fileBuffers.Get().(*bufio.Writer)
	defer fileBuffers.Put(buffer)
	buffer.Reset(file)
	if err = write(buffer); err == nil {
		err = buffer.Flush()
	}
	if err == nil {
		sizeBytes, err = file.Seek(0, io.SeekCurrent)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		os.Remove(temporaryPath)
		return 0, fmt.Errorf("write %s: %w", path, err)
	}
	return sizeBytes, nil
}

var temporaryNamePattern = regexp.MustCompile(`^(.+)\.[0-9a-f]{1,16}` + regexp.QuoteMeta(vfs.TemporarySuffix) + `$`)

// parseTemporaryName returns the final name of a temporary file of writeFile, or "" for any other name.
func parseTemporaryName(name string) string {
	if match := temporaryNamePattern.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return ""
}

// removeTemporaryFiles removes the temporary files of writeFile from a chain's directory, its archive and its contract lake.
func removeTemporaryFiles(directory string) error {
	generated := []string{GetArchiveDirectory(directory), GetContractLakeDirectory(directory)}
	return fs.WalkDir(os.DirFS(directory), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		switch path := filepath.Join(directory, relativePath); {
		case err != nil || relativePath == ".":
			return err
		case entry.IsDir() && relativePath == entry.Name() && !slices.Contains(generated, path):
			return fs.SkipDir
		case !entry.IsDir() && parseTemporaryName(entry.Name()) != "":
			return os.Remove(path)
		}
		return nil
	})
}

// WriteBytes replaces path atomically with data, without a sync. It creates its parents and returns its size.
func WriteBytes(path string, data []byte) (int64, error) {
	return writeFile(path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}
