package catalog

import (
	"context"
	"slices"
)

// ListMemberIDs returns the catalog's members in ascending order. One that has been part of another catalog returns with a new ID.
func (t *Term) ListMemberIDs() []uint64 { return t.member.getStatus().MemberIDs }

// ConfirmMembers reports whether there are peers, and this process and each of them had the members memberIDs during the call.
func (t *Term) ConfirmMembers(ctx context.Context, memberIDs []uint64) bool {
	view := t.member.peers.getView()
	for _, peer := range view {
		reply := t.member.peers.probePeer(ctx, observation{status: status{Name: peer.Name}, address: peer.address})
		if reply.reachability != answered || !slices.Equal(reply.MemberIDs, memberIDs) {
			return false
		}
	}
	return len(view) > 0 && slices.Equal(t.ListMemberIDs(), memberIDs)
}
