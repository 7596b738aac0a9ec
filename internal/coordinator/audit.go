package coordinator

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func (l *leader) getAudit(ctx context.Context, _ *protocol.Empty) (*protocol.Audit, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.buildStatus()
	counters := l.sumCounters()
	audit := &protocol.Audit{
		GeneratedAt: time.Now(), Build: buildinfo.GetInfo(), Identity: status.Identity, Replicas: status.Replicas,
		State: status.State, Watermark: status.Watermark, Target: status.Target,
		HeaderHash: status.HeaderHash, StateHash: status.StateHash, ContentDigest: status.ContentDigest,
		Trust:  protocol.TrustSummary{TrustedHashCount: len(l.options.TrustedHashes), LedgersAnchored: status.Progress.LedgersAnchored},
		Ranges: status.Ranges, UnavailableRanges: status.UnavailableRanges,
		BoundariesThrough: status.Watermark, CountersSince: counters.Since,
		Retries: protocol.Retries{LeasesLost: counters.LeasesLost, SegmentsRedone: counters.SegmentsRedone},
		Errors:  append(status.Errors, status.ResolvedErrors...), Halt: status.Halt, LostLeases: status.LostLeases,
	}
	if firstIncomplete := l.prefix.Size.Range(len(l.prefix.Stitcher.GetReceipts())); status.Watermark > firstIncomplete.Last {
		audit.BoundariesThrough = firstIncomplete.First - 1
	}
	audit.Provenance = l.listProvenance(math.MaxInt)
	if l.network != nil {
		audit.Trust.NetworkURL = l.network.Client.String()
	}
	highest := &audit.Trust.HighestAnchor
	highest.Ledger = l.prefix.Anchors.GetHighest()
	highest.Hash, _ = l.prefix.Anchors.GetHash(highest.Ledger)

	mirrors := slices.Clone(l.nodeSettings.Mirrors)
	for _, url := range l.sourceUse.ListNames() {
		if len(nodesettings.WithoutMirror(mirrors, url)) == len(mirrors) {
			mirrors = append(mirrors, protocol.MirrorConfig{URL: url})
		}
	}
	for _, mirror := range l.sourceUse.ListStatus(mirrors) {
		audit.Mirrors = append(audit.Mirrors, mirror.MirrorStats)
		audit.MirrorBytesFetched += mirror.BytesFetched
		audit.Retries.TransientErrors += mirror.TransientErrors
		audit.Retries.RejectedFiles += mirror.RejectedCount
	}
	return audit, nil
}

func (l *leader) listTrustedHashes(_ context.Context, within *chain.Range) (*protocol.Page[chain.Anchor], error) {
	anchors := l.options.TrustedHashes
	start, _ := slices.BinarySearchFunc(anchors, within.First, prefix.CompareAnchorLedger)
	end := start
	for end < min(len(anchors), start+protocol.MaxBatchItems) && anchors[end].Ledger <= within.Last {
		end++
	}
	return &protocol.Page[chain.Anchor]{Items: anchors[start:end]}, nil
}

// listBoundaries lists completed aligned ranges. They never change, so it needs
// no quorum and any leadership continues the list of another.
func (l *leader) listBoundaries(_ context.Context, within *chain.Range) (*protocol.Page[protocol.SegmentBoundaries], error) {
	l.mutex.Lock()
	receipts, digests := l.prefix.Stitcher.GetReceipts(), l.prefix.Stitcher.GetDigests()
	l.mutex.Unlock()
	page := new(protocol.Page[protocol.SegmentBoundaries])
	for index := l.prefix.Size.Index(within.First); l.prefix.Size.Range(index).Last <= within.Last &&
		len(page.Items) < protocol.MaxBatchItems; index++ {
		if index >= len(receipts) {
			return nil, fmt.Errorf("the receipt of segment %s is not restored yet", l.prefix.Size.Range(index))
		}
		receipt := receipts[index]
		page.Items = append(page.Items, protocol.SegmentBoundaries{
			Range: receipt.Range, Start: receipt.Start, End: receipt.End, ContentDigest: digests[receipt.Range.Last.CheckpointIndex()],
			RunningDigests: receipt.CheckpointDigests,
		})
	}
	return page, nil
}
