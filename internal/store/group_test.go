package store_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

var errNoQuorum = errors.New("no quorum")

// testMember replaces the consensus of a store. It follows the record of its testCluster.
type testMember struct {
	cluster *testCluster
	options consensus.Options
	// isCutOff keeps the member from hearing later records.
	isCutOff atomic.Bool
	saved    atomic.Pointer[protocol.Record]
	wakeSave wait.Signal

	mutex   sync.Mutex
	record  *protocol.Record
	changed chan struct{}
}

func (m *testMember) RegisterHandler(*http.ServeMux) {}

// Run saves each record that the member hears.
func (m *testMember) Run(ctx context.Context) error {
	for {
		m.hearRecord()
		if status, _ := m.GetStatus(); status.Record != nil && status.Record != m.saved.Load() {
			if m.options.Save(consensus.State{Position: consensus.Position{Generation: 1}, Record: *status.Record}) == nil {
				m.saved.Store(status.Record)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-m.wakeSave:
		case <-time.After(protocol.HeartbeatInterval):
		}
	}
}

func (m *testMember) hearRecord() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.cluster.record.Load()
	if m.isCutOff.Load() || m.cluster.hasNoQuorum.Load() || record == m.record {
		return
	}
	m.record = record
	close(m.changed)
	m.changed = make(chan struct{})
	m.wakeSave.Notify()
}

func (m *testMember) GetStatus() (consensus.Status, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return consensus.Status{Record: m.record}, m.changed
}

// Read returns testCluster.watermark, which the member may not have heard.
func (m *testMember) Read(ctx context.Context) (*protocol.Record, error) {
	if m.isCutOff.Load() || m.cluster.hasNoQuorum.Load() {
		<-ctx.Done()
		return nil, errNoQuorum
	}
	record := *m.cluster.record.Load()
	record.Watermark.Ledger = max(record.Watermark.Ledger, chain.Sequence(m.cluster.watermark.Load()))
	return &record, nil
}

// commit changes the record, and passes it to the members. It does not wait for their disks.
func (c *testCluster) commit(change func(*protocol.Record)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := *c.record.Load()
	record.Stores = slices.Clone(record.Stores)
	change(&record)
	c.record.Store(&record)
	for _, member := range c.members {
		member.hearRecord()
	}
}

func (c *testCluster) commitEpoch(epoch uint64) {
	c.commit(func(record *protocol.Record) { record.Epoch = epoch })
}

func (c *testCluster) commitWatermark(watermark chain.Watermark) {
	c.watermark.Store(uint32(watermark.Ledger))
	c.commit(func(record *protocol.Record) { record.Watermark = watermark })
}

func (s *testStore) hasSavedRecord() bool { return s.member.saved.Load() == s.cluster.record.Load() }

// waitForRecord returns once the store has saved and applied the record.
func (s *testStore) waitForRecord() {
	s.cluster.t.Helper()
	testutil.WaitUntilWithin(s.cluster.t, testTimeout, s.Name+" has the record", func() bool {
		return s.hasSavedRecord() && s.reader.GetReportedLedger() >= s.cluster.record.Load().Watermark.Ledger
	})
}

func (m *testMember) GetLinkDelay() time.Duration { return 0 }
