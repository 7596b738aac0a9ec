//go:build linux

package scaletest

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/coordinator"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	segmentCount    = 187_500
	workerCount     = 1000
	nodeID          = "scale"
	replicaCount    = 2
	segmentInterval = 200 * time.Millisecond
	targetLedger    = chain.Sequence(segmentCount*segmentSize - 1)
	// catchUpDuration lets the standbys receive the receipts of the last chunks, which are stitched all at once.
	catchUpDuration = 10 * time.Second
	childVariable   = "SCALETEST_COORDINATOR"
)

var storeCountFlag = flag.Int("stores", 16, "number of stores")

// child describes one coordinator process.
type child struct {
	Index      int
	Directory  string
	Secret     []byte
	Addresses  []string
	StoreNames []string

	command   *exec.Cmd
	startTime time.Time
}

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	if encoded := os.Getenv(childVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, runCoordinator(encoded))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func runCoordinator(encoded string) error {
	var c child
	if err := json.Unmarshal([]byte(encoded), &c); err != nil {
		return err
	}
	credentials, err := transport.DeriveCredentials(c.Secret)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Addresses[c.Index])
	if err != nil {
		return err
	}
	var anchors []chain.Anchor
	for ledger := chain.Sequence(63); ledger <= targetLedger; ledger += chain.CheckpointLedgers {
		anchors = append(anchors, chain.Anchor{Ledger: ledger, Hash: computeHash(ledger)})
	}
	return coordinator.Run(context.Background(), coordinator.Options{
		NodeID: nodeID, Name: c.getName(), Address: c.Addresses[c.Index], Coordinators: c.Addresses, StoreNames: c.StoreNames,
		Directory: c.getDirectory(), Listener: listener, Credentials: credentials,
		Engine: engine.NameReplay, Passphrase: "scale", Workers: workerCount, Replicas: replicaCount,
		Mirrors: []protocol.MirrorConfig{{URL: c.Directory}}, TrustedHashes: anchors,
	})
}

func (c *child) getName() string { return fmt.Sprint("coordinator-", c.Index) }

func (c *child) getDirectory() string { return filepath.Join(c.Directory, c.getName()) }

func (c *child) start(b *testing.B) {
	encoded, err := json.Marshal(c)
	if err != nil {
		b.Fatal(err)
	}
	c.command, c.startTime = exec.Command(os.Args[0]), time.Now()
	c.command.Env, c.command.Stderr = append(os.Environ(), childVariable+"="+string(encoded)), os.Stderr
	c.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := c.command.Start(); err != nil {
		b.Fatal(err)
	}
}

// kill returns the mean number of cores and the peak resident memory that the process used.
func (c *child) kill() (cores, megabytes float64) {
	_ = c.command.Process.Kill()
	_ = c.command.Wait()
	state := c.command.ProcessState
	return (state.UserTime() + state.SystemTime()).Seconds() / time.Since(
			c.startTime,
		).Seconds(), float64(
			state.SysUsage().(*syscall.Rusage).Maxrss,
		) / 1024
}

// findFreeAddresses avoids ephemeral ports, which the workers' connections take while a coordinator is down.
func findFreeAddresses(count int) (addresses []string) {
	for port := 21900; len(addresses) < count; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			addresses = append(addresses, listener.Addr().String())
			_ = listener.Close()
		}
	}
	return addresses
}

func startPeers(ctx context.Context, b *testing.B, group *sync.WaitGroup, credentials *transport.Credentials, template *child) {
	addresses := template.Addresses
	var stores []*simulatedStore
	for _, name := range template.StoreNames {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		store := &simulatedStore{name: name, wake: make(chan struct{}, 1), address: listener.Addr().String()}
		stores = append(stores, store)
		group.Go(func() { store.run(ctx, listener, credentials, template) })
	}
	workers := make([]*simulatedWorker, workerCount)
	for i := range workers {
		workers[i] = &simulatedWorker{name: fmt.Sprint("worker-", i), stores: stores}
		group.Go(func() {
			_ = transport.RunSessions(ctx, transport.NewLeaderClient(credentials, addresses), protocol.WorkerSessionProcedure, workers[i].newSession)
		})
	}
	group.Go(func() {
		for ticks := time.Tick(segmentInterval); ctx.Err() == nil; <-ticks {
			for _, worker := range workers {
				worker.commitSegments()
			}
		}
	})
}

// BenchmarkCoordinatorAtFullSize commits 48M ledgers from 1,000 workers at 5,000
// segments a second. It kills the leader midway, when synced and when idle, and then
// deletes the directories of all three coordinators.
func BenchmarkCoordinatorAtFullSize(b *testing.B) {
	template := child{Directory: b.TempDir(), Secret: transport.GenerateSecret()}
	template.Addresses = findFreeAddresses(3)
	for i := range *storeCountFlag {
		template.StoreNames = append(template.StoreNames, fmt.Sprint("store-", i))
	}
	children := map[string]*child{}
	for i := range template.Addresses {
		c := template
		c.Index = i
		children[c.getName()] = &c
		c.start(b)
		defer c.kill()
	}
	credentials, err := transport.DeriveCredentials(template.Secret)
	if err != nil {
		b.Fatal(err)
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(b.Context(), 4*time.Minute)
	defer cancel()
	startPeers(ctx, b, &group, credentials, &template)

	client := transport.NewLeaderClient(credentials, template.Addresses)
	var last protocol.Status
	measureSecondsUntil := func(condition func(*protocol.Status) bool) float64 {
		for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			status, err := transport.CallLeader[protocol.Empty, protocol.Status](ctx, client, protocol.GetStatusProcedure, &protocol.Empty{})
			if _, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting && ctx.Err() == nil {
				continue
			}
			if err != nil || status.Watermark < last.Watermark ||
				(status.Watermark == last.Watermark && status.ContentDigest != last.ContentDigest) {
				b.Fatalf("after watermark %d in state %s: status %+v, error %v", last.Watermark, last.State, status, err)
			}
			if last = *status; condition(status) {
				return time.Since(start).Seconds()
			}
		}
	}
	failOver := func(phase string, condition func(*protocol.Status) bool) {
		leader := children[last.Leader]
		cores, megabytes := leader.kill()
		b.ReportMetric(measureSecondsUntil(condition), phase+"-failover-s")
		b.ReportMetric(cores, phase+"-leader-cores")
		b.ReportMetric(megabytes, phase+"-leader-MB")
		leader.start(b)
	}
	isSynced := func(status *protocol.Status) bool {
		return status.State == protocol.StateSynced && status.Watermark == targetLedger &&
			status.Progress.LedgersCommitted == uint64(targetLedger)
	}
	measureSecondsUntil(func(status *protocol.Status) bool { return status.Progress.Fraction >= 0.5 })
	failOver("midway", func(status *protocol.Status) bool { return status.Progress.Fraction >= 0.5 })
	measureSecondsUntil(isSynced)
	failOver("synced", isSynced)
	time.Sleep(catchUpDuration)
	measureSecondsUntil(isSynced)
	failOver("idle", isSynced)

	for _, c := range children {
		c.kill()
		if err := os.RemoveAll(c.getDirectory()); err != nil {
			b.Fatal(err)
		}
	}
	for _, c := range children {
		c.start(b)
	}
	b.ReportMetric(measureSecondsUntil(isSynced), "rebuild-s")
}
