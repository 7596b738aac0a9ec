package scaletest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/memnet"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	nodeID           = "scale"
	coordinatorCount = 3
	zoneCount        = 3
	replicaCount     = 2
	// catchUpDuration lets the standbys receive the receipts of the last chunks, which are stitched all at once.
	catchUpDuration = 10 * time.Second
	runTimeout      = 8 * time.Minute
)

// clusterConfig is what the coordinators and the simulated peers share. A child process receives it as JSON.
type clusterConfig struct {
	WorkerCount, StoreCount, SegmentCount int
	// SyncDuration is how long the workers take for all segments, if each has a lease throughout.
	SyncDuration time.Duration
	Directory    string
	Secret       []byte
	Addresses    []string // of the coordinators
}

func (c *clusterConfig) getTarget() chain.Sequence { return segmentSize.Range(c.SegmentCount - 1).Last }

func (c *clusterConfig) getCoordinatorDirectory(index int) string {
	return filepath.Join(c.Directory, coordinator.FormatName(index))
}

func formatStoreName(index int) string { return fmt.Sprint("store-", index) }

func formatZone(index int) string { return fmt.Sprint("zone-", index%zoneCount) }

func (c *clusterConfig) runCoordinator(ctx context.Context, index int, listener net.Listener, credentials *transport.Credentials) error {
	options := coordinator.Options{
		NodeID: nodeID, Name: coordinator.FormatName(index), Zone: formatZone(index), Address: c.Addresses[index], Coordinators: c.Addresses,
		Directory: c.getCoordinatorDirectory(index), Listener: listener, Credentials: credentials,
		Engine: engine.NameReplay, Passphrase: "scale", Workers: c.WorkerCount, Replicas: replicaCount,
		Mirrors: []protocol.MirrorConfig{{URL: c.Directory}},
	}
	for storeIndex := range c.StoreCount {
		options.StoreNames = append(options.StoreNames, formatStoreName(storeIndex))
	}
	for ledger := chain.Sequence(63); ledger <= c.getTarget(); ledger += chain.CheckpointLedgers {
		options.TrustedHashes = append(options.TrustedHashes, chain.Anchor{Ledger: ledger, Hash: computeHash(ledger)})
	}
	return coordinator.Run(ctx, options)
}

// cluster is one run of the scenario, with real processes or in virtual time.
type cluster struct {
	testing.TB
	clusterConfig
	// credentials and listen are those of the simulated peers.
	credentials *transport.Credentials
	listen      func() (net.Listener, error)
	// statusCredentials are those of the client that polls the status.
	statusCredentials *transport.Credentials
	// startCoordinator returns a function that kills the coordinator, in the named phase.
	startCoordinator func(index int) (kill func(phase string))
	// sampleUsage is nil in virtual time.
	sampleUsage func() usage

	ctx    context.Context
	client *transport.LeaderClient
	kills  [coordinatorCount]func(phase string)
	stores *simulatedStores
	status protocol.Status // the last one
	// durations holds the results by name, and costs the leader's usage in the phases among them.
	durations map[string]time.Duration
	costs     map[string]cost
}

// usage is the counters of all coordinators at one time.
type usage struct {
	time  time.Time
	costs [coordinatorCount]cost
}

// cost is the CPU time of a coordinator, and the bytes that it has sent to the stores and the workers.
type cost struct {
	cpuTime   time.Duration
	sentBytes int64
}

func (c *cluster) startPhase() usage {
	if c.sampleUsage == nil {
		return usage{time: time.Now()}
	}
	return c.sampleUsage()
}

// endPhase records the time since start, and the cost of the present leader meanwhile.
func (c *cluster) endPhase(name string, start usage) {
	end, index := c.startPhase(), c.findLeaderIndex()
	c.recordDuration(name, end.time.Sub(start.time))
	c.costs[name] = cost{end.costs[index].cpuTime - start.costs[index].cpuTime, end.costs[index].sentBytes - start.costs[index].sentBytes}
}

func (c *cluster) findLeaderIndex() (index int) {
	for coordinator.FormatName(index) != c.status.Leader {
		index++
	}
	return index
}

func newCluster(tb testing.TB, config clusterConfig) *cluster {
	config.Directory = tb.TempDir()
	config.Secret = transport.GenerateSecret()
	credentials, err := transport.DeriveCredentials(config.Secret)
	require.NoError(tb, err)
	return &cluster{
		TB: tb, clusterConfig: config, credentials: credentials, statusCredentials: credentials,
		durations: map[string]time.Duration{}, costs: map[string]cost{},
	}
}

func (c *cluster) startPeers(group *sync.WaitGroup, onLastUpload func()) {
	c.stores = newSimulatedStores(c.SegmentCount)
	c.stores.onLastUpload = onLastUpload
	listeners := make([]net.Listener, c.StoreCount)
	for index := range listeners {
		listener, err := c.listen()
		require.NoError(c, err)
		listeners[index] = listener
		c.stores.addStore(index, listener.Addr().String())
	}
	for index, listener := range listeners {
		group.Go(func() { c.stores.byName[formatStoreName(index)].run(c.ctx, listener, c.credentials, &c.clusterConfig) })
	}
	workers := make([]*simulatedWorker, c.WorkerCount)
	for index := range workers {
		worker := &simulatedWorker{name: fmt.Sprint("worker-", index), stores: c.stores}
		workers[index] = worker
		group.Go(func() {
			client := transport.NewLeaderClient(c.credentials, c.Addresses)
			defer client.Close()
			_ = transport.RunSessions(c.ctx, client, protocol.WorkerSessionProcedure, worker.newSession)
		})
	}
	group.Go(func() {
		interval := c.SyncDuration * time.Duration(c.WorkerCount) / time.Duration(c.SegmentCount)
		for ticks := time.Tick(interval); c.ctx.Err() == nil; <-ticks {
			for _, worker := range workers {
				worker.commitSegments()
			}
		}
	})
}

