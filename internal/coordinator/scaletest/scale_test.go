//go:build linux

package scaletest

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/transport"
)

const childVariable = "SCALETEST_COORDINATOR"

var (
	workerCountFlag      = flag.Int("workers", 2000, "number of workers")
	storeCountFlag       = flag.Int("stores", 128, "number of stores")
	segmentCountFlag     = flag.Int("segments", 257_813, "number of segments of 256 ledgers")
	firstPortFlag        = flag.Int("first-port", 21900, "lowest port of a coordinator")
	profileDirectoryFlag = flag.String("profiles", "", "existing directory for a CPU profile of each second of each coordinator")
)

// child describes one coordinator process.
type child struct {
	clusterConfig
	Index            int
	ProfileDirectory string
}

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	if encoded := os.Getenv(childVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, runChild(encoded))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func runChild(encoded string) error {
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
	if c.ProfileDirectory != "" {
		slog.SetLogLoggerLevel(slog.LevelInfo)
		go func() { fmt.Fprintln(os.Stderr, c.writeProfiles()) }()
	}
	return c.runCoordinator(context.Background(), c.Index, listener, credentials)
}

// writeProfiles writes short profiles until an error, since a killed process could not complete a long one.
func (c *child) writeProfiles() error {
	for {
		file, err := os.Create(filepath.Join(c.ProfileDirectory, fmt.Sprintf("%d-%s.pprof", c.Index, time.Now().Format("150405"))))
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		time.Sleep(time.Second)
		pprof.StopCPUProfile()
		_ = file.Close()
	}
}

// start returns a function that kills the process. That reports its mean number of cores and peak memory unless phase is empty.
func (c *child) start(b *testing.B, processID *atomic.Int64) (kill func(phase string)) {
	encoded, err := json.Marshal(c)
	require.NoError(b, err)
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), childVariable+"="+string(encoded))
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(b, command.Start())
	processID.Store(int64(command.Process.Pid))
	startTime := time.Now()
	waitForExit := sync.OnceValue(command.Wait)
	return func(phase string) {
		_ = command.Process.Kill()
		_ = waitForExit()
		if state := command.ProcessState; phase != "" {
			b.ReportMetric((state.UserTime()+state.SystemTime()).Seconds()/time.Since(startTime).Seconds(), phase+"-leader-cores")
			b.ReportMetric(float64(state.SysUsage().(*syscall.Rusage).Maxrss)/1024, phase+"-leader-MB")
		}
	}
}

// findFreeAddresses avoids ephemeral ports, which the workers' connections take while a coordinator is down.
func findFreeAddresses(count int) (addresses []string) {
	for port := *firstPortFlag; len(addresses) < count; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			addresses = append(addresses, listener.Addr().String())
			_ = listener.Close()
		}
	}
	return addresses
}

// BenchmarkCoordinatorAtFullSize commits 66M ledgers from 2,000 workers to 128 stores in three zones, at 10,000 segments a second.
func BenchmarkCoordinatorAtFullSize(b *testing.B) {
	// The peers stand for many machines, so their shared garbage collector should not delay them.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	c := newCluster(b, clusterConfig{
		WorkerCount: *workerCountFlag, StoreCount: *storeCountFlag, SegmentCount: *segmentCountFlag,
		SyncDuration: 26 * time.Second, Addresses: findFreeAddresses(coordinatorCount),
	})
	c.listen = func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }
	meter := &usageMeter{addresses: c.Addresses}
	c.credentials, c.sampleUsage = c.credentials.WithDialer(meter.dial), meter.sample
	c.startCoordinator = func(index int) func(string) {
		return (&child{clusterConfig: c.clusterConfig, Index: index, ProfileDirectory: *profileDirectoryFlag}).start(b, &meter.processIDs[index])
	}
	c.run()
	for name, duration := range c.durations {
		b.ReportMetric(duration.Seconds(), name+"-s")
	}
	for name, cost := range c.costs {
		b.ReportMetric(cost.cpuTime.Seconds(), name+"-leader-cpu-s")
		b.ReportMetric(float64(cost.sentBytes)/1e6, name+"-leader-sent-MB")
	}
}
