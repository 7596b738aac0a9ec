// Package machine reports the resources that this process may use.
package machine

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
)

// assumedBytesPerCPU stands in for the memory size on a system without /proc.
const assumedBytesPerCPU = 1 << 30

// GetMemoryBytes returns the memory of the machine, or the limit of the container if that is lower.
func GetMemoryBytes() int64 { return GetMemoryShareBytes(runtime.NumCPU()) }

// GetMemoryShareBytes returns the part of the machine's memory that belongs to
// cpuCount of its CPUs, or the limit of the container if that is lower.
func GetMemoryShareBytes(cpuCount int) int64 {
	totalBytes := int64(runtime.NumCPU()) * assumedBytesPerCPU
	if content, err := os.ReadFile("/proc/meminfo"); err == nil {
		var totalKiB int64
		if _, err := fmt.Sscanf(string(content), "MemTotal: %d kB", &totalKiB); err == nil {
			totalBytes = totalKiB << 10
		}
	}
	totalBytes = totalBytes / int64(runtime.NumCPU()) * int64(min(cpuCount, runtime.NumCPU()))
	if content, err := os.ReadFile("/sys/fs/cgroup/memory.max"); err == nil {
		if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
			totalBytes = min(totalBytes, limitBytes)
		}
	}
	return totalBytes
}
