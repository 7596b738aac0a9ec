// Package survey samples the mirrors to estimate the work of a chain and the sizes of its snapshots.
package survey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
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

// Options is the part of a coordinator's configuration that a survey needs.
type Options struct {
	Engine           string
	Mirrors          []protocol.MirrorConfig
	TrustedHashes    []chain.Anchor
	NetworkURLs      []string
	TransientTimeout time.Duration
	// Workers is the number of workers expected at the start, or 0 if unknown.
	Workers int
	// RemoteLevel is protocol.Settings.RemoteLevel.
	RemoteLevel                     int
	HasCloneSources, HasMetaSources bool
}

// Survey samples header files to estimate the work of the chain.
// It runs while the members elect a leader.
type Survey struct {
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

// New returns a survey that has not started.
func New(options Options) (s *Survey, err error) {
	s = &Survey{options: options, done: make(chan struct{})}
	if err := s.anchors.Add(options.TrustedHashes...); err != nil {
		return nil, err
	}
	if len(options.NetworkURLs) > 0 {
		s.network, err = tip.NewClient(options.NetworkURLs...)
		if err != nil {
			return nil, err
		}
	}
	s.pool, err = mirror.NewPool(mirror.Config{Mirrors: options.Mirrors, TransientTimeout: options.TransientTimeout})
	return s, err
}

// GetDone returns a channel that is closed once the samples are complete.
func (s *Survey) GetDone() <-chan struct{} { return s.done }

// IsDone reports whether the samples are complete.
func (s *Survey) IsDone() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// GetPool returns the coordinator's pool of the configured mirrors.
func (s *Survey) GetPool() *mirror.Pool { return s.pool }

// GetEstimate requires IsDone.
func (s *Survey) GetEstimate() scheduler.Estimate { return s.estimate }

// GetIntervalError returns an error if the survey is done, and the mirrors have checkpoints of another length.
func (s *Survey) GetIntervalError() error {
	if !s.IsDone() {
		return nil
	}
	return s.intervalError
}

// Run samples the chain, and then keeps the mirror pool open until ctx ends.
func (s *Survey) Run(ctx context.Context) {
	s.sampleHeaders(ctx)
	if len(s.samples) == 0 {
		s.intervalError = s.checkCheckpointInterval(ctx)
	}
	close(s.done)
	<-ctx.Done()
	s.pool.Close()
	if s.network != nil {
		s.network.Close()
	}
}

// fetchHeaders returns the headers of a checkpoint.
func (s *Survey) fetchHeaders(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
	request := mirror.HeaderRequest{Checkpoint: checkpoint, IsOptional: true}
	if anchor, found := s.anchors.GetHighestInCheckpoint(checkpoint); found {
		request.Anchor = &anchor
	}
	ledgers, _, err := s.pool.GetHeaders(ctx, request)
	return ledgers, err
}

func (s *Survey) sampleHeaders(ctx context.Context) {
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
	if !s.options.HasCloneSources { // a clone loads few snapshots, and should leave the mirrors alone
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

func (s *Survey) buildEstimate(samples []*headerSample) scheduler.Estimate {
	return scheduler.NewEstimate(listLoadSamples(samples)).WithSnapshots(s.snapshots, s.findShallowRange()).WithSpills()
}

// ReviseEstimate returns an estimate without the samples that anchors refute, and the number of those.
// The estimate is nil if that number is previousCount. It requires IsDone.
func (s *Survey) ReviseEstimate(anchors *trust.Anchors, previousCount int) (_ *scheduler.Estimate, refutedCount int) {
	samples := slices.DeleteFunc(slices.Clone(s.samples), func(sample *headerSample) bool {
		hash, isKnown := anchors.GetHash(sample.Sequence)
		return isKnown && hash != sample.hash
	})
	refutedCount = len(s.samples) - len(samples)
	if refutedCount == previousCount {
		return nil, refutedCount
	}
	return new(s.buildEstimate(samples)), refutedCount
}

// fetchSamples returns the last header of most of checkpoints, in any order.
func (s *Survey) fetchSamples(ctx context.Context, checkpoints []chain.Sequence) []*headerSample {
	results := make(chan *headerSample, len(checkpoints))
	for _, checkpoint := range checkpoints {
		go func() {
			var sample *headerSample
			if ledgers, err := s.fetchHeaders(ctx, checkpoint); err == nil {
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

func (s *Survey) applySamples(samples []*headerSample) {
	slices.SortFunc(samples, func(a, b *headerSample) int { return int(a.Sequence) - int(b.Sequence) })
	s.samples = samples
	s.estimate = scheduler.NewEstimate(listLoadSamples(samples))
	if s.unsupported == nil {
		s.unsupported = s.checkProtocols()
	}
}

// checkProtocols logs and returns an error if a sample must be replayed, and has a protocol that the engine does not support.
func (s *Survey) checkProtocols() error {
	hasOtherMeta := s.options.HasMetaSources || s.options.HasCloneSources
	if hasOtherMeta || !engine.ComputesState(s.options.Engine) {
		return nil
	}
	for _, sample := range s.samples {
		if !replay.IsProtocolSupported(sample.Version) {
			// The upgrade may be in any ledger since the previous sample.
			err := fmt.Errorf("the sync will stop at or before ledger %d: %w", sample.Sequence-1,
				&engine.UnsupportedError{Ledger: sample.Sequence, Feature: fmt.Sprintf("protocol %d", sample.Version)})
			slog.Error("the chain cannot be replayed", "error", err)
			return err
		}
	}
	return nil
}

// PredictHalt returns an error if a sample above watermark cannot be replayed. The sample is unproven, and the network may have its meta.
func (s *Survey) PredictHalt(watermark chain.Sequence) error {
	if !s.IsDone() {
		return nil
	}
	if unsupported, isSet := errors.AsType[*engine.UnsupportedError](s.unsupported); isSet && unsupported.Ledger > watermark {
		return s.unsupported
	}
	return nil
}

// FindTrustedCheckpoint is FindVerifiedCheckpoint for the configured hashes. It returns 0 until the survey is done.
func (s *Survey) FindTrustedCheckpoint() chain.Sequence {
	if !s.IsDone() {
		return 0
	}
	return s.FindVerifiedCheckpoint(&s.anchors)
}

// FindVerifiedCheckpoint returns the highest sample that anchors prove, or 0. After a
// restart during a halt, no worker may have a later file left to verify.
func (s *Survey) FindVerifiedCheckpoint(anchors *trust.Anchors) chain.Sequence {
	for _, sample := range slices.Backward(s.samples) {
		if hash, isKnown := anchors.GetHash(sample.Sequence); isKnown && hash == sample.hash {
			return sample.Sequence
		}
	}
	return 0
}
