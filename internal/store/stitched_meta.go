package store

import (
	"cmp"
	"fmt"
	"net/http"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// metaBatchBytes is what a request for stitched meta holds beside one ledger and its record: a batch of ledgers, and its blocks.
const metaBatchBytes = 2 << 20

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
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // Each read and write of the admitted requests is bounded.
	defer keepAlive.Stop()
	grant, err := s.metaMemory.Acquire(request.Context(), metaBatchBytes+2*s.reader.GetLargestLedgerBytes())
	if err != nil {
		return err
	}
	defer grant.Release()
	output := &startedWriter{Writer: transport.NewDownloadResponse(response, request), keepAlive: keepAlive}
	var record []byte
	for ledger, err := range s.reader.ReadAllLedgers(request.Context(), ledgers) {
		if err == nil {
			record = archive.AppendRecord(record[:0], ledger.Meta)
			_, err = output.Write(record)
		}
		if err != nil {
			return output.finish(err)
		}
	}
	return nil
}
