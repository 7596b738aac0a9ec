package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of the times in /proc/PID/stat, which is fixed for user space.
const clockTick = 10 * time.Millisecond

// readProcessState returns the state letter and CPU time of a process, or zero
// values if it has ended or the system has no /proc.
func readProcessState(pid int) (state string, cpuTime time.Duration) {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// The command name may contain spaces, so the fields are counted from its end.
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	if len(fields) < 13 {
		return "", 0
	}
	userTicks, _ := strconv.ParseInt(fields[11], 10, 64)
	systemTicks, _ := strconv.ParseInt(fields[12], 10, 64)
	return fields[0], time.Duration(userTicks+systemTicks) * clockTick
}

// readAnonymousBytes returns the resident memory of a process that no file backs, or 0 if it is unknown.
func readAnonymousBytes(pid int) int64 {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var totalPages, residentPages, filePages int64
	if _, err := fmt.Sscan(string(content), &totalPages, &residentPages, &filePages); err != nil {
		return 0
	}
	return (residentPages - filePages) * int64(os.Getpagesize())
}

// portPair identifies a loopback connection from the side that opened it.
type portPair struct{ local, remote int }

// listDescriptors returns the link target of each open descriptor of a process.
func listDescriptors(pid int) []string {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	var targets []string
	for _, path := range paths {
		if target, err := os.Readlink(path); err == nil {
			targets = append(targets, target)
		}
	}
	return targets
}
