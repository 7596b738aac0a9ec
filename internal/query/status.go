package query

import (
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

// describeLag returns why the network may have ledgers well above the watermark, or "" if the node is current.
func describeLag(reply *protocol.WatermarkReply) string {
	switch watermark := reply.Watermark.Ledger; {
	case reply.NotCurrent != "":
		return reply.NotCurrent
	case reply.State == "":
		return "no coordinator has reported its state"
	case reply.State != protocol.StateSynced:
		return fmt.Sprintf("state is %s, expected %s", reply.State, protocol.StateSynced)
	case reply.Following && reply.Target > watermark+maxReadyLagLedgers:
		return fmt.Sprintf("watermark %d is %d ledgers behind the tip, the limit is %d", watermark, reply.Target-watermark, maxReadyLagLedgers)
	}
	return ""
}

func (h *Handler) getReadiness(ctx context.Context, _ *http.Request) (any, error) {
	reply, err := h.backend.GetCondition(ctx)
	if err != nil {
		// The probe needs no token, and the cause may name internal addresses.
		return nil, newUnavailableError("no coordinator quorum confirmed the watermark")
	}
	isServingAroundGap := reply.HasOnlyGap && reply.Target <= reply.Watermark.Ledger+maxRepairLagLedgers
	if lag := describeLag(&reply); lag != "" && !isServingAroundGap {
		return nil, newUnavailableError("%s", lag)
	}
	return probeReply{"ready"}, nil
}

// watermarkReply says where the node's history ends, and so what a "latest" or "not found" covers.
type watermarkReply struct {
	Ledger    chain.Sequence `json:"ledger"`
	ClosedAt  *string        `json:"closed_at"` // nil below firstClosedLedger
	Following bool           `json:"following"`
	// Warning has the conditions of /readyz, and also names a gap.
	Warning *string `json:"warning"`
}

func (h *Handler) getWatermark(ctx context.Context, _ *http.Request) (any, error) {
	current, err := h.backend.GetWatermark(ctx)
	if err != nil {
		return nil, err
	}
	reply := &watermarkReply{Ledger: current.Watermark.Ledger, Following: current.Following}
	if reply.Ledger >= firstClosedLedger {
		reply.ClosedAt = new(formatTime(current.Watermark.CloseTime))
	}
	switch lag := describeLag(&current); {
	case lag == "":
	case current.State == protocol.StateHalted:
		reply.Warning = new("The node is halted.")
	case current.Target > reply.Ledger+1:
		reply.Warning = new(fmt.Sprintf("The node is %d ledgers behind.", current.Target-reply.Ledger))
	default:
		reply.Warning = new("The node may be behind: " + lag + ".")
	}
	return reply, nil
}
