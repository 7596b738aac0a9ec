package bucketlist

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// The sizes end within the first batch, and after the table has grown several times. Later sets are reused ones.
func TestChangeSetEqualsTheMergeOfItsLedgers(t *testing.T) {
	for _, ledgerCount := range []chain.Sequence{1, 400, 3, 100} {
		model := stateModel{random: rand.New(rand.NewPCG(uint64(ledgerCount), 0)), keyCount: 8 * minChangeSlotCount, entries: map[string][]byte{}}
		set := NewChangeSet()
		var inputs []io.Reader
		for ledger := range ledgerCount {
			changes := model.generateChanges(t, ledger+1, 30)
			for _, change := range changes {
				if change.Kind == Dead {
					set.Add(change.Data, change)
				} else {
					set.Add(getEntryKey(t, change.Data), change)
				}
			}
			fresh, err := buildFreshBucket(19, changes)
			require.NoError(t, err)
			inputs = append(inputs, bytes.NewReader(fresh.data))
		}
		var expected bytes.Buffer
		require.NoError(t, MergeStreams(&expected, inputs))
		actual, err := set.EncodeBucket(19)
		require.NoError(t, err)
		if !bytes.Equal(expected.Bytes(), actual) {
			t.Errorf("%d ledgers: expected a bucket of %d bytes, actual a different one of %d", ledgerCount, expected.Len(), len(actual))
		}
		set.Release()
	}
}
