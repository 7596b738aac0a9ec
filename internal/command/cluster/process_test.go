package cluster

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func startScript(t *testing.T, script string) (*Process, <-chan Exit) {
	exits := make(chan Exit, 2*maxStartFailures)
	process := &Process{
		Name: "worker-0", LogPath: filepath.Join(t.TempDir(), "worker-0.log"),
		arguments: []string{"/bin/sh", "-c", script}, reportExit: func(exit Exit) { exits <- exit },
	}
	process.Start()
	t.Cleanup(func() { process.Stop(0) })
	return process, exits
}

func TestProcessIsRestartedUntilItsFailureIsPermanent(t *testing.T) {
	for script, expectedCount := range map[string]int{
		"echo 'ledgersync worker: the cause' >&2; exit 2":      1,
		"echo 'ledgersync worker: the cause' >&2; exit 1":      maxStartFailures,
		"echo 'panic: the cause'; echo 'goroutine 1:'; exit 2": maxStartFailures,
	} {
		_, exits := startScript(t, script)
		for count := 1; count <= expectedCount; count++ {
			if exit := <-exits; exit.Permanent != (count == expectedCount) || !strings.Contains(exit.Err.Error(), "the cause") {
				t.Fatalf("%s: expected the cause and a permanent exit at count %d, actual %+v at count %d", script, expectedCount, exit, count)
			}
		}
	}
}

func TestProcessWithAFullDiskIsAlwaysRestarted(t *testing.T) {
	_, exits := startScript(t, "echo 'ledgersync coordinator: write peer.crt: no space left on device' >&2; exit 1")
	for range maxStartFailures + 1 {
		if exit := <-exits; exit.Permanent {
			t.Fatalf("expected a restart, actual %+v", exit)
		}
	}
}

func TestKilledProcessIsAlwaysRestartedUntilStop(t *testing.T) {
	process, exits := startScript(t, "exec /bin/sleep 1000")
	for range maxStartFailures + 1 {
		for process.SendSignal(syscall.SIGKILL) != nil {
			time.Sleep(time.Millisecond)
		}
		if exit := <-exits; exit.Permanent {
			t.Fatalf("expected a restart, actual %+v", exit)
		}
	}
	process.Stop(time.Minute)
	time.Sleep(5 * minRestartDelay)
	if pid, _ := process.GetUsage(); pid != 0 {
		t.Fatalf("expected no process after Stop, actual %d", pid)
	}
}
