package simulator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/memnet"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/transport"
)

const (
	// restartDelay is that of a process that has ended by itself.
	restartDelay = 200 * time.Millisecond
	// stopTimeout is the virtual time within which a role must return after its context has ended.
	stopTimeout = time.Minute
)

// host is the runner.Controller of one process.
type host struct {
	node    *node
	name    string // in the network
	process *runner.Process
	faults  diskFaults
	// replacementCount is added to the internal port of a store, so that each scenario.ActionReplaceHost gives it another address.
	replacementCount int
	// credentials is what its next start reads.
	credentials *transport.Credentials

	mutex  sync.Mutex
	random *rand.Rand
	disk   *memfs.FS
	// running is nil while the process is down.
	running *incarnation
	// restart is the pending restart after an exit, or nil.
	restart *time.Timer
}

// incarnation is one start of a process.
type incarnation struct {
	*host
	sockets *memnet.Process
	// files is the disk with the host's faults. It fails once the incarnation has ended.
	files     *memfs.FS
	registry  *prometheus.Registry
	emulation *runner.Emulation
	cancel    context.CancelFunc
	returned  chan struct{}
	// hangups receives the SIGHUP of a store.
	hangups chan os.Signal
	// credentials is the host's as of the start.
	credentials *transport.Credentials
}

func (h *host) Start() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.running != nil {
		return
	}
	i := &incarnation{
		host: h, sockets: h.node.network.StartProcess(h.name), files: h.disk.NewView(),
		registry: prometheus.NewRegistry(), returned: make(chan struct{}), hangups: make(chan os.Signal, 1),
		emulation: &runner.Emulation{EmulationSettings: h.node.spec.Emulation, Directory: h.process.Directory}, credentials: h.credentials,
	}
	i.files.SetFault(i.applyDiskFaults)
	var ctx context.Context
	ctx, i.cancel = context.WithCancel(dial.WithFunc(h.node.ctx, i.sockets.Dial))
	h.running = i
	go pprof.Do(ctx, pprof.Labels(processLabel, h.name), func(ctx context.Context) {
		err := i.runRole(ctx)
		close(i.returned)
		if ctx.Err() == nil {
			i.reportExit(err)
		}
	})
}

// reportExit does what the supervisor of real processes does.
func (i *incarnation) reportExit(err error) {
	i.endIncarnation(scenario.ActionKill)
	exit := cluster.Exit{Name: i.process.Name, Err: errors.Join(errors.New("the role has returned"), err), Permanent: isPermanent(err)}
	if !exit.Permanent {
		i.mutex.Lock()
		i.restart = time.AfterFunc(restartDelay, i.Start)
		i.mutex.Unlock()
	}
	send(i.node.ctx, i.node.exits, exit)
}

// endIncarnation cuts the running incarnation off from the network and the disk, so that its orderly stop has no effect, and returns it.
// The disk keeps a random part of the writes that were not synced.
func (h *host) endIncarnation(action string) *incarnation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.restart != nil {
		h.restart.Stop()
	}
	ended := h.running
	if ended == nil {
		return nil
	}
	h.running = nil
	// A frozen process stays unheard, and its blocked writes stay undone, if the disk fails first.
	h.disk = h.disk.Reboot(h.random)
	if action == scenario.ActionCutPower {
		ended.sockets.CutPower()
	} else {
		ended.sockets.Kill()
	}
	ended.cancel()
	return ended
}

// Kill waits for the role to return, because it shares the real BucketDirectory with the next incarnation.
func (h *host) Kill(action string) {
	ended := h.endIncarnation(action)
	if ended == nil {
		return
	}
	select {
	case <-ended.returned:
	case <-time.After(stopTimeout):
		exitWithStacks(h.name, fmt.Sprintf("the role has not returned %v after the end of its context", stopTimeout), nil)
	}
}

func (h *host) getIncarnation() *incarnation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running
}

func (h *host) getDisk() *memfs.FS {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.disk
}

func (h *host) IsRunning() bool                  { return h.getIncarnation() != nil }
func (h *host) GetFS() vfs.FS                    { return h.getDisk() }
func (h *host) GetUsage() (time.Duration, int64) { return 0, 0 }

// diskDirectory is where a runner.Disk has its files.
const diskDirectory = "/disk"

// CopyDisk leaves out the buckets, which are a cache.
func (h *host) CopyDisk() (runner.Disk, error) {
	return h.getDisk().Copy(h.process.Directory, diskDirectory), nil
}

func (h *host) ReplaceDisk(disk runner.Disk) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.disk = memfs.New()
	if disk != nil {
		h.disk = disk.(*memfs.FS).Copy(diskDirectory, h.process.Directory)
	}
	return os.RemoveAll(h.process.BucketDirectory)
}

func (h *host) ReadMetrics() []byte {
	running := h.getIncarnation()
	if running == nil {
		return nil
	}
	reply := httptest.NewRecorder()
	promhttp.HandlerFor(running.registry, promhttp.HandlerOpts{}).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return reply.Body.Bytes()
}
