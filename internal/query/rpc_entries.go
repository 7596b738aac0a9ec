package query

import (
	"context"
	"encoding/base64"
	"slices"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"
)

const maxLedgerEntryKeys = 200

func parseRPCLedgerKey(text string, position int) ([]byte, error) {
	ledgerKey, err := base64.StdEncoding.DecodeString(text)
	view := xdr.LedgerKeyView(ledgerKey)
	if err != nil || view.ValidateFull() != nil || len(view.MustRaw()) != len(ledgerKey) {
		return nil, newArgumentError("cannot unmarshal key value %.200s at index %d", text, position)
	}
	if view.MustType() == xdr.LedgerEntryTypeTtl {
		return nil, newArgumentError("ledger ttl entries cannot be queried directly")
	}
	return ledgerKey, nil
}

func (h *Handler) getRPCLedgerEntries(ctx context.Context, request *rpc.GetLedgerEntriesRequest) (any, error) {
	err := checkRPCFormat(request.Format)
	if err != nil {
		return nil, err
	}
	if len(request.Keys) > maxLedgerEntryKeys {
		return nil, newArgumentError("key count (%d) exceeds maximum supported (%d)", len(request.Keys), maxLedgerEntryKeys)
	}
	ledgerKeys := make([][]byte, len(request.Keys))
	for position, text := range request.Keys {
		if ledgerKeys[position], err = parseRPCLedgerKey(text, position); err != nil {
			return nil, err
		}
	}
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return nil, err
	}

	results := make([]rpc.LedgerEntryResult, len(ledgerKeys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	for position, ledgerKey := range ledgerKeys {
		group.Go(func() error {
			entry, err := h.findEntry(ctx, ledgerKey, watermark.Ledger)
			if entry == nil {
				return err
			}
			return xdr.TryVoid(func() {
				view := xdr.LedgerEntryView(entry)
				results[position] = rpc.LedgerEntryResult{
					KeyXDR:             request.Keys[position],
					DataXDR:            base64.StdEncoding.EncodeToString(view.MustData().MustRaw()),
					ExtensionXDR:       base64.StdEncoding.EncodeToString(view.MustExt().MustRaw()),
					LastModifiedLedger: view.MustLastModifiedLedgerSeq().MustValue(),
				}
			})
		})
	}
	err = group.Wait()
	results = slices.DeleteFunc(results, func(result rpc.LedgerEntryResult) bool { return result.DataXDR == "" })
	return rpc.GetLedgerEntriesResponse{Entries: results, LatestLedger: uint32(watermark.Ledger)}, err
}
