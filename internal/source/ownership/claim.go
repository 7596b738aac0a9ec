package ownership

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

const (
	claimDirectory = ".ledgersync-claims"
	releaseTimeout = httpclient.StallTimeout / 2
)

// claimKey captures the ledger and the hash of a claim.
var claimKey = regexp.MustCompile(`/(\d+)-([0-9a-f]{64})-\w+$`)

// ClaimOutput is CheckOutput for a writer that holds no lock. It stores an empty object whose key names the node's chain, and then
// checks again, so of two overlapping writers at least one sees the other's claim or files. The caller must call release after its writes.
func ClaimOutput(ctx context.Context, client *nodeclient.Client, status *protocol.Status, output objectstore.Store) (release func(), err error) {
	if err := CheckOutput(ctx, client, status, output); err != nil {
		return nil, err
	}
	key := fmt.Sprintf("%s/%d-%s-%s", claimDirectory, status.Watermark, status.HeaderHash, rand.Text())
	release = func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = output.Delete(ctx, key) // A remaining claim counts like any other file of this chain.
	}
	if err = objectstore.WriteAll(ctx, output, key, nil); err == nil {
		err = checkOutput(ctx, client, status, output, key)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// checkClaims must precede the checks of files, since a writer releases its claim once it has written them.
func (c *checker) checkClaims(ctx context.Context) error {
	var keys []string
	if err := c.output.List(ctx, claimDirectory, func(key string, _ int64) { keys = append(keys, key) }); err != nil {
		return err
	}
	for _, key := range keys {
		match := claimKey.FindStringSubmatch(key)
		if match == nil || key == c.ownClaimKey {
			continue
		}
		if claimed, err := archive.ParseAnchor(match[1] + ":" + match[2]); err == nil {
			if err := c.compareHash(ctx, key, claimed.Ledger, claimed.Hash); err != nil {
				return err
			}
		}
	}
	return nil
}
