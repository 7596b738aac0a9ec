package reader

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// readDigestsRequest asks for up to Limit checkpoint digests from the index Start on. They
// must continue the caller's: it has Count, of which Last is the last.
type readDigestsRequest struct {
	Start, Limit, Count int
	Last                chain.Hash
}

type readDigestsReply struct{ Digests protocol.DigestList }

var readDigestsOperation = operation[readDigestsRequest, readDigestsReply]{"ReadDigests", execution.readDigests}

func (e execution) readDigests(request *readDigestsRequest) (*readDigestsReply, error) {
	digests, start := e.reader.options.Digests.ListDigests(), request.Start
	end := min(len(digests), e.reader.countReportedCheckpoints(), start+min(request.Limit, protocol.MaxBatchItems))
	if request.Count < 0 || request.Count > start || start >= end || request.Count > 0 && digests[request.Count-1] != request.Last {
		return &readDigestsReply{}, nil
	}
	return &readDigestsReply{digests[start:end]}, nil
}

// countReportedCheckpoints returns the number of digests that no later leader changes.
func (r *Reader) countReportedCheckpoints() int {
	return (int(r.GetReportedLedger()) + 1) / chain.CheckpointLedgers
}

// listDigestSources returns the healthy peers and then the others, each in random order, so that the stores spread their requests.
func (r *Reader) listDigestSources() []*peer {
	var healthy, others []*peer
	peers := *r.peers.Load()
	for _, index := range rand.Perm(len(peers)) {
		if peers[index].isHealthy() {
			healthy = append(healthy, peers[index])
		} else {
			others = append(others, peers[index])
		}
	}
	return slices.Concat(healthy, others)
}

// requestDigests returns nothing if source lacks the digests or fails.
func (r *Reader) requestDigests(ctx context.Context, source *peer, request *readDigestsRequest) []chain.Hash {
	local, err := r.getLocal()
	if err != nil || ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	if result := readDigestsOperation.callPeer(ctx, r, local, source, request); result.err == nil {
		return result.reply.Digests
	}
	return nil
}

// FetchDigests copies the missing digests of reported checkpoints from the other stores, from one at a time. The leader sends
// a long backlog to only a few stores. It needs no leader, so a store whose file was damaged serves while the coordinators are down.
func (r *Reader) FetchDigests(ctx context.Context) {
	log := r.options.Digests
	if log.GetCount() >= r.countReportedCheckpoints() {
		return
	}
	for sources := r.listDigestSources(); len(sources) > 0 && log.GetCount() < r.countReportedCheckpoints(); {
		count := log.GetCount()
		last, _ := log.GetDigest(count - 1)
		request := &readDigestsRequest{Start: count, Limit: protocol.MaxBatchItems, Count: count, Last: last}
		if digests := r.requestDigests(ctx, sources[0], request); len(digests) > 0 {
			log.AppendAfter(last, digests)
		} else {
			sources = sources[1:]
		}
	}
}

// readCheckpointDigest returns the content digest of a checkpoint. It asks the peers while FetchDigests has not reached it.
func (r *Reader) readCheckpointDigest(ctx context.Context, checkpointIndex int) (chain.Hash, error) {
	log := r.options.Digests
	if digest, isKnown := log.GetDigest(checkpointIndex); isKnown {
		return digest, nil
	}
	defer r.logSlowStep("digest", "", "", time.Now(), nil)
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	for _, source := range r.listDigestSources() {
		count := log.GetCount()
		if count > checkpointIndex {
			break
		}
		last, _ := log.GetDigest(count - 1)
		request := &readDigestsRequest{Start: checkpointIndex, Limit: 1, Count: count, Last: last}
		if digests := r.requestDigests(ctx, source, request); len(digests) > 0 {
			return digests[0], nil
		}
	}
	return log.WaitForDigest(ctx, checkpointIndex)
}
