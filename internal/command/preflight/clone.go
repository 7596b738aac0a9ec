package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"ledgersync/internal/command/config"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// AdoptCloneSources gives a new node the segment size of its clone sources, unless it has one.
func AdoptCloneSources(ctx context.Context, node *config.Node, sources config.Sources) error {
	size, err := checkCloneSources(ctx, sources.CloneSources, protocol.Identity{Engine: node.Engine, Passphrase: node.Passphrase, SegmentSize: chain.SegmentSize(node.SegmentLedgers)})
	node.SegmentLedgers = cmp.Or(node.SegmentLedgers, int(size))
	return err
}

// checkCloneSources asks the sources of a new node for their manifests, and returns the segment size
// of the first that answers, or 0. It returns an error only if every source is misconfigured: it is no node and
// no backup, refuses the token, or does not fit identity, whose zero fields fit any source.
func checkCloneSources(ctx context.Context, urls []string, identity protocol.Identity) (chain.SegmentSize, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	type answer struct {
		size chain.SegmentSize
		err  error
	}
	answers := make(chan answer, len(urls))
	for _, url := range urls {
		go func() {
			size, err := checkCloneSource(ctx, url, identity)
			answers <- answer{size, err}
		}()
	}
	var failures []error
	for range urls {
		if result := <-answers; result.size > 0 {
			return result.size, nil
		} else if result.err != nil {
			failures = append(failures, result.err)
		}
	}
	if len(failures) < len(urls) {
		return 0, nil
	}
	return 0, errors.Join(failures...)
}

// checkCloneSource returns neither a size nor an error for an outage or damage, which the node reports when it runs.
func checkCloneSource(ctx context.Context, url string, identity protocol.Identity) (chain.SegmentSize, error) {
	source, err := clonesource.Open(url)
	if err != nil {
		return 0, err
	}
	manifest, err := source.GetManifest(ctx)
	if _, isAnswer := errors.AsType[*nodeclient.StatusError](err); err == nil {
		identity.Passphrase, identity.SegmentSize = cmp.Or(identity.Passphrase, manifest.Identity.Passphrase), cmp.Or(identity.SegmentSize, manifest.Identity.SegmentSize)
		err = manifest.CheckIdentity(identity)
	} else if !errors.Is(err, clonesource.ErrWrongData) || !isAnswer && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("--clone-from %s: %w", source, err)
	}
	return identity.SegmentSize, nil
}
