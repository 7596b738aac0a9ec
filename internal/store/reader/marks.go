package reader

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// maxProvenReceipts bounds the size of a proveReceiptsRequest.
const maxProvenReceipts = 1024

type proveReceiptsRequest struct{ Receipts []*chain.Receipt } // descending

type proveReceiptsReply struct {
	// Last is the ledger up to which the store knows what was stitched.
	Last     chain.Sequence
	Stitched []chain.SegmentID
}

var proveOperation = operation[proveReceiptsRequest, proveReceiptsReply]{"ProveReceipts", execution.proveReceipts}

func (e execution) proveReceipts(request *proveReceiptsRequest) (*proveReceiptsReply, error) {
	watermark := e.reader.record.Load().Watermark
	last := min(watermark.Ledger, e.reader.GetReportedLedger()) // The stored record may be uncommitted.
	receipts := slices.DeleteFunc(slices.Clone(request.Receipts), func(receipt *chain.Receipt) bool {
		return receipt == nil || len(receipt.CheckpointDigests) == 0 || receipt.Range.Last > last
	})
	return &proveReceiptsReply{Last: last, Stitched: e.segments.SelectStitched(receipts, watermark)}, nil
}

// FetchMarks marks the segments of this store that any store knows to be stitched, and adopts their reported ledger. It needs no leader,
// so a store that was absent when they were stitched can serve them while the coordinators are down.
func (r *Reader) FetchMarks(ctx context.Context) {
	local, err := r.getLocal()
	if err != nil || !r.HasPeers() {
		return
	}
	ids := local.segments.ListUnmarked()
	if !r.mayBeProven(ids) && r.record.Load().Watermark.Ledger <= r.GetReportedLedger() {
		return
	}
	last := r.markProven(ctx, local, nil)
	slices.Reverse(ids)
	for batch := range slices.Chunk(slices.DeleteFunc(ids, func(id chain.SegmentID) bool { return id.Range.Last > last }), maxProvenReceipts) {
		r.markProven(ctx, local, batch)
	}
}

// mayBeProven reports whether another store may prove one of ids. None proves a segment above the leader's watermark. During
// a sync every store has such segments, and their broadcasts would grow with the square of the stores.
func (r *Reader) mayBeProven(ids []chain.SegmentID) bool {
	condition := r.condition.Load()
	if condition == nil || !condition.endTime.IsZero() {
		return len(ids) > 0
	}
	last := max(condition.Watermark.Ledger, r.GetReportedLedger())
	return slices.ContainsFunc(ids, func(id chain.SegmentID) bool { return id.Range.Last <= last })
}

// markProven marks those of ids that a store proves, and returns the highest proveReceiptsReply.Last.
func (r *Reader) markProven(ctx context.Context, local *localStore, ids []chain.SegmentID) (last chain.Sequence) {
	var request proveReceiptsRequest
	for _, id := range ids {
		_ = local.segments.ReadSegment(id, func(source *segment.Reader) error { // The next FetchMarks tries again.
			request.Receipts = append(request.Receipts, new(source.Info().Receipt))
			return nil
		})
	}
	proveOperation.poll(ctx, r, &request, func(_ *peer, reply *proveReceiptsReply) chain.Range {
		last = max(last, reply.Last)
		local.segments.MarkStitched(reply.Stitched)
		r.RaiseReportedLedger(reply.Last)
		return allLedgers
	})
	return last
}
