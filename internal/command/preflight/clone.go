package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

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
		var result answer
		select {
		case result = <-answers:
		case <-ctx.Done(): // The setup of an S3 client outlasts ctx.
			return 0, nil
		}
		if result.size > 0 {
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

// probeSource is probeMirror, but accepts a clone source that ends before the first checkpoint, and so has no header file.
// A node may have no ledger yet. Until it knows its chain it has no manifest either, which is an outage.
func (o *Options) probeSource(ctx context.Context, mirror protocol.MirrorConfig) probe {
	result := probeMirror(ctx, mirror)
	if !mirror.IsCloneSource || !result.isPermanent {
		return result
	}
	manifestContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, url := range o.CloneSources {
		source, err := clonesource.Open(url)
		if err != nil || source.GetArchiveURL() != mirror.URL {
			continue
		}
		switch manifest, err := source.GetManifest(manifestContext); {
		case err != nil:
			if failure, isAnswer := errors.AsType[*nodeclient.StatusError](err); result.lacksFiles && isAnswer && failure.IsTransient() {
				return probe{name: result.name, problem: fmt.Sprintf("get its manifest: %v", err)}
			}
		case manifest.End.Ledger.LastCheckpoint() > 0: // The source may have reached its first checkpoint after the probe.
			return probeMirror(ctx, mirror)
		case manifest.End.Ledger > 0 || clonesource.IsNodeURL(url):
			return probe{name: result.name}
		}
	}
	return result
}

// checkClonedAnchor compares anchor with the segments of the clone sources, which hold
// the ledgers after their last header file. problem is set if every source with that ledger differs.
func (o *Options) checkClonedAnchor(ctx context.Context, anchor chain.Anchor) (problem string, isHeld bool) {
	for _, url := range o.CloneSources {
		source, manifest := openCloneSource(ctx, url, anchor.Ledger)
		if source == nil {
			continue
		}
		switch actual, err := readClonedHash(ctx, source, manifest, anchor.Ledger); {
		case err != nil:
			problem = fmt.Sprintf("the trusted hash of ledger %d could not be checked: --clone-from %s: %v", anchor.Ledger, source, err)
		case actual != anchor.Hash:
			problem = fmt.Sprintf("--clone-from %s does not match the trusted hash %d:%s: its ledger has the hash %s", source, anchor.Ledger, anchor.Hash, actual)
		default:
			o.informf("the trusted hash of ledger %d matches --clone-from %s", anchor.Ledger, source)
			return "", true
		}
	}
	return problem, problem != ""
}

// openCloneSource returns the source at url if it answers and holds ledger, and otherwise nil.
func openCloneSource(ctx context.Context, url string, ledger chain.Sequence) (clonesource.Source, *clonesource.Manifest) {
	if source, err := clonesource.Open(url); err == nil {
		if manifest, err := source.GetManifest(ctx); err == nil && ledger <= manifest.End.Ledger {
			return source, manifest
		}
	}
	return nil, nil
}

func readClonedHash(ctx context.Context, source clonesource.Source, manifest *clonesource.Manifest, ledger chain.Sequence) (chain.Hash, error) {
	size := manifest.Identity.SegmentSize
	segments, err := clonesource.FetchSegments(ctx, source, chain.Range{First: size.Range(size.Index(ledger)).First, Last: ledger}, os.TempDir())
	if err != nil {
		return chain.Hash{}, err
	}
	defer segments.Close()
	return segments.GetHash(ledger)
}

// checkContentDigest warns unless the digests of a clone source yield ContentDigest, without which nothing is cloned.
func (o *Options) checkContentDigest(ctx context.Context) {
	problem := fmt.Sprintf("no --clone-from holds ledger %d of --content-digest", o.ContentDigest.Ledger)
	for _, url := range o.CloneSources {
		source, _ := openCloneSource(ctx, url, o.ContentDigest.Ledger)
		if source == nil {
			continue
		}
		digests, err := source.ListRunningDigests(ctx, chain.Range{First: 1, Last: o.ContentDigest.Ledger})
		if err == nil {
			err = clonesource.CheckRunningDigests(digests, o.ContentDigest)
		}
		if err == nil {
			o.informf("--content-digest matches --clone-from %s", source)
			return
		}
		problem = fmt.Sprintf("--clone-from %s does not match --content-digest: %v", source, err)
	}
	o.Warn(problem)
}
