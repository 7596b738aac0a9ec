package query

import (
	"context"
	"time"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// versionWithMillisecondCloseTimes is the first protocol in which two ledgers can close within one second (CAP-88).
const versionWithMillisecondCloseTimes = 30

// readCloseTimes returns the exact close time of a ledger, and the earliest at which the next can close.
func (h *Handler) readCloseTimes(ctx context.Context, sequence chain.Sequence) (closeTime, minNextCloseTime time.Time, err error) {
	ledger, err := h.readExcerpt(ctx, sequence, ledgerview.Selection{})
	var entry xdr.LedgerHeaderHistoryEntry
	if err == nil {
		err = entry.UnmarshalBinary(ledger.Header)
	}
	switch value := entry.Header.ScpValue; {
	case value.Ext.SignedMsValue != nil:
		closeTime = time.UnixMilli(int64(value.Ext.SignedMsValue.CloseTimeMs))
	case value.Ext.ProposedMsValue != nil:
		closeTime = time.UnixMilli(int64(value.Ext.ProposedMsValue.CloseTimeMs))
	default:
		closeTime = time.Unix(int64(value.CloseTime), 0)
	}
	if entry.Header.LedgerVersion >= versionWithMillisecondCloseTimes {
		return closeTime, closeTime.Add(time.Millisecond), err
	}
	return closeTime, closeTime.Add(time.Second), err
}

// findWatermarkForTime returns the watermark. Without a quorum, an earlier one suffices if it closed after at.
func (h *Handler) findWatermarkForTime(ctx context.Context, at time.Time) (chain.Watermark, error) {
	watermark, quorumError := h.getSyncedWatermark(ctx)
	reported := h.backend.GetReportedLedger()
	if quorumError == nil || reported < firstClosedLedger {
		return watermark, quorumError
	}
	closeTime, _, err := h.readCloseTimes(ctx, reported)
	if err != nil || closeTime.Unix() <= at.Unix() {
		return watermark, quorumError
	}
	return chain.Watermark{Ledger: reported, CloseTime: closeTime.Unix()}, nil
}

// findLedgerByTime returns the last ledger that closed by the time of bound, unless one above the watermark may have.
func (h *Handler) findLedgerByTime(ctx context.Context, bound ledgerBound, watermark chain.Watermark) (sequence chain.Sequence, err error) {
	at := *bound.time
	minNextCloseTime := time.Unix(watermark.CloseTime, 0) // decides for every other second
	if at.Unix() == watermark.CloseTime {
		if _, minNextCloseTime, err = h.readCloseTimes(ctx, watermark.Ledger); err != nil {
			return 0, err
		}
	}
	if !at.Before(minNextCloseTime) {
		return 0, newNotSyncedError("%s reaches beyond the close time %s of the watermark ledger %d, so a later ledger may have closed by then",
			bound.timeText, formatTime(watermark.CloseTime), watermark.Ledger)
	}
	// The stores compare whole seconds, which is exact for the end of a second.
	sequence, err = h.backend.FindLedgerByTime(ctx, at.Unix(), watermark.Ledger)
	for ; err == nil && sequence >= firstClosedLedger && at.Add(time.Millisecond).Unix() == at.Unix(); sequence-- {
		if closeTime, _, err := h.readCloseTimes(ctx, sequence); err != nil || !closeTime.After(at) {
			return sequence, err
		}
	}
	return sequence, err
}
