// Package protocol defines the control messages between roles. Workers and
// stores each hold one stream to the leading coordinator; the coordinator dials
// neither. A stream is a session: its end tells the coordinator that the
// process is gone, and its first message restates the process's soft state.
// docs/architecture.md describes the message flows.
package protocol

import (
	"fmt"
	"time"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/stellar/chain"
)

const (
	// Version is the version of these messages. Processes must agree on it.
	Version = 6
	// FormatVersion is the version of the segments and backups of an Identity. A member's directory has nodestate.FormatVersion.
	FormatVersion = 3

	// HeartbeatInterval is the longest time between two messages on a stream,
	// in either direction. An empty message is a heartbeat.
	HeartbeatInterval = 250 * time.Millisecond
	// FailureTimeout is the silence after which a member counts as failed, on a link without latency.
	// The timers between processes derive from both.
	FailureTimeout = 5 * HeartbeatInterval
	// MaxBatchItems limits the receipts, ranges or digests in one message.
	MaxBatchItems = 16384
)

// Procedures that the leading coordinator serves.
const (
	WorkerSessionProcedure  = "/ledgersync.Coordinator/RunWorkerSession" // stream: WorkerReport, WorkerCommand
	StoreSessionProcedure   = "/ledgersync.Coordinator/RunStoreSession"  // stream: StoreReport, StoreCommand
	GetWatermarkProcedure   = "/ledgersync.Coordinator/GetWatermark"     // Empty to WatermarkReply, linearizable
	GetStatusProcedure      = "/ledgersync.Coordinator/GetStatus"        // Empty to Status, linearizable
	GetAdminStatusProcedure = "/ledgersync.Coordinator/GetAdminStatus"   // Empty to AdminStatus, linearizable
	ListMembersProcedure    = "/ledgersync.Coordinator/ListMembers"      // Empty to MemberList, linearizable
	AdministerProcedure     = "/ledgersync.Coordinator/Administer"       // AdminRequest to AdminReply
)

// RemoveLostProcedure takes a RemoveLostRequest and returns a RemoveLostReply. Every coordinator serves it, with or without a quorum.
const RemoveLostProcedure = "/ledgersync.Coordinator/RemoveLost"

// RemoveLostRequest lets a cold start proceed without an absent member. Any coordinator may lead that start, so each is sent the request.
type RemoveLostRequest struct {
	// Name is that of a store, or the name or address of a coordinator.
	Name string
	// IsUnsafe permits the removal of several members, or of the only one with a record.
	IsUnsafe bool
}

// RemoveLostReply is the outcome of a RemoveLostRequest.
type RemoveLostReply struct {
	// HasQuorum is true if nothing was done, since no cold start waits. AdminRequest.DrainStore then removes an absent store.
	HasQuorum bool
	// IsStore is true if the record lists the name as a store.
	IsStore bool
	// HasSuccessor is true if another process has taken the name. Only the former process is lost, and the member stays.
	HasSuccessor bool
}

// MemberList is the part of Status that has the members. It is durable, and is given even while the watermark is withheld.
type MemberList struct {
	Stores       []StoreStatus
	Coordinators []CoordinatorStatus
}

// AdminStatus is what a command needs to check or await a change. It is given even while the watermark is withheld.
type AdminStatus struct {
	// Status has no watermark, and nothing that derives from it but Halt, if IsWatermarkWithheld is true. It is not for display.
	Status              *Status
	IsWatermarkWithheld bool
	// Anchor is a stitched ledger, or zero.
	Anchor chain.Anchor
}

// Empty is a request or reply without fields.
type Empty struct{}

// Identity is fixed when a node is created. Data and processes of different
// identities never mix.
type Identity struct {
	FormatVersion int               `json:"format_version"`
	Engine        string            `json:"engine"`
	Passphrase    string            `json:"network_passphrase"`
	SegmentSize   chain.SegmentSize `json:"segment_ledgers"`
}

// CheckMatch returns an error that names the first field in which other differs from i.
func (i Identity) CheckMatch(other Identity) error {
	switch {
	case i.FormatVersion != other.FormatVersion:
		return fmt.Errorf("format version is %d, expected %d", other.FormatVersion, i.FormatVersion)
	case i.Passphrase != other.Passphrase:
		return fmt.Errorf("another chain: network passphrase is %q, expected %q", other.Passphrase, i.Passphrase)
	case i.Engine != other.Engine:
		return fmt.Errorf("engine is %q, expected %q", other.Engine, i.Engine)
	case i.SegmentSize != other.SegmentSize:
		return fmt.Errorf("segment size is %d ledgers, expected %d", other.SegmentSize, i.SegmentSize)
	}
	return nil
}

