package runner

import (
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestDiskWithoutAFaultMayBeBlamedOnlyIfItIsRealAndSlow(t *testing.T) {
	const slow, damaged = "sync store-0/received: disk is blocked: no response for 2.5s", "segment 1-255 is damaged"
	type simulatedBackend struct{ Backend }
	for _, test := range []struct {
		backend  Backend
		message  string
		expected bool
	}{
		{localBackend{}, slow, true},
		{localBackend{}, damaged, false},
		{simulatedBackend{}, slow, false},
	} {
		r := &run{Options: &Options{Backend: test.backend}, injector: &injector{}}
		problem := protocol.Problem{Party: protocol.PartyLocalDisk, Source: "store-0", Message: test.message}
		if actual := r.mayBeBlamed(problem); actual != test.expected {
			t.Errorf("%T, %q: expected %t, actual %t", test.backend, test.message, test.expected, actual)
		}
	}
}
