package machine

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

// readProcessStatus returns a numeric field of /proc/self/status.
func readProcessStatus(t *testing.T, name string) (value int64) {
	t.Helper()
	content, err := os.ReadFile("/proc/self/status")
	if err == nil {
		_, rest, _ := strings.Cut(string(content), name+":")
		_, err = fmt.Sscan(rest, &value)
	}
	if err != nil {
		t.Fatalf("read %s: %v", name, err)
	}
	return value
}

func TestPrepareHeapTouchesAndFreesMemory(t *testing.T) {
	const sizeBytes = 64 << 20
	PrepareHeap(sizeBytes)
	if peakBytes := readProcessStatus(t, "VmHWM") << 10; peakBytes < sizeBytes {
		t.Errorf("peak resident bytes: expected at least %d, actual %d", sizeBytes, peakBytes)
	}
	var statistics runtime.MemStats
	if runtime.ReadMemStats(&statistics); statistics.HeapIdle < sizeBytes {
		t.Errorf("free heap bytes: expected at least %d, actual %d", sizeBytes, statistics.HeapIdle)
	}
}

func TestReserveDescriptorsGrowsTheTable(t *testing.T) {
	ReserveDescriptors()
	for deadline := time.Now().Add(time.Minute); readProcessStatus(t, "FDSize") < reservedDescriptorCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("FDSize: expected at least %d, actual %d", reservedDescriptorCount, readProcessStatus(t, "FDSize"))
		}
	}
}
