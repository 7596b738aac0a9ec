package machine

import (
	"os"
	"runtime"
	"slices"
	"sync"
)

// The headroom is a sixteenth of the memory, up to maxHeadroomBytes.
const (
	headroomDivisor  = 16
	maxHeadroomBytes = 256 << 20
)

// preparedHeapDivisor limits PrepareHeap to an eighth of the memory.
const preparedHeapDivisor = 8

// AddHeapHeadroom makes the garbage collector wait for a fixed amount of further
// garbage in each cycle, until release is called. It suits a command with a small
// live heap and much garbage. Unlike a higher GOGC, it does not multiply a large
// heap. See journal/other-commands.md.
func AddHeapHeadroom() (release func()) {
	ballast := allocateBallast(getHeadroomBytes())
	return func() { runtime.KeepAlive(ballast) }
}

// allocateBallast returns heap memory that is not resident.
func allocateBallast(sizeBytes int64) []byte {
	ballast := make([]byte, sizeBytes)
	ReleasePages(ballast) // The runtime clears a whole allocation if it reuses any page.
	return ballast
}

func getHeadroomBytes() int64 { return min(GetMemoryBytes()/headroomDivisor, maxHeadroomBytes) }

// PrepareHeap lets the heap grow by up to sizeBytes without page faults, for a
// server that may get its full load at once. If the load does not come, the
// runtime returns the memory. See journal/query-latency.md.
func PrepareHeap(sizeBytes int64) {
	block := make([]byte, min(sizeBytes, GetMemoryBytes()/preparedHeapDivisor))
	var group sync.WaitGroup
	for part := range slices.Chunk(block, len(block)/GetCoreCount()+1) {
		group.Go(func() {
			for offset := 0; offset < len(part); offset += os.Getpagesize() {
				part[offset] = 1
			}
		})
	}
	group.Wait()
	runtime.GC() // frees block, whose pages stay resident
}

// AdviseHugeHeap asks for huge pages in the next sizeBytes by which the heap grows, up to an eighth of the memory.
// It suits a process that reads a large heap at random for a long time. See journal/sharded-generation.md.
func AdviseHugeHeap(sizeBytes int64) {
	adviseHugePages(allocateBallast(min(sizeBytes, GetMemoryBytes()/preparedHeapDivisor)))
	runtime.GC() // frees the ballast, whose addresses keep the advice
}
