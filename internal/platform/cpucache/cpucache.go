// Package cpucache brings memory into the CPU's caches before it is used. Go has no prefetch
// instruction, but the misses of loads in a short loop overlap if no branch depends on them.
// See journal/transaction-cost.md.
package cpucache

import (
	"runtime"
	"unsafe"
)

const lineBytes = 64

// LoadValue reads a value whose address is known early.
func LoadValue[Value ~uint8 | ~uint32 | ~uint64](value *Value) { runtime.KeepAlive(uint8(*value)) }

// LoadBytes reads each cache line of data.
func LoadBytes(data []byte) {
	for offset := 0; offset < len(data); offset += lineBytes {
		LoadValue(&data[offset])
	}
	if len(data) > 0 {
		LoadValue(&data[len(data)-1])
	}
}

// LoadSlice reads each cache line of elements.
func LoadSlice[Element any](elements []Element) {
	LoadBytes(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), uintptr(len(elements))*unsafe.Sizeof(*new(Element))))
}

// LoadStruct reads each cache line of value.
func LoadStruct[Value any](value *Value) { LoadSlice(unsafe.Slice(value, 1)) }
