package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// SegmentCheck is the result of the deep check of one replica.
type SegmentCheck struct {
	Store   string
	Range   chain.Range
	Receipt *chain.Receipt // nil if the replica is damaged
	Damage  string         // empty if the replica is intact
	// IsStitched is true for an intact replica that is marked as stitched.
	IsStitched bool
}

// CheckResult is the result of CheckSegments.
type CheckResult struct {
	Segments []SegmentCheck
	// Problems lists the stores and ranges that could not be checked. With any, Segments may omit copies.
	Problems []protocol.Problem
}

type checkSegmentsRequest struct {
	Within chain.Range
	IsDeep bool
}

type checkSegmentsReply struct{ Checks []segmentstore.Check }

type checkDerivedReply struct{ Damage string }

var (
	checkSegmentsOperation = operation[checkSegmentsRequest, checkSegmentsReply]{"CheckSegments", execution.checkSegments}
	checkDerivedOperation  = operation[protocol.Empty, checkDerivedReply]{"CheckDerivedFiles", execution.checkDerivedFiles}
)

func (e execution) checkSegments(request *checkSegmentsRequest) (*checkSegmentsReply, error) {
	if !request.IsDeep {
		return &checkSegmentsReply{e.segments.VerifyStitched(e.ctx, request.Within)}, nil
	}
	checks, err := e.segments.CheckSegments(e.ctx, request.Within)
	return &checkSegmentsReply{checks}, err
}

func (e execution) checkDerivedFiles(*protocol.Empty) (*checkDerivedReply, error) {
	var reply checkDerivedReply
	err := errors.Join(e.segments.ScrubIndex(e.ctx, io.Discard), e.reader.options.CheckCache(e.ctx, io.Discard))
	if shard := e.reader.shard.Load(); shard != nil {
		err = errors.Join(err, shard.Scrub(e.ctx, io.Discard))
	}
	if err != nil {
		reply.Damage = err.Error()
	}
	return &reply, e.ctx.Err()
}

// VerifyStitched returns the copies of stitched segments that intersect within and whose checksums are intact now.
func (r *Reader) VerifyStitched(ctx context.Context, within chain.Range) []SegmentCheck {
	return r.collectChecks(ctx, &checkSegmentsRequest{Within: within}).Segments
}

func (r *Reader) collectChecks(ctx context.Context, request *checkSegmentsRequest) (result CheckResult) {
	result.Problems = checkSegmentsOperation.broadcast(ctx, r, request, func(store string, reply *checkSegmentsReply) {
		for _, check := range reply.Checks {
			result.Segments = append(result.Segments, SegmentCheck{Store: store, Range: check.Range, Receipt: check.Receipt, Damage: check.Damage, IsStitched: check.IsStitched})
		}
	})
	return result
}

// CheckDerivedFiles rereads the index, the shard and the bucket cache of every
// store. It returns the damage, which the stores repair, and the stores that
// could not be checked.
func (r *Reader) CheckDerivedFiles(ctx context.Context) []protocol.Problem {
	var damage []protocol.Problem
	failures := checkDerivedOperation.broadcast(ctx, r, &protocol.Empty{}, func(store string, reply *checkDerivedReply) {
		if reply.Damage != "" {
			damage = append(damage, protocol.Problem{Party: protocol.PartyLocalDisk, Source: store, Message: reply.Damage, Time: time.Now()})
		}
	})
	return append(damage, failures...)
}

// broadcast executes the operation on all stores at once, without a timeout: a
// silent peer fails the pings of its connection. It returns the failures.
func (o operation[Request, Reply]) broadcast(ctx context.Context, r *Reader, request *Request, visit func(store string, reply *Reply)) (problems []protocol.Problem) {
	addProblem := func(store string, err error) {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyCluster, Source: store, Message: fmt.Sprintf("store %s could not be checked: %v", store, err), Time: time.Now(),
		})
	}
	local, err := r.getLocal()
	if err != nil {
		addProblem(r.options.Name, err)
		return problems
	}
	peers := *r.peers.Load()
	outcomes := make([]outcome[Reply], 1+len(peers))
	var group sync.WaitGroup
	for i, target := range peers {
		group.Go(func() { outcomes[1+i] = o.callPeer(ctx, r, local, target, request) })
	}
	outcomes[0] = o.callLocal(ctx, r, local, request)
	group.Wait()
	for _, result := range outcomes {
		store := r.options.Name
		if result.peer != nil {
			store = result.peer.Name
		}
		if result.err != nil {
			addProblem(store, result.err)
		} else {
			visit(store, result.reply)
		}
	}
	return problems
}