// Hello opens a session.
type Hello struct {
	Version       int
	FormatVersion int
	// Name is unique within a role. A new session replaces the one of the same name.
	Name string
	// Zone is the process's --zone, or empty.
	Zone string `json:",omitempty"`
	// Build is the version of the process's binary, for status.
	Build string
	// Identity is that of the data that the process holds, or nil if it holds none.
	Identity *Identity
}

// NewHello returns the hello of this process, without an identity.
func NewHello(name string) Hello {
	return Hello{Version: Version, FormatVersion: FormatVersion, Name: name, Build: buildinfo.GetInfo().String()}
}

// Settings is the cluster-wide configuration that the coordinator distributes.
type Settings struct {
	Identity Identity
	Replicas int
	Mirrors  []MirrorConfig
	// MetaSources lists the SEP-54 data lakes and Stellar RPC endpoints that supply LedgerCloseMeta.
	MetaSources []MirrorConfig
	// NetworkURLs lists the trusted Stellar RPC endpoints, if any.
	NetworkURLs []string
	// CloneSources lists the URLs that a store may read on behalf of a worker. Only stores receive it.
	CloneSources []string `json:",omitempty"`
	// TransientTimeout is how long a file may fail without a definite answer
	// before it counts as having no good copy.
	TransientTimeout time.Duration
	// ReadThrough makes stores fetch the snapshot buckets that no segment holds.
	// It is false when all workers share one host and its bucket directory.
	ReadThrough bool
	// RemoteLevel, unless it is 0, is the first level of the bucket list that a chunk leaves to the stores. It requires ReadThrough.
	RemoteLevel int
}

// Member is a store of the cluster.
type Member struct {
	Name    string
	Address string // host:port of its internal endpoint
}

// StoreInfo is a member and its present condition.
type StoreInfo struct {
	Member
	Connected bool // it has a session with the leader
	Writable  bool // connected, not draining and not out of disk space
	// HasSlowDisk is that of the store's last StoreReport.
	HasSlowDisk bool
	// Zone is the store's --zone, or empty.
	Zone string `json:",omitempty"`
	// Groups holds the replica groups of the store. See ListReplicaGroups.
	Groups []GroupMembership `json:",omitempty"`
}

// WatermarkReply is the reported watermark and the condition of the node.
type WatermarkReply struct {
	Epoch     uint64 // of the leader
	Watermark chain.Watermark
	State     NodeState
	Target    chain.Sequence
	Following bool // the node has a trusted network endpoint
	// Tip is the newest ledger of the network, or 0 without one. It exceeds Target if the engine syncs only whole checkpoints.
	Tip chain.Sequence
	// NotCurrent is why a following node may be behind the network, or empty. It holds no address.
	NotCurrent string
	// HasOnlyGap is true if the only cause of NotCurrent is stitched ledgers without a connected copy.
	HasOnlyGap bool
}

// GetHighestClosed returns the highest ledger that the node knows to be closed. Every lag is measured from it.
func (r *WatermarkReply) GetHighestClosed() chain.Sequence {
	return max(r.Watermark.Ledger, r.Target, r.Tip)
}

// ProgressSeparator divides the refusal of a leader that cannot report its watermark into the cause and the progress.
const ProgressSeparator = ". Progress: "

// AdminRequest changes a running cluster. Exactly one of its first seven fields is set.
type AdminRequest struct {
	SetMirror      *MirrorConfig // adds a mirror, or changes the caps of the one with this URL
	RemoveMirror   string        // URL
	AddStore       string        // name; makes it a member, or a member again
	DrainStore     string        // name; the store leaves the membership once its segments are copied
	CancelDrain    string        // name of a draining or drained store
	ChangeSettings *SettingsChange
	ApplySettings  *NodeSettings // replaces the sources, and each value other than zero
	// DiscardsLastCopies permits the DrainStore of a disconnected store that may hold the last copies of reported ledgers.
	DiscardsLastCopies bool
	// IsUnchecked is true if SetMirror was not probed. A URL without credentials then keeps those of a mirror in use.
	IsUnchecked bool
}

// AdminReply is the outcome of an AdminRequest.
type AdminReply struct {
	// IsRemoved is true if the store of DrainStore has left, and false while its segments are copied.
	IsRemoved bool
}

// Party is who is responsible for an error.
type Party string

// Responsible parties.
const (
	PartyMirror      Party = "mirror"
	PartyLocalDisk   Party = "local_disk"
	PartyReplay      Party = "replay"
	PartyTrust       Party = "trust_source"
	PartyCloneSource Party = "clone_source"
	PartyCluster     Party = "cluster"
)

// Problem is an error that status lists.
type Problem struct {
	Party   Party        `json:"party"`
	Source  string       `json:"source,omitempty"` // the process that reported it
	Message string       `json:"message"`
	Range   *chain.Range `json:"range,omitempty"`
	Time    time.Time    `json:"time"`
}
