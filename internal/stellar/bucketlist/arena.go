package bucketlist

import (
	"slices"
	"sync"
	"unsafe"

	"ledgersync/internal/platform/machine"
)

// arena holds large merge outputs in a fixed amount of memory outside the Go heap. Most of them are
// superseded within seconds, and as files they would reach the disk and need fresh pages. It allocates at the
// lowest free offset, so that pages are reused. It is safe for concurrent use. See journal/large-state.md.
type arena struct {
	mutex  sync.Mutex
	region []byte
	spans  []span // those in use, ascending
}

type span struct{ start, end int }

// newArena returns an arena without capacity if the system refuses sizeBytes.
func newArena(sizeBytes int) *arena {
	region, _ := machine.MapRegion(sizeBytes)
	return &arena{region: region}
}

// allocate returns a buffer with arbitrary content, or nil if sizeBytes do not fit.
func (a *arena) allocate(sizeBytes int) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index, start := 0, 0
	for ; index < len(a.spans) && a.spans[index].start-start < sizeBytes; index++ {
		start = alignOffset(a.spans[index].end)
	}
	if start+sizeBytes > len(a.region) {
		return nil
	}
	a.spans = slices.Insert(a.spans, index, span{start, start + sizeBytes})
	return a.region[start : start+sizeBytes : start+sizeBytes]
}

// free takes back a buffer from allocate. An empty arena returns its pages to the system.
func (a *arena) free(buffer []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.spans = slices.DeleteFunc(a.spans, func(used span) bool { return &a.region[used.start] == unsafe.SliceData(buffer) })
	if len(a.spans) == 0 {
		machine.ReleasePages(a.region)
	}
}

// releaseBuffer returns buffer to owner, or with a nil owner to the pool.
func releaseBuffer(owner *arena, buffer []byte) {
	if owner == nil {
		buffers.put(buffer)
	} else if buffer != nil {
		owner.free(buffer)
	}
}
