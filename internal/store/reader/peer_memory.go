package reader

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// DerivedFileBytes is the memory of a file that is compressed on request: 32 MiB in a buffer that doubles.
	DerivedFileBytes = 64 << 20
	// ledgerBucketBytes is the memory of the first chunk of a bucket, which may be derived from the ledgers of one checkpoint.
	ledgerBucketBytes = 16 << 20
)

// estimatePeerBytes returns the memory of a peer's request, or 0 for one that reads only indexes or has its own limit.
// None of these requests calls a peer, and their budget is not that of clients, so two stores never wait for each other.
func (r *Reader) estimatePeerBytes(request any) int64 {
	switch request := request.(type) {
	case *readLedgersRequest:
		return 2*int64(request.TargetBytes) + r.GetLargestLedgerBytes() // The last ledger may exceed TargetBytes.
	case *readBalancesRequest, *readEntriesRequest, *readExcerptRequest:
		return r.GetLargestLedgerBytes()
	case *readFileRequest:
		switch category := request.File.Category; {
		case category == archive.CategoryTransactions || category == archive.CategoryResults:
			return DerivedFileBytes
		case category == archive.CategoryBucket && request.Offset == 0:
			return ledgerBucketBytes
		}
		return chunkBytes
	}
	return 0
}

// getFirstLedger returns a ledger of the first segment that a request with a memory estimate reads.
func getFirstLedger(request any) chain.Sequence {
	switch request := request.(type) {
	case *readLedgersRequest:
		return request.Range.First
	case *readBalancesRequest:
		if len(request.Selections) > 0 {
			return request.Selections[0].Ledger
		}
	case *readExcerptRequest:
		return request.Ledger
	case *readEntriesRequest:
		return request.Ledger
	case *readFileRequest:
		return request.Checkpoint
	}
	return 0
}

// segmentShareCount is large, so that few segments have the share of one whose reads block.
const segmentShareCount = 1021

// memoryShare is a part of the memory for the requests of peers. It admits in order of arrival.
type memoryShare struct {
	capacityBytes int64
	used          *semaphore.Weighted
}

func newMemoryShare(capacityBytes int64) memoryShare {
	return memoryShare{capacityBytes, semaphore.NewWeighted(capacityBytes)}
}

// acquire waits for sizeBytes, or for the whole share if that is smaller.
func (s memoryShare) acquire(ctx context.Context, sizeBytes int64) (release func(), _ error) {
	sizeBytes = min(sizeBytes, s.capacityBytes)
	if err := s.used.Acquire(ctx, sizeBytes); err != nil {
		return nil, err
	}
	return func() { s.used.Release(sizeBytes) }, nil
}

type segmentShares [segmentShareCount]memoryShare

func newSegmentShares(shareBytes int64) (shares segmentShares) {
	for index := range shares {
		shares[index] = newMemoryShare(shareBytes)
	}
	return shares
}

// reservePeerMemory waits for the memory of a peer's request. A read that blocks on the disk cannot be interrupted and keeps its
// buffers, so those of one segment take at most three quarters of the budget. The caller must call endRead, and the memory is held until ctx ends too.
func (r *Reader) reservePeerMemory(ctx context.Context, local *localStore, request any) (endRead func(), _ error) {
	sizeBytes := r.estimatePeerBytes(request)
	if sizeBytes <= 0 {
		return func() {}, nil
	}
	shares := &r.segmentShares
	if _, isFile := request.(*readFileRequest); isFile && sizeBytes >= ledgerBucketBytes {
		shares = &r.derivedFileShares
	}
	releaseShare, err := shares[local.segmentSize.Index(getFirstLedger(request))%segmentShareCount].acquire(ctx, sizeBytes)
	if err != nil {
		return nil, err
	}
	releaseGrant, err := r.acquirePeerGrant(ctx, sizeBytes, isBulk(request))
	if err != nil {
		releaseShare()
		return nil, err
	}
	return func() {
		releaseShare()
		context.AfterFunc(ctx, releaseGrant) // ctx ends once the reply is encoded and sent.
	}, nil
}

// acquirePeerGrant leaves half of the budget to the requests that are not bulk. Buckets hold their memory while they wait for a core.
func (r *Reader) acquirePeerGrant(ctx context.Context, sizeBytes int64, isBulk bool) (release func(), err error) {
	releaseShare := func() {}
	if isBulk {
		if releaseShare, err = r.bulkShare.acquire(ctx, sizeBytes); err != nil {
			return nil, err
		}
	}
	grant, err := r.peerMemory.Acquire(ctx, sizeBytes)
	if err != nil {
		releaseShare()
		return nil, err
	}
	return func() {
		grant.Release()
		releaseShare()
	}, nil
}

// admitBucketDerivation is a segment.AdmitFunc for one derivation a core. A worker's start needs dozens of buckets at once, each of which
// decodes a checkpoint, and queries would share the cores with all of them. A derivation whose disk blocks keeps its slot only briefly.
func (r *Reader) admitBucketDerivation(ctx context.Context) (release func(), _ error) {
	if err := r.bucketSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	timer := time.AfterFunc(maxHedgeDelay, func() { r.bucketSlots.Release(1) })
	return func() {
		if timer.Stop() {
			r.bucketSlots.Release(1)
		}
	}, nil
}
