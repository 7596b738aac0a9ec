package machine

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestReadContainerLimit(t *testing.T) {
	for _, test := range []struct {
		path, content string
		expected      int64
	}{
		{"memory.max", "1073741824\n", 1 << 30},
		{"memory.max", "max\n", math.MaxInt64},
		{"memory/memory.limit_in_bytes", "536870912\n", 512 << 20},
		{"cpu.max", "1\n", math.MaxInt64},
	} {
		if actual := readContainerLimit(fstest.MapFS{test.path: {Data: []byte(test.content)}}); actual != test.expected {
			t.Errorf("%s with %q: expected %d, actual %d", test.path, test.content, test.expected, actual)
		}
	}
}
