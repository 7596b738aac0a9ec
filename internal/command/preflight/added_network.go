package preflight

import (
	"context"
	"fmt"

	"ledgersync/internal/source/tip"
)

// CheckAddedNetwork returns an error if the endpoint at url does not answer, or follows another chain than node.
func CheckAddedNetwork(ctx context.Context, url string, node RunningNode) error {
	client, err := tip.NewClient(url)
	if err != nil {
		return err
	}
	defer client.Close()
	client.RequirePassphrase(node.Passphrase)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := client.GetLatestAnchor(ctx); err != nil || node.Anchor.Ledger == 0 {
		return err
	}
	// The endpoint need not retain that ledger.
	if actual, err := client.GetAnchor(ctx, node.Anchor.Ledger); err == nil && actual != node.Anchor {
		return fmt.Errorf("network %s is another chain: its ledger %d has the hash %s, expected %s", client, actual.Ledger, actual.Hash, node.Anchor.Hash)
	}
	return nil
}
