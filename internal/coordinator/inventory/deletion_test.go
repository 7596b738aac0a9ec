package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestSurplusCopyStaysUntilTheOtherIsVerified(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, fullRange, stores...)
	table.SetReplicas(1)
	now := startTime
	requireActions(t, table.Plan(now, 0), "verify 256..511 store-0")
	table.EndVerification(now, stores[0], chain.SegmentID{Range: fullRange}, false)
	requireActions(t, table.Plan(now, 0))
	now = now.Add(verificationBackoff)
	requireActions(t, table.Plan(now, 0), "verify 256..511 store-0")
	table.EndVerification(now, stores[0], chain.SegmentID{Range: fullRange}, true)
	now = now.Add(2 * verificationLifetime)
	requireActions(t, table.Plan(now, 0), "verify 256..511 store-0")
	table.EndVerification(now, stores[0], chain.SegmentID{Range: fullRange}, true)
	requireActions(t, table.Plan(now, 0), "delete 256..511 store-1")
}

func TestReportedShortSegmentStaysUntilClientsCanReadItsVerifiedReplacement(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, chain.Range{First: 256, Last: 300}, stores...)
	addCopies(table, fullRange, stores...)
	table.SetReported(300)
	requireActions(t, table.Plan(startTime, 300))
	table.MarkStitched(table.GetSegment(fullRange))
	requireActions(t, table.Plan(startTime, 511))
	table.SetReported(511)
	requireActions(t, table.Plan(startTime, 511), "verify 256..511 store-0", "verify 256..511 store-1")
	table.EndVerification(startTime, stores[0], chain.SegmentID{Range: fullRange}, true)
	requireActions(t, table.Plan(startTime, 511))
	table.EndVerification(startTime, stores[1], chain.SegmentID{Range: fullRange}, true)
	requireActions(t, table.Plan(startTime, 511), "delete 256..300 store-0", "delete 256..300 store-1")
}

func TestDrainedStoreStaysUntilAnotherCopyIsVerified(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, fullRange, stores...)
	table.SetReplicas(1)
	table.SetUsage(stores[0], true, false)
	before := table.IsDispensable(stores[0])
	requireActions(t, planVerified(table, startTime, 0))
	if before || !table.IsDispensable(stores[0]) {
		t.Fatalf("dispensable before the verification: %v; after: %v", before, table.IsDispensable(stores[0]))
	}
}

func TestInaccessibleStoreTakesOverNoCopy(t *testing.T) {
	table, stores := newTestTable(2)
	table.SetReplicas(1)
	for index := range 32 {
		addCopies(table, table.size.Range(index), stores[0])
	}
	addCopies(table, fullRange, stores[1])
	table.SetInaccessible(stores[1], true)
	requireActions(t, planVerified(table, laterTime, 0), "delete 256..511 store-1")

	table.SetUsage(stores[0], true, false)
	for index := range 32 {
		addCopies(table, table.size.Range(index), stores[1])
	}
	for _, isInaccessible := range []bool{true, false} {
		table.SetInaccessible(stores[1], isInaccessible)
		if planVerified(table, laterTime, 0); table.IsDispensable(stores[0]) == isInaccessible {
			t.Fatalf("isInaccessible and IsDispensable are both %v", isInaccessible)
		}
	}
}

func TestVerificationOfOtherContentJustifiesNoDeletion(t *testing.T) {
	table, stores := newTestTable(2)
	table.SetReplicas(1)
	addCopies(table, fullRange, stores[0], stores[1])
	actions := table.Plan(startTime, 0)
	requireActions(t, actions, "verify 256..511 store-0")
	table.EndVerification(startTime, stores[0], chain.SegmentID{Range: fullRange, Digest: 1}, true)
	requireActions(t, table.Plan(startTime, 0))
	table.EndVerification(startTime, stores[0], actions[0].GetSegmentID(), true)
	requireActions(t, table.Plan(startTime, 0), "delete 256..511 store-1")
}

func TestCrashOfADrainingStoreSkipsNoVerification(t *testing.T) {
	table, stores := newTestTable(2)
	addCopies(table, fullRange, stores...)
	table.SetReplicas(1)
	table.SetUsage(stores[0], true, false)
	table.SetCondition(stores[0], Absent)
	require.False(t, table.IsDispensable(stores[0]), "before the verification")
	requireActions(t, planVerified(table, startTime, 0))
	require.True(t, table.IsDispensable(stores[0]), "after the verification")

	unheard := table.AddStore(protocol.Member{Name: "unheard"})
	table.SetUsage(unheard, true, false)
	require.False(t, table.IsDispensable(unheard), "before its inventory")
}
