package bucketserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/storeclient"
)

const (
	// mergePlanTimeout bounds the search for the inputs of a bucket, which delays its fetch from the mirrors.
	mergePlanTimeout = httpclient.StallTimeout / 5
	// inputLoadTimeout ends the wait for the inputs, since false state files could make two merges wait for each other.
	inputLoadTimeout = 6 * httpclient.StallTimeout
	// maxAwaitedInputLevel is the deepest level whose snaps a merge waits for. They load in a few seconds.
	// A segment would wait a third longer for the object of a larger merge; see journal/mirror-bytes.md.
	maxAwaitedInputLevel = 7
)

var errTooFewInputs = errors.New("the node has fewer than half of the inputs")

// mergeInput is a bucket that a store supplies for a merge.
type mergeInput struct {
	deeplevels.Part
	// routes are the store to ask, and then its rival if it has one.
	routes []storeclient.BucketRoute
	status storeclient.BucketStatus
}

// mergeBucket calls consume with the merge of the snaps that make up the deep bucket id, if the node has at least half
// of them. The mirrors then send the other snaps, which are smaller than their merge and which other chunks need too.
// Nothing proves the state files that name the inputs, so consume must verify the hash.
// With isLastResort, for a bucket without a good copy, any number of them may be missing.
func (s *Server) mergeBucket(ctx context.Context, id segment.ObjectID, isLastResort bool, consume func(content io.Reader) error) error {
	timeout := mergePlanTimeout
	if isLastResort {
		timeout = inputLoadTimeout
	}
	inputs, err := s.planMerge(ctx, id, timeout)
	if err != nil {
		return err
	}
	if !isLastResort {
		if err := s.checkMergeInputs(inputs, bucketcache.IsUrgent(ctx)); err != nil {
			return err
		}
	}
	if err := s.loadInputs(ctx, inputs); err != nil {
		return err
	}
	bucketcache.BeginUninterruptible(ctx)
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var readers []io.Reader
	for _, input := range slices.Backward(inputs) {
		reader, writer := io.Pipe()
		defer reader.Close()
		readers = append(readers, bucketcache.MeterSource(ctx, reader))
		streams.Go(func() { writer.CloseWithError(s.copyInput(ctx, input, writer)) })
	}
	merged, output := io.Pipe()
	defer merged.Close()
	streams.Go(func() { output.CloseWithError(bucketlist.MergeStreams(output, readers)) })
	return consume(merged)
}

// loadInputs precedes the first download of an input, since a store ends a download that is not read.
func (s *Server) loadInputs(ctx context.Context, inputs []*mergeInput) error {
	defer bucketcache.BeginWait(ctx)()
	ctx, cancel := context.WithTimeout(ctx, inputLoadTimeout)
	defer cancel()
	loads, ctx := errgroup.WithContext(ctx)
	for _, input := range inputs {
		if input.status != storeclient.BucketComplete {
			loads.Go(func() error { return s.loadInput(ctx, input) })
		}
	}
	return loads.Wait()
}

// loadInput leaves the store that has loaded input first in input.routes.
func (s *Server) loadInput(ctx context.Context, input *mergeInput) error {
	for {
		route := input.routes[0]
		route.AllowsRace = len(input.routes) > 1
		_, err := s.options.Client.QueryBucket(ctx, route, input.Hash, nil)
		if err == nil {
			return nil
		}
		if !route.AllowsRace { // No other store is left.
			return err
		}
		if errors.Is(err, storeclient.ErrNotFound) { // The rival has the same sources.
			return err
		}
		input.routes = input.routes[1:]
	}
}

// probeInput sets input.status. A rival that has the bucket replaces a first store that lacks it.
func (s *Server) probeInput(ctx context.Context, input *mergeInput) {
	input.status = s.options.Client.ProbeBucket(ctx, input.routes[0].Address, input.Hash)
	if input.status != storeclient.BucketAbsent {
		return
	}
	if len(input.routes) == 1 { // It has no rival.
		return
	}
	if s.options.Client.ProbeBucket(ctx, input.routes[1].Address, input.Hash) == storeclient.BucketComplete {
		input.routes = input.routes[1:]
		input.status = storeclient.BucketComplete
	}
}

