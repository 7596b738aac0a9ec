// Package reader reads the data of the whole cluster from any one store.
//
// A read of a ledger or an archive file goes to a store that holds its segment.
// A search goes to one holder of each segment, and its result is complete once the indexes that
// replied together cover the searched range. Neither waits for a store whose
// reply is not needed.
//
// Stitched data is immutable, so it is served up to the highest watermark that
// the store knows to be reported, without a quorum. ErrNotSynced and ErrNotFound
// depend on the present watermark and are returned only after a quorum has
// confirmed it.
package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/derivation"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Every error of a Reader matches exactly one of these.
var (
	// ErrNotFound reports an item that does not exist at or below the watermark.
	ErrNotFound = errors.New("not found")
	// ErrNotSynced reports a ledger above the watermark.
	ErrNotSynced = errors.New("not synced")
	// ErrUnavailable reports that the answer is unknown at present. A retry may succeed.
	ErrUnavailable = errors.New("unavailable")
)

// maxPeerConnections bounds the connection attempts that a paused peer can accumulate.
const maxPeerConnections = 4

// Options configures a Reader.
type Options struct {
	NodeID      string
	Name        string // of this store
	Credentials *transport.Credentials
	Leader      *transport.LeaderClient
	Digests     *statefile.DigestLog
	Group       Group
	State       *nodestate.Directory
	// FS and Directory hold large derived buckets while they are read.
	FS        vfs.FS
	Directory string
	// CacheBytes bounds the cache of decompressed ledgers.
	CacheBytes int64
	// PeerMemoryBytes bounds the reads that other stores request.
	PeerMemoryBytes int64
	// CheckCache scrubs the store's bucket cache for CheckDerivedFiles.
	CheckCache func(ctx context.Context, sink io.Writer) error
	// TakeCredit gives a read that another store requests priority over uploads, until release is called.
	TakeCredit func() (release func())
	// ObserveWait receives the duration of each wait.
	ObserveWait func(Wait, time.Duration)
}

// Reader answers for the whole cluster. It is safe for concurrent use. Except
// for the Check methods and the derivation of a bucket, each call and each step of an iterator takes bounded time.
type Reader struct {
	options        Options
	pipelineClient *http.Client
	// pipelineHandlers is by the name of the operation.
	pipelineHandlers map[string]pipelineHandler
	ctx              context.Context // ends at Close
	cancel           context.CancelFunc
	plans            planCache
	// smallCallLatency is that of pipelined calls. Of the others, bulkCalls carries those that are isBulk.
	smallCallLatency      latencyEstimate
	largeCalls, bulkCalls *callChannel
	// hasCalledPeers is set by each read that needs a peer, and cleared by ProbePeers.
	hasCalledPeers atomic.Bool
	caches         *GenerationCache[ledgerCache]
	deriver        *derivation.Deriver
	layouts        *layoutMeasurements
	peerMemory     *admission.Budget
	// segmentShares bounds the part of peerMemory that reads one segment, by its index modulo their number.
	// Derived files have derivedFileShares instead: a share is FIFO, so small reads would queue behind them.
	segmentShares, derivedFileShares segmentShares
	// bulkShare bounds the part of peerMemory for the requests that are isBulk.
	bulkShare memoryShare
	// bucketSlots has one for each core; see admitBucketDerivation.
	bucketSlots *semaphore.Weighted

	local     atomic.Pointer[localStore] // nil until the store has an identity
	peers     atomic.Pointer[[]*peer]
	reported  atomic.Uint32
	isMember  atomic.Bool
	watermark *batchedCall[protocol.WatermarkReply]
	status    *batchedCall[protocol.Status]
	timeline  *batchedCall[protocol.Timeline]

	// record is the latest committed record, or until then the stored one, whose watermark may be unreported.
	record         atomic.Pointer[protocol.Record]
	condition      atomic.Pointer[leaderCondition]
	leaderStores   atomic.Pointer[[]protocol.StoreInfo]
	peerMutex      sync.Mutex // held by updatePeers
	reportedWriter reportedWriter

	shardOwners atomic.Pointer[[]string] // the listShardOwners of record
	shard       atomic.Pointer[ownShard] // nil unless this store has one
	openedShard *shardID                 // of shard, once MaintainShard has opened it
}

// New returns a Reader without segments or peers.
func New(options Options) *Reader {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Reader{
		options: options, ctx: ctx, cancel: cancel,
		largeCalls: newCallChannel(options.Credentials), bulkCalls: newCallChannel(options.Credentials),
		pipelineClient: transport.NewBulkClient(options.Credentials), pipelineHandlers: map[string]pipelineHandler{},
		caches:        NewGenerationCache(func() *ledgerCache { return newLedgerCache(options.CacheBytes) }),
		peerMemory:    admission.NewBudget(options.PeerMemoryBytes),
		segmentShares: newSegmentShares(options.PeerMemoryBytes / 4), derivedFileShares: newSegmentShares(options.PeerMemoryBytes / 2),
		watermark: &batchedCall[protocol.WatermarkReply]{ctx: ctx, leader: options.Leader, procedure: protocol.GetWatermarkProcedure},
		status:    &batchedCall[protocol.Status]{ctx: ctx, leader: options.Leader, procedure: protocol.GetStatusProcedure},
		timeline:  &batchedCall[protocol.Timeline]{ctx: ctx, leader: options.Leader, procedure: protocol.GetTimelineProcedure},
	}
	r.bulkShare = newMemoryShare(options.PeerMemoryBytes / 2)
	r.bucketSlots = semaphore.NewWeighted(int64(machine.GetCoreCount()))
	r.peers.Store(new([]*peer))
	r.restoreState()
	r.deriver, r.layouts = newDeriver(r), newLayoutMeasurements()
	return r
}

