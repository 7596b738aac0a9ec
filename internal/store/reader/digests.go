package reader

import (
	"context"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// readDigestsRequest asks for the checkpoint digests that continue the caller's: it has Count, of which Last is the last.
type readDigestsRequest struct {
	Count int
	Last  chain.Hash
}

type readDigestsReply struct{ Digests []chain.Hash }

var readDigestsOperation = operation[readDigestsRequest, readDigestsReply]{"ReadDigests", execution.readDigests}

func (e execution) readDigests(request *readDigestsRequest) (*readDigestsReply, error) {
	digests, start := e.reader.options.Digests.ListDigests(), request.Count
	end := min(len(digests), e.reader.countReportedCheckpoints(), start+protocol.MaxBatchItems)
	if start < 0 || start >= end || start > 0 && digests[start-1] != request.Last {
		return &readDigestsReply{}, nil
	}
	return &readDigestsReply{digests[start:end]}, nil
}

// countReportedCheckpoints returns the number of digests that no later leader changes.
func (r *Reader) countReportedCheckpoints() int {
	return (int(r.GetReportedLedger()) + 1) / chain.CheckpointLedgers
}

// FetchDigests copies the missing digests of reported checkpoints from the other
// stores. It needs no leader, so a store whose file was damaged serves while the coordinators are down.
func (r *Reader) FetchDigests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	log := r.options.Digests
	for count := -1; count < log.GetCount() && log.GetCount() < r.countReportedCheckpoints(); {
		count = log.GetCount()
		last, _ := log.GetDigest(count - 1)
		readDigestsOperation.broadcast(ctx, r, &readDigestsRequest{count, last}, func(_ string, reply *readDigestsReply) { log.AppendAfter(last, reply.Digests) })
	}
}
