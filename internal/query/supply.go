package query

import (
	"context"
	"math/big"
	"net/http"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/movement"
)

type supplyReply struct {
	Asset  string         `json:"asset"`
	Ledger chain.Sequence `json:"ledger"`
	// Supply has total and each of holderKindNames. It is null until the last page, so that a partial sum is never taken for it.
	Supply     *map[string]supplyPart `json:"supply"`
	NextCursor *string                `json:"next_cursor"`
}

type supplyPart struct {
	Amount string `json:"amount"`
	// EntryCount includes the entries that hold 0.
	EntryCount uint64 `json:"entry_count"`
}

// supplySums is what the entries before the position of a holderScan hold.
type supplySums [holderKindCount]struct {
	stroops    big.Int
	entryCount uint64
}

// The cursor carries the sums, so a supply of any size takes bounded requests, and any store can continue it.
const supplyPositionFormat = holderPositionFormat + "-%d.%d-%d.%d-%d.%d-%d.%d"

func (s *supplySums) add(kind holderKind, holders []holderReply) {
	for i := range holders {
		s[kind].stroops.Add(&s[kind].stroops, (*big.Int)(holders[i].Stroops))
	}
	s[kind].entryCount += uint64(len(holders))
}

func (s *supplySums) describe() *map[string]supplyPart {
	parts, total, totalCount := map[string]supplyPart{}, new(big.Int), uint64(0)
	for kind, name := range holderKindNames {
		parts[name] = supplyPart{movement.FormatLargeAmount(&s[kind].stroops), s[kind].entryCount}
		total.Add(total, &s[kind].stroops)
		totalCount += s[kind].entryCount
	}
	parts["total"] = supplyPart{movement.FormatLargeAmount(total), totalCount}
	return &parts
}

func (h *Handler) getSupply(ctx context.Context, request *http.Request) (any, error) {
	selected, page, err := h.parseAssetPage(ctx, request)
	if err != nil {
		return nil, err
	}
	if selected.isToken() || !selected.asset.IsIssued() {
		return nil, newArgumentError("asset %s has no issuer, expected CODE:ISSUER or the ID of its contract", selected)
	}
	scan, sums := holderScan{handler: h, asset: selected.asset, asOf: page.ledger, kinds: allHolderKinds}, new(supplySums)
	fields := []any{&scan.after[0], &scan.after[1], &scan.kind}
	for kind := range sums {
		fields = append(fields, &sums[kind].stroops, &sums[kind].entryCount)
	}
	if err := page.setSubject(scan.asset.String()); err != nil {
		return nil, err
	}
	if err := page.scanPosition(supplyPositionFormat, fields...); err != nil {
		return nil, err
	}
	if err := scan.checkPosition(&page); err != nil {
		return nil, err
	}
	isLast, err := scan.readPage(ctx, unlimitedRows, func(kind holderKind, holders []holderReply) int {
		sums.add(kind, holders)
		return 0
	})
	reply := &supplyReply{Asset: scan.asset.String(), Ledger: page.ledger}
	if isLast {
		if reply.Supply = sums.describe(); (*reply.Supply)["total"].EntryCount == 0 {
			return reply, h.checkAsset(ctx, scan.asset, page.ledger)
		}
	}
	fields = []any{scan.after[0], scan.after[1], scan.kind}
	for kind := range sums {
		fields = append(fields, &sums[kind].stroops, sums[kind].entryCount)
	}
	reply.NextCursor = page.formatCursor(isLast, supplyPositionFormat, fields...)
	return reply, err
}
