package query

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"slices"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrjson"
)

const maxLedgerEntryKeys = 200

var settingsOutsideMeta = []xdr.ConfigSettingId{
	xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow, xdr.ConfigSettingIdConfigSettingEvictionIterator,
}

func parseRPCLedgerKey(text string, keyIndex int) ([]byte, error) {
	ledgerKey, err := base64.StdEncoding.DecodeString(text)
	view := xdr.LedgerKeyView(ledgerKey)
	if err != nil || view.ValidateFull() != nil || len(view.MustRaw()) != len(ledgerKey) {
		return nil, newArgumentError("cannot unmarshal key value %.200s at index %d", text, keyIndex)
	}
	switch view.MustType() {
	case xdr.LedgerEntryTypeTtl:
		return nil, newArgumentError("ledger ttl entries cannot be queried directly")
	case xdr.LedgerEntryTypeConfigSetting:
		if id := view.MustConfigSetting().MustConfigSettingId().MustValue(); slices.Contains(settingsOutsideMeta, id) {
			return nil, newArgumentError("the key at index %d is config setting %d, whose changes are in no ledger meta", keyIndex, id)
		}
	}
	return ledgerKey, nil
}

// ledgerEntriesRequest extends Stellar RPC's, which has only the latest state.
type ledgerEntriesRequest struct {
	rpc.GetLedgerEntriesRequest
	// Ledger selects the state after that ledger.
	Ledger *uint32 `json:"ledger"`
}

func (h *Handler) getRPCLedgerEntries(ctx context.Context, request *ledgerEntriesRequest) (any, error) {
	formatter, err := newXDRFormatter(request.Format)
	if err != nil {
		return nil, err
	}
	if len(request.Keys) > maxLedgerEntryKeys {
		return nil, newArgumentError("key count (%d) exceeds maximum supported (%d)", len(request.Keys), maxLedgerEntryKeys)
	}
	ledgerKeys := make([][]byte, len(request.Keys))
	for keyIndex, text := range request.Keys {
		if ledgerKeys[keyIndex], err = parseRPCLedgerKey(text, keyIndex); err != nil {
			return nil, err
		}
	}
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return nil, err
	}
	asOf := watermark.Ledger
	if request.Ledger != nil {
		asOf = chain.Sequence(*request.Ledger)
	}
	if asOf < oldestLedger || asOf > watermark.Ledger {
		return nil, newArgumentError("ledger is %d, expected one from %d to the latest ledger %d", asOf, oldestLedger, watermark.Ledger)
	}

	entries, liveUntil := make([][]byte, len(ledgerKeys)), make([]*uint32, len(ledgerKeys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limitParallelReads(ctx, maxParallelReads))
	for keyIndex, ledgerKey := range ledgerKeys {
		group.Go(func() (err error) {
			entries[keyIndex], liveUntil[keyIndex], err = h.findEntryWithTTL(ctx, ledgerKey, asOf)
			entries[keyIndex] = bytes.Clone(entries[keyIndex]) // so that the ledger is not retained
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	results := []rpc.LedgerEntryResult{}
	err = xdr.TryVoid(func() {
		for keyIndex, entry := range entries {
			if entry == nil {
				continue
			}
			view := xdr.LedgerEntryView(entry)
			result := rpc.LedgerEntryResult{LastModifiedLedger: view.MustLastModifiedLedgerSeq().MustValue(), LiveUntilLedgerSeq: liveUntil[keyIndex]}
			result.KeyXDR, result.KeyJSON = formatter.formatValue(xdrjson.LedgerKey, ledgerKeys[keyIndex])
			result.DataXDR, result.DataJSON = formatter.formatValue(xdrjson.LedgerEntryData, view.MustData().MustRaw())
			result.ExtensionXDR, result.ExtensionJSON = formatter.formatValue(xdrjson.LedgerEntryExtension, view.MustExt().MustRaw())
			results = append(results, result)
		}
	})
	return rpc.GetLedgerEntriesResponse{Entries: results, LatestLedger: uint32(watermark.Ledger)}, errors.Join(err, formatter.err)
}

// findEntryWithTTL is findEntry as Stellar RPC answers: contract data and code come with the last
// ledger of their TTL. That is 0 for an archived entry, and an expired temporary entry does not exist.
func (h *Handler) findEntryWithTTL(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (entry []byte, liveUntil *uint32, err error) {
	view := xdr.LedgerKeyView(ledgerKey)
	if view.MustType() != xdr.LedgerEntryTypeContractData && view.MustType() != xdr.LedgerEntryTypeContractCode {
		entry, err = h.findEntry(ctx, ledgerKey, asOf)
		return entry, nil, err
	}
	isTemporary := view.MustType() == xdr.LedgerEntryTypeContractData &&
		view.MustContractData().MustDurability().MustValue() == xdr.ContractDataDurabilityTemporary
	findVersion := h.findArchivableVersion
	if isTemporary {
		findVersion = h.findVersion
	}
	version, err := findVersion(ctx, ledgerKey, asOf)
	switch entry = version.Entry; {
	case err != nil || entry == nil:
		return nil, nil, err
	case version.IsEvicted:
		return entry, new(uint32), nil
	}
	lastLive, err := h.findLiveUntilLedger(ctx, ledgerKey, asOf)
	switch {
	case err != nil:
		return nil, nil, err
	case lastLive >= asOf:
		return entry, new(uint32(lastLive)), nil
	case isTemporary:
		return nil, nil, nil
	}
	return entry, new(uint32), nil
}
