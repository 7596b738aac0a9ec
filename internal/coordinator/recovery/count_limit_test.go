package recovery

import (
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/wire/protocol"
)

// hasCountedNonMember reports whether the leader has omitted a member, and has counted a non-member that
// has missed a change of the membership, or the drain of one. docs/guarantees.md states that limit.
func (w *world) hasCountedNonMember() bool {
	isMember := func(store *modelStore) bool { return hasMember(w.reportedMembers, store.name) && !store.isRetired }
	return slices.ContainsFunc(w.stores, func(store *modelStore) bool { return isMember(store) && !store.isConnected }) &&
		slices.ContainsFunc(w.stores, func(store *modelStore) bool {
			isOutdated := slices.ContainsFunc(w.reportedMembers, func(member protocol.Member) bool { return !hasMember(store.disk.Members, member.Name) })
			return !isMember(store) && (isOutdated && store.isConnected || slices.Contains(w.goneNames, store.name))
		})
}

// Unlike the other modes with only a count, these omit no event. A history ends once it meets the documented limit.
func TestModelWithOnlyACountFailsOnlyWithinTheDocumentedLimit(t *testing.T) {
	for name, mode := range modelModes {
		if !mode.hasOnlyCount() {
			continue
		}
		mode.isUnrestricted = true
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			limitCount := 0
			for seed := range *seedCount {
				w := newWorld(seed, mode, New)
				for range modelStepCount {
					wasRecovered := w.machine.IsRecovered()
					err := w.runStep()
					if !wasRecovered && w.machine.IsRecovered() && w.hasCountedNonMember() {
						limitCount++
						break
					}
					if err != nil {
						t.Fatalf("seed %d: %v\n%s", seed, err, strings.Join(w.log, "\n"))
					}
				}
			}
			t.Logf("%d histories met the limit", limitCount)
		})
	}
}
