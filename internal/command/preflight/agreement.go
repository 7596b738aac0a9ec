package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// adoptPassphrase sets an empty Passphrase to that of the first network, clone source or mirror that states one, so that the others are compared with it.
func (o *Options) adoptPassphrase(parent context.Context) {
	if o.Passphrase != "" {
		return
	}
	ctx, cancel := context.WithTimeout(parent, probeTimeout)
	defer cancel()
	type claim struct{ passphrase, source string }
	var claims []chan claim
	startRequest := func(readClaim func() claim) {
		result := make(chan claim, 1)
		claims = append(claims, result)
		go func() { result <- readClaim() }()
	}
	for _, url := range o.NetworkURLs {
		startRequest(func() claim {
			client, err := tip.NewClient(url)
			if err != nil {
				return claim{}
			}
			defer client.Close()
			passphrase, _ := client.GetPassphrase(ctx) // The later checks report each source's failure.
			return claim{passphrase, fmt.Sprint("--network ", client)}
		})
	}
	for _, url := range o.CloneSources {
		startRequest(func() claim {
			if source, manifest := openCloneSource(ctx, url, 0); source != nil {
				return claim{manifest.Identity.Passphrase, fmt.Sprint("--clone-from ", source)}
			}
			return claim{}
		})
	}
	for _, config := range o.Mirrors {
		startRequest(func() claim {
			name, _ := mirror.NormalizeURL(config.URL)
			passphrase, _ := readPassphrase(ctx, config)
			return claim{passphrase, "mirror " + name}
		})
	}
	for _, result := range claims {
		if first := <-result; first.passphrase != "" {
			o.Passphrase, o.PassphraseSource = first.passphrase, first.source
			return
		}
	}
}

// compareSources warns of each source that has another chain. The other checks pass as soon as any source of a kind matches.
func (o *Options) compareSources(parent context.Context) {
	ctx, cancel := context.WithTimeout(parent, 2*probeTimeout)
	defer cancel()
	var group sync.WaitGroup
	startComparison := func(compare func() error) {
		group.Go(func() {
			if err := compare(); err != nil && parent.Err() == nil {
				o.Warn(err.Error())
			}
		})
	}
	for _, url := range o.CloneSources {
		startComparison(func() error {
			_, err := checkCloneSource(ctx, url, protocol.Identity{Engine: o.Engine, Passphrase: o.Passphrase})
			return err
		})
	}
	for _, config := range o.Mirrors {
		startComparison(func() error { return o.compareMirror(ctx, config) })
	}
	// Of two endpoints, the one that is ahead has the other's latest ledger.
	anchors := slices.Clone(o.Anchors[max(len(o.Anchors), 1)-1:])
	for _, url := range o.NetworkURLs {
		if len(o.NetworkURLs) > 1 {
			anchors = append(anchors, readNetworkAnchor(ctx, 0, url))
		}
	}
	for _, url := range o.NetworkURLs {
		startComparison(func() (err error) {
			for i := 0; i < len(anchors) && err == nil; i++ {
				err = CheckAddedNetwork(ctx, url, RunningNode{Passphrase: o.Passphrase, Anchor: anchors[i]})
			}
			return err
		})
	}
	group.Wait()
}

// compareMirror compares one mirror with the network at its last checkpoint, and with the highest trusted hash that it has published.
func (o *Options) compareMirror(ctx context.Context, config protocol.MirrorConfig) error {
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{config}})
	if err != nil {
		return err
	}
	defer pool.Close()
	root, trusted := pool.GetRootStates(ctx, false)[0], o.Anchors
	if root.Err == nil {
		if cmp.Or(root.State.NetworkPassphrase, o.Passphrase) != o.Passphrase {
			return nil // checkProbePassphrase reports it.
		}
		trusted = slices.DeleteFunc(slices.Clone(trusted), func(anchor chain.Anchor) bool { return anchor.Ledger > root.State.CurrentLedger })
		if anchor := readNetworkAnchor(ctx, root.State.CurrentLedger, o.NetworkURLs...); anchor.Ledger > 0 {
			err = compareMirrorHash(ctx, pool, root.URL, anchor, func(ledger chain.Sequence) chain.Hash {
				return readNetworkAnchor(ctx, ledger, o.NetworkURLs...).Hash
			})
		}
	}
	if err != nil || len(trusted) == 0 {
		return err
	}
	highest := trusted[len(trusted)-1]
	readTrueHeaders := sync.OnceValue(func() []chain.Ledger { return o.readAnchoredHeaders(ctx, highest) })
	err = compareMirrorHash(ctx, pool, root.URL, highest, func(chain.Sequence) (hash chain.Hash) {
		if ledgers := readTrueHeaders(); ledgers != nil {
			hash = ledgers[0].PreviousHash
		}
		return hash
	})
	if err != nil && readTrueHeaders() == nil {
		return nil // No mirror has that hash, which checkAllTrustedHashes reports.
	}
	return err
}

// readAnchoredHeaders returns the header file of anchor from any mirror that agrees with it, or nil.
func (o *Options) readAnchoredHeaders(ctx context.Context, anchor chain.Anchor) []chain.Ledger {
	pool, err := mirror.NewPool(mirror.Config{Mirrors: o.Mirrors})
	if err != nil {
		return nil
	}
	defer pool.Close()
	request := mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor, IsOptional: true, IsUnproven: true}
	ledgers, _, err := pool.GetHeaders(ctx, request)
	if err != nil {
		return nil
	}
	return ledgers
}

// readNetworkAnchor returns the hash of ledger, or for 0 of the latest one, according to the endpoints at urls. It is zero if they do not supply it.
func readNetworkAnchor(ctx context.Context, ledger chain.Sequence, urls ...string) (anchor chain.Anchor) {
	client, err := tip.NewClient(urls...)
	if err != nil {
		return chain.Anchor{}
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if ledger == 0 {
		anchor, err = client.GetLatestAnchor(ctx)
	} else {
		anchor, err = client.GetAnchor(ctx, ledger)
	}
	if err != nil {
		return chain.Anchor{}
	}
	return anchor
}
