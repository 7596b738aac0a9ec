package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ledgersync/internal/sim/generator/generatortest"
)

// findChildRoles returns the subcommand of each child of the process parentID, by its ID.
func findChildRoles(parentID int) map[int]string {
	roles := map[int]string{}
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		status, _ := os.ReadFile(path)
		commandLine, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "cmdline"))
		arguments := strings.Split(string(commandLine), "\x00")
		if strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", parentID)) && len(arguments) > 1 {
			processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			roles[processID] = arguments[1]
		}
	}
	return roles
}

func TestOnlyWorkersGetBatchScheduling(t *testing.T) {
	t.Parallel()
	if own, err := unix.SchedGetAttr(0, 0); err != nil || own.Policy != unix.SCHED_NORMAL {
		t.Skipf("the test's own scheduling is %+v, error %v", own, err)
	}
	running := startSync(t, t.TempDir(), generatortest.Generate(t, 703, 0.5), "--workers", "1")
	running.waitForOutput(t, "Synced to ledger")
	roles := findChildRoles(running.Process.Pid)
	if len(roles) != 3 {
		t.Fatalf("expected a coordinator, a store and a worker, actual %v", roles)
	}
	for processID, role := range roles {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		require.NoError(t, err)
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			if actual, err := unix.SchedGetAttr(threadID, 0); err == nil && (actual.Policy == unix.SCHED_BATCH) != (role == "worker") {
				t.Errorf("%s: expected SCHED_BATCH only for a worker, actual %+v", role, actual)
			}
		}
	}
	require.NoError(t, running.Process.Signal(os.Interrupt))
	running.requireExit(t, exitSuccess)
}
