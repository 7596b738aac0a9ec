package runner

import (
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestRetriesOfASettledHaltAreNoActivity(t *testing.T) {
	lease := protocol.LeaseStatus{Kind: protocol.LeaseReplay, Range: chain.Range{First: 64, Last: 127}, Replayed: 100}
	for _, halt := range []*protocol.Halt{nil, {}, {Settled: true}} {
		idle := describeActivity(&protocol.Status{Halt: halt})
		replaying := describeActivity(&protocol.Status{Halt: halt, Workers: []protocol.WorkerStatus{{Leases: []protocol.LeaseStatus{lease}}}})
		if expected := halt == nil || !halt.Settled; expected != (idle != replaying) {
			t.Errorf("halt %+v: expected activity=%v, actual %q and %q", halt, expected, idle, replaying)
		}
	}
}
