package cluster

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyWorkersGetBatchScheduling(t *testing.T) {
	if own, err := unix.SchedGetAttr(0, 0); err != nil || own.Policy != unix.SCHED_NORMAL {
		t.Skipf("the test's own scheduling is %+v, error %v", own, err)
	}
	for _, role := range []string{RoleWorker, RoleStore, RoleCoordinator} {
		command := exec.CommandContext(t.Context(), "sleep", "60")
		if err := (&Process{Role: role}).startCommand(command); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() })
		if actual, err := unix.SchedGetAttr(command.Process.Pid, 0); err != nil || (actual.Policy == unix.SCHED_BATCH) != (role == RoleWorker) {
			t.Errorf("%s: expected SCHED_BATCH only for a worker, actual %+v, error %v", role, actual, err)
		}
	}
}

func TestProcessWhoseLogIsOnAFullDiskIsAlwaysRestarted(t *testing.T) {
	exits := make(chan Exit, 4*maxStartFailures)
	process := &Process{LogPath: "/dev/full", arguments: []string{"/bin/sh", "-c", "exit 1"}, reportExit: func(exit Exit) { exits <- exit }}
	process.Start()
	defer process.Stop(0)
	for range maxStartFailures + 1 {
		if exit := <-exits; exit.Permanent {
			t.Fatalf("expected a restart, actual %+v", exit)
		}
	}
}
