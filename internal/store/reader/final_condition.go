package reader

import (
	"context"
	"time"

	"ledgersync/internal/wire/protocol"
)

var readConditionOperation = operation[protocol.Empty, protocol.WatermarkReply]{"ReadCondition", execution.readCondition}

func (e execution) readCondition(*protocol.Empty) (*protocol.WatermarkReply, error) {
	return new(e.reader.getLastCondition()), nil
}

// getLastCondition returns what a leader has last said, or zero.
func (r *Reader) getLastCondition() protocol.WatermarkReply {
	if condition := r.condition.Load(); condition != nil {
		return condition.WatermarkReply
	}
	return protocol.WatermarkReply{}
}

// FetchFinalCondition asks one peer for a condition that isFinal, unless the store has one or a session with a leader.
// A store that was absent at the end of the sync can then end history while the coordinators are down.
func (r *Reader) FetchFinalCondition(ctx context.Context) {
	previous, record := r.condition.Load(), r.record.Load()
	if !r.isLeaderAbsent() || hasNetwork(record) || isFinal(new(r.getLastCondition()), record) {
		return
	}
	local, err := r.getLocal()
	peers := r.listDigestSources()
	if err != nil || len(peers) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	result := readConditionOperation.callPeer(ctx, r, local, peers[0], &protocol.Empty{})
	if result.err == nil && isFinal(result.reply, record) {
		// A session that has begun meanwhile wins. The early endTime keeps isLeaderAbsent true.
		r.condition.CompareAndSwap(previous, &leaderCondition{WatermarkReply: *result.reply, endTime: time.Unix(0, 0)})
	}
}
