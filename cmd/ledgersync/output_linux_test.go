package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBindMountedOutputIsRefusedBeforeTheWork(t *testing.T) {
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
		require.NoError(t, errors.Join(
			os.WriteFile(hostPath, []byte("previous"), 0o600), unix.Mount("tmpfs", directory, "tmpfs", 0, ""), os.WriteFile(path, nil, 0o600),
			unix.Mount("", directory, "", unix.MS_REMOUNT|directoryFlags, ""), unix.Mount(hostPath, path, "", unix.MS_BIND, ""),
		))
		t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
		requireRefusedOutput(t, path, hostPath)
	}
}

func TestOutputToDevStdoutUsesTheInheritedDescriptor(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "report.csv")
	require.NoError(t, os.Symlink("/dev/stdout", linkPath))
	for _, path := range []string{"/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", linkPath} {
		command, actual := new(cobra.Command), new(strings.Builder)
		command.SetOut(actual)
		err := writeOutput(command, path, func(output io.Writer) error {
			_, err := io.WriteString(output, "rows")
			return err
		})
		if err != nil || actual.String() != "rows" {
			t.Errorf("%s: expected the rows on the command's standard output, actual %q, error %v", path, actual, err)
		}
	}
}

func TestOutputOfAnotherUserInAStickyDirectoryIsRefused(t *testing.T) {
	directory, err := os.MkdirTemp("/tmp", "sticky") // Another user must reach it.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "report.csv")
	require.NoError(
		t,
		errors.Join(os.Chmod(directory, 0o777|os.ModeSticky), os.WriteFile(path, []byte("previous"), 0o644), os.Chmod(path, 0o666)),
	)
	runtime.LockOSThread() // The user ID applies to this thread only.
	previousID, _ := unix.SetfsuidRetUid(1234)
	defer func() { _ = unix.Setfsuid(previousID) }()
	if actualID, _ := unix.SetfsuidRetUid(1234); actualID != 1234 {
		t.Skip("no permission to change the user")
	}
	requireRefusedOutput(t, path, path)
}

func TestOutputKeepsItsOwnerAndGroup(t *testing.T) {
	path := writeTestFile(t, "report.csv", "previous")
	if err := os.Chown(path, 1234, 5678); err != nil {
		t.Skipf("no permission to change an owner: %v", err)
	}
	var actual unix.Stat_t
	require.NoError(t, errors.Join(writeOutputText(path, "rows", nil), unix.Stat(path, &actual)))
	if actual.Uid != 1234 || actual.Gid != 5678 {
		t.Errorf("expected the owner 1234:5678, actual %d:%d", actual.Uid, actual.Gid)
	}
}
