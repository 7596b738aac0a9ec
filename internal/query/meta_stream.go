package query

import (
	"context"
	"net/http"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// maxStreamedLedgers bounds one request for meta.
const maxStreamedLedgers = 1 << 17

// serveMeta streams the LedgerCloseMeta of a range as XDR records, in stellar-core's stream format.
func (h *Handler) serveMeta(_ context.Context, writer *replyWriter, request *http.Request) (err error) {
	var ledgers chain.Range
	if ledgers.First, err = parseSequence("from", request.URL.Query().Get("from")); err != nil {
		return err
	}
	if ledgers.Last, err = parseSequence("to", request.URL.Query().Get("to")); err != nil {
		return err
	}
	if ledgers.Count() < 1 || ledgers.Count() > maxStreamedLedgers {
		return newArgumentError("from=%d and to=%d select %d ledgers, expected 1 to %d", ledgers.First, ledgers.Last, ledgers.Count(), maxStreamedLedgers)
	}
	if err := h.requireMeta("ledger meta"); err != nil {
		return err
	}
	// The stream may outlast the request timeout. Each read and each write is bounded.
	isStarted := false
	for ledger, err := range h.backend.ReadAllLedgers(request.Context(), ledgers) {
		if err != nil && !isStarted {
			return err
		}
		if err == nil {
			isStarted = true
			writer.Header().Set("Content-Type", "application/octet-stream")
			if _, err = writer.Write(archive.AppendRecordMark(nil, len(ledger.Meta))); err == nil {
				_, err = writer.Write(ledger.Meta)
			}
		}
		if err != nil {
			panic(http.ErrAbortHandler) // Only a broken connection tells the client that the body is incomplete.
		}
	}
	return nil
}
