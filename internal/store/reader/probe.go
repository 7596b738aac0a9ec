package reader

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
)

// unreachableDelay exceeds the time in which the leader notices a store that has stopped.
const unreachableDelay = 4 * protocol.FailureTimeout

var probeOperation = operation[protocol.Empty, protocol.Empty]{"Probe", func(_ execution, request *protocol.Empty) (*protocol.Empty, error) { return request, nil }}

// probeResult is the outcome of the last probe of a peer.
type probeResult struct {
	startTime time.Time
	// failingSince is zero if the peer has answered, and otherwise when its probes began to fail.
	failingSince time.Time
}

func (p *probeResult) isReached() bool { return p != nil && p.failingSince.IsZero() }

// ProbePeers calls each connected peer, unless it has answered a probe and has not failed since.
// While the store serves reads, it also calls one peer that those may avoid for its latency.
func (r *Reader) ProbePeers(ctx context.Context) {
	local, err := r.getLocal()
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var group sync.WaitGroup
	var avoided *peer
	if r.hasCalledPeers.Swap(false) {
		avoided = findSlowestUnmeasured(*r.peers.Load())
	}
	for _, target := range *r.peers.Load() {
		previous, failedAt := target.probe.Load(), target.failedAt.Load()
		mayBeUnreachable := !previous.isReached() || failedAt != nil && failedAt.After(previous.startTime)
		if !target.isConnected.Load() {
			target.probe.Store(nil)
		} else if mayBeUnreachable || target == avoided {
			group.Go(func() {
				result := &probeResult{startTime: time.Now()}
				if probeOperation.callPeer(ctx, r, local, target, &protocol.Empty{}).err != nil {
					if result.failingSince = result.startTime; previous != nil && !previous.isReached() {
						result.failingSince = previous.failingSince
					}
				} else if previous.isReached() { // The first probe includes a handshake.
					target.latency.addSample(result.startTime)
				}
				target.probe.Store(result)
			})
		}
	}
	group.Wait()
}

// DescribePeers returns the results of ProbePeers, with a problem for each connected peer that keeps failing.
func (r *Reader) DescribePeers() (report *protocol.PeerReport, problems []protocol.Problem) {
	report = new(protocol.PeerReport)
	for _, target := range *r.peers.Load() {
		if result := target.probe.Load(); result.isReached() {
			report.Reached = append(report.Reached, target.Member)
		} else if result != nil && target.isConnected.Load() && result.startTime.Sub(result.failingSince) > unreachableDelay {
			problems = append(problems, protocol.Problem{
				Party: protocol.PartyCluster, Source: r.options.Name, Time: result.failingSince,
				Message: fmt.Sprintf("store %s cannot reach store %s at %s, so it cannot serve that store's segments; check its --advertise and the firewalls", r.options.Name, target.Name, target.Address),
			})
		}
	}
	return report, problems
}
