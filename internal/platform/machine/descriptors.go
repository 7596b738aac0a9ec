package machine

import (
	"math"

	"golang.org/x/sys/unix"
)

const reservedDescriptorCount = 4096

// ReserveDescriptors grows the process's table of file descriptors in the background.
// Otherwise Linux doubles it from 64 on demand, and each time blocks every accept,
// connect and open for an RCU grace period of 10 to 30 ms. See journal/query-latency.md.
func ReserveDescriptors() {
	go func() {
		// On failure, such as under a lower limit, the table grows on demand.
		if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, reservedDescriptorCount-1); err == nil {
			unix.Close(descriptor)
		}
	}()
}

// GetDescriptorLimit returns the number of files and sockets that this process may have open.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return reservedDescriptorCount
	}
	return int(min(limit.Cur, math.MaxInt32))
}
