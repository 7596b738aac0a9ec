package machine

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// SetBatchScheduling makes the threads of the process run for timeSlice at a time, and preempt no other thread when they wake.
// Their share of the CPU stays the same. Linux before 6.12 ignores timeSlice. A policy that the user has chosen is kept.
func SetBatchScheduling(timeSlice time.Duration) {
	// A new thread inherits the policy, so a pass that changes no thread has missed none. A refusal only costs time.
	for hasChanged := true; hasChanged; {
		hasChanged = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			hasChanged = setBatchPolicy(threadID, timeSlice) || hasChanged
		}
	}
}

func setBatchPolicy(threadID int, timeSlice time.Duration) (isChanged bool) {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return false
	}
	attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(timeSlice)
	if unix.SchedSetAttr(threadID, attributes, 0) != nil {
		return false
	}
	attributes, err = unix.SchedGetAttr(threadID, 0) // A sandbox may accept a policy and ignore it.
	return err == nil && attributes.Policy == unix.SCHED_BATCH
}
