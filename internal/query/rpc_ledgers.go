package query

import (
	"cmp"
	"context"
	"math"
	"strconv"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/xdrjson"
	"ledgersync/internal/store/reader"
)

// oldestLedger is genesis, whose close time is 0, as the zero value of each response has it.
const oldestLedger = 1

// The responses embed the SDK's types and shadow their XDR strings with byte
// slices, which are encoded to base64 without an intermediate copy.

type rpcLatestLedger struct {
	rpc.GetLatestLedgerResponse
	Header []byte `json:"headerXdr"`
	Meta   []byte `json:"metadataXdr,omitempty"`
}

// rpcLedger omits the base64 fields, which the page writes.
type rpcLedger struct {
	*rpc.LedgerInfo
	Header []byte `json:"headerXdr,omitempty"`
	Meta   []byte `json:"metadataXdr,omitempty"`
}

// getRPCHealth succeeds if history ends at the watermark, and has no gap.
func (h *Handler) getRPCHealth(ctx context.Context, _ *rpc.GetHealthRequest) (any, error) {
	end, err := h.backend.FindHistoryEnd(ctx)
	watermark := end.Watermark
	switch cause := cmp.Or(end.Gap, end.Doubt); {
	case err != nil:
	case watermark.Ledger == 0:
		err = newNotSyncedError("no ledger is synced yet")
	case cause != "":
		err = newUnavailableError("%s", cause)
	}
	return rpc.GetHealthResponse{
		Status: "healthy", LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime,
		OldestLedger: oldestLedger, LedgerRetentionWindow: uint32(watermark.Ledger),
	}, err
}

func (h *Handler) readLatestLedger(ctx context.Context) (*reader.Ledger, archive.Header, error) {
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return nil, archive.Header{}, err
	}
	ledger, err := h.readLedger(ctx, watermark.Ledger)
	if err != nil {
		return nil, archive.Header{}, err
	}
	header, err := archive.ParseHeader(ledger.Header)
	return ledger, header, err
}

func (h *Handler) getRPCNetwork(ctx context.Context, _ *rpc.GetNetworkRequest) (any, error) {
	identity, err := h.backend.GetIdentity()
	if err != nil {
		return nil, err
	}
	_, header, err := h.readLatestLedger(ctx)
	return rpc.GetNetworkResponse{Passphrase: identity.Passphrase, ProtocolVersion: int(header.Version)}, err
}

// rpcVersionInfo has the fields that Stellar RPC 30.1 adds to the SDK's type.
type rpcVersionInfo struct {
	rpc.GetVersionInfoResponse
	Methods   []string       `json:"methods"`
	Limits    map[string]any `json:"limits"`
	Retention map[string]any `json:"retention"`
}

var rpcLimits = map[string]any{
	"maxBatchSize":                maxBatchRequests,
	rpc.GetEventsMethodName:       map[string]any{"maxLimit": maxEventPageSize},
	rpc.GetLedgersMethodName:      map[string]any{"maxLimit": maxPageSize},
	rpc.GetTransactionsMethodName: map[string]any{"maxLimit": maxPageSize},
	rpc.QueryEventsMethodName: map[string]any{
		"termBudget": rpc.QueryEventsDefaultTermBudget, "maxFilters": rpc.QueryEventsDefaultMaxFilters, "maxLimit": rpc.QueryEventsMaxLimit,
	},
}

func (h *Handler) getRPCVersionInfo(ctx context.Context, _ *rpc.GetVersionInfoRequest) (any, error) {
	_, header, err := h.readLatestLedger(ctx)
	build := buildinfo.GetInfo()
	response := rpc.GetVersionInfoResponse{
		Version: "ledgersync " + build.Version, CommitHash: build.Commit, BuildTimestamp: build.CommitTime, ProtocolVersion: header.Version,
	}
	methods := h.listRPCMethods(h.requireMeta(rpc.GetVersionInfoMethodName) == nil)
	return &rpcVersionInfo{response, methods, rpcLimits, map[string]any{"keeps": "all", "fromLedger": oldestLedger}}, err
}

func (h *Handler) getRPCLatestLedger(ctx context.Context, _ *rpc.GetLatestLedgerRequest) (any, error) {
	ledger, header, err := h.readLatestLedger(ctx)
	if err != nil {
		return nil, err
	}
	meta, err := ledgermeta.ConvertToCoreForm(ledger.Meta)
	if err == nil {
		meta, err = h.addRequestedEvents(ctx, meta)
	}
	return &rpcLatestLedger{
		GetLatestLedgerResponse: rpc.GetLatestLedgerResponse{
			Hash: ledger.Hash.String(), ProtocolVersion: header.Version, Sequence: uint32(ledger.Sequence), LedgerCloseTime: ledger.CloseTime,
		},
		Header: header.XDR, // a bare LedgerHeader, unlike that of getLedgers
		Meta:   meta,
	}, err
}

func (h *Handler) writeRPCLedgers(ctx context.Context, request *rpc.GetLedgersRequest, page *rpcPage) error {
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return err
	}
	cursor, err := page.applyPagination(request.StartLedger, request.Pagination, request.Format, uint32(watermark.Ledger))
	if err != nil {
		return err
	}
	first := chain.Sequence(request.StartLedger)
	if cursor != "" {
		previous, err := strconv.ParseUint(cursor, 10, 32)
		if err != nil || previous == math.MaxUint32 {
			return newArgumentError("cursor ('%.40s') must be at or above the oldest ledger: %d for this rpc instance", cursor, oldestLedger)
		}
		first = chain.Sequence(previous + 1)
	}
	last := chain.Sequence(min(uint64(first)+uint64(page.limit.itemCount)-1, uint64(watermark.Ledger))) // below first at the tip
	formatter := &xdrFormatter{isJSON: request.Format == rpc.FormatJSON}
	var ledger *coreLedger
	for ledger, err = range h.readCoreLedgers(ctx, chain.Range{First: first + chain.Sequence(page.itemCount), Last: last}) {
		if err == nil {
			err = reserveMemory(ctx, 0)
		}
		if err == nil {
			ledger.coreMeta, err = h.addRequestedEvents(ctx, ledger.coreMeta)
		}
		if err != nil {
			break
		}
		item := &rpc.LedgerInfo{Hash: ledger.Hash.String(), Sequence: uint32(ledger.Sequence), LedgerCloseTime: ledger.CloseTime}
		var fields []itemField
		if formatter.isJSON {
			_, item.LedgerHeaderJSON = formatter.formatValue(xdrjson.LedgerHeaderHistoryEntry, ledger.Header)
			_, item.LedgerMetadataJSON = formatter.formatValue(xdrjson.LedgerCloseMeta, ledger.coreMeta)
		} else {
			fields = []itemField{{name: "headerXdr", value: ledger.Header}, {name: "metadataXdr", value: ledger.coreMeta}}
		}
		if err = formatter.err; err != nil || !page.addItem(rpc.Cursor{}, &rpcLedger{LedgerInfo: item}, fields...) {
			break
		}
	}
	return page.finish(ctx, rpc.GetLedgersResponse{
		Ledgers: []rpc.LedgerInfo{}, Cursor: strconv.Itoa(int(first) + page.itemCount - 1),
		LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime, OldestLedger: oldestLedger,
	}, err)
}
