package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	anchorConcurrency = 64
	// maxAnchorProblems ends the check of a trusted hash file that is wrong throughout.
	maxAnchorProblems = 10
)

// checkAllTrustedHashes compares every trusted hash with the mirrors, the highest first.
func (o *Options) checkAllTrustedHashes(ctx context.Context, pool *mirror.Pool) {
	if len(o.Anchors) == 0 {
		return
	}
	highest := o.Anchors[len(o.Anchors)-1]
	if problem := o.checkAnchor(ctx, pool, highest); problem != "" {
		o.Warn(problem)
		return
	}
	var mutex sync.Mutex
	var problemCount int
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(anchorConcurrency)
	for _, anchor := range o.Anchors[:len(o.Anchors)-1] {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			problem := o.checkAnchor(ctx, pool, anchor)
			mutex.Lock()
			defer mutex.Unlock()
			if problem == "" || problemCount == maxAnchorProblems {
				return nil
			}
			o.Warn(problem)
			if problemCount++; problemCount == maxAnchorProblems {
				return context.Canceled
			}
			return nil
		})
	}
	_ = group.Wait() // the problems are reported already
	if problemCount == 0 && len(o.Anchors) > 1 {
		o.informf("the %d lower trusted hashes were compared with the mirrors", len(o.Anchors)-1)
	}
}

// checkSamples reads the input of evenly spaced checkpoints from the first up to
// target, and checks that the engine can close their protocols.
func (o *Options) checkSamples(ctx context.Context, pool *mirror.Pool, target chain.Sequence) {
	if !engine.ComputesState(o.Engine) && target > 0 {
		if target = target.LastCheckpoint(); target == 0 && len(o.NetworkURLs) == 0 {
			o.warnf("--engine %s syncs only whole checkpoints, and no trusted hash is at or above ledger %d", o.Engine, chain.CheckpointLedgers-1)
		}
	}
	var published chain.Sequence
	for _, root := range pool.GetRootStates(ctx, false) {
		if root.Err == nil {
			published = max(published, root.State.CurrentLedger)
		}
	}
	if published > 0 {
		target = min(target, published)
	}
	var checkpoints []chain.Sequence
	for sample := range maxSamples + 1 {
		checkpoints = append(checkpoints, chain.SegmentSize(chain.CheckpointLedgers).Range(max(target, 1).CheckpointIndex()*sample/maxSamples).Last)
	}
	checkpoints = slices.Compact(checkpoints)
	fileErrors, protocolErrors := make([]error, len(checkpoints)), make([]error, len(checkpoints))
	samples := make([][]chain.Ledger, len(checkpoints))
	var group sync.WaitGroup
	for index, checkpoint := range checkpoints {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
			defer cancel()
			ledgers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: checkpoint})
			if err == nil {
				samples[index], protocolErrors[index] = slices.Clone(ledgers), o.checkProtocols(ledgers, target)
				err = pool.GetTransactions(ctx, ledgers)
			}
			if err == nil && !engine.ComputesState(o.Engine) {
				err = checkOutputFiles(ctx, pool, ledgers)
			}
			if _, isUnknown := errors.AsType[*archive.UnknownProtocolError](err); isUnknown {
				protocolErrors[index] = err
			} else if published > 0 || index == 0 || index < len(checkpoints)-1 { // Otherwise the last one may not be due yet.
				fileErrors[index] = err
			}
		})
	}
	group.Wait()
	fileError, protocolError := cmp.Or(fileErrors...), cmp.Or(protocolErrors...)
	if fileError != nil {
		o.warnf("the mirrors lack history that the sync needs: %v", fileError)
	}
	if protocolError != nil {
		o.Warn(protocolError.Error())
	}
	if fileError == nil && protocolError == nil {
		o.informf("%d sampled checkpoints from ledger 1 to %d are present, in protocols that the node can close; 'ledgersync scan' checks every file", len(checkpoints), target)
	}
	if engine.ComputesState(o.Engine) && len(o.MetaSources) > 0 {
		o.checkMetaSamples(ctx, pool, slices.DeleteFunc(samples, func(ledgers []chain.Ledger) bool { return ledgers == nil }), target)
	}
}

// checkOutputFiles checks the results and the state file of the checkpoint of ledgers, and
// the presence of its buckets. An engine that computes no state must fetch them all.
func checkOutputFiles(ctx context.Context, pool *mirror.Pool, ledgers []chain.Ledger) error {
	if err := pool.GetResults(ctx, ledgers); err != nil {
		return err
	}
	data, err := pool.GetState(ctx, &ledgers[len(ledgers)-1])
	if err != nil {
		return err
	}
	state, err := archive.ParseState(data)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, hash := range state.ListBuckets() {
		group.Go(func() error {
			_, err := pool.GetSize(ctx, archive.File{Category: archive.CategoryBucket, Bucket: hash})
			if mirror.IsTransientFailure(err) || ctx.Err() != nil { // GetSize does not retry, but the sync does.
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (o *Options) checkProtocols(ledgers []chain.Ledger, target chain.Sequence) error {
	if !engine.ComputesState(o.Engine) || len(o.MetaSources) > 0 {
		return nil
	}
	for _, ledger := range ledgers {
		header, err := archive.ParseHeader(ledger.Header)
		if err == nil && ledger.Sequence <= target && !replay.IsProtocolSupported(header.Version) {
			return &engine.UnsupportedError{Ledger: ledger.Sequence, Feature: fmt.Sprintf("protocol %d", header.Version)}
		}
	}
	return nil
}
