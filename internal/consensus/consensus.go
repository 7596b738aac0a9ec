// Package consensus replicates a node's protocol.Record among its stores and coordinators, with go.etcd.io/raft.
//
// A process cannot tell that its disk is old, so it never reads a vote, a term or a log from one. Each process start
// takes a new raft ID and joins as a learner. A restart is thus the crash of one raft node and the arrival of another.
// Each log entry is a whole State, which a voter writes to its disk before it acknowledges the entry.
//
// If a majority of the voters has restarted, the raft group is gone. A cold start then forms the next generation from
// the newest State on the disks. That is the only protocol written here, and cold_start.go explains it.
//
// durability.go keeps the coordinators from being the only holders of a change, and recovery.go guards against old disks.
//
// Timeouts select voters and leaders, and trigger a cold start. None of them decides a watermark.
//
// The type machine makes every decision and does no I/O. Member connects it to the network, the disk and the clock.
package consensus

import (
	"log/slog"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Every timer of this package derives from the heartbeat.
const (
	heartbeatTicks = 5
	electionTicks  = 5 * heartbeatTicks
	tickInterval   = protocol.HeartbeatInterval / heartbeatTicks

	// FailureTimeout is the silence after which a member counts as failed. It is electionTicks ticks,
	// and grows with the round trip to that member.
	FailureTimeout = protocol.FailureTimeout
	// maxFailureTimeout limits that growth.
	maxFailureTimeout = 8 * FailureTimeout
	// absenceTimeout is how long the group keeps an absent coordinator, or replaced store, among the members that a cold start must hear.
	// It outlasts an orderly shutdown, after which every coordinator's disk is still a copy of the watermark.
	absenceTimeout = 24 * FailureTimeout
)

// Role is the kind of a member.
type Role string

// Roles of members. Workers are not members.
const (
	RoleStore       Role = "store"
	RoleCoordinator Role = "coordinator"
)

// Options configures one member.
type Options struct {
	// NodeID is the node_id of the configuration. Processes with another one exchange no messages with this one.
	NodeID string
	Role   Role
	// Name is unique within Role.
	Name string
	// Zone is the --zone of this process, or empty.
	Zone string
	// Address is the host:port of the endpoint that serves Member.RegisterHandler.
	Address string
	// Coordinators holds the configured addresses of the coordinators.
	Coordinators []string
	// StoreNames holds the configured stores. Only a coordinator uses it.
	StoreNames []string
	// State is what Save last wrote to this process's directory, however old. It is zero on an empty disk.
	State State
	// Continuity is that of State.
	Continuity Continuity
	// Committed is a watermark that an earlier process with this directory has seen committed. It may exceed that of State.
	Committed chain.Sequence
	// IsSupervised states that no earlier process of any member still runs, whatever its address was. Only a coordinator uses it.
	IsSupervised bool
	// Save returns nil once its argument is durable. It is never called concurrently, and is called again after an error.
	Save        func(State) error
	Credentials *transport.Credentials
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}
