// Package proposal holds the changes of the record that a leader commits while it syncs.
package proposal

import (
	"encoding/json"
	"slices"

	"ledgersync/internal/consensus"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// MaxRecordBytes is the size up to which a proposal fills the record. It leaves 4 KiB for the changes that follow.
const MaxRecordBytes = consensus.MaxRecordBytes - 4<<10

// Proposal is the changes of the record that are due. Each field is nil or empty if it changes nothing.
//
// A ledger becomes the watermark in two commits. The first settles its content, so that the stores may mark its
// segments: a later leader could otherwise stitch other meta. The second follows once the stores can serve it.
type Proposal struct {
	Identity *protocol.Identity
	// ReplicaCount completes settings that have none.
	ReplicaCount int
	// Stitched comes with tail.
	Stitched  *chain.Watermark
	Tail      protocol.Tail
	Watermark *chain.Watermark
	// ContentGeneration is that of protocol.Record.
	ContentGeneration uint64
	// EndedRecovery is a protocol.Record.RecoveryGeneration whose target the watermark has reached.
	EndedRecovery      uint64
	HasFollowedNetwork bool
	// DrainedStores holds the draining stores whose segments have been moved.
	DrainedStores []string
	// ResumedStores holds the removed stores that are draining again, since they have the last copies of some ledgers.
	ResumedStores []string
	// ReplacedStores holds the new value of protocol.StoreMember.IsReplaced by name.
	ReplacedStores map[string]bool
	// Absences holds the new value of protocol.StoreMember.AbsentSince by name.
	Absences map[string]int64
	Groups   []protocol.RecordedGroup
}

// IsEmpty reports whether p changes nothing.
func (p *Proposal) IsEmpty() bool {
	if p.Stitched != nil || p.Watermark != nil || p.ContentGeneration > 0 {
		return false
	}
	if p.Identity != nil || p.ReplicaCount > 0 {
		return false
	}
	if p.EndedRecovery != 0 || p.HasFollowedNetwork {
		return false
	}
	return len(p.DrainedStores)+len(p.ResumedStores)+len(p.ReplacedStores)+len(p.Absences)+len(p.Groups) == 0
}

// ApplyTo is idempotent, as consensus.Term.Update requires.
func (p *Proposal) ApplyTo(record *protocol.Record) error {
	if p.Identity != nil && record.Identity == (protocol.Identity{}) {
		record.Identity = *p.Identity
	}
	if p.ReplicaCount > 0 && record.Settings.Replicas == 0 {
		record.Settings.Replicas = p.ReplicaCount
		record.Settings.Revision++
	}
	if p.Stitched != nil && p.Stitched.Ledger > record.Stitched.Ledger {
		record.Stitched = *p.Stitched
		record.Tail = p.Tail
		// The tail only helps a repair, so it must not keep a record with large settings from being committed.
		if isNearlyFull(record) {
			record.Tail = protocol.Tail{}
		}
	}
	if p.Watermark != nil && p.Watermark.Ledger > record.Watermark.Ledger {
		record.Watermark = *p.Watermark
	}
	// A later cold start needs a later target.
	if p.EndedRecovery == record.RecoveryGeneration {
		record.RecoveryGeneration = 0
	}
	record.HasFollowedNetwork = record.HasFollowedNetwork || p.HasFollowedNetwork
	record.ContentGeneration = max(record.ContentGeneration, p.ContentGeneration)
	p.applyStoreChanges(record)
	return nil
}

func isNearlyFull(record *protocol.Record) bool {
	encoded, _ := json.Marshal(record)
	return len(encoded) > MaxRecordBytes
}

func (p *Proposal) applyStoreChanges(record *protocol.Record) {
	if p.Groups != nil {
		record.Groups = p.Groups
		if isNearlyFull(record) {
			record.Groups = nil
		}
	}
	// An absence only shortens a wait, so it must not keep a large record from being committed.
	hasSpace := len(p.Absences) > 0 && !isNearlyFull(record)
	for index, store := range record.Stores {
		if isReplaced, isChanged := p.ReplacedStores[store.Name]; isChanged {
			record.Stores[index].IsReplaced = isReplaced
		}
		if absentSince, isChanged := p.Absences[store.Name]; isChanged && (hasSpace || absentSince == 0) {
			record.Stores[index].AbsentSince = absentSince
		}
		// The drain may have been cancelled since.
		if store.State == protocol.MemberDraining && slices.Contains(p.DrainedStores, store.Name) {
			record.Stores[index].State = protocol.MemberRemoved
		}
		if store.State == protocol.MemberRemoved && slices.Contains(p.ResumedStores, store.Name) {
			record.Stores[index].State = protocol.MemberDraining
		}
	}
}

// GetSettled returns the end of the ledgers whose content record has settled.
func GetSettled(record *protocol.Record) chain.Watermark {
	if record.Watermark.Ledger >= record.Stitched.Ledger {
		return record.Watermark
	}
	return record.Stitched
}
