package query

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// Asset codes are case-sensitive, so a code in the wrong case names another asset, whose empty answer looks valid.

// checkAssetCase returns an error if asset has had no trust line up to asOf, and one that differs only in case has.
func (h *Handler) checkAssetCase(ctx context.Context, asset ledgerview.Asset, asOf chain.Sequence) error {
	if !asset.IsIssued() {
		return nil
	}
	held, err := h.backend.SelectHeldAssets(ctx, []ledgerview.Asset{asset}, asOf)
	if err != nil || len(held) > 0 {
		return err
	}
	if held, err = h.backend.SelectHeldAssets(ctx, asset.ListCaseVariants(), asOf); err != nil || len(held) == 0 {
		return err
	}
	return newAssetCaseError("no account has", asset, held[0], asOf)
}

// checkAccountAssetCase is checkAssetCase, but first asks the trust lines of account, since anyone can create one for any code.
// An empty asset passes.
func (h *Handler) checkAccountAssetCase(ctx context.Context, account [32]byte, asset ledgerview.Asset, asOf chain.Sequence) error {
	if asset == "" || !asset.IsIssued() {
		return nil
	}
	if version, err := h.findVersion(ctx, ledgerview.EncodeBalanceKey(account, asset), asOf); err != nil || version.Ledger != 0 {
		return err
	}
	found, err := h.findBalanceEntries(ctx, [][32]byte{account}, asOf)
	if err != nil {
		return err
	}
	variants := asset.ListCaseVariants()
	for _, version := range found[account] {
		if held := ledgerview.GetBalanceAsset(version.Key); slices.Contains(variants, held) {
			return newAssetCaseError("the account has not", asset, held, asOf)
		}
	}
	return h.checkAssetCase(ctx, asset, asOf)
}

func newAssetCaseError(subject string, requested, held ledgerview.Asset, asOf chain.Sequence) error {
	return newNotFoundError("%s held %s up to ledger %d; asset codes are case-sensitive, and %s differs only in case", subject, requested, asOf, held)
}
