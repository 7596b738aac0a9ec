package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/scenario"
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
func pauseProcess(process *cluster.Process) {
	_ = process.SendSignal(syscall.SIGSTOP) // fails only if the process has ended
	pid, _ := process.GetUsage()
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
		if state, _ := readProcessState(pid); state == "T" || state == "" {
			break
		}
	}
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

const (
	// smallDiskBytes is the size of each file system that scenario.ActionFillDisk fills.
	smallDiskBytes = 256 << 20
	fillerFileName = "filler"
	refillInterval = 5 * time.Millisecond
)

// listDiskDirectories returns the directories that a process writes to.
func listDiskDirectories(process *cluster.Process) []string {
	if process.Role == cluster.RoleWorker {
		return []string{process.Directory, getSharedBucketDirectory(process)}
	}
	return []string{process.Directory}
}

func getSharedBucketDirectory(worker *cluster.Process) string {
	return filepath.Join(filepath.Dir(worker.Directory), cluster.BucketDirectoryName)
}

// mountSmallDisks gives each directory that a fault may fill a file system of its own. unmount is never nil.
func mountSmallDisks(processes *cluster.Cluster, faults []scenario.ProcessFault) (unmount func(), err error) {
	var mounted []string
	unmount = func() {
		for _, directory := range mounted {
			unmountDisk(directory)
		}
	}
	for _, process := range processes.Processes {
		if !slices.ContainsFunc(faults, func(fault scenario.ProcessFault) bool {
			return fault.Action == scenario.ActionFillDisk && fault.Role == process.Role
		}) {
			continue
		}
		for _, directory := range listDiskDirectories(process) {
			if slices.Contains(mounted, directory) {
				continue
			}
			if err = os.MkdirAll(directory, 0o700); err == nil {
				err = mountDisk(directory, smallDiskBytes)
			}
			if err != nil {
				return unmount, fmt.Errorf("%s needs Linux and the privilege to mount a tmpfs on %s: %w", scenario.ActionFillDisk, directory, err)
			}
			mounted = append(mounted, directory)
		}
	}
	return unmount, nil
}

// fillDisks takes all free space of a process that mountSmallDisks has prepared.
func fillDisks(process *cluster.Process) error {
	for _, directory := range listDiskDirectories(process) {
		file, err := os.OpenFile(filepath.Join(directory, fillerFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		block := make([]byte, 64<<10)
		for writtenBytes := 0; err == nil && writtenBytes <= smallDiskBytes; writtenBytes += len(block) {
			_, err = file.Write(block)
		}
		if _ = file.Close(); !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("fill %s: expected ENOSPC within %d bytes, actual %w", directory, smallDiskBytes, err)
		}
	}
	return nil
}

// keepDisksFull fills the disks of process, and takes what it frees, until stop is called.
func keepDisksFull(process *cluster.Process) (stop func(), err error) {
	if err := fillDisks(process); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, refillInterval) {
			_ = fillDisks(process) // The first call has shown that it works.
		}
	})
	return func() {
		cancel()
		group.Wait()
		for _, directory := range listDiskDirectories(process) {
			_ = os.Remove(filepath.Join(directory, fillerFileName)) // workers share one
		}
	}, nil
}
