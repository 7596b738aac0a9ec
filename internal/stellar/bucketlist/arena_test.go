package bucketlist

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestArenaBuffersNeverOverlap(t *testing.T) {
	const capacityBytes = 1 << 16
	memory := newArena(capacityBytes)
	rapid.Check(t, func(t *rapid.T) {
		var used [][]byte
		free := func(index int) {
			if buffer := used[index]; bytes.Count(buffer, buffer[:1]) != len(buffer) {
				t.Fatalf("a buffer of %d bytes was overwritten", len(buffer))
			}
			memory.free(used[index])
			used = slices.Delete(used, index, index+1)
		}
		for step := range 100 {
			if buffer := memory.allocate(rapid.IntRange(1, capacityBytes/4).Draw(t, "sizeBytes")); buffer != nil {
				copy(buffer, bytes.Repeat([]byte{byte(step)}, len(buffer)))
				used = append(used, buffer)
			} else {
				free(rapid.IntRange(0, len(used)-1).Draw(t, "index"))
			}
		}
		for len(used) > 0 {
			free(0)
		}
		whole := memory.allocate(capacityBytes)
		if whole == nil {
			t.Fatal("expected the whole capacity after every buffer was freed")
		}
		memory.free(whole)
	})
}
