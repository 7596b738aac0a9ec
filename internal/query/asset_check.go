package query

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// A mistyped asset names another one, whose empty answer looks valid.

// hasEntryExisted reports whether the entry has existed by ledger asOf. No hash covers an entry that one ledger
// both creates and removes, so that counts as absent unless hasProvenLifetime.
func (h *Handler) hasEntryExisted(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (bool, error) {
	version, err := h.findVersion(ctx, ledgerKey, asOf)
	for err == nil && version.Ledger != 0 && version.Entry == nil && !hasProvenLifetime(ledgerKey) {
		version, err = h.findVersion(ctx, ledgerKey, version.Ledger-1)
	}
	return version.Ledger != 0, err
}

// hasProvenLifetime reports whether envelopes and results state each removal of the entry with ledgerKey.
// Such an entry can have true movements within one ledger, which statements show.
func hasProvenLifetime(ledgerKey []byte) bool {
	return ledgerview.IsBalanceKey(ledgerKey) || xdr.LedgerEntryType(binary.BigEndian.Uint32(ledgerKey)) == xdr.LedgerEntryTypeClaimableBalance
}

// requirePastEntry returns an error, which calls the entry name, unless ledgerKey has existed at some ledger up to the watermark.
func (h *Handler) requirePastEntry(ctx context.Context, ledgerKey []byte, name string) error {
	return h.requireExistence(ctx, name, func(asOf chain.Sequence) (bool, error) { return h.hasEntryExisted(ctx, ledgerKey, asOf) })
}

// requireExistence returns an error, which has name as its subject, unless hasExistedBy holds for the watermark.
func (h *Handler) requireExistence(ctx context.Context, name string, hasExistedBy func(chain.Sequence) (bool, error)) error {
	// The ledgers that this store knows to be synced need no quorum.
	hasExisted, err := hasExistedBy(h.backend.GetReportedLedger())
	if err != nil || hasExisted {
		return err
	}
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return err
	}
	hasExisted, err = hasExistedBy(watermark.Ledger)
	if err == nil && !hasExisted {
		return newNotFoundError("%s does not exist at or before the watermark ledger %d", name, watermark.Ledger)
	}
	return err
}

// checkAsset returns an error if asset, which is not native, has had no holder up to asOf and is likely to be mistyped:
// one that differs only in case has had a trust line, or its issuer or pool has never existed.
func (h *Handler) checkAsset(ctx context.Context, asset ledgerview.Asset, asOf chain.Sequence) error {
	held, err := h.backend.SelectHeldAssets(ctx, []ledgerview.Asset{asset}, asOf)
	if err != nil || len(held) > 0 {
		return err
	}
	if !asset.IsIssued() {
		return h.requirePastEntry(ctx, encodePoolKey(asset.GetKey()), "liquidity pool "+chain.Hash(asset.GetKey()).String())
	}
	if hasHolders, err := h.hasOtherHolders(ctx, asset, asOf); err != nil || hasHolders {
		return err
	}
	held, err = h.backend.SelectHeldAssets(ctx, asset.ListCaseVariants(), asOf)
	if err != nil {
		return err
	}
	if len(held) > 0 {
		return newAssetCaseError("no account has", asset, held[0], asOf)
	}
	issuer := movement.NewAccountAddress(asset.GetKey())
	return h.requirePastEntry(ctx, ledgerview.EncodeBalanceKey(issuer.Key, ledgerview.NativeAsset), "issuer "+issuer.String())
}

// hasOtherHolders reports whether a contract or a claimable balance holds asset. The issuer can pay both without any trust line.
func (h *Handler) hasOtherHolders(ctx context.Context, asset ledgerview.Asset, asOf chain.Sequence) (bool, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return false, err
	}
	for kind := holdersContracts; kind < holderKindCount; kind++ {
		if hasMembers, err := h.hasMembers(ctx, kind.getList(asset, networkID), asOf); err != nil || hasMembers {
			return hasMembers, err
		}
	}
	return false, nil
}

// checkAccountAsset is checkAsset, but first asks the trust lines of holder, since anyone can create one for any code.
// An empty or native asset passes.
func (h *Handler) checkAccountAsset(ctx context.Context, holder movement.Address, asset ledgerview.Asset, asOf chain.Sequence) error {
	if asset == "" || asset == ledgerview.NativeAsset {
		return nil
	}
	if holder.IsContract() {
		return h.checkAsset(ctx, asset, asOf)
	}
	account := holder.Key
	if version, err := h.findVersion(ctx, ledgerview.EncodeBalanceKey(account, asset), asOf); err != nil || version.Ledger != 0 {
		return err
	}
	if !asset.IsIssued() {
		return h.checkAsset(ctx, asset, asOf)
	}
	found, err := h.findBalanceEntriesSince(ctx, [][32]byte{account}, 1, asOf)
	if err != nil {
		return err
	}
	variants := asset.ListCaseVariants()
	for _, version := range found[account] {
		if held := ledgerview.GetBalanceAsset(version.Key); slices.Contains(variants, held) {
			return newAssetCaseError("the account has not", asset, held, asOf)
		}
	}
	return h.checkAsset(ctx, asset, asOf)
}

func newAssetCaseError(subject string, requested, held ledgerview.Asset, asOf chain.Sequence) error {
	return newNotFoundError("%s held %s up to ledger %d; asset codes are case-sensitive, and %s differs only in case",
		subject, requested, asOf, held)
}
