package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
)

const (
	// A survey reads one header file in sampleSpacing, and at most maxSamples.
	sampleSpacing = 24
	maxSamples    = 256
	// From minRefinedChunks expected workers, a second round samples the boundaries of their chunks.
	minRefinedChunks = 64
	// surveyTimeout is when scheduling starts with the samples that have arrived.
	surveyTimeout = httpclient.StallTimeout * 3 / 10
	// stragglerShare is the share of the samples that a survey does not wait for.
	stragglerShare = 0.1
)

// surveyor samples header files to estimate the work of the chain.
// It runs while the members elect a leader.
type surveyor struct {
	options Options
	pool    *mirror.Pool
	network *tip.Client // nil without a trusted network
	anchors trust.Anchors

	// The fields below done may be read once it is closed.
	done     chan struct{}
	estimate scheduler.Estimate
	// samples holds the last header of each file that a mirror served, in ascending order.
	samples   []*headerSample
	snapshots []scheduler.SnapshotSample
	// unsupported is set if a header has a protocol that the engine cannot replay.
	unsupported error
	// intervalError is set if the mirrors have checkpoints of another length.
	intervalError error
}

func newSurveyor(options Options) (*surveyor, error) {
	s := &surveyor{options: options, done: make(chan struct{})}
	err := s.anchors.Add(options.TrustedHashes...)
	if err == nil && len(options.NetworkURLs) > 0 {
		s.network, err = tip.NewClient(options.NetworkURLs...)
	}
	if err == nil {
		s.pool, err = mirror.NewPool(mirror.Config{Mirrors: options.Mirrors, TransientTimeout: cmp.Or(options.TransientTimeout, DefaultTransientTimeout)})
	}
	return s, err
}

func (s *surveyor) run(ctx context.Context) {
	if s.sampleHeaders(ctx); len(s.samples) == 0 {
		s.intervalError = s.checkCheckpointInterval(ctx)
	}
	close(s.done)
	<-ctx.Done()
	s.pool.Close()
	if s.network != nil {
		s.network.Close()
	}
}

// fetchHeaders returns the headers of a checkpoint, and whether a trusted hash proves them.
func (s *surveyor) fetchHeaders(ctx context.Context, checkpoint chain.Sequence, avoid []string) (ledgers []chain.Ledger, mirrorURL string, isProven bool, err error) {
	request := mirror.HeaderRequest{Checkpoint: checkpoint, AvoidMirrors: avoid, IsOptional: true}
	if anchor, found := s.anchors.GetHighestInCheckpoint(checkpoint); found {
		request.Anchor = &anchor
	}
	ledgers, mirrorURL, err = s.pool.GetHeaders(ctx, request)
	return ledgers, mirrorURL, request.Anchor != nil, err
}

func (s *surveyor) sampleHeaders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	highest := s.anchors.GetHighest()
	if s.network != nil && highest == 0 {
		if latest, err := s.network.GetLatestAnchor(ctx); err == nil {
			highest = latest.Ledger
		}
	}
	fileCount := highest.LastCheckpoint().CheckpointIndex() + 1
	sampleCount := min((fileCount+sampleSpacing-1)/sampleSpacing, maxSamples)
	var checkpoints []chain.Sequence
	for i := range sampleCount {
		checkpoints = append(checkpoints, chain.Sequence((i+1)*fileCount/sampleCount*chain.CheckpointLedgers-1))
	}
	samples := s.fetchSamples(ctx, checkpoints)
	s.applySamples(samples)
	var sizing sync.WaitGroup
	if len(s.options.CloneSources) == 0 { // a clone loads few snapshots, and should leave the mirrors alone
		s.sizeContractSamples(ctx)
		s.applySamples(samples)
		firstEstimate := s.estimate
		sizing.Go(func() { s.snapshots = s.sampleSnapshots(ctx, firstEstimate, highest.LastCheckpoint()) })
	}
	// Where the load is high, several chunks lie between two evenly spaced samples.
	if chunkCount := min(s.options.Workers, maxSamples); chunkCount >= minRefinedChunks && sampleCount == maxSamples {
		s.applySamples(append(samples, s.fetchSamples(ctx, s.estimate.DivideWork(highest.LastCheckpoint(), chunkCount))...))
	}
	sizing.Wait()
	s.estimate = s.buildEstimate(s.samples)
	slog.Debug("chain surveyed", "header_count", len(samples), "snapshots", s.snapshots)
}

func (s *surveyor) buildEstimate(samples []*headerSample) scheduler.Estimate {
	return scheduler.NewEstimate(listLoadSamples(samples)).WithSnapshots(s.snapshots, s.findShallowRange()).WithSpills()
}

// listUnrefutedSamples returns the samples that anchors prove or do not cover.
func (s *surveyor) listUnrefutedSamples(anchors *trust.Anchors) []*headerSample {
	return slices.DeleteFunc(slices.Clone(s.samples), func(sample *headerSample) bool {
		hash, isKnown := anchors.GetHash(sample.Sequence)
		return isKnown && hash != sample.hash
	})
}

// fetchSamples returns the last header of most of checkpoints, in any order.
func (s *surveyor) fetchSamples(ctx context.Context, checkpoints []chain.Sequence) []*headerSample {
	results := make(chan *headerSample, len(checkpoints))
	for _, checkpoint := range checkpoints {
		go func() {
			var sample *headerSample
			if ledgers, _, _, err := s.fetchHeaders(ctx, checkpoint, nil); err == nil {
				sample = newHeaderSample(ledgers)
			}
			results <- sample
		}()
	}
	var samples []*headerSample
	for range len(checkpoints) - int(stragglerShare*float64(len(checkpoints))) {
		if sample := <-results; sample != nil {
			samples = append(samples, sample)
		}
	}
	return samples
}

func (s *surveyor) applySamples(samples []*headerSample) {
	slices.SortFunc(samples, func(a, b *headerSample) int { return int(a.Sequence) - int(b.Sequence) })
	for _, sample := range samples {
		if engine.ComputesState(s.options.Engine) && len(s.options.MetaSources)+len(s.options.CloneSources) == 0 && s.unsupported == nil && !replay.IsProtocolSupported(sample.Version) {
			// The upgrade may be in any ledger since the previous sample.
			s.unsupported = fmt.Errorf("the sync will stop at or before ledger %d: %w", sample.Sequence-1,
				&engine.UnsupportedError{Ledger: sample.Sequence, Feature: fmt.Sprintf("protocol %d", sample.Version)})
			slog.Error("the chain cannot be replayed", "error", s.unsupported)
		}
	}
	s.samples, s.estimate = samples, scheduler.NewEstimate(listLoadSamples(samples))
}

// predictsHalt reports whether unsupported is set and concerns a ledger above watermark. The sample is unproven, and the network may have its meta.
func (s *surveyor) predictsHalt(watermark chain.Sequence) bool {
	if !isClosed(s.done) {
		return false
	}
	unsupported, isSet := errors.AsType[*engine.UnsupportedError](s.unsupported)
	return isSet && unsupported.Ledger > watermark
}

// findVerifiedCheckpoint returns the highest sample that anchors prove, or 0. After a
// restart during a halt, no worker may have a later file left to verify.
func (s *surveyor) findVerifiedCheckpoint(anchors *trust.Anchors) chain.Sequence {
	for _, sample := range slices.Backward(s.samples) {
		if hash, isKnown := anchors.GetHash(sample.Sequence); isKnown && hash == sample.hash {
			return sample.Sequence
		}
	}
	return 0
}
