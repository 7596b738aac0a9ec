// Package timers holds the durations that several parts of the leader share. Those that concern the cluster derive from its
// heartbeat and its failure timeout. Those that concern a source derive from httpclient.StallTimeout or transient_timeout.
package timers

import (
	"ledgersync/internal/consensus"
	"ledgersync/internal/wire/protocol"
)

const (
	// TickInterval is the longest time between two steps.
	TickInterval = protocol.HeartbeatInterval / 5
	// ReplyTimeout is how long a store or the local disk may take for a small request. A store is then asked again.
	ReplyTimeout = 4 * protocol.HeartbeatInterval
	// FailoverDelay outlasts the detection of a failure and an election.
	FailoverDelay = 2 * (consensus.FailureTimeout + protocol.HeartbeatInterval)
	// AbsenceDelay is how long a process is absent before that is an error. It outlasts a restart.
	AbsenceDelay = 4 * consensus.FailureTimeout
	// A leader starts to work once half of the stores are connected and the others have had StoreGrace
	// to follow. Neither decides a watermark. After AbsenceDelay it works with any number.
	StoreGrace = protocol.HeartbeatInterval + TickInterval
	// PeerSilenceTimeout ends the session of a paused or cut-off worker or store.
	PeerSilenceTimeout = 4 * ReplyTimeout
	// RateWindow is the shortest time over which a rate is measured.
	RateWindow = 12 * protocol.HeartbeatInterval
)
