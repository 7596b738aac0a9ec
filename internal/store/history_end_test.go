package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// startSyncedStore returns a store at ledger 63, to which the leader has sent the returned condition.
func startSyncedStore(t *testing.T, isFollowing bool) (*testStore, protocol.WatermarkReply) {
	s := startStitchedStore(t, newChain(t, 1), segmentSize.Range(0))
	if isFollowing {
		s.cluster.commit(addNetwork)
		s.waitForRecord()
	}
	record := s.cluster.record.Load()
	condition := protocol.WatermarkReply{
		Epoch: record.Epoch, Watermark: record.Watermark, State: protocol.StateSynced, Target: 63, Following: isFollowing,
	}
	s.cluster.condition.Store(new(condition))
	s.applyState(protocol.StoreState{Condition: new(condition)})
	s.requireHistoryEnd(63)
	return s, condition
}

func addNetwork(record *protocol.Record) {
	record.Settings.NetworkURLs = []string{"https://rpc.example"}
}

func (s *testStore) findHistoryEnd() reader.HistoryEnd {
	end, err := s.reader.FindHistoryEnd(s.cluster.t.Context())
	require.NoError(s.cluster.t, err)
	return end
}

func (s *testStore) requireHistoryEnd(expected chain.Sequence) {
	s.cluster.t.Helper()
	end := s.findHistoryEnd()
	require.Empty(s.cluster.t, end.Doubt)
	require.Equal(s.cluster.t, expected, end.Watermark.Ledger)
}

func TestHistoryDoesNotEndBelowAClosedLedger(t *testing.T) {
	runSubtest(t, "the session has not delivered the target", func(t *testing.T) {
		s, condition := startSyncedStore(t, true)
		condition.Target = 64
		s.cluster.condition.Store(&condition)
		require.Contains(t, s.findHistoryEnd().Doubt, "has closed ledger 64")
	})
	runSubtest(t, "the tip is above the last checkpoint that the engine can sync", func(t *testing.T) {
		s, condition := startSyncedStore(t, true)
		condition.Tip = 70
		s.cluster.condition.Store(&condition)
		startTime := time.Now()
		require.Contains(t, s.findHistoryEnd().Doubt, "has closed ledger 70")
		require.Less(t, time.Since(startTime), protocol.HeartbeatInterval, "expected no wait for a ledger above the target")
	})
	runSubtest(t, "the ledger is settled before the leader's poll", func(t *testing.T) {
		s, _ := startSyncedStore(t, true)
		s.cluster.commit(func(record *protocol.Record) { record.Stitched.Ledger = 64 })
		s.waitForRecord()
		require.Contains(t, s.findHistoryEnd().Doubt, "has closed ledger 64")
	})
	runSubtest(t, "the ledger arrives, and the target rises again", func(t *testing.T) {
		s, condition := startSyncedStore(t, true)
		condition.Target = 64
		s.cluster.condition.Store(new(condition))
		time.AfterFunc(time.Second, func() {
			condition.Target = 65
			s.cluster.condition.Store(&condition)
			s.cluster.commit(func(record *protocol.Record) { record.Watermark.Ledger = 64 })
		})
		startTime := time.Now()
		s.requireHistoryEnd(64)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
	runSubtest(t, "the sync ends after the quorum read", func(t *testing.T) {
		s, condition := startSyncedStore(t, false)
		condition.Watermark.Ledger, condition.Target = 127, 127
		s.cluster.condition.Store(&condition)
		s.applyState(protocol.StoreState{Condition: &condition})
		s.requireHistoryEnd(127)
	})
}

func TestRequestWaitsForANewLeaderToCatchUp(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		s, synced := startSyncedStore(t, true)
		starting, syncing := synced, synced
		starting.State, starting.NotCurrent = protocol.StateStarting, "the network has not answered yet"
		syncing.State, syncing.Target = protocol.StateSyncing, 64
		s.cluster.condition.Store(&starting)
		time.AfterFunc(time.Second, func() { s.cluster.condition.Store(&syncing) })
		time.AfterFunc(2*time.Second, func() { s.cluster.condition.Store(&synced) })
		s.requireHistoryEnd(63)
		s.cluster.condition.Store(&syncing)
		require.Contains(t, s.findHistoryEnd().Doubt, "state is syncing")
	})
}

