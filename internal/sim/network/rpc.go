package network

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"

	"github.com/creachadair/jrpc2"
	"github.com/creachadair/jrpc2/handler"
	"github.com/creachadair/jrpc2/jhttp"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// Stellar RPC's default limits.
const (
	defaultPageLedgers = 50
	maxPageLedgers     = 200
	maxRequestBytes    = 512 << 10
)

func (n *Network) startHandler() {
	n.bridge = jhttp.NewBridge(handler.Map{
		rpc.GetHealthMethodName:       handler.New(n.getHealth),
		rpc.GetNetworkMethodName:      handler.New(n.getNetwork),
		rpc.GetLatestLedgerMethodName: handler.New(n.getLatestLedger),
		rpc.GetLedgersMethodName:      handler.New(n.getLedgers),
	}, nil)
	mux := http.NewServeMux()
	mux.Handle("POST /", http.MaxBytesHandler(n.bridge, maxRequestBytes))
	mux.Handle("GET /archive/", http.StripPrefix("/archive", n.archive))
	n.handler = mux
}

// ServeHTTP implements http.Handler.
func (n *Network) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.handler.ServeHTTP(writer, request)
}

// parseWindowBounds returns the headers of the oldest and the latest ledger of window.
func parseWindowBounds(window []chain.Ledger) (oldest, latest archive.Header, err error) {
	if oldest, err = archive.ParseHeader(window[0].Header); err == nil {
		latest, err = archive.ParseHeader(window[len(window)-1].Header)
	}
	return oldest, latest, err
}

func (n *Network) getHealth(context.Context, rpc.GetHealthRequest) (rpc.GetHealthResponse, error) {
	oldest, latest, err := parseWindowBounds(n.getWindow())
	return rpc.GetHealthResponse{
		Status:       "healthy",
		LatestLedger: uint32(latest.Sequence), LatestLedgerCloseTime: latest.CloseTime,
		OldestLedger: uint32(oldest.Sequence), OldestLedgerCloseTime: oldest.CloseTime,
		LedgerRetentionWindow: uint32(n.options.RetentionLedgers),
	}, err
}

func (n *Network) getNetwork(context.Context, rpc.GetNetworkRequest) (rpc.GetNetworkResponse, error) {
	return rpc.GetNetworkResponse{Passphrase: n.manifest.Passphrase, ProtocolVersion: int(n.manifest.Chain.GetProtocolAfter(n.GetTip().Sequence))}, nil
}

func (n *Network) getLatestLedger(context.Context, rpc.GetLatestLedgerRequest) (rpc.GetLatestLedgerResponse, error) {
	window := n.getWindow()
	ledger := &window[len(window)-1]
	header, err := archive.ParseHeader(ledger.Header)
	return rpc.GetLatestLedgerResponse{
		Hash: ledger.Hash.String(), ProtocolVersion: header.Version, Sequence: uint32(ledger.Sequence), LedgerCloseTime: header.CloseTime,
		// Unlike getLedgers, this method returns a bare LedgerHeader.
		LedgerHeader:   base64.StdEncoding.EncodeToString(header.XDR),
		LedgerMetadata: base64.StdEncoding.EncodeToString(ledger.Meta),
	}, err
}

func (n *Network) getLedgers(_ context.Context, request rpc.GetLedgersRequest) (*rpc.GetLedgersResponse, error) {
	window := n.getWindow()
	oldest, latest, err := parseWindowBounds(window)
	if err != nil {
		return nil, err
	}
	start, limit, err := parsePage(request, rpc.LedgerSeqRange{FirstLedger: uint32(oldest.Sequence), LastLedger: uint32(latest.Sequence)})
	if err != nil {
		return nil, err
	}
	page := window[min(int(start-oldest.Sequence), len(window)):]
	page = page[:min(limit, len(page))]
	response := &rpc.GetLedgersResponse{
		Ledgers:      make([]rpc.LedgerInfo, len(page)),
		LatestLedger: uint32(latest.Sequence), LatestLedgerCloseTime: latest.CloseTime,
		OldestLedger: uint32(oldest.Sequence), OldestLedgerCloseTime: oldest.CloseTime,
		Cursor: strconv.Itoa(int(start) + len(page) - 1),
	}
	for index := range page {
		ledger := &page[index]
		header, err := archive.ParseHeader(ledger.Header)
		if err != nil {
			return nil, err
		}
		response.Ledgers[index] = rpc.LedgerInfo{
			Hash: ledger.Hash.String(), Sequence: uint32(ledger.Sequence), LedgerCloseTime: header.CloseTime,
			LedgerHeader:   base64.StdEncoding.EncodeToString(ledger.Header),
			LedgerMetadata: base64.StdEncoding.EncodeToString(ledger.Meta),
		}
	}
	return response, nil
}

// parsePage returns the first ledger of a page, which only a cursor puts after available, and its size limit.
func parsePage(request rpc.GetLedgersRequest, available rpc.LedgerSeqRange) (start chain.Sequence, limit int, err error) {
	if err := request.Validate(maxPageLedgers, available); err != nil {
		return 0, 0, &jrpc2.Error{Code: jrpc2.InvalidRequest, Message: err.Error()}
	}
	if request.Format == rpc.FormatJSON {
		return 0, 0, &jrpc2.Error{Code: jrpc2.InvalidParams, Message: `xdrFormat "json" is not supported, expected "base64"`}
	}
	start, limit = chain.Sequence(request.StartLedger), defaultPageLedgers
	if request.Pagination == nil {
		return start, limit, nil
	}
	if request.Pagination.Limit > 0 {
		limit = int(request.Pagination.Limit)
	}
	if request.Pagination.Cursor != "" {
		cursor, err := strconv.ParseUint(request.Pagination.Cursor, 10, 32)
		if err != nil || uint32(cursor)+1 < available.FirstLedger {
			return 0, 0, &jrpc2.Error{Code: jrpc2.InvalidParams, Message: fmt.Sprintf(
				"cursor ('%.40s') must be at or above the oldest ledger: %d for this rpc instance", request.Pagination.Cursor, available.FirstLedger)}
		}
		start = chain.Sequence(cursor + 1)
	}
	return start, limit, nil
}
