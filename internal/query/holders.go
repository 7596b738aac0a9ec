package query

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

// holderKind is a kind of entry that can hold an asset. A scan reads them in this order.
type holderKind int

const (
	holdersTrustLines holderKind = iota
	holdersContracts
	holdersPools
	holdersClaimableBalances
	holderKindCount
)

var holderKindNames = [holderKindCount]string{"trust_lines", "contracts", "liquidity_pools", "claimable_balances"}

// holderKinds is a set of kinds.
type holderKinds [holderKindCount]bool

var allHolderKinds = holderKinds{true, true, true, true}

// getList returns the entries of a kind other than holdersTrustLines.
func (k holderKind) getList(asset ledgerview.Asset, networkID chain.Hash) index.List {
	switch k {
	case holdersContracts:
		return index.NewAssetContractBalanceList(asset.ComputeContractID(networkID))
	case holdersPools:
		return index.NewAssetPoolList(asset)
	default:
		return index.NewAssetClaimableList(asset)
	}
}

// parseHolderKinds reads the parameter kinds. Only trust lines can hold the shares of a pool.
func parseHolderKinds(parameters url.Values, asset ledgerview.Asset) (kinds holderKinds, _ error) {
	switch text := parameters.Get("kinds"); {
	case !parameters.Has("kinds"):
		kinds = holderKinds{holdersTrustLines: true, holdersContracts: asset.IsIssued()}
	case text == "all":
		kinds = allHolderKinds
	default:
		for name := range strings.SplitSeq(text, ",") {
			kind := slices.Index(holderKindNames[:], strings.TrimSpace(name))
			if kind < 0 {
				return kinds, newArgumentError("kinds has %.40q, expected all, or some of %s", name, strings.Join(holderKindNames[:], ","))
			}
			kinds[kind] = true
		}
	}
	if asset == ledgerview.NativeAsset && kinds[holdersTrustLines] {
		return kinds, newArgumentError("XLM has no trust lines, expected CODE:ISSUER, or kinds without trust_lines")
	}
	return kinds, nil
}

type holdersReply struct {
	Asset  string         `json:"asset"`
	Ledger chain.Sequence `json:"ledger"`
	// Holders has the trust lines of an asset, or the holders of a token.
	Holders []holderReply `json:"holders"`
	// OtherHolders has the contracts, pools and claimable balances that hold an asset.
	OtherHolders []holderReply `json:"other_holders"`
	Notes        []string      `json:"notes"`
	NextCursor   *string       `json:"next_cursor"`
}

type holderReply struct {
	AccountID string `json:"account_id"`
	balance
	LastModifiedLedger chain.Sequence `json:"last_modified_ledger,omitzero"`
}

// listHolderNotes returns what a list of holders omits.
func listHolderNotes(asset ledgerview.Asset, kinds holderKinds) []string {
	var omitted []string
	for kind, name := range holderKindNames {
		if !kinds[kind] {
			omitted = append(omitted, strings.ReplaceAll(name, "_", " "))
		}
	}
	if !asset.IsIssued() || len(omitted) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The %s that hold the asset are not listed, so the sum may be below its supply.",
		strings.Join(omitted, " and "))}
}

// holderScan reads the entries that hold an asset after a ledger.
type holderScan struct {
	handler *Handler
	asset   ledgerview.Asset
	asOf    chain.Sequence
	kinds   holderKinds
	// kind and after are the position. In a list, after[0] is a member.
	kind  holderKind
	after index.Holder
}

const (
	holderPositionFormat = "%x-%x-%d"
	// trustLinePositionFormat is the start of holderPositionFormat.
	trustLinePositionFormat = "%x-%x"
)

// checkPosition follows the scan of a cursor, and moves to a selected kind.
func (s *holderScan) checkPosition(page *statePage) error {
	if s.kind < 0 || s.kind >= holderKindCount || (page.cursor != "" && !s.kinds[s.kind]) {
		return newCursorError(page.cursor)
	}
	s.skipOmittedKinds()
	return nil
}

func (s *holderScan) skipOmittedKinds() {
	for s.kind < holderKindCount && !s.kinds[s.kind] {
		s.kind++
	}
}

// readPage passes the holders of each batch to visit, which returns how many of them count against limit.
func (s *holderScan) readPage(ctx context.Context, limit int, visit func(holderKind, []holderReply) int) (isLast bool, _ error) {
	return s.handler.readBatches(ctx, limit, func(ctx context.Context, batchSize, maxRows int) (int, bool, error) {
		readBatch := s.readListed
		if s.kind == holdersTrustLines {
			readBatch = s.readTrustLines
		}
		holders, next, err := readBatch(ctx, batchSize, maxRows)
		if err != nil {
			return 0, false, err
		}
		rowCount := visit(s.kind, holders)
		if s.after = next; next == (index.Holder{}) {
			s.kind++
			s.skipOmittedKinds()
		}
		return rowCount, s.kind == holderKindCount, nil
	})
}

// readTrustLines returns the zero next at the end. Removed trust lines are candidates too.
func (s *holderScan) readTrustLines(ctx context.Context, batchSize, maxRows int) (holders []holderReply, next index.Holder, _ error) {
	candidates, err := s.handler.backend.SearchHolders(ctx, s.asset, s.after, s.asOf, batchSize)
	if err != nil || len(candidates) == 0 {
		return nil, next, err
	}
	lines, err := s.handler.readHolders(ctx, s.asset, candidates, s.asOf)
	if err != nil {
		return nil, next, err
	}
	for _, next = range candidates {
		if holders = append(holders, lines[next]...); len(holders) >= maxRows {
			break
		}
	}
	if len(candidates) < batchSize && next == candidates[len(candidates)-1] {
		next = index.Holder{}
	}
	return holders, next, nil
}

