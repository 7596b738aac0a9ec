package localdisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/storeclient"
)

// WriteError marks an error as one of the local disk, not of the source.
type WriteError struct{ Err error }

func (e WriteError) Error() string { return e.Err.Error() }
func (e WriteError) Unwrap() error { return e.Err }

// Writer returns each error of File as a WriteError.
type Writer struct{ File io.Writer }

func (w Writer) Write(data []byte) (int, error) {
	byteCount, err := w.File.Write(data)
	if err != nil {
		return byteCount, WriteError{err}
	}
	return byteCount, nil
}

// IsWriteFailure reports whether err, from a call that stores a file, is a failed write to the local disk.
func IsWriteFailure(err error) bool {
	_, isDiskError := errors.AsType[WriteError](err)
	return isDiskError
}

// ClassifyPutError maps err to the errors of package storeclient, and reports a fault of the disk.
func (d *Disk) ClassifyPutError(err error, sizeHintBytes int64) error {
	switch isDiskError := IsWriteFailure(err); {
	case isDiskError && vfs.IsDiskFull(err):
		return d.markFull(sizeHintBytes, err)
	case isDiskError:
		d.recordWriteFailure(err)
	case errors.Is(err, segment.ErrUnknownVersion):
		return fmt.Errorf("%w: %w", storeclient.ErrOtherIdentity, err)
	case errors.Is(err, segment.ErrCorrupt):
		return fmt.Errorf("%w: %w", storeclient.ErrInvalidSegment, err)
	}
	return err
}

func (d *Disk) recordWriteFailure(cause error) {
	if failure, isRename := errors.AsType[*os.LinkError](cause); isRename {
		cause = &fs.PathError{Op: failure.Op, Path: failure.Old, Err: failure.Err}
	}
	if failure, isFileError := errors.AsType[*fs.PathError](cause); isFileError && strings.HasSuffix(failure.Path, vfs.TemporarySuffix) {
		// Each attempt has another temporary name, and would be a separate entry in status.
		cause = &fs.PathError{Op: failure.Op, Path: filepath.Dir(failure.Path), Err: failure.Err}
	}
	err := fmt.Errorf("write segment: %w", cause)
	if !errors.Is(err, vfs.ErrBlocked) { // GetSpace reports that.
		d.writeFailure.Store(&err)
		d.options.ReportFailure(err)
	}
}

// HasWriteFailure reports whether a write has failed, other than for lack of space, and ProbeWrites has not succeeded since.
func (d *Disk) HasWriteFailure() bool { return d.writeFailure.Load() != nil }

// ProbeWrites writes a temporary file in directory if HasWriteFailure is true. It ends that condition, or reports its cause again.
func (d *Disk) ProbeWrites(directory string) {
	failure := d.writeFailure.Load()
	if failure == nil {
		return
	}
	path := filepath.Join(directory, "probe"+vfs.TemporarySuffix)
	file, err := d.options.FS.Create(path)
	if err == nil {
		_, err = file.Write([]byte{0})
		err = errors.Join(err, file.Sync(), file.Close(), d.options.FS.Remove(path))
	}
	if err == nil {
		d.writeFailure.CompareAndSwap(failure, nil)
	} else {
		d.options.ReportFailure(*failure)
	}
}
