package reader

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/transport"
)

// This file carries the operations between stores. Those with small replies share one pipeline for each peer.

const pipelinePath = "/ledgersync.Store/Pipeline"

// isPipelined reports whether the reply to request is small, and takes less than readTimeout.
// The others are HTTP/2 requests, so that a large reply does not delay the small ones behind it.
func isPipelined(request any) bool {
	switch request := request.(type) {
	case *findHashRequest, *findBucketRequest, *findTimeRequest, *searchRequest, *newestRequest, *holdersRequest, *heldAssetsRequest,
		*membersRequest, *readBalancesRequest, *readEntriesRequest, *readExcerptRequest:
		return true
	case *readLedgersRequest:
		return request.Range.Count() == 1
	}
	return false
}

// isBulk reports whether request is a part of a bucket or of an index. A worker's start needs dozens of buckets at once, so
// these have their own connections, hedge delay and share of the memory, and no other read queues behind them.
func isBulk(request any) bool {
	switch request := request.(type) {
	case *readFileRequest:
		return request.File.Category == archive.CategoryBucket
	case *index.PageRequest:
		return true
	}
	return false
}

// callChannel is the HTTP/2 connections of one class of calls.
type callChannel struct {
	client  *http.Client
	latency latencyEstimate
}

func newCallChannel(credentials *transport.Credentials) *callChannel {
	client := transport.NewCallClient(credentials)
	client.Transport.(*http.Transport).MaxConnsPerHost = maxPeerConnections
	return &callChannel{client: client}
}

// selectChannel returns the channel for request as an HTTP/2 request.
func (r *Reader) selectChannel(request any) *callChannel {
	if isBulk(request) {
		return r.bulkCalls
	}
	return r.largeCalls
}

type peerRequest struct {
	_                struct{} `cbor:",toarray"`
	Operation        string
	IdentityHash     uint64
	NodeID           string
	StoreName        string                  // of the store that the caller expects at this address
	CoverageVersions [index.PartCount]uint64 // of the parts that the caller has cached
	Request          cbor.RawMessage         // encoded once for all peers
}

type peerReply[Reply any] struct {
	_     struct{} `cbor:",toarray"`
	Error string   // set only in a pipeline
	// Changes is nil if the caller has the coverage of the index snapshot that gave the reply.
	Changes *coverageChanges
	Reply   *Reply // nil if the store does not hold the segment
}

type coverageChanges struct {
	Versions [index.PartCount]uint64
	Parts    [index.PartCount][]byte // a part is empty if the caller has its version
}

type pipelineHandler func(context.Context, *peerRequest) (any, error)

func (o operation[Request, Reply]) getProcedure() string { return "/ledgersync.Store/" + o.name }

func (o operation[Request, Reply]) register(mux *http.ServeMux, r *Reader) {
	serve := func(ctx context.Context, envelope *peerRequest) (*peerReply[Reply], error) {
		return o.servePeer(ctx, r, envelope)
	}
	transport.HandleCall(mux, o.getProcedure(), serve)
	r.pipelineHandlers[o.name] = func(ctx context.Context, envelope *peerRequest) (any, error) {
		return serve(ctx, envelope)
	}
}

func (r *Reader) servePipeline(ctx context.Context, request []byte) (encoded []byte) {
	var envelope peerRequest
	var reply any
	err := transport.Codec{}.Unmarshal(request, &envelope)
	if handler := r.pipelineHandlers[envelope.Operation]; err == nil && handler == nil {
		err = fmt.Errorf("operation %q is unknown", envelope.Operation)
	} else if err == nil {
		reply, err = handler(ctx, &envelope)
	}
	if err == nil {
		encoded, err = transport.Codec{}.Marshal(reply)
	}
	if err != nil {
		encoded, _ = transport.Codec{}.Marshal(&peerReply[struct{}]{Error: err.Error()}) // cannot fail for this type
	}
	return encoded
}

