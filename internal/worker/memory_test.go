package worker

import (
	"fmt"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestSmallBudgetLeavesTheIndexToTheStores(t *testing.T) {
	t.Parallel()
	for budgetBytes, expected := range map[int64]bool{128 << 20: false, minDefaultMemoryBytes: true} {
		t.Run(fmt.Sprint(budgetBytes), func(t *testing.T) {
			f := newFixture(t, 127)
			f.memory = newMemoryPlan(budgetBytes, 1)
			f.startWorker()
			f.waitForResult(f.assignReplay(1, 127), protocol.OutcomeDone)
			requireEqual(t, "the upload has an index", expected, f.stores[0].indexBytes.Load() > 0)
		})
	}
}