// copyInput reads this store's cache, or else asks only one store, since a merge cannot start an input again.
func (s *Server) copyInput(ctx context.Context, input *mergeInput, output io.Writer) error {
	err := s.Cache.Use(ctx, input.Hash, nil, func(bucket *bucketlist.ServedBucket) error {
		_, err := bucket.WriteTo(output)
		return err
	})
	if err == nil {
		return nil
	} else if !errors.Is(err, bucketcache.ErrNotCached) {
		// A *bucketlist.DiskError would be taken for one of the merge's own file, and the mirrors would not be asked.
		return fmt.Errorf("read input %s: %s", input.Hash, err.Error())
	}
	return s.options.Client.FetchBucket(ctx, input.routes[:1], input.Hash, storeclient.ScopeNode, func(compressed io.Reader) error {
		return segment.DecodeFile(compressed, func(content io.Reader) error { return segment.CopyBlocks(output, content) })
	})
}

// planMerge returns the inputs of id, newest first.
func (s *Server) planMerge(ctx context.Context, id segment.ObjectID, timeout time.Duration) ([]*mergeInput, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stores := s.mirrors.stores.Load()
	if stores == nil {
		return nil, errNoSettings
	}
	remoteLevel := int(s.mirrors.remoteLevel.Load())
	parts, err := deeplevels.ListMergeInputs(ctx, s.mirrors.fetchUnprovenState, id.Checkpoint, id.Hash, remoteLevel)
	if err != nil {
		return nil, err
	}
	inputs := make([]*mergeInput, len(parts))
	var probes sync.WaitGroup
	for index, part := range parts {
		checkpoint := part.GetCommitCheckpoint()
		routes := storeclient.ListBucketRoutes(*stores, bucketlist.GetHomeIndex(checkpoint, remoteLevel))
		if len(routes) == 0 {
			probes.Wait()
			return nil, errTooFewInputs
		}
		inputs[index] = &mergeInput{Part: part}
		for _, route := range routes[:min(len(routes), 2)] {
			route.CommitCheckpoint, route.IsUnproven = checkpoint, true
			inputs[index].routes = append(inputs[index].routes, route)
		}
		probes.Go(func() { s.probeInput(ctx, inputs[index]) })
	}
	probes.Wait()
	return inputs, nil
}

// checkMergeInputs returns an error if the bucket of inputs should come from the mirrors. An urgent
// merge waits for no input at another store, since that delays the first chunks by a third; see journal/first-loads.md.
func (s *Server) checkMergeInputs(inputs []*mergeInput, isUrgent bool) error {
	absentCount := 0
	for _, input := range inputs {
		mayWait := input.Level <= maxAwaitedInputLevel && (!isUrgent || input.routes[0].Address == s.options.Address)
		switch {
		case input.status == storeclient.BucketUnknown:
			return fmt.Errorf("store %s did not answer for input %s", input.routes[0].Address, input.Hash)
		case input.status != storeclient.BucketComplete && !mayWait:
			return fmt.Errorf("input %s of level %d is not loaded", input.Hash, input.Level)
		case input.status == storeclient.BucketAbsent:
			absentCount++
		}
	}
	if 2*absentCount > len(inputs) {
		return errTooFewInputs
	}
	return nil
}

// getBucketStatus answers storeclient.Client.ProbeBucket.
func (s *Server) getBucketStatus(ctx context.Context, hash chain.Hash) storeclient.BucketStatus {
	switch {
	case s.Cache.IsComplete(hash):
		return storeclient.BucketComplete
	case s.Cache.Contains(hash):
		return storeclient.BucketLoading
	case !s.shouldSearchSegments():
		return storeclient.BucketAbsent
	}
	if _, isFound := s.options.Reader.LocateBucket(ctx, hash); isFound {
		return storeclient.BucketComplete
	}
	return storeclient.BucketAbsent
}