func (o operation[Request, Reply]) servePeer(ctx context.Context, r *Reader, envelope *peerRequest) (*peerReply[Reply], error) {
	local, err := r.getLocal()
	if err != nil {
		return nil, err
	}
	if envelope.IdentityHash != local.identityHash || envelope.NodeID != r.getNodeID() {
		return nil, fmt.Errorf("store %s holds data of another node, chain, engine or format", r.options.Name)
	}
	if envelope.StoreName != r.options.Name {
		return nil, fmt.Errorf("its address now belongs to store %s", r.options.Name)
	}
	request := new(Request)
	if err := (transport.Codec{}).Unmarshal(envelope.Request, request); err != nil {
		return nil, err
	}
	defer r.options.TakeCredit()()
	startTime := time.Now()
	endRead := func() {}
	if file, isFile := any(request).(*readFileRequest); !isFile || local.mayHold(file.Checkpoint) { // A miss waits for no memory.
		endRead, err = r.reservePeerMemory(ctx, local, request)
	}
	r.logSlowStep("peer_memory", o.name, "", startTime, err)
	if err != nil {
		return nil, err
	}
	defer endRead()
	result := o.callLocal(ctx, r, local, request)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if result.err != nil && !errors.Is(result.err, segmentstore.ErrNotHeld) {
		return nil, result.err
	}
	reply := new(peerReply[Reply])
	if result.err == nil {
		reply.Reply = result.reply
	}
	if versions := result.coverage.getVersions(); versions != envelope.CoverageVersions {
		reply.Changes = &coverageChanges{Versions: versions}
		for i, part := range result.coverage {
			if envelope.CoverageVersions[i] != part.version {
				reply.Changes.Parts[i] = part.encoded
			}
		}
	}
	return reply, nil
}

// peerCalls is the calls of one attempt. Only one goroutine uses it.
type peerCalls[Reply any] struct {
	reader   *Reader
	local    *localStore
	envelope peerRequest
	// procedure is empty for a pipelined operation. Otherwise ctx ends its HTTP/2 requests, which use client.
	procedure string
	client    *http.Client
	ctx       context.Context
	cancel    context.CancelFunc
	latency   *latencyEstimate // of calls of this size

	deadline time.Time
	timer    *time.Timer // ends a receive
	arrivals chan arrival[Reply]
	pending  []*peer
	// overdue is the peers that were pending when others were last asked in their place.
	overdue []*peer
}

// arrival is the reply of a peer, which may still be encoded, or an error.
type arrival[Reply any] struct {
	peer      *peer
	covered   *storeCoverage // whose versions the request had
	startTime time.Time
	encoded   []byte
	reply     *peerReply[Reply]
	err       error
}

// prepareCalls allows one pending call to each of peerCount peers. The caller must call finish.
func (o operation[Request, Reply]) prepareCalls(r *Reader, local *localStore, deadline time.Time, peerCount int, request *Request,
) *peerCalls[Reply] {
	calls := &peerCalls[Reply]{
		reader: r, local: local, envelope: o.newEnvelope(r, local, request),
		deadline: deadline, timer: time.NewTimer(time.Until(deadline)),
		arrivals: make(chan arrival[Reply], peerCount), latency: &r.smallCallLatency,
	}
	r.hasCalledPeers.Store(true)
	if !isPipelined(request) {
		channel := r.selectChannel(request)
		calls.client, calls.latency = channel.client, &channel.latency
		calls.procedure = o.getProcedure()
		calls.ctx, calls.cancel = context.WithCancel(context.Background())
	}
	return calls
}

func (o operation[Request, Reply]) newEnvelope(r *Reader, local *localStore, request *Request) peerRequest {
	encoded, _ := transport.Codec{}.Marshal(request) // Requests have only encodable fields.
	return peerRequest{Operation: o.name, IdentityHash: local.identityHash, NodeID: r.getNodeID(), Request: encoded}
}

// addressTo returns envelope for target, and the coverage whose versions it has.
func (p *peer) addressTo(envelope peerRequest) (*peerRequest, *storeCoverage) {
	covered := p.coverage.Load()
	if envelope.StoreName = p.Name; covered != nil {
		envelope.CoverageVersions = covered.getVersions()
	}
	return &envelope, covered
}

func requestReply[Reply any](ctx context.Context, r *Reader, client *http.Client, target *peer, procedure string, template peerRequest,
) arrival[Reply] {
	envelope, covered := target.addressTo(template)
	startTime := time.Now()
	reply, err := transport.Call[peerRequest, peerReply[Reply]](ctx, client, target.Address, procedure, envelope)
	r.logSlowStep("call", envelope.Operation, target.Name, startTime, err)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		target.markFailed()
	}
	return arrival[Reply]{peer: target, covered: covered, startTime: startTime, reply: reply, err: err}
}

