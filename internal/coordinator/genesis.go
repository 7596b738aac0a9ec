package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// comparisonTimeout is how long the other mirrors have to contradict the first one that holds the trusted chain.
const comparisonTimeout = time.Second

// genesisProbe is what one mirror holds.
type genesisProbe struct {
	// first holds the headers from genesis on. It is nil if the mirror has no self-consistent copy.
	first []chain.Ledger
	// hasAnchor is true if its header file matches the trusted hash.
	hasAnchor  bool
	isDefinite bool
}

// fetchFirstCheckpoint returns the headers from genesis on. The mirrors that hold the trusted hash decide, and
// if they differ or lack the file, the header chain does. A false genesis that they share makes the sync
// fail; it cannot make it accept wrong ledgers.
func (f *passphraseFinder) fetchFirstCheckpoint(ctx context.Context, mirrors []protocol.MirrorConfig) ([]chain.Ledger, error) {
	if f.anchor.Ledger.CheckpointIndex() == 0 {
		return f.walkToGenesis(ctx)
	}
	probes := probeMirrors(ctx, mirrors, f.anchor)
	if first := findCommonGenesis(slices.DeleteFunc(slices.Clone(probes), func(probe genesisProbe) bool { return !probe.hasAnchor })); first != nil {
		return first, nil
	}
	if !slices.ContainsFunc(probes, func(probe genesisProbe) bool { return probe.first != nil }) {
		if _, err := fetchHeaders(ctx, f.survey.pool, 1, nil); err != nil {
			return nil, err
		}
	}
	// If no mirror has the trusted hash, the sync itself reports that.
	if !slices.ContainsFunc(probes, func(probe genesisProbe) bool { return probe.hasAnchor || !probe.isDefinite }) {
		if first := findCommonGenesis(probes); first != nil {
			return first, nil
		}
	}
	return f.walkToGenesis(ctx)
}

// walkToGenesis proves the header files from f.anchor down. It lowers f.anchor, so that a later call continues.
func (f *passphraseFinder) walkToGenesis(ctx context.Context) ([]chain.Ledger, error) {
	for {
		ledgers, err := fetchHeaders(ctx, f.survey.pool, f.anchor.Ledger, &f.anchor)
		if err != nil || ledgers[0].Sequence == 1 {
			return ledgers, err
		}
		f.anchor = chain.Anchor{Ledger: ledgers[0].Sequence - 1, Hash: ledgers[0].PreviousHash}
	}
}

// findCommonGenesis returns the first headers of the probes that have them, or nil if their genesis differs.
func findCommonGenesis(probes []genesisProbe) (first []chain.Ledger) {
	for _, probe := range probes {
		switch {
		case probe.first == nil:
		case first == nil:
			first = probe.first
		case probe.first[0].Hash != first[0].Hash:
			return nil
		}
	}
	return first
}

// probeMirrors asks each mirror by itself. It leaves out those that are slower than one with the trusted chain by comparisonTimeout.
func probeMirrors(ctx context.Context, mirrors []protocol.MirrorConfig, anchor chain.Anchor) (probes []genesisProbe) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan genesisProbe, len(mirrors))
	for _, config := range mirrors {
		go func() { results <- probeMirror(ctx, config, anchor) }()
	}
	for range mirrors {
		probe := <-results
		if probes = append(probes, probe); probe.hasAnchor && probe.first != nil {
			defer time.AfterFunc(comparisonTimeout, cancel).Stop()
		}
	}
	return probes
}

func probeMirror(ctx context.Context, config protocol.MirrorConfig, anchor chain.Anchor) genesisProbe {
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{config}})
	if err != nil {
		return genesisProbe{}
	}
	defer pool.Close()
	_, anchorError := fetchHeaders(ctx, pool, anchor.Ledger, &anchor)
	first, err := fetchHeaders(ctx, pool, 1, nil)
	return genesisProbe{first: first, hasAnchor: anchorError == nil, isDefinite: isDefiniteAnswer(anchorError) && isDefiniteAnswer(err)}
}

// fetchHeaders asks each mirror of pool once for the headers of checkpoint. anchor may be nil.
func fetchHeaders(ctx context.Context, pool *mirror.Pool, checkpoint chain.Sequence, anchor *chain.Anchor) ([]chain.Ledger, error) {
	path := archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)
	ctx, cancel := context.WithTimeoutCause(ctx, 4*passphraseTimeout, fmt.Errorf("no mirror has sent %s", path))
	defer cancel()
	ledgers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: checkpoint, Anchor: anchor, IsOptional: true})
	if err != nil {
		return nil, err
	}
	return ledgers, nil
}

// checkCheckpointInterval returns an error if no mirror has a first header file of 64 ledgers, and one has shorter checkpoints.
func (s *surveyor) checkCheckpointInterval(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var interval chain.Sequence
	request := mirror.Request{File: archive.File{Category: archive.CategoryLedger, Checkpoint: chain.CheckpointLedgers - 1}, IsOptional: true, IsUnproven: true}
	_, err := s.pool.Fetch(ctx, request, func(content io.Reader) error {
		record, err := archive.NewRecordReader(content, archive.MaxHeaderRecordBytes).AppendNext(nil)
		if err != nil {
			return err
		}
		ledger, err := archive.NewLedger(record)
		if err != nil || ledger.Sequence == 1 {
			return err
		}
		if count := chain.CheckpointLedgers - ledger.Sequence; ledger.Sequence < chain.CheckpointLedgers && bits.OnesCount32(uint32(count)) == 1 {
			interval = count
		}
		return errors.New("the file does not start at ledger 1")
	})
	if err == nil || !isDefiniteAnswer(err) {
		return nil
	}
	const advice = "ledgersync supports only checkpoints of 64 ledgers; run the network without ARTIFICIALLY_ACCELERATE_TIME_FOR_TESTING"
	if interval > 0 {
		return fmt.Errorf("unsupported checkpoint interval: the mirrors have checkpoints of %d ledgers, and %s", interval, advice)
	}
	// A network of fewer than 64 ledgers has no such file.
	for _, root := range s.pool.GetRootStates(ctx, false) {
		if root.State != nil && root.State.CurrentLedger < chain.CheckpointLedgers-1 && root.State.CurrentLedger%8 == 7 {
			return fmt.Errorf("unsupported checkpoint interval: mirror %s has a checkpoint at ledger %d, as with an interval of 8 ledgers, and %s", root.URL, root.State.CurrentLedger, advice)
		}
	}
	return nil
}
