package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgersync/internal/stellar/archive"
)

func appendTestRecord(content []byte, key, version int) []byte {
	record := fmt.Appendf(nil, "%040d%04d", key, version)
	return append(archive.AppendRecordMark(content, len(record)), record...)
}

func TestPatchHoldsOnlyTheRecordsThatDiffer(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var derived, expected []byte
		for key := range 500 {
			// The record is absent from one of the two, has two versions, or is equal.
			choice := random.IntN(40)
			if choice != 0 {
				derived = appendTestRecord(derived, key, 0)
			}
			if choice != 1 {
				expected = appendTestRecord(expected, key, 1-min(choice/3, 1))
			}
		}
		patch, err := computePatch(derived, expected)
		if err != nil || patch == nil || len(patch) > len(expected)/10 {
			t.Fatalf("seed %d: a patch of %d bytes for %d, error %v", seed, len(patch), len(expected), err)
		}
		if actual, err := applyPatch(derived, patch, int64(len(expected))); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("seed %d: the patched bucket differs; error %v", seed, err)
		}
	}
	if patch, err := computePatch(appendTestRecord(nil, 1, 0), appendTestRecord(nil, 2, 0)); patch != nil || err != nil {
		t.Errorf("another bucket: expected no patch, actual %x, error %v", patch, err)
	}
}

func FuzzPatch(f *testing.F) {
	first := appendTestRecord(appendTestRecord(nil, 1, 0), 2, 0)
	f.Add(appendTestRecord(first, 3, 0), first)
	f.Add(first, []byte("\x00\x00\x00\x30\x01a"))
	f.Fuzz(func(t *testing.T, derived, other []byte) {
		const maxBytes = 1 << 16
		if content, _ := applyPatch(derived, other, maxBytes); len(content) > len(derived)+maxBytes {
			t.Fatalf("an untrusted patch gave %d bytes", len(content))
		}
		if patch, _ := computePatch(derived, other); patch != nil {
			if actual, err := applyPatch(derived, patch, int64(len(other))); err != nil || !bytes.Equal(actual, other) {
				t.Fatalf("expected %x, actual %x, error %v", other, actual, err)
			}
		}
	})
}