func TestFollowingNodeNeedsItsLeaderToEndHistory(t *testing.T) {
	runSubtest(t, "blocked leader whose session lasts", func(t *testing.T) {
		s, _ := startSyncedStore(t, true)
		var block func()
		block = func() {
			s.cluster.beforeWatermarkReply.Store(&block)
			<-t.Context().Done()
		}
		s.cluster.beforeWatermarkReply.Store(&block)
		require.Contains(t, s.findHistoryEnd().Doubt, "no leading coordinator")
	})
	runSubtest(t, "paused leader that has reported a gap", func(t *testing.T) {
		s, condition := startSyncedStore(t, true)
		condition.State, condition.NotCurrent, condition.HasOnlyGap = protocol.StateRepairing, "gap", true
		s.applyState(protocol.StoreState{Condition: &condition})
		s.cluster.local.setPaused(true)
		require.Contains(t, s.findHistoryEnd().Doubt, "no leading coordinator")
		time.Sleep(time.Minute)
		startTime := time.Now()
		end := s.findHistoryEnd()
		require.Zero(t, time.Since(startTime), "expected no call to an absent leader")
		require.Contains(t, end.Doubt, "no leading coordinator")
		require.False(t, end.HasLeader)
		require.EqualValues(t, 63, end.Watermark.Ledger)
		reply, err := s.reader.GetWatermark(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 63, reply.Watermark.Ledger)
		_, err = s.reader.GetCondition(t.Context())
		requireError(t, err, reader.ErrUnavailable)
	})
	for _, requestDelay := range []time.Duration{0, 1500 * time.Millisecond, 3 * time.Second} {
		runSubtest(t, "request "+requestDelay.String()+" into a pause of over 3s", func(t *testing.T) {
			s, _ := startSyncedStore(t, true)
			time.Sleep(time.Minute)
			s.cluster.local.setPaused(true)
			time.AfterFunc(3*time.Second+time.Millisecond, func() { s.cluster.local.setPaused(false) })
			time.Sleep(requestDelay)
			s.requireHistoryEnd(63)
		})
	}
	runSubtest(t, "request 6s into a pause", func(t *testing.T) {
		s, _ := startSyncedStore(t, true)
		s.cluster.local.setPaused(true)
		time.Sleep(6 * time.Second)
		_, err := s.reader.GetCondition(t.Context())
		requireError(t, err, reader.ErrUnavailable)
		end := s.findHistoryEnd()
		require.Contains(t, end.Doubt, "no leading coordinator")
		require.EqualValues(t, 63, end.Watermark.Ledger)
	})
}

func TestEndOfANodeWithoutNetworkHoldsUntilTheRecordChanges(t *testing.T) {
	for name, change := range map[string]func(*protocol.Record){
		"epoch":     func(record *protocol.Record) { record.Epoch++ },
		"watermark": func(record *protocol.Record) { record.Watermark.Ledger = 127 },
		"network":   addNetwork,
	} {
		runSubtest(t, name, func(t *testing.T) {
			s, _ := startSyncedStore(t, false)
			s.cluster.local.setPaused(true)
			time.Sleep(time.Minute)
			s.requireHistoryEnd(63)
			s.cluster.commit(change)
			require.Contains(t, s.findHistoryEnd().Doubt, "no leading coordinator")
		})
	}
}

func TestStoreWithoutALeaderTakesTheEndOfHistoryFromAPeer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, stores := startReplicatedCluster(t, newChain(t, 1))
		record := c.record.Load()
		condition := &protocol.WatermarkReply{Epoch: record.Epoch, Watermark: record.Watermark, State: protocol.StateSynced, Target: 63}
		for _, s := range stores[1:] {
			s.applyState(protocol.StoreState{Condition: condition})
		}
		c.local.setPaused(true)
		time.Sleep(10 * time.Second)
		stores[0].requireHistoryEnd(63)
		require.False(t, stores[0].findHistoryEnd().HasLeader)
	})
}
