package cluster

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

const (
	// runningFileName holds the shared query address while children may run.
	runningFileName = "running"
	// childExitTimeout bounds the wait for an address that another program may have taken.
	childExitTimeout = 4 * protocol.FailureTimeout
)

// ReadQueryAddress returns the query address of the sync command that runs, or was killed, in the data directory at path, or "".
func ReadQueryAddress(path string) string {
	address, _ := os.ReadFile(filepath.Join(path, runningFileName)) // The caller checks which node answers at any address.
	return string(address)
}

// WaitForPreviousChildren waits until the children of a killed supervisor have released the query port and their directories.
func (d *Directory) WaitForPreviousChildren(ctx context.Context) {
	address, err := os.ReadFile(d.getPath(runningFileName))
	if err != nil {
		return
	}
	isLocked := func(entry os.DirEntry) bool {
		return entry.IsDir() && isDirectoryLocked(filepath.Join(d.Path, entry.Name()))
	}
	ctx, cancel := context.WithTimeout(ctx, childExitTimeout)
	defer cancel()
	wait.Retry(ctx, wait.Constant(minPollInterval), func() bool {
		return !slices.ContainsFunc(d.entries, isLocked) && !isAddressInUse(string(address))
	})
}

func isDirectoryLocked(path string) bool {
	lock, err := vfs.OS{}.Lock(path)
	if err == nil {
		_ = lock.Close()
	}
	return errors.Is(err, vfs.ErrLocked)
}

func isAddressInUse(address string) bool {
	if address == "" {
		return false
	}
	listener, err := net.Listen("tcp", address)
	if err == nil {
		_ = listener.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}
