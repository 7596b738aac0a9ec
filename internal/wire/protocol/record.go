package protocol

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// Record is the state that the members agree on, through package consensus. Each log entry holds all of it, so it stays small.
// A Record that package consensus returns is shared, and must not be modified.
type Record struct {
	// InstanceID is random, and chosen when the node is created. It distinguishes two nodes that were given the same node_id.
	InstanceID string `json:",omitempty"`
	// Identity is zero until the first leader has found it, and then never changes.
	Identity Identity `json:",omitzero"`
	// Epoch grows with each leadership. A store obeys no lower epoch than it has seen committed.
	Epoch uint64
	// Leader is the coordinator that schedules in Epoch. It is zero while none does.
	Leader Leader `json:",omitzero"`
	// Watermark never decreases.
	Watermark chain.Watermark
	// RecoveryGeneration, unless it is 0, is that of a cold start that may have missed a higher watermark.
	// The leader clears it once Watermark has reached a target that it has read since.
	RecoveryGeneration uint64 `json:",omitempty"`
	// NetworkGeneration is the RecoveryGeneration during which a command last set the network endpoints.
	NetworkGeneration uint64 `json:",omitempty"`
	// MinWatermark is a watermark that an earlier generation may have reported.
	MinWatermark chain.Sequence `json:",omitempty"`
	// HasFollowedNetwork is true once the node has reached the tip of a network.
	HasFollowedNetwork bool `json:",omitempty"`
	// Stitched is the end of the ledgers whose content is settled. It becomes the watermark once the stores have marked their segments.
	// After a cold start it may be below Watermark.
	Stitched chain.Watermark `json:",omitzero"`
	Tail     Tail            `json:",omitzero"`
	// ContentGeneration changes whenever a segment that a store has served proves to have other content than the node.
	// Every store then drops its caches and its index shard.
	ContentGeneration uint64 `json:",omitempty"`
	// Anchors tells which of the coordinators' saved anchors are valid.
	Anchors AnchorScope `json:",omitzero"`
	// Stores lists every store that is or was a member. Package consensus maintains the addresses.
	Stores []StoreMember
	// Groups holds the replica groups to which segments move. It only spares a new leader moves, and is empty if it does not fit.
	Groups   []RecordedGroup `json:",omitempty"`
	Settings NodeSettings    `json:",omitzero"`
}

// WithheldCause tells an operator why Record.IsWatermarkWithheld is true.
const WithheldCause = "the watermark is withheld until the node has caught up, since its cold start may have missed a higher one"

// IsWatermarkWithheld reports whether Watermark may be below one that was reported. No reply may then depend on it.
func (r *Record) IsWatermarkWithheld() bool {
	return r.RecoveryGeneration != 0 || r.Watermark.Ledger < r.MinWatermark
}

// RaiseMinWatermark withholds Watermark while it is below ledger.
func (r *Record) RaiseMinWatermark(ledger chain.Sequence) {
	if ledger > r.Watermark.Ledger {
		r.MinWatermark = max(r.MinWatermark, ledger)
	}
}

// Tail describes the stitched ledgers after the last completed aligned range, which have no receipt yet.
type Tail struct {
	// Fingerprints holds the chain.Receipt.Fingerprints of the ledgers from First on.
	First        chain.Sequence `json:",omitempty"`
	Fingerprints []byte         `json:",omitempty"`
	// Digests holds the content digests of the checkpoints from the index DigestStart on.
	DigestStart int                `json:",omitempty"`
	Digests     []chain.Hash       `json:",omitempty"`
	Provenance  []chain.Provenance `json:",omitempty"`
}

// AnchorScope identifies the sources of trust from which saved anchors may derive.
type AnchorScope struct {
	// Revision grows each time anchors are revoked.
	Revision uint64
	// NetworkURLs holds the endpoints that may have supplied anchors of this revision.
	NetworkURLs []string `json:",omitempty"`
}

// Leader is one process of a coordinator.
type Leader struct {
	Name      string
	ProcessID uint64
}

// MemberState is the position of a store in its life cycle.
type MemberState string

// States of a store.
const (
	MemberActive   MemberState = "active"
	MemberDraining MemberState = "draining" // its segments are being moved
	MemberRemoved  MemberState = "removed"  // it has no vote, and no cold start waits for it
)

// StoreMember is a store of the Record. Its address is empty until it has connected.
type StoreMember struct {
	Member
	State MemberState
	// IsReplaced is true while the store is absent, and the others have all replicas without it. A cold start then stops waiting for it.
	IsReplaced bool `json:",omitempty"`
	// AbsentSince is when a leader last had the store's inventory, in Unix seconds, or 0 unless the store is absent. It only
	// lets store_timeout continue under the next leader, so a wrong clock changes nothing but when a repair starts.
	AbsentSince int64 `json:",omitempty"`
}

// FindStore returns the element of r.Stores with the given name, or nil.
func (r *Record) FindStore(name string) *StoreMember {
	index := slices.IndexFunc(r.Stores, func(store StoreMember) bool { return store.Name == name })
	if index < 0 {
		return nil
	}
	return &r.Stores[index]
}

// IsMember reports whether the store with the given name is active or draining.
func (r *Record) IsMember(name string) bool {
	store := r.FindStore(name)
	return store != nil && store.State != MemberRemoved
}

// RecordedGroup is a replica group of the Record. It is short, because a node has about as many groups as stores.
type RecordedGroup struct {
	// Stores holds indexes into Record.Stores, which only grows.
	Stores []int `json:"S"`
	Weight int   `json:"W"`
}

// GetSettledInstanceID returns InstanceID, or "" while no coordinator has led the node. Until then the record may come from a first
// cold start that another one superseded, and its ID must not make a member a stranger. A migrated record may have only a watermark.
func (r *Record) GetSettledInstanceID() string {
	if r.Epoch == 0 && r.Watermark.Ledger == 0 {
		return ""
	}
	return r.InstanceID
}
