package coordinator

import (
	"slices"

	"ledgersync/internal/coordinator/inventory"
)

// isInaccessible reports whether a read of the connected store's disk is blocked, or other stores are connected and none reaches it.
func (s *storeSession) isInaccessible() bool {
	if s.disk.HasBlockedRead {
		return true
	}
	hasPeer := false
	for _, other := range s.stores.sessions {
		if other == s || other.member == nil || other.member.Condition != inventory.Connected || other.peers == nil {
			continue
		}
		if hasPeer = true; slices.Contains(other.peers.Reached, s.address) {
			return false
		}
	}
	return hasPeer
}
