package checker

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// subjectBalances is an account's entry and all its trust lines. Key is the address.
const subjectBalances Subject = "balances"

func newBalancesClaim(ledger chain.Sequence, address string, entries []string) Claim {
	hasher := sha256.New()
	for _, entry := range slices.Sorted(slices.Values(entries)) {
		_, _ = io.WriteString(hasher, entry) // a hash accepts every write
	}
	return Claim{Fact{subjectBalances, ledger, address}, chain.Hash(hasher.Sum(nil))}
}

// getBalances requests path, which selects the account with address as of ledger.
func (c client) getBalances(ctx context.Context, path, address string, ledger chain.Sequence) *Operation {
	var reply struct {
		Entry    []byte `json:"entry_xdr"`
		Balances []struct {
			Entry []byte `json:"entry_xdr"` // absent for the native balance
		} `json:"balances"`
	}
	operation := c.sendJSON(ctx, kindPastBalance, path, nil, &reply)
	entries := []string{string(reply.Entry)}
	for _, balance := range reply.Balances {
		entries = append(entries, string(balance.Entry))
	}
	switch operation.Outcome {
	case OutcomeNotSynced:
		operation.AtMost = ledger - 1
	case OutcomeOK, OutcomeNotFound:
		operation.Claims = []Claim{newBalancesClaim(ledger, address, entries)}
	}
	return operation
}

// ownedEntry is a bucket's record of an account or a trust line. entry is empty for a removal.
type ownedEntry struct{ address, key, entry string }

// readBalances returns the balances of addresses in the buckets of a checkpoint.
func (r *Reference) readBalances(ctx context.Context, checkpoint chain.Sequence, addresses []string) ([]Claim, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	paths, err := r.listBuckets(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	paths = paths[:min(len(paths), 2*archive.LevelCount)] // The hot archive holds no accounts.
	owners, newest := map[xdr.Uint256]string{}, map[string]map[string]string{}
	for _, address := range addresses {
		owners[*xdr.MustAddress(address).Ed25519], newest[address] = address, map[string]string{}
	}
	buckets := make([][]ownedEntry, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	for index, path := range paths {
		if path != "" {
			group.Go(func() (err error) {
				buckets[index], err = r.readOwnedEntries(ctx, path, owners)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, bucket := range slices.Backward(buckets) {
		for _, owned := range bucket {
			newest[owned.address][owned.key] = owned.entry
		}
	}
	var claims []Claim
	for address, entries := range newest {
		claims = append(claims, newBalancesClaim(checkpoint, address, slices.Collect(maps.Values(entries))))
	}
	return claims, nil
}

// readOwnedEntries streams a bucket and returns the records of owners, which maps public keys to addresses.
func (r *Reference) readOwnedEntries(ctx context.Context, path string, owners map[xdr.Uint256]string) (owned []ownedEntry, err error) {
	stream, err := r.openStream(ctx, path)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for ctx.Err() == nil {
		var record xdr.BucketEntry
		if err = stream.ReadOne(&record); errors.Is(err, io.EOF) {
			return owned, nil
		}
		key, _ := record.GetDeadEntry()
		if err == nil && record.LiveEntry != nil {
			key, err = record.LiveEntry.LedgerKey()
		}
		if err != nil {
			return nil, fmt.Errorf("reference file %s: %w", path, err)
		}
		var address string
		if key.Account != nil {
			address = owners[*key.Account.AccountId.Ed25519]
		} else if key.TrustLine != nil {
			address = owners[*key.TrustLine.AccountId.Ed25519]
		}
		if address == "" {
			continue
		}
		current := ownedEntry{address: address, key: string(encodeXDR(&key))}
		if record.LiveEntry != nil {
			current.entry = string(encodeXDR(record.LiveEntry))
		}
		owned = append(owned, current)
	}
	return nil, ctx.Err()
}