// Close ends the calls to the leader and closes the idle connections.
func (r *Reader) Close() {
	r.cancel()
	r.deriver.Close()
	r.largeCalls.client.CloseIdleConnections()
	r.bulkCalls.client.CloseIdleConnections()
	r.pipelineClient.CloseIdleConnections()
}

// RegisterHandlers adds the procedures that the readers of other stores call.
func (r *Reader) RegisterHandlers(mux *http.ServeMux) {
	transport.HandlePipeline(mux, pipelinePath, readTimeout, r.servePipeline)
	readLedgersOperation.register(mux, r)
	readBalancesOperation.register(mux, r)
	readExcerptOperation.register(mux, r)
	findTimeOperation.register(mux, r)
	readFileOperation.register(mux, r)
	readReplayedStateOperation.register(mux, r)
	readLayoutOperation.register(mux, r)
	findBucketOperation.register(mux, r)
	findTransactionOperation.register(mux, r)
	searchOperation.register(mux, r)
	searchNewestOperation.register(mux, r)
	searchShardOperation.register(mux, r)
	newestShardOperation.register(mux, r)
	readPageOperation.register(mux, r)
	searchHoldersOperation.register(mux, r)
	searchMembersOperation.register(mux, r)
	readEntriesOperation.register(mux, r)
	selectHeldAssetsOperation.register(mux, r)
	checkSegmentsOperation.register(mux, r)
	listSegmentsOperation.register(mux, r)
	checkDerivedOperation.register(mux, r)
	readDigestsOperation.register(mux, r)
	readConditionOperation.register(mux, r)
	probeOperation.register(mux, r)
	proveOperation.register(mux, r)
}

func (r *Reader) getLocal() (*localStore, error) {
	if local := r.local.Load(); local != nil {
		return local, nil
	}
	return nil, fmt.Errorf("%w: store %s has not joined the cluster yet", ErrUnavailable, r.options.Name)
}

// GetIdentity returns the identity of the node. It is unavailable until a new
// store has joined the node.
func (r *Reader) GetIdentity() (protocol.Identity, error) {
	local, err := r.getLocal()
	if err != nil {
		return protocol.Identity{}, err
	}
	return local.segments.GetIdentity(), nil
}

// GetReportedLedger returns the highest watermark that this store knows to be
// reported. It needs no quorum and may be stale, so it is not for replies.
func (r *Reader) GetReportedLedger() chain.Sequence { return chain.Sequence(r.reported.Load()) }

// RaiseReportedLedger records that ledger is at or below a committed watermark.
func (r *Reader) RaiseReportedLedger(ledger chain.Sequence) {
	for {
		known := r.reported.Load()
		if known >= uint32(ledger) || r.reported.CompareAndSwap(known, uint32(ledger)) {
			return
		}
	}
}

// SetMember records whether the leader has admitted this store.
func (r *Reader) SetMember(isMember bool) { r.isMember.Store(isMember) }

// GetStatus returns the status of the node. It is linearizable. Concurrent
// callers share the result and must not modify it.
func (r *Reader) GetStatus(ctx context.Context) (*protocol.Status, error) {
	status, err := r.status.call(ctx)
	if err == nil {
		r.acceptWatermark(status.Watermark)
	}
	return status, err
}

// CheckSynced returns nil if sequence is at or below the watermark. It asks a
// quorum only if sequence is above GetReportedLedger.
func (r *Reader) CheckSynced(ctx context.Context, sequence chain.Sequence) error {
	if sequence <= r.GetReportedLedger() {
		return nil
	}
	reply, err := r.GetWatermark(ctx)
	if err == nil && sequence > reply.Watermark.Ledger {
		return fmt.Errorf("%w: ledger %d is above the watermark %d", ErrNotSynced, sequence, reply.Watermark.Ledger)
	}
	if sequence <= r.GetReportedLedger() { // A peer may have supplied it meanwhile.
		return nil
	}
	return err
}

// findStitched calls find for the ledgers that are known to be stitched and, if
// that gives ErrNotFound, for those that the leader has stitched since.
func findStitched[Result any](ctx context.Context, r *Reader, find func(chain.Range) (Result, error)) (Result, error) {
	known := r.GetReportedLedger()
	result, err := find(chain.Range{First: 1, Last: known})
	if !errors.Is(err, ErrNotFound) {
		return result, err
	}
	reply, watermarkError := r.GetWatermark(ctx)
	if watermarkError != nil {
		return result, watermarkError
	}
	if reply.Watermark.Ledger <= known {
		return result, err
	}
	return find(chain.Range{First: known + 1, Last: reply.Watermark.Ledger})
}
