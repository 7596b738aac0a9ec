package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

const headerConcurrency = 16

// selectLedgers returns the ledgers to verify, of those up to watermark, and their trusted hashes.
func (o *Options) selectLedgers(watermark chain.Sequence) (chain.Range, []chain.Anchor, error) {
	ledgers := chain.Range{First: max(o.From, 1), Last: cmp.Or(o.To, watermark)}
	switch {
	case watermark == 0:
		return ledgers, nil, errors.New("there is no stitched ledger yet")
	case ledgers.Count() == 0 || ledgers.Last > watermark:
		return ledgers, nil, fmt.Errorf("%w: ledgers %s are not within the stitched ledgers 1..%d", ErrInvalidRange, ledgers, watermark)
	}
	anchors, err := o.selectAnchors(ledgers)
	return ledgers, anchors, err
}

// selectAnchors returns the trusted hashes to compare with ledgers, in ascending order.
func (o *Options) selectAnchors(ledgers chain.Range) ([]chain.Anchor, error) {
	isOutside := func(anchor chain.Anchor) bool { return !ledgers.Contains(anchor.Ledger) }
	if index := slices.IndexFunc(o.TrustedHashes, isOutside); index >= 0 {
		return nil, fmt.Errorf("%w: trusted ledger %d is outside the verified ledgers %s", ErrInvalidRange, o.TrustedHashes[index].Ledger, ledgers)
	}
	listed := slices.DeleteFunc(slices.Clone(o.TrustedHashList), isOutside)
	if len(listed) == 0 && len(o.TrustedHashList) > 0 {
		return nil, fmt.Errorf("%w: no hash of the trusted hash file is within the verified ledgers %s", ErrInvalidRange, ledgers)
	}
	return archive.MergeAnchors(o.TrustedHashes, listed)
}

func checkTrustedHashes(ctx context.Context, client *nodeclient.Client, report *Report, anchors []chain.Anchor) error {
	hashes := make([]chain.Hash, len(anchors))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(headerConcurrency)
	for index, anchor := range anchors {
		group.Go(func() error {
			header, err := client.GetHeader(ctx, anchor.Ledger)
			hashes[index] = header.Hash
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	report.compareTrustedHashes(anchors, hashes)
	return nil
}

// compareTrustedHashes compares each of anchors with the stored hash of its ledger.
func (r *Report) compareTrustedHashes(anchors []chain.Anchor, hashes []chain.Hash) {
	first, isProven := r.Range.First, true
	for index, anchor := range anchors {
		if hashes[index] != anchor.Hash {
			isProven = false
			r.addDamage(chain.Range{First: first, Last: anchor.Ledger}, "ledger %d has hash %s, but the trusted hash is %s", anchor.Ledger, hashes[index], anchor.Hash)
		}
		first = anchor.Ledger + 1
	}
	if isProven && len(anchors) > 0 {
		r.AnchoredAt = first - 1
	}
}
