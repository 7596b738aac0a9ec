package machine

import (
	"time"

	"golang.org/x/sys/unix"
)

// SetBatchScheduling makes the calling thread, and the threads and processes that it starts, run for timeSlice at a time and
// preempt no other thread when they wake. Their share of the CPU stays the same. Linux before 6.12 ignores timeSlice.
// A policy that the user has chosen is kept.
func SetBatchScheduling(timeSlice time.Duration) {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0) // a refusal only costs time
	}
}