// waitForStatus polls until condition is true. It returns the longest time without an answer.
func (c *cluster) waitForStatus(condition func(*protocol.Status) bool) (longestGap time.Duration) {
	for answerTime := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		status, err := transport.CallLeader[protocol.Empty, protocol.Status](c.ctx, c.client, protocol.GetStatusProcedure, &protocol.Empty{})
		if _, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting && c.ctx.Err() == nil {
			continue
		}
		if err != nil {
			c.Fatalf("status after watermark %d in state %s with the errors %v: %v", c.status.Watermark, c.status.State, c.status.Errors, err)
		}
		if status.Watermark < c.status.Watermark || status.Watermark == c.status.Watermark && status.ContentDigest != c.status.ContentDigest {
			c.Fatalf("watermark %d with digest %s follows %d with %s",
				status.Watermark, status.ContentDigest, c.status.Watermark, c.status.ContentDigest)
		}
		longestGap = max(longestGap, time.Since(answerTime))
		answerTime = time.Now()
		c.status = *status
		if condition(status) {
			return longestGap
		}
	}
}

func (c *cluster) isSynced(status *protocol.Status) bool {
	target := c.getTarget()
	return status.State == protocol.StateSynced && status.Watermark == target && status.Progress.LedgersCommitted == uint64(target)
}

func isHalfCommitted(status *protocol.Status) bool { return status.Progress.Fraction >= 0.5 }

func (c *cluster) recordDuration(name string, duration time.Duration) {
	c.durations[name] = duration
	c.Logf("%s: %s took %v", time.Now().Format(time.TimeOnly), name, duration)
}

// measureFailover kills the leader, and restarts it once another has a status that satisfies condition.
func (c *cluster) measureFailover(phase string, condition func(*protocol.Status) bool) {
	index := c.findLeaderIndex()
	c.kills[index](phase)
	start := c.startPhase()
	c.waitForStatus(condition)
	c.endPhase(phase+"-failover", start)
	c.kills[index] = c.startCoordinator(index)
}

// run syncs, and kills the leader midway, when synced and when idle. It then deletes the directories of all coordinators.
func (c *cluster) run() {
	var group sync.WaitGroup
	defer group.Wait()
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(c.Context(), runTimeout)
	defer cancel()
	for index := range c.kills {
		c.kills[index] = c.startCoordinator(index)
		defer func() { c.kills[index]("") }()
	}
	lastUpload := make(chan usage, 1)
	c.startPeers(&group, func() { lastUpload <- c.startPhase() })
	c.client = transport.NewLeaderClient(c.statusCredentials, c.Addresses)
	defer c.client.Close()

	c.waitForStatus(func(*protocol.Status) bool { return true })
	longestGap := c.waitForStatus(isHalfCommitted)
	c.measureFailover("midway", isHalfCommitted)
	c.recordDuration("status-gap", max(longestGap, c.waitForStatus(c.isSynced)))
	c.endPhase("last-jump", <-lastUpload)
	c.measureFailover("synced", c.isSynced)
	time.Sleep(catchUpDuration)
	c.waitForStatus(c.isSynced)
	c.measureFailover("idle", c.isSynced)

	for index, kill := range c.kills {
		kill("")
		require.NoError(c, os.RemoveAll(c.getCoordinatorDirectory(index)))
	}
	for index := range c.kills {
		c.kills[index] = c.startCoordinator(index)
	}
	start := c.startPhase()
	c.waitForStatus(c.isSynced)
	c.endPhase("rebuild", start)
	c.waitForStatus(func(status *protocol.Status) bool { return status.Progress.SegmentsUnderReplicated == 0 })
	if placement := c.status.Placement; placement.Groups == 0 || placement.SegmentsSharingZone > 0 {
		c.Errorf("placement is %+v, expected replica groups across zones", placement)
	}
}

// TestSmallClusterFailsOverAndRebuilds runs in virtual time, so its limits cover timers and round trips, and no computation.
func TestSmallClusterFailsOverAndRebuilds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, clusterConfig{WorkerCount: 20, StoreCount: 9, SegmentCount: 600, SyncDuration: 4 * time.Second})
		network := memnet.New()
		peers := network.StartProcess("peers")
		defer time.Sleep(time.Minute) // The goroutines that still sleep must end within the bubble.
		defer peers.Kill()
		credentials := c.credentials
		c.credentials = credentials.WithDialer(peers.Dial)
		c.statusCredentials = c.credentials
		c.listen = func() (net.Listener, error) { return peers.Listen(0) }
		const port = 7000
		for index := range coordinatorCount {
			c.Addresses = append(c.Addresses, fmt.Sprint(coordinator.FormatName(index), ":", port))
		}
		c.startCoordinator = func(index int) func(string) {
			process := network.StartProcess(coordinator.FormatName(index))
			listener, err := process.Listen(port)
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			group.Go(func() { _ = c.runCoordinator(ctx, index, listener, credentials.WithDialer(process.Dial)) }) // A kill makes it fail.
			return func(string) {
				process.Kill()
				cancel()
				group.Wait()
			}
		}
		c.run()
		for name, duration := range c.durations {
			limit := 3 * time.Second
			if name == "rebuild" {
				limit = 10 * time.Second
			}
			if duration > limit {
				t.Errorf("%s took %v, expected at most %v", name, duration, limit)
			}
		}
	})
}
