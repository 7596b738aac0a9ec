package runner

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/store/segmentstore"
)

// Entries of Options.WorkDirectory.
const (
	nodeDirectoryName = "node"
	historyFileName   = "history.jsonl"
)

// RemoveWorkDirectory removes what it can of a run's directory. With keepLogs it leaves the node's logs and the clients' history.
func RemoveWorkDirectory(directory string, keepLogs bool) {
	if !keepLogs {
		_ = os.RemoveAll(directory)
		return
	}
	_ = os.Rename(filepath.Join(directory, nodeDirectoryName, cluster.LogDirectoryName), filepath.Join(directory, cluster.LogDirectoryName))
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != cluster.LogDirectoryName && entry.Name() != historyFileName {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name()))
		}
	}
}

// pauseProcess sends SIGSTOP and waits briefly until it has taken effect.
func pauseProcess(process *cluster.Process) error {
	if err := process.SendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	pid, _ := process.GetUsage()
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
		if state, _ := readProcessState(pid); state == "T" || state == "" {
			break
		}
	}
	return nil
}

// copyDirectory copies source, which may be absent, to destination. Segment
// files are immutable, so they are linked.
func copyDirectory(source, destination string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			target := filepath.Join(destination, path[len(source):])
			switch {
			case entry.IsDir():
				err = os.MkdirAll(target, 0o700)
			case filepath.Ext(path) == segmentstore.FileSuffix:
				err = os.Link(path, target)
			default:
				err = copyFile(path, target)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // a system call that was in progress at the pause removed it
			return nil
		}
		return err
	})
}

// copyFile skips holes, which are most of the files that etcd preallocates.
func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(copyExtents(output, input), output.Close())
}

func copyExtents(output, input *os.File) error {
	sizeBytes, err := input.Seek(0, io.SeekEnd)
	if err == nil {
		err = output.Truncate(sizeBytes)
	}
	var start, end int64
	for err == nil && end < sizeBytes {
		if start, err = input.Seek(end, unix.SEEK_DATA); errors.Is(err, syscall.ENXIO) {
			return nil // only a hole remains
		}
		if err == nil {
			end, err = input.Seek(start, unix.SEEK_HOLE)
		}
		if err == nil {
			_, err = io.Copy(io.NewOffsetWriter(output, start), io.NewSectionReader(input, start, end-start))
		}
	}
	return err
}
