package bucketlist

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func (s *bucketServer) GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return s.fetchBucket(ctx, hash, consume)
}

// stellar-core lists the inputs of a merge that had not finished when it wrote the state file.
func TestRestoreRestartsAMergeFromItsInputs(t *testing.T) {
	const start, index = 127, 3
	var server bucketServer
	addLedger := func(list *List) {
		ledger := list.Ledger() + 1
		requireNoError(t, list.AddBatch(ledger, 10, []Change{{Kind: Live, Data: newAccountEntry(int(ledger*ledger%37), ledger)}}))
	}
	expected := New(nil)
	defer expected.Close()
	var shadows, levels [LevelCount]Level
	for expected.Ledger() < start {
		addLedger(expected)
		if levels, _ = server.publishSnapshot(t, expected); expected.Ledger() == start-getSpillInterval(index-1) {
			shadows = levels
		}
	}
	state := archive.State{CurrentLedger: start, Levels: ConvertLevels(&levels)}
	state.Levels[index].Next.Output = chain.Hash{1}
	data := bytes.Replace(state.Encode(), fmt.Appendf(nil, "1,\n                \"output\": \"%s\"", chain.Hash{1}), fmt.Appendf(nil,
		`2, "curr": "%s", "snap": "%s", "shadow": ["%s", "%s", "%s", "%s"]`,
		levels[index].Curr, levels[index-1].Snap, shadows[0].Curr, shadows[0].Snap, shadows[1].Curr, shadows[1].Snap), 1)
	parsed, err := archive.ParseState(data)
	requireNoError(t, err)
	actual, err := RestoreState(t.Context(), nil, parsed, &server)
	requireNoError(t, err)
	defer actual.Close()
	addLedger(expected)
	if addLedger(actual); expected.Hash() != actual.Hash() {
		t.Fatalf("hash: expected %s, actual %s", expected.Hash(), actual.Hash())
	}
}
