package segment_test

import (
	"fmt"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/storage/segment/segmenttest"
)

// Before protocol 12, the snap of level 2 equals the net changes of its ledgers only if no shadow has one of
// its keys. These seeds have such a snap, with an entry that one span creates and a later one removes.
func TestEveryBucketOfASparseChainBeforeProtocol12IsReadable(t *testing.T) {
	for _, seed := range []int64{1, 3} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			parameters := generatortest.NewPublicParameters(1023, 0.15)
			parameters.Seed, parameters.Accounts = seed, 200
			source := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, parameters), 639)
			checkRoundTrip(t, source, source.WriteArchive(t), source.GetRange())
		})
	}
}
