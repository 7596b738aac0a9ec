package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/query/verifyapi"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// backupChecker collects the checks of a backup's aligned ranges.
type backupChecker struct {
	source   *clonesource.Backup
	manifest *clonesource.Manifest
	anchors  []chain.Anchor
	hashes   []chain.Hash // the stored hash of each of anchors
	// endHash and endDigest are the stored hash and running digest of the manifest's last ledger.
	endHash, endDigest chain.Hash

	checks *backup.Checker

	mutex sync.Mutex
	// dependentErrors holds the failures that the damage of another range can cause. They count only if there is none.
	dependentErrors map[chain.Range]error
	report          *Report
	copies          []verifyapi.Copy
	doneCount       uint64
}

// RunBackup verifies a backup in place and modifies nothing. It returns an error
// only if it could not read the manifest; damage and unreadable files are in the report.
func RunBackup(ctx context.Context, source *clonesource.Backup, options Options) (*Report, error) {
	manifest, err := source.GetManifest(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	missing := chain.Range{First: manifest.End.Ledger + 1, Last: manifest.Target.Ledger}
	if missing.Count() == 0 {
		return checkBackup(ctx, source, manifest, options)
	}
	isRequired := options.excludeMissing(missing)
	report := &Report{DamagedRanges: []Damage{}, Problems: []protocol.Problem{}, Watermark: manifest.End.Ledger}
	if max(options.From, 1) < missing.First || !isRequired && options.From+options.To > 1 {
		if report, err = checkBackup(ctx, source, manifest, options); err != nil {
			return nil, err
		}
	}
	if report.MissingRange = &missing; isRequired {
		report.addDamage(missing, "they are missing, since the latest run of backup did not finish; run it again")
	}
	return report, nil
}

// excludeMissing limits o to the ledgers before those that an unfinished run has left
// missing. It reports whether o had asked for any of them, by its range or a trusted hash.
func (o *Options) excludeMissing(missing chain.Range) (isRequired bool) {
	if o.To != 0 && !missing.Contains(o.To) {
		return false
	}
	isMissing := func(anchor chain.Anchor) bool { return anchor.Ledger >= missing.First }
	isRequired = o.To != 0 || missing.Contains(o.From) && o.From > 1 || slices.ContainsFunc(slices.Concat(o.TrustedHashes, o.TrustedHashList), isMissing)
	o.TrustedHashes = slices.DeleteFunc(slices.Clone(o.TrustedHashes), isMissing)
	o.TrustedHashList, o.To = slices.DeleteFunc(slices.Clone(o.TrustedHashList), isMissing), 0
	return isRequired
}

// checkBackup checks the ledgers that manifest has published.
func checkBackup(ctx context.Context, source *clonesource.Backup, manifest *clonesource.Manifest, options Options) (*Report, error) {
	ledgers, anchors, err := options.selectLedgers(manifest.End.Ledger)
	if err != nil {
		return nil, err
	}
	report := &Report{Range: ledgers, Watermark: manifest.End.Ledger, DamagedRanges: []Damage{}, Problems: []protocol.Problem{}}
	c := &backupChecker{source: source, manifest: manifest, anchors: anchors, hashes: make([]chain.Hash, len(anchors)), report: report}
	c.checks, c.dependentErrors = backup.NewChecker(source, manifest.Identity, manifest.End.Ledger, nil), map[chain.Range]error{}
	var group errgroup.Group
	group.SetLimit(min(2*runtime.GOMAXPROCS(0), 64))
	size := manifest.Identity.SegmentSize
	for index := size.Index(ledgers.First); index <= size.Index(ledgers.Last) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			part := chain.Range{First: size.Range(index).First, Last: min(size.Range(index).Last, manifest.End.Ledger)}
			err := c.checkRange(ctx, part)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.addFailure(part, err)
			if c.doneCount += uint64(intersectRanges(part, ledgers).Count()); options.Progress != nil {
				options.Progress(c.doneCount, uint64(ledgers.Count()))
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if report.CopiesChecked = len(c.copies); report.IsIntact() {
		if receipts := linkReceipts(report, c.copies); receipts != nil {
			c.addFailure(ledgers, c.checkDigests(ctx, receipts))
			report.compareTrustedHashes(anchors, c.hashes)
		}
	}
	if report.IsIntact() {
		for part, err := range c.dependentErrors {
			c.addFailure(part, err)
		}
	}
	slices.SortStableFunc(report.DamagedRanges, func(a, b Damage) int { return cmp.Compare(a.Range.First, b.Range.First) })
	return report, nil
}

func (c *backupChecker) addFailure(ledgers chain.Range, err error) {
	switch {
	case backup.IsDamage(err):
		c.report.addDamage(ledgers, "%v", err)
	case err != nil:
		c.report.Problems = append(c.report.Problems, protocol.Problem{Party: protocol.PartyMirror, Source: c.source.String(), Message: err.Error(), Range: &ledgers})
	}
}

func (c *backupChecker) checkRange(ctx context.Context, ledgers chain.Range) error {
	segments, err := clonesource.FetchSegments(ctx, c.source, ledgers, os.TempDir())
	switch {
	case errors.Is(err, clonesource.ErrUnlistedSegment):
		return fmt.Errorf("%s: %w", clonesource.ManifestKey, err)
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is absent, or short_segments in %s is damaged: %w", c.formatSegmentKeys(ledgers), clonesource.ManifestKey, err)
	case err != nil:
		return fmt.Errorf("%s: %w", c.formatSegmentKeys(ledgers), err)
	}
	defer segments.Close()
	if err := c.checkIdentity(segments[0]); err != nil {
		return err
	}
	if err := c.checkContent(ctx, segments, ledgers); err != nil {
		return fmt.Errorf("%s: %w", c.formatSegmentKeys(ledgers), err)
	}
	start, _ := slices.BinarySearchFunc(c.anchors, ledgers.First, func(anchor chain.Anchor, ledger chain.Sequence) int { return cmp.Compare(anchor.Ledger, ledger) })
	for index := start; index < len(c.anchors) && ledgers.Contains(c.anchors[index].Ledger) && err == nil; index++ {
		c.hashes[index], err = segments.GetHash(c.anchors[index].Ledger)
	}
	if err == nil && ledgers.Last == c.manifest.End.Ledger {
		if c.endHash, err = segments.GetHash(ledgers.Last); err == nil {
			c.endDigest, err = segments.GetRunningDigest(ledgers.Last)
		}
	}
	for _, held := range segments {
		err = cmp.Or(err, c.checks.CheckCompanionFiles(ctx, held))
		receipt := held.Info().Receipt
		c.mutex.Lock()
		c.copies = append(c.copies, verifyapi.Copy{Range: receipt.Range, Receipt: &receipt})
		c.mutex.Unlock()
	}
	return err
}

// checkContent checks the segments of ledgers. It records the failures that depend on other ranges in c.dependentErrors.
func (c *backupChecker) checkContent(ctx context.Context, segments clonesource.Segments, ledgers chain.Range) error {
	var firstUnproven chain.Sequence
	var dependentError error
	content := c.checks.NewContentChecker(segments)
	err := content.CheckContent(ctx)
	if err == nil {
		firstUnproven, dependentError = content.CheckPendingMerges(ctx)
	} else if errors.Is(err, clonesource.ErrNoHistory) && errors.Is(err, fs.ErrNotExist) { // The earlier segment is the damaged one.
		dependentError, err = err, segments.CheckContent(ctx, c.manifest.Identity, nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if dependentError != nil {
		c.dependentErrors[ledgers] = fmt.Errorf("%s: %w", c.formatSegmentKeys(ledgers), dependentError)
	}
	if firstUnproven > 0 {
		c.report.UnprovenMergesFrom = min(cmp.Or(c.report.UnprovenMergesFrom, firstUnproven), firstUnproven)
	}
	return err
}

// formatSegmentKeys names the segment files of ledgers, which start an aligned range.
func (c *backupChecker) formatSegmentKeys(ledgers chain.Range) string {
	size := c.manifest.Identity.SegmentSize
	stored := slices.DeleteFunc(slices.Clone(c.manifest.ShortSegments), func(short chain.Range) bool { return !ledgers.Contains(short.First) })
	switch len(stored) {
	case 0:
		return clonesource.GetSegmentKey(size.Range(size.Index(ledgers.First)))
	case 1:
		return clonesource.GetSegmentKey(stored[0])
	}
	return fmt.Sprintf("one of the files from %s to %s", clonesource.GetSegmentKey(stored[0]), clonesource.GetSegmentKey(stored[len(stored)-1]))
}

// checkIdentity compares the network and the engine that the manifest states with held, as a restore does.
func (c *backupChecker) checkIdentity(held *clonesource.Segment) error {
	identity := c.manifest.Identity
	if held.Info().NetworkID == archive.ComputeNetworkID(identity.Passphrase) && held.Info().Capabilities.Has(engine.GetCapabilities(identity.Engine)) {
		return nil
	}
	return fmt.Errorf("%w: %s states the passphrase %.200q and the engine %.20q, but the segment is of another network or engine",
		clonesource.ErrWrongData, clonesource.ManifestKey, identity.Passphrase, identity.Engine)
}

// checkDigests compares the digest files with receipts, and with the manifest if the range reaches its end.
func (c *backupChecker) checkDigests(ctx context.Context, receipts []*chain.Receipt) error {
	end := c.manifest.End
	digests, err := c.source.ListRunningDigests(ctx, chain.Range{First: 1, Last: end.Ledger.LastCheckpoint()})
	if err != nil {
		return err
	}
	for _, receipt := range receipts {
		for ledger, digest := range listRunningDigests(receipt) {
			if ledger.IsCheckpoint() && ledger <= end.Ledger && digests[ledger.CheckpointIndex()] != digest {
				return fmt.Errorf("%w: %s differs from the segment at checkpoint %d", clonesource.ErrWrongData, clonesource.GetDigestKey(clonesource.DigestPageSize.Index(ledger)), ledger)
			}
		}
	}
	if c.endHash.IsZero() {
		return nil
	}
	if c.endHash != end.HeaderHash {
		return fmt.Errorf("%w: ledger %d has the hash %s, but %s states %s", clonesource.ErrWrongData, end.Ledger, c.endHash, clonesource.ManifestKey, end.HeaderHash)
	}
	if !end.Ledger.IsCheckpoint() {
		digests = append(digests, c.endDigest)
	}
	if err := clonesource.CheckRunningDigests(digests, chain.Anchor{Ledger: end.Ledger, Hash: end.ContentDigest}); err != nil {
		return fmt.Errorf("%s does not match the backup: %w", clonesource.ManifestKey, err)
	}
	if target := c.manifest.Target; target.Ledger <= end.Ledger && target != end && target != (clonesource.Point{}) {
		return fmt.Errorf("%w: the target of %s contradicts its end at ledger %d", clonesource.ErrWrongData, clonesource.ManifestKey, end.Ledger)
	}
	return nil
}
