package query

import (
	"context"
	"net/http"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/stellar/xdrjson"
	"ledgersync/internal/storage/index"
)

// This file serves an account's offers and data entries, claimable balances, and any entry by its key.

const (
	// maxEntryCount is the longest page of decoded entries.
	maxEntryCount = 1000
	// entryExpansion is the memory of a decoded entry over its XDR. A nested predicate has 8 bytes, and becomes a map.
	entryExpansion = 48
)

// entryList is a list of the entries of one account.
type entryList struct {
	// fieldName is that of the entries in the reply.
	fieldName string
	newList   func(account [32]byte) index.List
	// requiresAccount is false if the entries may name an account that does not exist.
	requiresAccount bool
}

func (h *Handler) getOffers(ctx context.Context, request *http.Request) (any, error) {
	return h.getEntryPage(ctx, request, entryList{"offers", index.NewOfferList, true})
}

func (h *Handler) getDataEntries(ctx context.Context, request *http.Request) (any, error) {
	return h.getEntryPage(ctx, request, entryList{"data", index.NewDataList, true})
}

func (h *Handler) getClaimableBalances(ctx context.Context, request *http.Request) (any, error) {
	return h.getEntryPage(ctx, request, entryList{"claimable_balances", index.NewClaimantList, false})
}

func (h *Handler) getEntryPage(ctx context.Context, request *http.Request, list entryList) (any, error) {
	address := request.PathValue("id")
	account, err := parseAccountID(address)
	if err != nil {
		return nil, err
	}
	page, err := h.parseStatePage(ctx, request.Form, maxEntryCount)
	if err != nil {
		return nil, err
	}
	var sizeBytes int64
	describe := func(ctx context.Context, versions []entryVersion) ([]decoded.Fields, error) {
		for _, version := range versions {
			sizeBytes += entryExpansion * int64(len(version.Entry))
		}
		if err := reserveMemory(ctx, sizeBytes); err != nil {
			return nil, err
		}
		return describeEntries(versions)
	}
	entries, nextCursor, err := readMemberPage(ctx, h, page, list.newList(account), describe)
	if err != nil {
		return nil, err
	}
	if list.requiresAccount && len(entries) == 0 && nextCursor == nil {
		entry, err := h.findEntry(ctx, ledgerview.EncodeBalanceKey(account, ledgerview.NativeAsset), page.ledger)
		if err != nil {
			return nil, err
		} else if entry == nil {
			return nil, newNotFoundError("account %s does not exist at ledger %d", address, page.ledger)
		}
	}
	return decoded.Fields{"account": address, "ledger": page.ledger, list.fieldName: entries, "next_cursor": nextCursor}, nil
}

func describeEntries(versions []entryVersion) (entries []decoded.Fields, err error) {
	entries = make([]decoded.Fields, len(versions))
	for i := 0; i < len(versions) && err == nil; i++ {
		entries[i], err = decoded.DescribeEntry(versions[i].Entry)
	}
	return entries, err
}

func (h *Handler) getClaimableBalance(ctx context.Context, request *http.Request) (any, error) {
	address, err := movement.ParseClaimableBalanceAddress(request.PathValue("id"))
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	asOf, err := h.resolveStateLedger(ctx, request.Form)
	if err != nil {
		return nil, err
	}
	version, err := h.findVersion(ctx, ledgerview.EncodeClaimableBalanceKey(address.Key), asOf)
	switch {
	case err != nil:
		return nil, err
	case version.Ledger == 0:
		return nil, newNotFoundError("claimable balance %s does not exist at or before ledger %d", address, asOf)
	case version.Entry == nil:
		return nil, newNotFoundError("claimable balance %s does not exist at ledger %d; it was claimed or clawed back in ledger %d",
			address, asOf, version.Ledger)
	}
	fields, err := decoded.DescribeEntry(version.Entry)
	if err != nil {
		return nil, err
	}
	fields["ledger"] = asOf
	return fields, nil
}

// getEntry answers as getLedgerEntries does for one key.
func (h *Handler) getEntry(ctx context.Context, request *http.Request) (any, error) {
	text := strings.ReplaceAll(strings.TrimSpace(request.Form.Get("key")), " ", "+") // A query string decodes a plus as a space.
	ledgerKey, err := parseRPCLedgerKey(text, 0)
	if err != nil {
		return nil, newArgumentError("key is not a LedgerKey in base64 that can be read: %v", err)
	}
	asOf, err := h.resolveStateLedger(ctx, request.Form)
	if err != nil {
		return nil, err
	}
	entry, liveUntil, err := h.findEntryWithTTL(ctx, ledgerKey, asOf)
	if err != nil {
		return nil, err
	}
	reply := decoded.Fields{"ledger": asOf, "key_xdr": ledgerKey, "exists": entry != nil}
	if entry == nil {
		return reply, nil
	}
	if liveUntil != nil {
		reply["live_until_ledger"] = *liveUntil
	}
	formatter := xdrFormatter{isJSON: true}
	_, reply["data"] = formatter.formatValue(xdrjson.LedgerEntryData, xdr.LedgerEntryView(entry).MustData().MustRaw())
	reply["entry_xdr"], reply["last_modified_ledger"] = entry, getLastModified(entry)
	return reply, formatter.err
}
