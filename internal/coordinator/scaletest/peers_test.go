//go:build linux

package scaletest

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const segmentSize = chain.DefaultSegmentSize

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

// simulatedStore holds segment indexes in memory and speaks the store protocol.
type simulatedStore struct {
	name string
	wake chan struct{}

	mutex          sync.Mutex
	indexes        []int // in order of arrival
	record         protocol.Record
	digestCount    int
	digestChecksum uint64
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
	hello := &protocol.StoreHello{Hello: newHello(s.name), Address: s.name}
	var inventory *protocol.InventoryRequest
	var answers []protocol.LedgerHashes
	sentCount, isComplete, isRecordDue := 0, false, true
	buildReport := func() *protocol.StoreReport {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		report := &protocol.StoreReport{Hello: hello, DigestCount: s.digestCount, DigestChecksum: s.digestChecksum}
		if isRecordDue {
			report.Record = new(s.record)
		}
		hello, isRecordDue, report.Ledgers, answers = nil, false, answers, nil
		for ; inventory != nil && sentCount < len(s.indexes) && len(report.Changes) < protocol.MaxBatchItems; sentCount++ {
			if ledgers := segmentSize.Range(s.indexes[sentCount]); !isComplete && ledgers.Last < inventory.ReceiptsFrom {
				report.Held = append(report.Held, protocol.HeldRun{First: ledgers.First, Digests: []uint64{newReceipt(s.indexes[sentCount]).GetSegmentID().Digest}})
			} else {
				report.Changes = append(report.Changes, protocol.SegmentChange{Receipt: newReceipt(s.indexes[sentCount])})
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
			s.digestCount = max(s.digestCount, command.DigestStart+len(command.Digests))
			s.digestChecksum += chain.ComputeDigestChecksum(command.Digests)
			if command.Inventory != nil {
				inventory = command.Inventory
				s.notify()
			}
			for _, query := range command.ReadLedgers {
				answers = append(answers, protocol.LedgerHashes{Query: query, HeaderHash: computeHash(query.Ledger)})
				s.notify()
			}
			if command.Publish != nil {
				s.record, isRecordDue = *command.Publish, true
				s.notify()
			}
			return nil
		},
	}
}

// simulatedWorker commits one segment of each lease at a fixed interval, with or without a leader.
type simulatedWorker struct {
	name   string
	stores map[string]*simulatedStore

	mutex     sync.Mutex
	storeList []protocol.StoreInfo
	leases    []protocol.LeaseProgress
	results   []protocol.LeaseResult
}

func (w *simulatedWorker) commitSegments() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var running []protocol.LeaseProgress
	for _, lease := range w.leases {
		index := segmentSize.Index(lease.Uploaded + 1)
		if ranked := protocol.RankStores(w.storeList, uint64(index)); len(ranked) >= replicaCount && lease.Uploaded < lease.Range.Last {
			for _, member := range ranked[:replicaCount] {
				w.stores[member.Name].addSegment(index)
			}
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
	if slices.ContainsFunc(command.Stores, func(store protocol.StoreInfo) bool { return store.Writable }) {
		w.storeList = command.Stores
	}
	for _, lease := range command.Leases {
		if index := slices.IndexFunc(w.leases, func(running protocol.LeaseProgress) bool { return running.ID == lease.ID }); index >= 0 {
			w.leases[index].Range.Last = lease.Range.Last
		} else if before := lease.Range.First - 1; len(lease.Anchors) > 0 {
			w.leases = append(w.leases, protocol.LeaseProgress{ID: lease.ID, Kind: lease.Kind, Range: lease.Range, Replayed: before, Uploaded: before})
		}
	}
	w.leases = slices.DeleteFunc(w.leases, func(lease protocol.LeaseProgress) bool { return slices.Contains(command.Cancel, lease.ID) })
	return nil
}
