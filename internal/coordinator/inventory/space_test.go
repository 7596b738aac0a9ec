package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestCopiesOfOldSegmentsLeaveSpaceForNewLedgers(t *testing.T) {
	const segmentBytes, segmentCount = 100, 10
	for name, test := range map[string]struct {
		expectsLedgers bool
		watermark      chain.Sequence
		cacheBytes     uint64
		expectedCount  int
	}{
		// Of 650 free bytes the store requires 50, and a twentieth of the disk is 200.
		"following":                    {true, 256*segmentCount - 1, 0, 4},
		"at a fixed target":            {false, 256*segmentCount - 1, 0, 6},
		"the watermark waits for them": {true, 0, 0, segmentCount},
		"a cache gives way":            {true, 256*segmentCount - 1, 300, 6},
	} {
		t.Run(name, func(t *testing.T) {
			table, stores := newTestTable(2)
			table.SetExpectsLedgers(test.expectsLedgers)
			target := stores[1]
			target.StoredBytes, target.FreeBytes, target.RequiredBytes, target.CacheBytes = 3350, 650, 50, test.cacheBytes
			for index := range segmentCount {
				addCopies(table, table.size.Range(index), stores[0])
				table.SetSize(table.size.Range(index), segmentBytes)
			}
			require.Len(t, table.Plan(laterTime, test.watermark), test.expectedCount)
			require.Empty(t, table.Plan(laterTime, test.watermark), "the copies in flight have taken the space")
			require.EqualValues(t, (segmentCount-test.expectedCount)*segmentBytes, table.SumWaitingBytes())

			target.FreeBytes *= 3
			require.Len(t, table.Plan(laterTime, test.watermark), segmentCount-test.expectedCount)
			require.Zero(t, table.SumWaitingBytes())
		})
	}
}
