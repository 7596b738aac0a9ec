package query

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

type probeReply struct {
	Status string `json:"status"`
}

func (h *Handler) getStatus(ctx context.Context, _ *http.Request) (any, error) {
	shared, err := h.backend.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	status := *shared
	replaceNilSlice(&status.UnavailableRanges)
	replaceNilSlice(&status.Errors)
	replaceNilSlice(&status.Mirrors)
	replaceNilSlice(&status.Workers)
	replaceNilSlice(&status.Stores)
	replaceNilSlice(&status.Ranges)
	replaceNilSlice(&status.Provenance)
	replaceNilSlice(&status.ResolvedErrors)
	replaceNilSlice(&status.LostLeases)
	replaceNilSlice(&status.Coordinators)
	return &status, nil
}

// replaceNilSlice makes an empty list encode as [] and not as null.
func replaceNilSlice[Element any](list *[]Element) {
	if *list == nil {
		*list = []Element{}
	}
}

// getReadiness selects stores for a load balancer, so it tolerates a lag and does not wait. No reply depends on it.
func (h *Handler) getReadiness(ctx context.Context, _ *http.Request) (any, error) {
	reply, err := h.backend.GetCondition(ctx)
	if err != nil {
		// The probe needs no token, and the cause may name internal addresses.
		return nil, newUnavailableError("no coordinator quorum confirmed the watermark")
	}
	switch lag := reply.GetHighestClosed() - reply.Watermark.Ledger; {
	case reply.HasOnlyGap && lag <= maxRepairLagLedgers:
	case reply.NotCurrent != "":
		return nil, newUnavailableError("%s", reply.NotCurrent)
	case reply.State != protocol.StateSynced:
		return nil, newUnavailableError("state is %s, expected %s", reply.State, protocol.StateSynced)
	case reply.Following && lag > maxReadyLagLedgers:
		return nil, newUnavailableError("watermark %d is %d ledgers behind the tip, the limit is %d",
			reply.Watermark.Ledger, lag, maxReadyLagLedgers)
	}
	return probeReply{"ready"}, nil
}

// watermarkReply says where the node's history ends, and so what a "latest" or "not found" covers.
type watermarkReply struct {
	Ledger    chain.Sequence `json:"ledger"`
	ClosedAt  *string        `json:"closed_at"` // nil below firstClosedLedger
	Following bool           `json:"following"`
	// Warning is nil if history ends at Ledger, and has no gap.
	Warning *string `json:"warning"`
}

func (h *Handler) getWatermark(ctx context.Context, _ *http.Request) (any, error) {
	end, err := h.backend.FindHistoryEnd(ctx)
	if err != nil {
		return nil, err
	}
	reply := &watermarkReply{Ledger: end.Watermark.Ledger, Following: end.IsFollowing}
	if reply.Ledger >= firstClosedLedger {
		reply.ClosedAt = new(formatTime(end.Watermark.CloseTime))
	}
	switch lag := cmp.Or(end.Gap, end.Doubt); {
	case lag == "":
	case end.IsHalted:
		reply.Warning = new("The node is halted.")
	case end.Target > reply.Ledger+1:
		reply.Warning = new(fmt.Sprintf("The node is %d ledgers behind.", end.Target-reply.Ledger))
	default:
		reply.Warning = new("The node may be behind: " + lag + ".")
	}
	return reply, nil
}
