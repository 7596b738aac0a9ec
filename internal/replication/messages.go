// Package replication copies what is too large for the record from the leading coordinator to the other members: the
// anchors to the coordinators, and the receipts and the summary also to a few stores. None of it needs consensus. Receipts are
// sent only once the record has settled their ledgers, and the rest can be derived again or is only informative.
//
// Each member runs a [Replica], which holds one session with the leader. The leader has a [Source], with a [Peer] for each session.
// A new leader starts from its own replica, and fetches what that lacks from the others.
package replication

import (
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// SessionProcedure is a stream of Report and Command.
const SessionProcedure = "/ledgersync.Coordinator/RunReplicationSession"

// Report is a message from a member to the leader. One without a Hello or a Sequence is a heartbeat,
// and the others state all that the member holds.
type Report struct {
	Hello *Hello // in the first message of a session
	// Sequence is that of the Command that it answers.
	Sequence uint64
	Receipts ListReport[*chain.Receipt]
	Anchors  ListReport[AnchorBatch]

	// Failure is the error of the last command, or empty.
	Failure string

	SummaryVersion Version
	// Summary answers Command.FetchesSummary.
	Summary *Summary
}

// Hello opens a session.
type Hello struct {
	protocol.Hello
	InstanceID, Address string
	IsCoordinator       bool
}

// Command is a message from the leader to a member. The leader sends the next one with a Sequence once the last is reported as applied.
type Command struct {
	// Sequence is 0 in a heartbeat, which may also lack the Epoch.
	Sequence uint64
	Epoch    uint64
	Receipts ListCommand[*chain.Receipt]
	Anchors  ListCommand[AnchorBatch]

	Summary        *Summary
	FetchesSummary bool
}

// Position identifies a prefix of a list.
type Position struct {
	Count    int
	Checksum uint64
}

// Batch is the items of a list that follow Start.
type Batch[Item any] struct {
	Start Position
	Items []Item
}

// ListReport describes one list of a member.
type ListReport[Item any] struct {
	End Position
	// Fetched answers ListCommand.FetchFrom.
	Fetched *Batch[Item]
}

// ListCommand changes or reads one list of a member.
type ListCommand[Item any] struct {
	// Write replaces the items after its start.
	Write *Batch[Item]
	// FetchFrom is the index of the first item to return.
	FetchFrom *int
}

// AnchorBatch is anchors that were proven together.
type AnchorBatch struct {
	// Revision is that of protocol.AnchorScope. A batch of another than the record's is revoked.
	Revision uint64
	Anchors  []chain.Anchor
}

// Version orders summaries.
type Version struct{ Epoch, Sequence uint64 }

// IsNewerThan reports whether v was written after other.
func (v Version) IsNewerThan(other Version) bool {
	if v.Epoch != other.Epoch {
		return v.Epoch > other.Epoch
	}
	return v.Sequence > other.Sequence
}

// Summary is the part of status and of the audit report that outlasts a leadership. It is replaced, never modified.
type Summary struct {
	// Version is zero only if there is no summary.
	Version  Version
	Counters Counters
	LastHalt Halt
	// TipAdvance is zero in a summary of a node without a network.
	TipAdvance TipAdvance `cbor:",omitzero"`
	// CaughtUpLedger is the last watermark that was at the tip, since CaughtUpTime.
	CaughtUpLedger chain.Sequence
	CaughtUpTime   time.Time
	// CommittedFraction is protocol.Progress.Fraction.
	CommittedFraction float64
	// Problems holds the recent errors, oldest first.
	Problems []Problem
	// CoordinatorNames holds the last name of each coordinator, by address.
	CoordinatorNames map[string]string
	// Zones holds the last zone of each member that has had one, by its role and name, as in "store s1".
	Zones map[string]string `cbor:",omitempty"`
}

// Counters is the audit counters of all leaderships.
type Counters struct {
	Since                                      time.Time
	Leases, Splits, LeasesLost, SegmentsRedone int
	// LostLeases holds the latest of LeasesLost, oldest first.
	LostLeases []protocol.LostLease
	Mirrors    []protocol.MirrorStats
	// LastStats, by process name and mirror URL, lets a later leader subtract what a running process has reported before.
	LastStats map[[2]string]protocol.MirrorStats
}

// Halt is the lowest halt, or zero. A coordinator without a quorum runs no lease that could find it.
type Halt struct {
	Message  string
	Boundary chain.Sequence
}

// Problem is an error that a leader has logged.
type Problem struct {
	protocol.Problem
	// EndTime is zero while the cause remains.
	EndTime time.Time
	// IsLasting is true if the cause does not end by itself.
	IsLasting bool
}

// TipAdvance is the highest tip of the network that a leader has seen, and when the node first saw it.
type TipAdvance struct {
	Ledger chain.Sequence
	Time   time.Time
}
