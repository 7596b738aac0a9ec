package query

import (
	"context"
	"net/http"

	"ledgersync/internal/wire/protocol"
)

type probeReply struct {
	Status string `json:"status"`
}

func (h *Handler) getStatus(ctx context.Context, request *http.Request) (any, error) {
	if _, err := parseParameters(request); err != nil {
		return nil, err
	}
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

func (h *Handler) getReadiness(ctx context.Context, _ *http.Request) (any, error) {
	reply, err := h.backend.GetCondition(ctx)
	switch watermark := reply.Watermark.Ledger; {
	case err != nil:
		// The probe needs no token, and the cause may name internal addresses.
		return nil, newUnavailableError("no coordinator quorum confirmed the watermark")
	case reply.NotCurrent != "":
		return nil, newUnavailableError("%s", reply.NotCurrent)
	case reply.State != protocol.StateSynced:
		return nil, newUnavailableError("state is %s, expected %s", reply.State, protocol.StateSynced)
	case reply.Following && reply.Target > watermark && reply.Target-watermark > maxReadyLagLedgers:
		return nil, newUnavailableError("watermark %d is %d ledgers behind the tip, the limit is %d", watermark, reply.Target-watermark, maxReadyLagLedgers)
	}
	return probeReply{"ready"}, nil
}
