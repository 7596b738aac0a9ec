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
func (h *Handler) serveMeta(ctx context.Context, writer *replyWriter, request *http.Request) (err error) {
	parameters := request.Form
	var ledgers chain.Range
	if ledgers.First, err = parseSequence("from", parameters.Get("from")); err != nil {
		return err
	}
	if ledgers.Last, err = parseSequence("to", parameters.Get("to")); err != nil {
		return err
	}
	if ledgers.Count() < 1 || ledgers.Count() > maxStreamedLedgers {
		return newArgumentError("from=%d and to=%d select %d ledgers, expected 1 to %d", ledgers.First, ledgers.Last, ledgers.Count(), maxStreamedLedgers)
	}
	if err := h.requireMeta("ledger meta"); err != nil {
		return err
	}
	if next, isResumed := writer.resumePoint.(chain.Sequence); isResumed {
		ledgers.First = next
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	// The stream may outlast the request timeout. Each read and each write is bounded.
	return writer.writeDelimitedStream(func(output resumableWriter) error {
		for ledger, err := range h.readCoreLedgers(removeTimeout(ctx), ledgers) {
			if err == nil {
				output.setResumePoint(ledger.Sequence)
				err = reserveMemory(ctx, 0)
			}
			if err == nil {
				_, err = output.Write(archive.AppendRecordMark(nil, len(ledger.coreMeta)))
			}
			if err == nil {
				err = output.writeStored(ledger.coreMeta)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
