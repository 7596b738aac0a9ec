package query

import (
	"context"
	"time"

	"ledgersync/internal/stellar/chain"
)

// recordedInputs is what a reply depends on beside its request and the immutable ledgers. An attempt that continues a reply replays it.
type recordedInputs struct {
	isReplaying bool
	// watermarks has the result of each read. watermarkCount is the number of reads in this attempt.
	watermarks     []chain.Watermark
	watermarkCount int
	// expiredCheckCount is the number of calls of isPageExpired up to its first true result, or 0.
	expiredCheckCount, checkCount int
}

func (r *recordedInputs) rewind(isReplaying bool) {
	if !isReplaying {
		*r = recordedInputs{}
	}
	r.isReplaying = isReplaying
	r.watermarkCount = 0
	r.checkCount = 0
}

// getSyncedWatermark returns the linearizable watermark, or an error if no ledger is synced. One request must not call it concurrently.
func (h *Handler) getSyncedWatermark(ctx context.Context) (chain.Watermark, error) {
	inputs := getAttempt(ctx).inputs
	if inputs.watermarkCount == len(inputs.watermarks) {
		reply, err := h.backend.GetWatermark(ctx)
		if err != nil {
			return chain.Watermark{}, err
		}
		if reply.Watermark.Ledger == 0 {
			return chain.Watermark{}, newNotSyncedError("no ledger is synced yet")
		}
		inputs.watermarks = append(inputs.watermarks, reply.Watermark)
	}
	inputs.watermarkCount++
	return inputs.watermarks[inputs.watermarkCount-1], nil
}

// isPageExpired reports whether a page ends here because deadline has passed. A repeated page ends where the first one did.
func isPageExpired(ctx context.Context, deadline time.Time) bool {
	inputs := getAttempt(ctx).inputs
	inputs.checkCount++
	if !inputs.isReplaying && inputs.expiredCheckCount == 0 && !time.Now().Before(deadline) {
		inputs.expiredCheckCount = inputs.checkCount
	}
	return inputs.expiredCheckCount > 0 && inputs.checkCount >= inputs.expiredCheckCount
}

// expirePage makes a repeated page end at the last call of isPageExpired, since the work after that has timed out.
func expirePage(ctx context.Context) {
	inputs := getAttempt(ctx).inputs
	inputs.expiredCheckCount = inputs.checkCount
}
