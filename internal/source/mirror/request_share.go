package mirror

import (
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

// The functions in this file require Pool.mutex.

// isWithinShare reports whether this process's part of max_cluster_concurrency allows m another request.
func (m *mirror) isWithinShare() bool { return !m.hasRequestCap || m.inFlight < m.requestShare }

// getRequestUse returns protocol.MirrorStats.RequestUse.
func (p *Pool) getRequestUse(m *mirror, now time.Time) protocol.RequestUse {
	if !m.hasRequestCap {
		return protocol.RequestUse{}
	}
	use := protocol.RequestUse{Share: m.requestShare, InFlight: m.inFlight, Demand: m.inFlight}
	for _, f := range p.queue {
		if _, isEligible := f.rankMirror(m, now); isEligible && use.Demand < int(m.window) {
			use.Demand++
		}
	}
	return use
}

// waitsForShare reports whether f has no transfer because other processes have all requests of a mirror that it would ask.
func (f *fetch) waitsForShare(now time.Time) bool {
	hasNoShare := func(m *mirror) bool { return m.hasRequestCap && m.requestShare == 0 }
	isPossible := len(f.running) == 0 && slices.ContainsFunc(f.pool.mirrors, hasNoShare)
	return isPossible && slices.ContainsFunc(f.listCandidates(nil, now), hasNoShare)
}
