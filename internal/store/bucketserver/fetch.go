package bucketserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
)

// shouldSearchSegments is false before the first watermark, when asking every store for every bucket of every worker finds nothing.
func (s *Server) shouldSearchSegments() bool {
	return !s.mirrors.isEnabled() || s.options.Reader.GetReportedLedger() > 0
}

// parseRank returns the rank of the load that request may start.
func parseRank(request *http.Request) bucketcache.Rank {
	parameters := request.URL.Query()
	commitCheckpoint, _ := storehttp.ParseSequence(parameters.Get(storeclient.CommitParameter)) // It is only a hint.
	rank := bucketcache.Rank{Checkpoint: commitCheckpoint}
	if parameters.Has(storeclient.BackgroundParameter) {
		rank.Urgency = bucketcache.UrgencyBackground
	} else if parameters.Has(storeclient.ScannedParameter) {
		rank.Urgency = bucketcache.UrgencyScan
	}
	return rank
}

// newBucketFetch returns how the cache gets a bucket: from its own object, from the cache of the peer that request names,
// from any store's segment, by merging its inputs, or from the mirrors.
func (s *Server) newBucketFetch(request *http.Request) bucketlist.FetchFunc {
	return s.newFetchWithMerge(request, parseRank(request).Checkpoint)
}

// readOwnObject calls consume, which must verify the hash, with the file of this store's object of a bucket.
func (s *Server) readOwnObject(ctx context.Context, segments *segmentstore.Store, hash chain.Hash, consume func(io.Reader) error) error {
	err := segments.Objects.ReadBucketObject(hash, func(file io.Reader, _ int64) error { return consume(file) })
	if archive.IsWrongBucket(err) {
		s.options.Reader.StartBucketCheck(ctx, hash)
	}
	return err
}

// newFetchWithMerge is newBucketFetch for a bucket that is committed at commitCheckpoint. With 0 it is not merged.
func (s *Server) newFetchWithMerge(request *http.Request, commitCheckpoint chain.Sequence) bucketlist.FetchFunc {
	parameters := request.URL.Query()
	route := storeclient.BucketRoute{
		PeerAddress: parameters.Get(storeclient.PeerParameter), AvoidedAddress: parameters.Get(storeclient.AvoidedParameter),
	}
	isUnproven := parameters.Has(storeclient.UnprovenParameter)
	return func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		consumer := &bucketConsumer{ctx: ctx, hash: hash, consume: consume}
		if isFinal, err := s.fetchFromStores(ctx, hash, route, consumer); isFinal {
			return err
		}
		id := segment.ObjectID{Checkpoint: commitCheckpoint, Hash: hash}
		mayMerge := commitCheckpoint != 0 && route.AvoidedAddress == "" // The avoided store may have the inputs.
		if mayMerge {
			err := s.mergeBucket(ctx, id, false, consumer.consumeContent)
			s.options.Logger.Debug("bucket merged", "hash", hash, "error", err)
			if consumer.isFinal(err) {
				return err
			}
		}
		err := s.mirrors.fetchBucket(ctx, hash, isUnproven, consumer.consumeContent)
		lacksGoodCopy := !consumer.isFinal(err) && !isUnproven && !mirror.IsTransientFailure(err)
		if !lacksGoodCopy {
			return err
		}
		if commitCheckpoint == 0 { // The inputs of a merge are unknown.
			return err
		}
		if mergeError := s.mergeBucket(ctx, id, true, consumer.consumeContent); mergeError == nil {
			return nil
		}
		return err
	}
}

// fetchFromStores tries this store's object, the cache of the route's peer, and then the segments.
// Unless isFinal, none has supplied the bucket.
func (s *Server) fetchFromStores(
	ctx context.Context, hash chain.Hash, route storeclient.BucketRoute, consumer *bucketConsumer,
) (isFinal bool, _ error) {
	if segments := s.options.Segments.GetStore(); segments != nil {
		if err := s.readOwnObject(ctx, segments, hash, consumer.consumeFile); consumer.isFinal(err) {
			return true, err
		}
	}
	if route.PeerAddress != "" && route.PeerAddress != route.AvoidedAddress {
		peer := []storeclient.BucketRoute{{Address: route.PeerAddress}}
		err := s.options.Client.FetchBucket(ctx, peer, hash, storeclient.ScopeCache, consumer.consumeFile)
		if consumer.isFinal(err) {
			return true, err
		}
	}
	if !s.shouldSearchSegments() {
		return false, nil
	}
	location, isFound := s.options.Reader.LocateBucket(ctx, hash)
	if !isFound {
		return false, nil
	}
	address := cmp.Or(location.Address, s.options.Address)
	if address == route.AvoidedAddress {
		return false, nil
	}
	err := s.options.Client.FetchSegmentBucket(ctx, address, hash, location.Checkpoint, consumer.consumeFile)
	if consumer.isFinal(err) {
		return true, err
	}
	s.options.Logger.Debug("a segment did not supply a bucket", "hash", hash, "error", err)
	return false, nil
}

// bucketConsumer passes the copies of one bucket to the cache, one after another, and verifies their hash.
type bucketConsumer struct {
	ctx       context.Context
	hash      chain.Hash
	consume   func(io.Reader) error
	lastError error // of consumeContent
}

func (c *bucketConsumer) consumeContent(content io.Reader) error {
	c.lastError = segment.ReadConcurrently(content, func(content io.Reader) error {
		return c.consume(archive.NewBucketReader(content, c.hash))
	})
	return c.lastError
}

func (c *bucketConsumer) consumeFile(compressed io.Reader) error {
	return segment.DecodeFile(bucketcache.MeterSource(c.ctx, compressed), c.consumeContent)
}

// isFinal reports whether another source cannot improve on err, the result of one source.
func (c *bucketConsumer) isFinal(err error) bool {
	_, isDiskError := errors.AsType[*bucketlist.DiskError](c.lastError)
	return err == nil || isDiskError || c.ctx.Err() != nil
}
