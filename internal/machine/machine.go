// Package machine reports the resources that this process may use.
package machine

import (
	"fmt"
	"io/fs"
	"math"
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
	return min(totalBytes, readContainerLimit(os.DirFS("/sys/fs/cgroup")))
}

// readContainerLimit returns the memory limit of cgroup v2 or v1, or math.MaxInt64 without one.
func readContainerLimit(cgroups fs.FS) int64 {
	for _, path := range []string{"memory.max", "memory/memory.limit_in_bytes"} {
		if content, err := fs.ReadFile(cgroups, path); err == nil {
			if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
				return limitBytes
			}
		}
	}
	return math.MaxInt64
}
