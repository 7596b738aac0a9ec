package runner

import (
	"slices"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestBlameMustNameTheFlippedSegment(t *testing.T) {
	fault := &plannedFault{
		unblamedNames: []string{"store-0", "store-1"},
		flippedPaths:  map[string]string{"store-0": "first.segment", "store-1": "second.segment"},
	}
	fault.observeBlame(&protocol.Status{Errors: []protocol.Problem{
		{Party: protocol.PartyLocalDisk, Source: "store-0", Message: "damaged: other.segment"},
		{Party: protocol.PartyLocalDisk, Source: "store-1", Message: "damaged: second.segment"},
	}})
	if expected := []string{"store-0"}; !slices.Equal(fault.unblamedNames, expected) {
		t.Fatalf("stores without blame: expected %v, actual %v", expected, fault.unblamedNames)
	}
}
