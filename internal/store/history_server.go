package store

import (
	"cmp"
	"fmt"
	"net/http"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
)

// historyServer gives workers the state files and the stitched meta of all stores.
type historyServer struct {
	reader *reader.Reader
	// metaMemory is not the budget of peers, since a request for stitched meta reads from them.
	metaMemory *admission.Budget
}

func (h *historyServer) registerHandlers(mux *http.ServeMux) {
	storehttp.Register(mux, map[string]storehttp.Handler{
		"GET " + storeclient.MetaPath + "/{first}/{last}": h.handleStitchedMeta,
		"GET " + storeclient.StatesPath + "/{checkpoint}": h.handleState,
	})
}

// metaBatchBytes is what a request for stitched meta holds beside one ledger and its record: a batch of ledgers, and its blocks.
const metaBatchBytes = 2 << 20

// handleStitchedMeta serves storeclient.MetaPath.
func (h *historyServer) handleStitchedMeta(response http.ResponseWriter, request *http.Request) error {
	first, firstErr := storehttp.ParseSequence(request.PathValue("first"))
	last, lastErr := storehttp.ParseSequence(request.PathValue("last"))
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return err
	}
	ledgers := chain.Range{First: first, Last: min(last, first.Checkpoint(), h.reader.GetReportedLedger())}
	if first == 0 || ledgers.Count() == 0 {
		return fmt.Errorf("%w: ledger %d is not stitched", storeclient.ErrNotFound, first)
	}
	keepAlive := storehttp.StartKeepAlive(response) // Each read and write of the requests with a memory grant is bounded.
	defer keepAlive.Stop()
	grant, err := h.metaMemory.Acquire(request.Context(), metaBatchBytes+2*h.reader.GetLargestLedgerBytes())
	if err != nil {
		return err
	}
	defer grant.Release()
	output := storehttp.NewBody(response, request, keepAlive)
	var record []byte
	for ledger, err := range h.reader.ReadAllLedgers(request.Context(), ledgers) {
		if err == nil {
			record = archive.AppendRecord(record[:0], ledger.Meta)
			_, err = output.Write(record)
		}
		if err != nil {
			return output.Finish(err)
		}
	}
	return nil
}

func (h *historyServer) handleState(response http.ResponseWriter, request *http.Request) error {
	checkpoint, err := storehttp.ParseSequence(request.PathValue("checkpoint"))
	if err != nil {
		return err
	}
	state, isFound := h.reader.ReadSegmentState(request.Context(), checkpoint)
	if !isFound {
		return fmt.Errorf("state of checkpoint %d is %w", checkpoint, storeclient.ErrNotFound)
	}
	_, _ = response.Write(state) // fails only if the client is gone
	return nil
}
