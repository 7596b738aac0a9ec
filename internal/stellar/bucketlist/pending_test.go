package bucketlist

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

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
		require.NoError(t, list.AddBatch(ledger, 10, []Change{{Kind: Live, Data: newAccountEntry(int(ledger*ledger%37), ledger)}}))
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
	require.NoError(t, err)
	actual, err := RestoreState(t.Context(), nil, parsed, &server)
	require.NoError(t, err)
	defer actual.Close()
	addLedger(expected)
	if addLedger(actual); expected.Hash() != actual.Hash() {
		t.Fatalf("hash: expected %s, actual %s", expected.Hash(), actual.Hash())
	}
}

// A state file names the output of a merge with shadows before any header proves it.
func TestDamagedFileNeverChangesAPublishedPendingMerge(t *testing.T) {
	const start, index = 191, 4
	var server bucketServer
	source := New(nil)
	defer source.Close()
	var before, expected [LevelCount]Level
	for ledger := chain.Sequence(1); ledger <= start; ledger++ {
		require.NoError(t, source.AddBatch(ledger, 10, []Change{{Kind: Live, Data: newAccountEntry(int(ledger%100), ledger)}}))
		if expected, _ = server.publishSnapshot(t, source); ledger == start-chain.CheckpointLedgers {
			before = expected
		}
	}
	state := archive.State{CurrentLedger: start, Levels: ConvertLevels(&expected)}
	next := archive.Next{State: archive.NextInputs}
	for level := range index - 1 {
		next.Shadows[2*level], next.Shadows[2*level+1] = before[level].Curr, before[level].Snap
	}
	state.Levels[index].Next = next
	for name, damaged := range map[string]chain.Hash{"input": expected[index-1].Snap, "shadow": before[index-2].Snap} {
		directory := openTestDirectory(t, DirectoryOptions{})
		list, err := RestoreState(t.Context(), directory, &state, &server)
		require.NoError(t, err)
		defer list.Close()
		// The last byte of the account ID of each record.
		for offset := 51; offset < len(server.contents[damaged]); offset += recordHeaderSizeBytes + len(newAccountEntry(0, 1)) {
			require.NoError(t, flipBit(directory.getBucketPath(damaged), offset))
		}
		if actual, _, err := list.GetSnapshot(); !isDamageError(err) {
			t.Errorf("damaged %s: expected a damage error, actual %v and output %s instead of %s", name, err, actual[index].Next, expected[index].Next)
		}
	}
}
