package coordinator

import (
	"ledgersync/internal/consensus"
	"ledgersync/internal/wire/protocol"
)

// The timers that several parts of the leader share. Those that concern the cluster derive from its heartbeat and
// its failure timeout, and those that concern a source from httpclient.StallTimeout or transient_timeout.
const (
	// tickInterval is the longest time between two steps.
	tickInterval = protocol.HeartbeatInterval / 5
	// replyTimeout is how long a store or the local disk may take for a small request. A store is then asked again.
	replyTimeout = 4 * protocol.HeartbeatInterval
	// failoverDelay outlasts the detection of a failure and an election.
	failoverDelay = 2 * (consensus.FailureTimeout + protocol.HeartbeatInterval)
	// absenceDelay is how long a process is absent before that is an error. It outlasts a restart.
	absenceDelay = 4 * consensus.FailureTimeout
)
