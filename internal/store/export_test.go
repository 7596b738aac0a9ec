package store

import "ledgersync/internal/consensus"

// GroupMember is what a store needs of consensus.Member.
type GroupMember = groupMember

// ReplaceMember makes the store of o call newMember in place of consensus.New.
func (o *Options) ReplaceMember(newMember func(consensus.Options) GroupMember) {
	o.newMember = newMember
}
