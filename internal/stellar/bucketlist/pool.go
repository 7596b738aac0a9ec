package bucketlist

import (
	"math/bits"
	"sync"
)

const (
	minBufferSizeBytes = 256
	classesPerDoubling = 4
)

var buffers = bufferPool{maxIdleBytes: 48 << 20}

// SetMaxIdleBytes bounds the buffers that the process keeps for reuse. The default is 48 MiB.
func SetMaxIdleBytes(sizeBytes int) {
	buffers.mutex.Lock()
	defer buffers.mutex.Unlock()
	buffers.maxIdleBytes = sizeBytes
}

// bufferPool recycles buffers by size class. Unlike sync.Pool it bounds the idle
// bytes of the process, whatever the number of threads.
type bufferPool struct {
	mutex                   sync.Mutex
	idle                    [64 * classesPerDoubling][][]byte
	idleBytes, maxIdleBytes int
}

// getSizeClass returns the smallest class that holds size bytes, and its capacity.
func getSizeClass(size int) (class, capacity int) {
	size = max(size, minBufferSizeBytes) - 1
	shift := bits.Len(uint(size)) - 3
	return shift*classesPerDoubling + size>>shift&3, (size>>shift + 1) << shift
}

// get returns a buffer of size bytes with arbitrary content.
func (p *bufferPool) get(size int) []byte {
	class, capacity := getSizeClass(size)
	p.mutex.Lock()
	for candidate := class; candidate < class+classesPerDoubling; candidate++ {
		if last := len(p.idle[candidate]) - 1; last >= 0 {
			buffer := p.idle[candidate][last]
			p.idle[candidate][last] = nil
			p.idle[candidate] = p.idle[candidate][:last]
			p.idleBytes -= cap(buffer)
			p.mutex.Unlock()
			return buffer[:size]
		}
	}
	p.mutex.Unlock()
	return make([]byte, size, capacity)
}

// put recycles a buffer from get. A full pool is emptied, so that unused classes do not persist.
func (p *bufferPool) put(buffer []byte) {
	class, _ := getSizeClass(cap(buffer))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if buffer == nil || cap(buffer) > p.maxIdleBytes/2 {
		return
	}
	if p.idleBytes+cap(buffer) > p.maxIdleBytes {
		clear(p.idle[:])
		p.idleBytes = 0
	}
	p.idle[class] = append(p.idle[class], buffer)
	p.idleBytes += cap(buffer)
}
