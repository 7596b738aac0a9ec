package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOutputIsWrittenIntoABindMountedFile(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its mount namespace with it.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("no mount namespace: %v", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		t.Skipf("no private mounts: %v", err)
	}
	for _, directoryFlags := range []uintptr{0, unix.MS_RDONLY} {
		directory := t.TempDir()
		hostPath, path := filepath.Join(t.TempDir(), "host.csv"), filepath.Join(directory, "report.csv")
		requireNoError(t, errors.Join(
			os.WriteFile(hostPath, []byte("previous"), 0o600), unix.Mount("tmpfs", directory, "tmpfs", 0, ""), os.WriteFile(path, nil, 0o600),
			unix.Mount("", directory, "", unix.MS_REMOUNT|directoryFlags, ""), unix.Mount(hostPath, path, "", unix.MS_BIND, ""),
		))
		t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
		for _, step := range []struct {
			result   error
			expected string
		}{{io.ErrClosedPipe, "previous"}, {nil, "rows"}} {
			err := writeOutputText(path, "rows", step.result)
			if actual, _ := os.ReadFile(hostPath); !errors.Is(err, step.result) || string(actual) != step.expected {
				t.Errorf("mount flags %d, %+v: actual content %q, error %v", directoryFlags, step, actual, err)
			}
		}
	}
}