// readListed is readTrustLines for the other kinds.
func (s *holderScan) readListed(ctx context.Context, batchSize, maxRows int) (holders []holderReply, next index.Holder, _ error) {
	networkID, err := s.handler.getNetworkID()
	if err != nil {
		return nil, next, err
	}
	var versions []entryVersion
	versions, next[0], err = s.handler.readMembers(ctx, s.kind.getList(s.asset, networkID), s.after[0], s.asOf, min(batchSize, maxRows))
	holders = make([]holderReply, len(versions))
	for i := 0; i < len(versions) && err == nil; i++ {
		holders[i], err = describeHolder(s.asset, &versions[i])
	}
	return holders, next, err
}

// describeHolder takes a contract's balance of asset, a pool with a reserve of it, or a claimable balance of it.
func describeHolder(asset ledgerview.Asset, version *entryVersion) (holderReply, error) {
	lastModified := getLastModified(version.Entry)
	if ledgerview.IsContractBalanceKey(version.Key) {
		held, err := movement.ParseContractBalance(version.Entry)
		if err != nil {
			return holderReply{}, err
		}
		holder := movement.NewContractAddress(*ledgerview.GetBalanceHolder(version.Key))
		return holderReply{holder.String(), describeContractBalance(asset, held), lastModified}, nil
	}
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(version.Entry); err != nil {
		return holderReply{}, err
	}
	var holder movement.Address
	var stroops xdr.Int64
	if pool := entry.Data.LiquidityPool; pool != nil {
		reserves := pool.Body.MustConstantProduct()
		holder, stroops = movement.NewPoolAddress(pool.LiquidityPoolId), reserves.ReserveB
		if ledgerview.NewAsset(reserves.Params.AssetA) == asset {
			stroops = reserves.ReserveA
		}
	} else {
		claimable := entry.Data.MustClaimableBalance()
		holder, stroops = movement.NewClaimableBalanceAddress(*claimable.BalanceId.V0), claimable.Amount
	}
	return holderReply{holder.String(), newBalance(asset, big.NewInt(int64(stroops))), lastModified}, nil
}

// parseAssetPage reads the asset in the path, which it resolves, and the parameters of a page.
func (h *Handler) parseAssetPage(ctx context.Context, request *http.Request) (selected assetOrToken, page statePage, err error) {
	if selected, err = parseAssetOrToken(request.PathValue("asset")); err == nil {
		page, err = h.parseStatePage(ctx, request.Form, maxRowCount)
	}
	if err == nil {
		err = h.resolveAssetContract(ctx, &selected, page.ledger)
	}
	return selected, page, err
}

func (h *Handler) getHolders(ctx context.Context, request *http.Request) (any, error) {
	selected, page, err := h.parseAssetPage(ctx, request)
	if err != nil {
		return nil, err
	}
	if selected.isToken() && request.Form.Has("kinds") {
		return nil, newArgumentError("kinds selects entries that hold an asset, but %s is a token", selected.token)
	} else if selected.isToken() {
		return h.getTokenHolders(ctx, selected.token, page)
	}
	scan := holderScan{handler: h, asset: selected.asset, asOf: page.ledger}
	if scan.kinds, err = parseHolderKinds(request.Form, scan.asset); err != nil {
		return nil, err
	}
	if page.scanPosition(trustLinePositionFormat, &scan.after[0], &scan.after[1]) != nil {
		if err := page.scanPosition(holderPositionFormat, &scan.after[0], &scan.after[1], &scan.kind); err != nil {
			return nil, err
		}
	}
	if err := scan.checkPosition(&page); err != nil {
		return nil, err
	}
	reply := &holdersReply{Asset: scan.asset.String(), Ledger: page.ledger, Notes: listHolderNotes(scan.asset, scan.kinds)}
	isLast, err := scan.readPage(ctx, page.limit, func(kind holderKind, holders []holderReply) int {
		if kind == holdersTrustLines {
			reply.Holders = append(reply.Holders, holders...)
		} else {
			reply.OtherHolders = append(reply.OtherHolders, holders...)
		}
		return len(holders)
	})
	if isLast && page.cursor == "" && len(reply.Holders)+len(reply.OtherHolders) == 0 && scan.asset != ledgerview.NativeAsset {
		return reply, h.checkAsset(ctx, scan.asset, page.ledger)
	}
	reply.NextCursor = page.formatCursor(isLast, holderPositionFormat, scan.after[0], scan.after[1], scan.kind)
	return reply, err
}

// readHolders returns the trust lines of candidates that exist after ledger asOf.
func (h *Handler) readHolders(ctx context.Context, asset ledgerview.Asset, candidates []index.Holder,
	asOf chain.Sequence) (map[index.Holder][]holderReply, error) {
	keySets := make([]index.KeySet, len(candidates))
	for candidateIndex, candidate := range candidates {
		keySets[candidateIndex] = candidate.GetKeySet()
	}
	newest, err := h.searchNewest(ctx, keySets, asOf)
	if err != nil {
		return nil, err
	}
	encodedAsset := []byte(asset)
	versions, err := h.readVersions(ctx, listBalanceHits(newest, nil), maxBulkReads,
		func(selection *reader.BalanceSelection, _ reader.Hit) { selection.Asset = encodedAsset })
	lines := map[index.Holder][]holderReply{}
	for _, version := range slices.DeleteFunc(versions, func(version entryVersion) bool { return version.Entry == nil }) {
		owner, _ := ledgerview.GetOwner(version.Key)
		holder := index.NewEntryKey(version.Key).GetHolder()
		lines[holder] = append(lines[holder], holderReply{
			movement.NewAccountAddress(owner).String(), describeBalances([]entryVersion{version}, false)[0], getLastModified(version.Entry),
		})
	}
	return lines, err
}
