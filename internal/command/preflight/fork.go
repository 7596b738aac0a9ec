package preflight

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// trueHashFunc returns the true hash of ledger, which precedes the checkpoint of an anchor, or zero if that is unknown.
type trueHashFunc func(ledger chain.Sequence) chain.Hash

// compareMirrorHash returns an error if the only mirror of pool has the ledger of anchor with another hash. getTrueHash may be nil.
//
// One header file proves nothing about a mirror's chain, since it may be the only bad one.
// So the error speaks of another chain only if two of its files are linked and both are wrong.
func compareMirrorHash(ctx context.Context, pool *mirror.Pool, name string, anchor chain.Anchor, getTrueHash trueHashFunc) error {
	ledgers, err := readOptionalHeaders(ctx, pool, anchor.Ledger)
	if err != nil || ledgers == nil {
		return err
	}
	first, last := &ledgers[0], &ledgers[len(ledgers)-1]
	actual := ledgers[anchor.Ledger-first.Sequence].Hash
	if actual == anchor.Hash {
		return nil
	}
	difference := fmt.Sprintf("its ledger %d has the hash %s, expected %s", anchor.Ledger, actual, anchor.Hash)
	path := archive.GetCheckpointPath(archive.CategoryLedger, last.Sequence)
	next, _ := readOptionalHeaders(ctx, pool, last.Sequence+1) // Without it, the diagnosis is less specific.
	switch {
	case next != nil && next[0].PreviousHash == last.Hash, continuesWrongFile(ctx, pool, first, getTrueHash):
		return fmt.Errorf("mirror %s: it serves another chain: %s", name, difference)
	case next != nil:
		return fmt.Errorf("mirror %s: its file %s is bad: %s", name, path, difference)
	}
	return fmt.Errorf("mirror %s: its file %s is bad, or belongs to a fork: %s", name, path, difference)
}

// continuesWrongFile reports whether first, the first ledger of a header file, follows a file of the mirror that ends with a wrong hash.
func continuesWrongFile(ctx context.Context, pool *mirror.Pool, first *chain.Ledger, getTrueHash trueHashFunc) bool {
	if first.Sequence == 1 || getTrueHash == nil {
		return false
	}
	if expected := getTrueHash(first.Sequence - 1); expected.IsZero() || expected == first.PreviousHash {
		return false
	}
	previous, _ := readOptionalHeaders(ctx, pool, first.Sequence-1)
	return previous != nil && previous[len(previous)-1].Hash == first.PreviousHash
}

// readOptionalHeaders returns nil if the mirror has no self-consistent header file with ledger.
func readOptionalHeaders(ctx context.Context, pool *mirror.Pool, ledger chain.Sequence) ([]chain.Ledger, error) {
	ledgers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: ledger, IsOptional: true})
	if _, isAbsent := errors.AsType[*mirror.NoGoodCopyError](err); isAbsent {
		return nil, nil
	}
	return ledgers, err
}
