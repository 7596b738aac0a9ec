package prefix

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
)

func TestGenerationChangesAfterEveryRevokedSegmentIsRemoved(t *testing.T) {
	var revocations Revocations
	store, first, second := new(inventory.Store), chain.Range{First: 1, Last: 63}, chain.Range{First: 64, Last: 127}
	require.Zero(t, revocations.PlanGeneration(0))
	revocations.addCopy(store, first)
	revocations.addCopy(store, second)
	require.EqualValues(t, 1, revocations.PlanGeneration(0))
	revocations.removeCopy(store, first)
	require.Zero(t, revocations.PlanGeneration(1), "one removal is pending")
	require.EqualValues(t, 2, new(Revocations).PlanGeneration(1), "a later leader")
	revocations.RemoveStore(store)
	require.EqualValues(t, 2, revocations.PlanGeneration(1))
	require.Zero(t, revocations.PlanGeneration(2))

	revocations.addCopy(store, first)
	revocations.removeCopy(store, first)
	require.EqualValues(t, 4, revocations.PlanGeneration(2), "a removal before the first commit")
}

func TestGenerationChangesAfterAStoreRemovesAFalseSegment(t *testing.T) {
	var revocations Revocations
	revocations.RequireGeneration(0)
	require.Zero(t, revocations.PlanGeneration(0))
	revocations.RequireGeneration(1)
	revocations.RequireGeneration(0)
	require.EqualValues(t, 2, revocations.PlanGeneration(0))
	revocations.RequireGeneration(1)
	require.Zero(t, revocations.PlanGeneration(2), "a repeated report")
}
