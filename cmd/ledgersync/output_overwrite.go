package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// overwriteHeadBytes is the size of the start of a file that stays zero until the rest is durable.
const overwriteHeadBytes = 512

// stageAndOverwrite completes the output in the temporary directory, and then copies it into the existing file at path.
func stageAndOverwrite(path string, write func(io.Writer) error) error {
	staged, err := os.CreateTemp("", "ledgersync-output-")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(staged.Name())
	if err := errors.Join(write(staged), staged.Close()); err != nil {
		return err
	}
	return overwriteFile(path, staged.Name())
}

// overwriteFile copies the file at sourcePath into the existing file at path, which no rename can replace.
func overwriteFile(path, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// A record lock excludes overlapping commands, if the file system has locks. A caller's flock(2) does not conflict with it.
	err = syscall.FcntlFlock(target.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES) {
		return errors.Join(fmt.Errorf("write %s: another process has locked it", path), target.Close())
	}
	return errors.Join(overwriteContent(target, source), target.Close())
}

// overwriteTarget is the part of os.File that overwriteContent uses.
type overwriteTarget interface {
	io.WriterAt
	io.Seeker
	Truncate(size int64) error
	Sync() error
}

// overwriteContent gives target the content of source. It allocates the additional space first, so that a lack of
// it leaves target unchanged. After an interruption, target starts or ends with zeros and cannot pass for a complete output.
func overwriteContent(target overwriteTarget, source io.ReadSeeker) error {
	oldSize, targetErr := target.Seek(0, io.SeekEnd)
	newSize, sourceErr := source.Seek(0, io.SeekEnd)
	if err := errors.Join(targetErr, sourceErr); err != nil {
		return err
	}
	headSize := min(overwriteHeadBytes, newSize)
	err := writeZeros(target, oldSize, newSize)
	if err == nil {
		err = writeZeros(target, 0, headSize)
	}
	if err != nil {
		return errors.Join(err, target.Truncate(oldSize), target.Sync())
	}
	if err := copyRange(target, source, headSize, newSize); err != nil {
		return err
	}
	if err := errors.Join(target.Truncate(newSize), target.Sync()); err != nil {
		return err
	}
	if err := copyRange(target, source, 0, headSize); err != nil {
		return err
	}
	return target.Sync()
}

// writeZeros durably fills target from the offset start up to end.
func writeZeros(target overwriteTarget, start, end int64) error {
	zeros := make([]byte, 64<<10)
	for offset := start; offset < end; offset += int64(len(zeros)) {
		if _, err := target.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset); err != nil {
			return err
		}
	}
	return target.Sync()
}

// copyRange copies the bytes from the offset start up to end to the same offsets of target.
func copyRange(target io.WriterAt, source io.ReadSeeker, start, end int64) error {
	if _, err := source.Seek(start, io.SeekStart); err != nil {
		return err
	}
	_, err := io.CopyN(io.NewOffsetWriter(target, start), source, end-start)
	return err
}
