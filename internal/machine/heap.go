package machine

import "runtime"

// The headroom is a sixteenth of the memory, up to maxHeadroomBytes.
const (
	headroomDivisor  = 16
	maxHeadroomBytes = 256 << 20
)

// AddHeapHeadroom makes the garbage collector wait for a fixed amount of further
// garbage in each cycle, until release is called. It suits a command with a small
// live heap and much garbage. Unlike a higher GOGC, it does not multiply a large
// heap. See journal/other-commands.md.
func AddHeapHeadroom() (release func()) {
	ballast := make([]byte, min(GetMemoryBytes()/headroomDivisor, maxHeadroomBytes)) // never touched, so not resident
	return func() { runtime.KeepAlive(ballast) }
}
