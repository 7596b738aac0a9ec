// Package machine reports the resources that this process may use.
package machine

import (
	"fmt"
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// assumedBytesPerCPU stands in for the memory size on a system without /proc.
const assumedBytesPerCPU = 1 << 30

// GetMemoryBytes returns the memory of the machine, or the limit of the process's cgroup or of an ancestor if that is lower.
func GetMemoryBytes() int64 { return GetMemoryShareBytes(runtime.NumCPU()) }

// GetMemoryShareBytes returns the part of the machine's memory that belongs to
// cpuCount of its CPUs, or the cgroup limit if that is lower.
func GetMemoryShareBytes(cpuCount int) int64 {
	totalBytes := int64(runtime.NumCPU()) * assumedBytesPerCPU
	if content, err := os.ReadFile("/proc/meminfo"); err == nil {
		var totalKiB int64
		if _, err := fmt.Sscanf(string(content), "MemTotal: %d kB", &totalKiB); err == nil {
			totalBytes = totalKiB << 10
		}
	}
	totalBytes = totalBytes / int64(runtime.NumCPU()) * int64(min(cpuCount, runtime.NumCPU()))
	// An error means that no limit is set or readable.
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		return int64(min(uint64(totalBytes), limitBytes))
	}
	return totalBytes
}
