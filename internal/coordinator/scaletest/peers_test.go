package scaletest

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	segmentSize  = chain.DefaultSegmentSize
	segmentBytes = 32 << 20
	diskBytes    = 16 << 40
)

func computeHash(ledger chain.Sequence) (hash chain.Hash) {
	binary.BigEndian.PutUint32(hash[:], uint32(ledger))
	return hash
}

func newReceipt(index int) *chain.Receipt {
	ledgers := segmentSize.Range(index)
	start, end := computeHash(ledgers.First-1), computeHash(ledgers.Last)
	return &chain.Receipt{
		Range: ledgers, Start: chain.Boundary{HeaderHash: start, StateHash: start}, End: chain.Boundary{HeaderHash: end, StateHash: end},
		CheckpointDigests: slices.Repeat([]chain.Hash{end}, int(segmentSize)/chain.CheckpointLedgers),
	}
}

func newHello(name string) protocol.Hello {
	return protocol.Hello{Version: protocol.Version, FormatVersion: protocol.FormatVersion, Name: name}
}

// sendPeriodically sends a report at once, at each heartbeat, and after each wake.
func sendPeriodically(ctx context.Context, wake <-chan struct{}, sendReport func() error) error {
	heartbeat := time.NewTicker(protocol.HeartbeatInterval)
	defer heartbeat.Stop()
	for {
		if err := sendReport(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-heartbeat.C:
		case <-wake:
		}
	}
}

// simulatedStores is where the workers upload. Stores are added before the first worker starts.
type simulatedStores struct {
	byName map[string]*simulatedStore

	mutex         sync.Mutex
	isUploaded    []bool // by segment index
	uploadedCount int
	// onLastUpload is called once, with the mutex.
	onLastUpload func()
	// groups is that of the last list of stores in which all were writable.
	groups []protocol.ReplicaGroup
}

func newSimulatedStores(segmentCount int) *simulatedStores {
	return &simulatedStores{byName: map[string]*simulatedStore{}, isUploaded: make([]bool, segmentCount)}
}

func (s *simulatedStores) addStore(index int, address string) {
	store := &simulatedStore{name: formatStoreName(index), zone: formatZone(index), wake: make(chan struct{}, 1), address: address}
	store.peers = s
	store.isMarked = map[chain.Range]bool{}
	s.byName[store.name] = store
}

// setGroups ignores a list with a store that is not writable, since a simulated store cannot copy a misplaced segment.
func (s *simulatedStores) setGroups(stores []protocol.StoreInfo) {
	if len(stores) == 0 || slices.ContainsFunc(stores, func(store protocol.StoreInfo) bool { return !store.Writable }) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups == nil {
		s.groups = protocol.ListReplicaGroups(stores)
	}
}

// uploadSegment returns false while the groups are unknown. It avoids RankGroups, which would dominate the CPU time of this process.
func (s *simulatedStores) uploadSegment(index int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups == nil || s.isUploaded[index] {
		return s.isUploaded[index]
	}
	totalWeight := 0
	for _, group := range s.groups {
		totalWeight += group.Weight
	}
	const stride = 2654435761 // a prime, so that the segments spread evenly
	groupIndex := 0
	for offset := index * stride % totalWeight; offset >= s.groups[groupIndex].Weight; groupIndex++ {
		offset -= s.groups[groupIndex].Weight
	}
	for _, store := range s.groups[groupIndex].Stores {
		s.byName[store.Name].addSegment(index)
	}
	s.isUploaded[index] = true
	if s.uploadedCount++; s.uploadedCount == len(s.isUploaded) {
		s.onLastUpload()
	}
	return true
}

// fetchDigests stands for the requests of a store to its peers, which cost the leader nothing.
func (s *simulatedStores) fetchDigests(store *simulatedStore, watermark chain.Sequence) {
	for _, peer := range s.byName {
		peer.mutex.Lock()
		count, checksum := peer.digestCount, peer.digestChecksum
		peer.mutex.Unlock()
		if count == (int(watermark)+1)/chain.CheckpointLedgers {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			if count > store.digestCount+protocol.MaxBatchItems { // A shorter backlog may be on its way from the leader.
				store.digestCount, store.digestChecksum = count, checksum
			}
			return
		}
	}
}

// simulatedStore holds segment indexes in memory and speaks the store protocol.
type simulatedStore struct {
	name, zone string
	wake       chan struct{}
	// address is that of its member of the consensus.
	address string
	peers   *simulatedStores

	mutex          sync.Mutex
	indexes        []int // in order of arrival
	isMarked       map[chain.Range]bool
	digestCount    int
	digestChecksum uint64
}

// run runs the store's session, and a real member of the consensus and a real replica, until ctx ends.
func (s *simulatedStore) run(ctx context.Context, listener net.Listener, credentials *transport.Credentials, config *clusterConfig) {
	var group sync.WaitGroup
	defer group.Wait()
	member := consensus.New(consensus.Options{
		NodeID: nodeID, Role: consensus.RoleStore, Name: s.name, Zone: s.zone, Address: s.address, Coordinators: config.Addresses,
		Save: func(consensus.State) error { return nil }, Credentials: credentials, Logger: slog.Default(),
	})
	mux, client := http.NewServeMux(), transport.NewLeaderClient(credentials, config.Addresses)
	defer client.Close()
	member.RegisterHandler(mux)
	directory := filepath.Join(config.Directory, s.name)
	_ = os.Mkdir(directory, 0o700) // Without it, the benchmark's rebuild is only slower.
	replica := replication.Open(replication.Options{FS: vfs.OS{}, Directory: directory, NodeID: nodeID, Name: s.name, Zone: s.zone})
	group.Go(func() { _ = transport.Serve(ctx, listener, credentials, mux) })
	group.Go(func() { _ = member.Run(ctx) })
	group.Go(func() {
		replica.Follow(ctx, client, func() *protocol.Record {
			status, _ := member.GetStatus()
			return status.Record
		})
	})
	group.Go(func() {
		for wait.Sleep(ctx, time.Second) {
			if status, _ := member.GetStatus(); status.Record != nil {
				s.peers.fetchDigests(s, status.Record.Watermark.Ledger)
			}
		}
	})
	_ = transport.RunSessions(ctx, client, protocol.StoreSessionProcedure, s.newSession)
}

