package localsync

import (
	"io"
	"strings"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestMonitorPrintsEachProblemOnceAndAsText(t *testing.T) {
	var diagnostics strings.Builder
	m := &monitor{Options: &Options{Output: io.Discard, Diagnostics: &diagnostics}}
	problem := protocol.Problem{Party: protocol.PartyMirror, Source: "worker-1", Message: "reply\x1b[2J\nsecond line"}
	for range 3 {
		m.printProblems(&protocol.Status{Errors: []protocol.Problem{problem, problem}})
	}
	if expected, actual := "error: mirror at worker-1: reply [2J second line\n", diagnostics.String(); actual != expected {
		t.Fatalf("expected %q, actual %q", expected, actual)
	}
}
