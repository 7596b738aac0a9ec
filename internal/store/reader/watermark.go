package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/wire/protocol"
)

// Group is the part of consensus.Member that a Reader uses.
type Group interface {
	// Read returns the committed record, linearizably.
	Read(ctx context.Context) (*protocol.Record, error)
	// GetLinkDelay returns how much longer a Read may take because of slow links between the members.
	GetLinkDelay() time.Duration
}

// leaderCondition is what the leading coordinator has last said about the node. Its age is unknown.
type leaderCondition struct {
	protocol.WatermarkReply
	// endTime is when its session ended, or zero while that lasts.
	endTime time.Time
}

// restoreState lets the store serve stitched data before it has a quorum.
func (r *Reader) restoreState() {
	stored := r.options.State.GetSnapshot()
	r.record.Store(&stored.Consensus.Record)
	r.RaiseReportedLedger(stored.Committed)
	r.updatePeers()
}

// ApplyRecord supplies each committed record, in order. It does no I/O.
func (r *Reader) ApplyRecord(record *protocol.Record) {
	r.record.Store(record)
	r.RaiseReportedLedger(record.Watermark.Ledger)
	r.updatePeers()
}

// ListMembers returns the stores of the latest record that have an address, including this one. They may be outdated.
func (r *Reader) ListMembers() (members []protocol.Member) {
	for _, store := range r.record.Load().Stores {
		if store.State != protocol.MemberRemoved && store.Address != "" {
			members = append(members, store.Member)
		}
	}
	return members
}

// ListLikelyHolders returns ListMembers for an aligned range: one store of each replica group, in the order in which workers
// try the groups, and then the others.
func (r *Reader) ListLikelyHolders(index int) (ranked []protocol.Member) {
	if stores := r.leaderStores.Load(); stores != nil {
		for _, group := range protocol.RankGroups(*stores, uint64(index)) {
			ranked = append(ranked, group[0])
		}
	}
	members := r.ListMembers()
	getRank := func(member protocol.Member) uint { return uint(slices.Index(ranked, member)) } // An absent one is last.
	slices.SortStableFunc(members, func(a, b protocol.Member) int { return cmp.Compare(getRank(a), getRank(b)) })
	return members
}

// GetInstanceID returns the settled one of the latest record, or "".
func (r *Reader) GetInstanceID() string { return r.record.Load().GetSettledInstanceID() }

// getNodeID distinguishes nodes, whose stores refuse each other's requests.
func (r *Reader) getNodeID() string { return r.options.NodeID + "/" + r.GetInstanceID() }

// SetLeaderStores supplies the leader's view of the stores, which holds until EndSession.
func (r *Reader) SetLeaderStores(stores []protocol.StoreInfo) {
	r.leaderStores.Store(&stores)
	r.updatePeers()
}

// SetCondition supplies protocol.StoreState.Condition.
func (r *Reader) SetCondition(condition protocol.WatermarkReply) {
	r.condition.Store(&leaderCondition{WatermarkReply: condition})
}

// EndSession records that the store has no session with a leader. It must not be concurrent with SetCondition.
func (r *Reader) EndSession() {
	if condition := r.condition.Load(); condition != nil && condition.endTime.IsZero() {
		r.condition.Store(&leaderCondition{WatermarkReply: condition.WatermarkReply, endTime: time.Now()})
	}
	r.leaderStores.Store(nil)
	r.updatePeers()
}

// updatePeers uses the leader's view, which knows the connected stores, or else the record.
func (r *Reader) updatePeers() {
	r.peerMutex.Lock()
	defer r.peerMutex.Unlock()
	r.shardOwners.Store(new(listShardOwners(r.record.Load())))
	if stores := r.leaderStores.Load(); stores != nil {
		r.SetStores(*stores)
		return
	}
	var stores []protocol.StoreInfo
	for _, member := range r.ListMembers() {
		stores = append(stores, protocol.StoreInfo{Member: member, Connected: true})
	}
	r.SetStores(stores)
}

// GetWatermark sets only the watermark of the reply. It is linearizable, and needs no coordinator.
// FindHistoryEnd says whether history ends there.
func (r *Reader) GetWatermark(ctx context.Context) (protocol.WatermarkReply, error) {
	record, err := r.readRecord(ctx)
	if err != nil {
		return protocol.WatermarkReply{}, err
	}
	return protocol.WatermarkReply{Watermark: record.Watermark}, nil
}

// readRecord returns the committed record, linearizably.
func (r *Reader) readRecord(ctx context.Context) (*protocol.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout+r.options.Group.GetLinkDelay())
	defer cancel()
	resume, startTime := admission.Suspend(ctx), time.Now()
	record, err := r.options.Group.Read(ctx)
	r.options.ObserveWait(WaitQuorum, time.Since(startTime))
	r.logSlowStep("quorum", "", "", startTime, err)
	resume()
	if err != nil {
		return nil, fmt.Errorf("%w: no quorum confirmed the watermark: %w", ErrUnavailable, err)
	}
	r.acceptWatermark(record.Watermark.Ledger)
	return record, nil
}

// isSyncing reports whether the leader has last said that the node lacks history.
func (r *Reader) isSyncing() bool {
	condition := r.condition.Load()
	return condition != nil && condition.State == protocol.StateSyncing
}

// prefetchWatermark starts a GetWatermark that ends with ctx, and returns the function that waits for it.
func (r *Reader) prefetchWatermark(ctx context.Context) func(context.Context) (protocol.WatermarkReply, error) {
	var reply protocol.WatermarkReply
	var err error
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		reply, err = r.GetWatermark(admission.WithoutSuspension(ctx))
	}()
	return func(ctx context.Context) (protocol.WatermarkReply, error) {
		defer admission.Suspend(ctx)()
		<-isDone
		return reply, err
	}
}

// GetCondition asks the leader for the watermark and the condition of the node. It is linearizable.
func (r *Reader) GetCondition(ctx context.Context) (protocol.WatermarkReply, error) {
	reply, err := r.watermark.call(ctx)
	if err != nil {
		return protocol.WatermarkReply{}, err
	}
	r.acceptWatermark(reply.Watermark.Ledger)
	own := *reply
	if (own.NotCurrent == "" || own.HasOnlyGap) && !r.isMember.Load() {
		own.HasOnlyGap = false
		own.NotCurrent = "this store is not an admitted member of the node; see its log"
	}
	return own, nil
}