func (s *simulatedStore) notify() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *simulatedStore) addSegment(index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexes = append(s.indexes, index)
}

func (s *simulatedStore) newSession() transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand] {
	hello := &protocol.StoreHello{Hello: newHello(s.name), Address: s.address, NodeID: nodeID}
	hello.Zone = s.zone
	var inventory *protocol.InventoryRequest
	var answers []protocol.LedgerHashes
	var prepared chain.Sequence
	sentCount, isComplete := 0, false
	buildReport := func() *protocol.StoreReport {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		report := &protocol.StoreReport{Hello: hello, DigestCount: s.digestCount, DigestChecksum: s.digestChecksum}
		report.StoredBytes = uint64(len(s.indexes)) * segmentBytes
		report.FreeBytes = diskBytes - report.StoredBytes
		report.Reads.Ledgers, report.Prepared = answers, prepared
		hello, answers, prepared = nil, nil, 0
		for ; inventory != nil && sentCount < len(s.indexes) && len(report.Changes) < protocol.MaxBatchItems; sentCount++ {
			if ledgers := segmentSize.Range(s.indexes[sentCount]); !isComplete && ledgers.Last < inventory.ReceiptsFrom {
				digest := newReceipt(s.indexes[sentCount]).GetSegmentID().Digest
				report.Held = append(report.Held, protocol.HeldRun{First: ledgers.First, Digests: []uint64{digest}, Sizes: []int64{segmentBytes}})
			} else {
				change := protocol.SegmentChange{Receipt: newReceipt(s.indexes[sentCount]), SizeBytes: segmentBytes, IsMarked: s.isMarked[ledgers]}
				report.Changes = append(report.Changes, change)
			}
		}
		if inventory != nil && !isComplete {
			isComplete = sentCount == len(s.indexes)
			report.InventoryComplete = isComplete
			s.notify()
		}
		return report
	}
	return transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand]{
		SendReports: func(ctx context.Context, send func(*protocol.StoreReport) error) error {
			return sendPeriodically(ctx, s.wake, func() error { return send(buildReport()) })
		},
		ApplyCommand: func(_ context.Context, command *protocol.StoreCommand) error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			added := command.State.Digests[min(len(command.State.Digests), s.digestCount-command.State.DigestStart):]
			s.digestCount += len(added)
			s.digestChecksum += chain.ComputeDigestChecksum(added)
			for _, id := range command.State.Stitched {
				s.isMarked[id.Range] = true
			}
			if command.Requests.Inventory != nil {
				inventory = command.Requests.Inventory
				s.notify()
			}
			for _, query := range command.Requests.Reads.Ledgers {
				answers = append(answers, protocol.LedgerHashes{Query: query, HeaderHash: computeHash(query.Ledger)})
				s.notify()
			}
			if command.Requests.Prepare > 0 {
				prepared = command.Requests.Prepare
				s.notify()
			}
			return nil
		},
	}
}

// simulatedWorker commits one segment of each lease at a fixed interval, with or without a leader.
type simulatedWorker struct {
	name   string
	stores *simulatedStores

	mutex   sync.Mutex
	leases  []protocol.LeaseProgress
	results []protocol.LeaseResult
}

func (w *simulatedWorker) commitSegments() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var running []protocol.LeaseProgress
	for _, lease := range w.leases {
		index := segmentSize.Index(lease.Uploaded + 1)
		if lease.Uploaded < lease.Range.Last && w.stores.uploadSegment(index) {
			lease.Replayed, lease.Uploaded = segmentSize.Range(index).Last, segmentSize.Range(index).Last
		}
		if lease.Uploaded < lease.Range.Last {
			running = append(running, lease)
		} else {
			w.results = append(w.results, protocol.LeaseResult{LeaseProgress: lease, Outcome: protocol.OutcomeDone})
		}
	}
	w.leases = running
}

func (w *simulatedWorker) newSession() transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand] {
	hello := new(newHello(w.name))
	return transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand]{
		SendReports: func(ctx context.Context, send func(*protocol.WorkerReport) error) error {
			return sendPeriodically(ctx, nil, func() error {
				w.mutex.Lock()
				report := &protocol.WorkerReport{Hello: hello, Leases: slices.Clone(w.leases), Results: w.results}
				hello, w.results = nil, nil
				w.mutex.Unlock()
				return send(report)
			})
		},
		ApplyCommand: w.applyCommand,
	}
}

func (w *simulatedWorker) applyCommand(_ context.Context, command *protocol.WorkerCommand) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stores.setGroups(command.Stores)
	for _, lease := range command.Leases {
		if index := slices.IndexFunc(w.leases, func(running protocol.LeaseProgress) bool { return running.ID == lease.ID }); index >= 0 {
			w.leases[index].Range.Last = lease.Range.Last
		} else if before := lease.Range.First - 1; len(lease.Anchors) > 0 {
			w.leases = append(
				w.leases,
				protocol.LeaseProgress{ID: lease.ID, Kind: lease.Kind, Range: lease.Range, Replayed: before, Uploaded: before},
			)
		}
	}
	w.leases = slices.DeleteFunc(w.leases, func(lease protocol.LeaseProgress) bool { return slices.Contains(command.Cancel, lease.ID) })
	return nil
}
