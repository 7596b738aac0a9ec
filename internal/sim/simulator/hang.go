package simulator

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	progressInterval = 100 * time.Millisecond // of virtual time
	sampleInterval   = 2 * time.Second        // of real time
	spinTimeout      = 40 * time.Second       // of CPU time, which the load of the machine does not consume

	hangExitCode = 3
)

var (
	runnablePattern  = regexp.MustCompile(`^goroutine \d+ \[(running|runnable|preempted|GC )`)
	inRuntimePattern = regexp.MustCompile(`^goroutine \d+ \[(syscall|semacquire)`)
	durablePattern   = regexp.MustCompile(`^goroutine \d+ \[[^,\]]*\(durable\)`)
)

// hangDetector ends the process if virtual time stops. That happens if a goroutine waits for a
// sync.Mutex whose holder waits for virtual time, or if a goroutine loops without ever blocking.
type hangDetector struct {
	scenarioName string
	tickCount    atomic.Int64
}

// startHangDetector must be called outside the bubble.
func startHangDetector(scenarioName string) *hangDetector {
	d := &hangDetector{scenarioName: scenarioName}
	go d.sampleProgress()
	return d
}

// reportProgress must run inside the bubble.
func (d *hangDetector) reportProgress() {
	for range time.Tick(progressInterval) {
		d.tickCount.Add(1)
	}
}

func (d *hangDetector) sampleProgress() {
	lastCount, progressTime, idleSampleCount := int64(-1), getCPUTime(), 0
	for range time.Tick(sampleInterval) {
		if count := d.tickCount.Load(); count != lastCount {
			lastCount = count
			progressTime = getCPUTime()
			idleSampleCount = 0
			continue
		}
		active, blocked := classifyGoroutines(dumpStacks())
		if isDeadlock(active, blocked) {
			idleSampleCount++
		} else {
			idleSampleCount = 0
		}
		// The load of the machine cannot cause the first case, since a starved goroutine is runnable.
		if idleSampleCount >= 2 {
			exitWithStacks(d.scenarioName, "virtual time has stopped, because these goroutines wait for a sync.Mutex or for "+
				"something outside the bubble; a lock that is held across I/O must be a wait.Mutex", blocked)
		}
		if getCPUTime()-progressTime > spinTimeout {
			exitWithStacks(
				d.scenarioName,
				fmt.Sprintf("virtual time has stopped for %v of CPU time, while these goroutines run", spinTimeout),
				active,
			)
		}
	}
}

// isDeadlock requires a goroutine that is blocked: the absence of active ones proves nothing.
func isDeadlock(active, blocked []byte) bool { return len(active) == 0 && len(blocked) > 0 }

// classifyGoroutines returns the stacks of the goroutines that keep the bubble's time from advancing. The first stack is
// the caller's. The runtime takes a goroutine out of its bubble while it starts or assists a collection, so a runnable
// one counts wherever it is.
func classifyGoroutines(stacks []byte) (active, blocked []byte) {
	_, stacks, _ = bytes.Cut(stacks, []byte("\n\n"))
	for stack := range bytes.SplitAfterSeq(stacks, []byte("\n\n")) {
		header, _, _ := bytes.Cut(stack, []byte("\n"))
		switch {
		case runnablePattern.Match(header):
			active = append(active, stack...)
		case !bytes.Contains(header, []byte("synctest bubble")), durablePattern.Match(header):
		case inRuntimePattern.Match(header):
			active = append(active, stack...)
		default:
			blocked = append(blocked, stack...)
		}
	}
	return active, blocked
}

func getCPUTime() time.Duration {
	var usage unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &usage) // Its arguments are valid.
	return time.Duration(usage.Nano())
}

func dumpStacks() []byte {
	buffer := make([]byte, 64<<20)
	return buffer[:runtime.Stack(buffer, true)]
}

func exitWithStacks(scenarioName, cause string, suspects []byte) {
	fmt.Fprintf(os.Stderr, "hang: %s: %s\n\n%s\nAll goroutines:\n\n%s", scenarioName, cause, suspects, dumpStacks())
	os.Exit(hangExitCode)
}
