package vfs_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

// The test stops its own process, so it must not be parallel.
func TestWatchdogDoesNotCountAPauseOfTheProcess(t *testing.T) {
	fileSystem := memfs.New()
	if err := vfs.WriteFile(fileSystem, "/old", nil); err != nil {
		t.Fatal(err)
	}
	fileSystem.SetFault(func(string, string) error {
		return exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep 6; kill -CONT $PPID; sleep 0.1").Run()
	})
	watchdog := vfs.NewWatchdog(fileSystem)
	watchdog.SetTimeout(5*time.Second, func() bool { return true })
	if err := watchdog.Rename("/old", "/new"); err != nil {
		t.Fatalf("rename during a pause of process %d: expected no error, actual %v", os.Getpid(), err)
	}
}
