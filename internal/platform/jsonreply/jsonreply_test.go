package jsonreply

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"
	"time"
)

type sample struct {
	List     []string
	Nested   [][]int
	Counts   map[string]int
	Bytes    []byte
	Raw      json.RawMessage
	Pointer  *int
	Any      any
	Omitted  []string  `json:",omitempty"`
	Zero     int       `json:",omitempty"`
	Time     time.Time `json:",omitzero"`
	Quoted   int64     `json:",string"`
	Duration time.Duration
	Array    [2]byte
}

func TestNilListsAreEmptyAndOtherNilValuesAreNull(t *testing.T) {
	const expected = `{"List":[],"Nested":[[]],"Counts":{},"Bytes":null,"Raw":null,"Pointer":null,"Any":{"bytes":null,"list":[]},"Quoted":"0","Duration":0,"Array":[0,0]}`
	actual, err := Marshal(sample{Nested: [][]int{nil}, Any: map[string]any{"list": []any(nil), "bytes": []byte(nil)}})
	if err != nil || string(actual) != expected {
		t.Fatalf("expected %s, actual %s and error %v", expected, actual, err)
	}
}

func newFullSample() *sample {
	return &sample{
		List: []string{"<a>& \u2028\x00é"}, Nested: [][]int{{}, {1}}, Counts: map[string]int{"b": 1, "a": 2}, Bytes: make([]byte, 2000), Raw: json.RawMessage(`{ "a": [1] }`),
		Any: 1e21, Time: time.Unix(1, 5).UTC(), Quoted: 1 << 60, Duration: time.Second,
	}
}

func TestOtherValuesAreEncodedAsByTheStandardLibrary(t *testing.T) {
	for indent, write := range map[string]func(io.Writer, any) error{"": Write, "  ": WriteIndented} {
		var expected, actual bytes.Buffer
		encoder := json.NewEncoder(&expected)
		encoder.SetIndent("", indent)
		_ = encoder.Encode(newFullSample())
		if err := write(&actual, newFullSample()); err != nil || actual.String() != expected.String() {
			t.Errorf("indent %q: expected %s, actual %s and error %v", indent, &expected, &actual, err)
		}
	}
}

func BenchmarkWrite(b *testing.B) {
	value := newFullSample()
	b.Run("jsonreply", func(b *testing.B) {
		for b.Loop() {
			_ = Write(io.Discard, value)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			_ = json.NewEncoder(io.Discard).Encode(value)
		}
	})
}
