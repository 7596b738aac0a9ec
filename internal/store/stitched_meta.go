package store

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
)

// handleStitchedMeta serves storeclient.MetaPath.
func (s *server) handleStitchedMeta(response http.ResponseWriter, request *http.Request) error {
	first, firstErr := parseSequence(request.PathValue("first"))
	last, lastErr := parseSequence(request.PathValue("last"))
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return err
	}
	ledgers := chain.Range{First: first, Last: min(last, first.Checkpoint(), s.reader.GetReportedLedger())}
	if first == 0 || ledgers.Count() == 0 {
		return fmt.Errorf("%w: ledger %d is not stitched", storeclient.ErrNotFound, first)
	}
	var body []byte
	for ledger, err := range s.reader.ReadAllLedgers(request.Context(), ledgers) {
		if err != nil {
			return err
		}
		body = archive.AppendRecord(body, ledger.Meta)
	}
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = response.Write(body) // fails only if the client has gone
	return nil
}
