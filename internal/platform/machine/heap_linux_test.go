package machine

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestBallastIsNotResidentAfterEarlierAllocations(t *testing.T) {
	const sizeBytes = 32 << 20
	PrepareHeap(2 * sizeBytes)
	ballast, states := allocateBallast(sizeBytes), make([]byte, sizeBytes/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&ballast[0])), sizeBytes, uintptr(unsafe.Pointer(&states[0]))); errno != 0 {
		t.Skipf("mincore: %v", errno)
	}
	residentCount := 0
	for _, state := range states {
		residentCount += int(state & 1)
	}
	if residentCount > len(states)/2 {
		t.Fatalf("%d of %d pages are resident", residentCount, len(states))
	}
}
