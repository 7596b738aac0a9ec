package reader

import (
	"context"
	"net/http"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
)

// maxProvenReceipts bounds the size of a proveReceiptsRequest.
const maxProvenReceipts = 1024

type proveReceiptsRequest struct{ Receipts []*chain.Receipt } // descending

type proveReceiptsReply struct {
	// Last is the ledger up to which the store knows what was stitched.
	Last     chain.Sequence
	Stitched []chain.SegmentID
	// Leadership is that of the store's record.
	Leadership protocol.Leadership
}

func newProveOperation(record *statefile.RecordFile) operation[proveReceiptsRequest, proveReceiptsReply] {
	return operation[proveReceiptsRequest, proveReceiptsReply]{"ProveReceipts", func(e execution, request *proveReceiptsRequest) (*proveReceiptsReply, error) {
		own := record.GetState().Record
		reply := e.proveReceipts(request, own.Watermark)
		reply.Leadership = own.GetLeadership()
		return reply, nil
	}}
}

// RegisterMarkHandler adds the procedure that FetchMarks of other stores calls. record is this store's.
func (r *Reader) RegisterMarkHandler(mux *http.ServeMux, record *statefile.RecordFile) {
	newProveOperation(record).register(mux, r)
}

func (e execution) proveReceipts(request *proveReceiptsRequest, watermark chain.Watermark) *proveReceiptsReply {
	last := min(watermark.Ledger, e.reader.GetReportedLedger()) // A later leader may stitch other content above it.
	receipts := slices.DeleteFunc(slices.Clone(request.Receipts), func(receipt *chain.Receipt) bool {
		return receipt == nil || len(receipt.CheckpointDigests) == 0 || receipt.Range.Last > last
	})
	return &proveReceiptsReply{Last: last, Stitched: e.segments.SelectStitched(receipts, watermark)}
}

// FetchMarks marks the segments of this store that any store knows to be stitched, and adopts their reported ledger. It needs no leader,
// so a store that was absent when they were stitched can serve them while the coordinators are down.
func (r *Reader) FetchMarks(ctx context.Context, record *statefile.RecordFile) {
	local, err := r.getLocal()
	if err != nil || !r.HasPeers() {
		return
	}
	ids := local.segments.ListUnmarked()
	if len(ids) == 0 && record.GetState().Record.Watermark.Ledger <= r.GetReportedLedger() {
		return
	}
	last := r.markProven(ctx, local, record, nil)
	slices.Reverse(ids)
	for batch := range slices.Chunk(slices.DeleteFunc(ids, func(id chain.SegmentID) bool { return id.Range.Last > last }), maxProvenReceipts) {
		r.markProven(ctx, local, record, batch)
	}
}

// markProven marks those of ids that a store proves, and returns the highest proveReceiptsReply.Last.
func (r *Reader) markProven(ctx context.Context, local *localStore, record *statefile.RecordFile, ids []chain.SegmentID) (last chain.Sequence) {
	var request proveReceiptsRequest
	for _, id := range ids {
		_ = local.segments.ReadSegment(id, func(source *segment.Reader) error { // The next FetchMarks tries again.
			request.Receipts = append(request.Receipts, new(source.Info().Receipt))
			return nil
		})
	}
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	newProveOperation(record).broadcast(ctx, r, &request, func(_ string, reply *proveReceiptsReply) {
		last = max(last, reply.Last)
		local.segments.MarkStitched(reply.Stitched)
		if own := record.GetState().Record; own.GetLeadership() == reply.Leadership { // Another leader may have stitched other content.
			r.RaiseReportedLedger(min(reply.Last, own.Watermark.Ledger))
		}
	})
	return last
}