// callPeer makes one attempt, as an HTTP/2 request.
func (o operation[Request, Reply]) callPeer(ctx context.Context, r *Reader, local *localStore, target *peer, request *Request,
) outcome[Reply] {
	result := requestReply[Reply](ctx, r, r.selectChannel(request).client, target, o.getProcedure(), o.newEnvelope(r, local, request))
	return result.getOutcome(local)
}

func (c *peerCalls[Reply]) start(targets []*peer) {
	c.pending = append(c.pending, targets...)
	startTime := time.Now()
	for _, target := range targets {
		if c.procedure != "" {
			go func() {
				c.arrivals <- requestReply[Reply](c.ctx, c.reader, c.client, target, c.procedure, c.envelope)
				c.reader.options.ObserveWait(WaitLargeCall, time.Since(startTime))
			}()
			continue
		}
		envelope, covered := target.addressTo(c.envelope)
		encoded, _ := transport.Codec{}.Marshal(envelope) // cannot fail for this type
		target.pipeline.Send(encoded, func(reply []byte, err error) {
			if err != nil {
				target.markFailed()
			}
			// This also runs for a reply that another peer has overtaken, which nothing receives.
			target.latency.addSample(startTime)
			c.reader.logSlowStep("call", c.envelope.Operation, target.Name, startTime, err)
			c.reader.options.ObserveWait(WaitSmallCall, time.Since(startTime))
			c.arrivals <- arrival[Reply]{peer: target, covered: covered, startTime: startTime, encoded: reply, err: err}
		})
	}
}

func (c *peerCalls[Reply]) isPending(target *peer) bool { return slices.Contains(c.pending, target) }

// repeatCalls calls each of peers that has no pending call.
func (c *peerCalls[Reply]) repeatCalls(peers []*peer) {
	c.start(slices.DeleteFunc(slices.Clone(peers), c.isPending))
}

// receive returns the outcome of one pending call. It returns false at endTime, at the deadline, or if ctx ends.
func (c *peerCalls[Reply]) receive(ctx context.Context, endTime time.Time) (_ outcome[Reply], isReceived bool) {
	c.timer.Reset(min(time.Until(endTime), time.Until(c.deadline)))
	select {
	case result := <-c.arrivals:
		if result.err == nil {
			c.latency.addSample(time.Since(result.startTime))
		}
		c.pending = slices.DeleteFunc(c.pending, func(p *peer) bool { return p == result.peer })
		return result.getOutcome(c.local), true
	case <-c.timer.C:
	case <-ctx.Done():
	}
	return outcome[Reply]{}, false
}

// abandonCall returns the outcome of a pending call that is no longer awaited. Only a call that has had its
// time counts as a failure: a peer that reads skip after a failure must become healthy again.
func (c *peerCalls[Reply]) abandonCall(target *peer) outcome[Reply] {
	if !time.Now().Before(c.deadline) || target.pipeline.IsSilent() {
		target.markFailed()
	}
	return outcome[Reply]{peer: target, err: fmt.Errorf("store %s: %w", target.Name, context.DeadlineExceeded)}
}

// getOutcome returns an error, or both a reply and a coverage.
func (a *arrival[Reply]) getOutcome(local *localStore) outcome[Reply] {
	if a.err == nil && a.reply == nil {
		a.reply = new(peerReply[Reply])
		if a.err = (transport.Codec{}).Unmarshal(a.encoded, a.reply); a.reply.Error != "" {
			a.err = errors.New(a.reply.Error)
			a.peer.markFailed()
		}
	}
	if a.err == nil && a.reply.Changes != nil {
		if a.covered, a.err = a.covered.update(a.reply.Changes.Versions, a.reply.Changes.Parts, local.segmentSize); a.err == nil {
			a.peer.coverage.Store(a.covered)
		}
	}
	if a.err == nil && (a.reply.Reply == nil || a.covered == nil) {
		a.err = segmentstore.ErrNotHeld
	}
	if a.err != nil {
		return outcome[Reply]{peer: a.peer, err: fmt.Errorf("store %s: %w", a.peer.Name, a.err)}
	}
	return outcome[Reply]{peer: a.peer, reply: a.reply.Reply, coverage: a.covered}
}

func (c *peerCalls[Reply]) finish() {
	c.timer.Stop()
	switch {
	case c.cancel == nil:
	case len(c.pending) == 0:
		c.cancel()
	default:
		time.AfterFunc(stragglerTimeout, c.cancel)
	}
}

func (p *peer) markFailed() { p.failedAt.Store(new(time.Now())) }
