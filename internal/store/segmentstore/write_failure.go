package segmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"ledgersync/internal/storage/vfs"
)

func (s *Store) recordWriteFailure(cause error) {
	if failure, isRename := errors.AsType[*os.LinkError](cause); isRename {
		cause = &fs.PathError{Op: failure.Op, Path: failure.Old, Err: failure.Err}
	}
	if failure, isFileError := errors.AsType[*fs.PathError](cause); isFileError && strings.HasSuffix(failure.Path, vfs.TemporarySuffix) {
		// Each attempt has another temporary name, and would be a separate entry in status.
		cause = &fs.PathError{Op: failure.Op, Path: filepath.Dir(failure.Path), Err: failure.Err}
	}
	err := fmt.Errorf("write segment: %w", cause)
	if !errors.Is(err, vfs.ErrBlocked) { // GetSpace reports that.
		s.space.writeFailure.Store(&err)
		s.reportProblem(nil, err)
	}
}

// HasWriteFailure reports whether a write has failed, other than for lack of space, and ProbeWrites has not succeeded since.
func (s *Store) HasWriteFailure() bool { return s.space.writeFailure.Load() != nil }

// ProbeWrites writes a temporary file if HasWriteFailure is true. It ends that condition, or reports its cause again.
func (s *Store) ProbeWrites() {
	failure := s.space.writeFailure.Load()
	if failure == nil {
		return
	}
	path := filepath.Join(s.segmentDirectory, "probe"+vfs.TemporarySuffix)
	file, err := s.options.FS.Create(path)
	if err == nil {
		_, err = file.Write([]byte{0})
		err = errors.Join(err, file.Sync(), file.Close(), s.options.FS.Remove(path))
	}
	if err == nil {
		s.space.writeFailure.CompareAndSwap(failure, nil)
	} else {
		s.reportProblem(nil, *failure)
	}
}
