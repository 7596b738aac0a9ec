package simulator

import (
	"bytes"
	"os"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHangEndsWithTheScenarioAndTheWaitingStack(t *testing.T) {
	t.Parallel()
	const variable = "LEDGERSYNC_SIMULATED_HANG"
	if os.Getenv(variable) != "" {
		detector := startHangDetector("members-7")
		synctest.Test(t, func(*testing.T) {
			go detector.reportProgress()
			holdMutexAcrossSleep()
		})
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	output, _ := command.CombinedOutput()
	summary, _, _ := bytes.Cut(output, []byte("All goroutines"))
	if actual := command.ProcessState.ExitCode(); actual != hangExitCode {
		t.Errorf("exit code: expected %d, actual %d", hangExitCode, actual)
	}
	for _, expected := range []string{"hang: members-7", "sync.Mutex.Lock", "holdMutexAcrossSleep"} {
		if !bytes.Contains(summary, []byte(expected)) {
			t.Errorf("the output lacks %q:\n%s", expected, summary)
		}
	}
}

func holdMutexAcrossSleep() {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			mutex.Lock()
			defer mutex.Unlock()
			time.Sleep(time.Second)
		})
	}
	group.Wait()
}
