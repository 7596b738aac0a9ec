package protocol

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestDigestListIsOneByteString(t *testing.T) {
	for _, expected := range []DigestList{nil, {{1, 31: 2}, {3, 31: 4}}} {
		encoded, err := cbor.Marshal(expected)
		if err != nil || len(encoded) > 2+len(expected)*digestBytes {
			t.Fatalf("encoding of %v: %x, error %v", expected, encoded, err)
		}
		var actual DigestList
		if err := cbor.Unmarshal(encoded, &actual); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
		}
	}
	if err := new(DigestList).UnmarshalBinary(make([]byte, digestBytes+1)); err == nil {
		t.Error("a partial digest was accepted")
	}
}
