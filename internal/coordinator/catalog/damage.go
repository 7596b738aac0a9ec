package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

var (
	// environmentErrors say nothing about the content of the directory.
	environmentErrors = []error{
		syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE,
		syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOLCK, syscall.EAGAIN, syscall.EINTR, syscall.EBUSY, syscall.ESTALE, syscall.ETIMEDOUT,
		syscall.ENOTCONN, syscall.ENODEV, syscall.ENXIO, bolterrors.ErrTimeout, fileutil.ErrLocked,
		errors.New("out of memory"), // of the Go runtime
		// etcd reports these if it cannot list the log or stat the database. readAppliedIndex has found both.
		errors.New("initial cluster configuration"), errors.New("of the backend is missing"),
	}
	// deviceErrors are damage, such as a bad sector, only if they recur.
	deviceErrors = []error{syscall.EIO, syscall.EBADMSG}
)

// mentionsError matches text because etcd reports fatal errors through its logger.
func mentionsError(message string, causes []error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return strings.Contains(message, cause.Error()) })
}

// describeFailure returns message without the path of d, which may contain the text of an error.
func (d directory) describeFailure(message string) string {
	return strings.ReplaceAll(message, d.getDataPath(), "")
}

// recordFailure counts a failure that ends the process toward maxUnfinishedStarts, unless its cause is outside the directory.
func (d directory) recordFailure(message string) {
	if !mentionsError(d.describeFailure(message), environmentErrors) {
		d.incrementStartCount()
	}
}

// handleLoadError discards the directory if err shows that it is damaged. Otherwise it returns err, and the process must restart.
func (m *member) handleLoadError(err error) error {
	if mentionsError(m.directory.describeFailure(err.Error()), slices.Concat(environmentErrors, deviceErrors)) {
		m.directory.recordFailure(err.Error())
		return fmt.Errorf("open the catalog in %s: %w", m.directory, err)
	}
	slog.Warn("discarding the damaged catalog directory", "directory", m.directory, "error", err)
	return m.discardDirectory()
}

// isLogRolledBack reports whether crash is raft's response to a leader that has committed entries which this member once acknowledged and now lacks.
// The crashed server produces no further entries, so a new one can run beside it once the directory is discarded.
func isLogRolledBack(crash error) bool { return strings.Contains(crash.Error(), "tocommit(") }

// handleCrash returns the error that ends the process, since the goroutines of a crashed server cannot be stopped.
func (m *member) handleCrash(crash error) error {
	m.directory.recordFailure(crash.Error())
	return fmt.Errorf("catalog in %s: %w", m.directory, crash)
}

// captureCrashes counts a crash of the previous process within etcd, and lets the next process do the same for this one
// until stop is called. A kill leaves no output. Errors are ignored, since only the end of a crash loop depends on it.
func (d directory) captureCrashes() (stop func()) {
	path := filepath.Join(string(d), "crash-output")
	output, _ := os.ReadFile(path)
	// The first two paragraphs are the cause and the stack of the failed goroutine.
	if paragraphs := strings.SplitN(string(output), "\n\n", 3); len(paragraphs) > 1 && strings.Contains(paragraphs[1], "go.etcd.io/") {
		d.recordFailure(paragraphs[0])
	}
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_ = debug.SetCrashOutput(file, debug.CrashOptions{})
		_ = file.Close()
	}
	return func() {
		_ = debug.SetCrashOutput(nil, debug.CrashOptions{})
		_ = os.Remove(path)
	}
}
