package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs"
)

// StoreCacheDirectoryName is Process.BucketDirectory within the directory of a store.
const StoreCacheDirectoryName = "bucket-cache"

// ErrNeedsSimulator reports a fault that real processes cannot be given.
var ErrNeedsSimulator = errors.New("needs the simulator; see docs/simulation.md")

// localBackend runs the roles and the mirrors as children of this executable, on loopback ports.
type localBackend struct{}

func (localBackend) Listen(string) (net.Listener, error) { return endpoint.Listen("127.0.0.1:0") }

type localCluster struct {
	*cluster.Cluster
	directory   *cluster.Directory
	partitioner *partitioner // nil unless a fault needs proxies
	processes   []*Process
	unmount     func()
}

func (localBackend) NewCluster(ctx context.Context, spec ClusterSpec) (Cluster, error) {
	c := &localCluster{}
	var err error
	if slices.ContainsFunc(spec.Faults, needsProxies) {
		if c.partitioner, err = newPartitioner(ctx, spec.StageGate); err != nil {
			return nil, err
		}
		spec.Advertise = c.partitioner.startProxy
	}
	hasChunkFault := slices.ContainsFunc(
		spec.Faults,
		func(fault scenario.ProcessFault) bool { return fault.Action == scenario.ActionFailChunks },
	)
	if hasChunkFault || spec.Emulation != (EmulationSettings{}) {
		spec.WorkerCommand = spec.Emulation.formatCommand()
	}
	if c.directory, err = cluster.OpenDirectory(spec.Directory); err != nil {
		return nil, err
	}
	if c.Cluster, err = cluster.New(c.directory, spec.Spec); err != nil {
		return nil, errors.Join(err, c.directory.Close())
	}
	for _, child := range c.Processes {
		c.processes = append(c.processes, c.newProcess(child))
	}
	if c.partitioner != nil {
		c.partitioner.setProcesses(c.Processes)
	}
	if c.unmount, err = mountSmallDisks(c.Cluster, spec.Faults); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *localCluster) newProcess(child *cluster.Process) *Process {
	process := &Process{
		Name: child.Name, Role: child.Role, Zone: child.Zone, Directory: child.Directory, QueryAddress: child.QueryAddress,
		BucketDirectory: filepath.Join(child.Directory, StoreCacheDirectoryName),
		Controller:      &localController{child: child, node: c},
	}
	if child.Role == cluster.RoleWorker {
		process.BucketDirectory = getSharedBucketDirectory(child)
	}
	return process
}

func (c *localCluster) ListProcesses() []*Process     { return c.processes }
func (c *localCluster) GetExits() <-chan cluster.Exit { return c.Exits }

func (c *localCluster) Stop() {
	c.Cluster.Stop()
	c.unmount()
	_ = c.directory.Close() // only releases a lock
}

type localController struct {
	child    *cluster.Process
	node     *localCluster
	isPaused atomic.Bool
}

func (c *localController) Start()        { c.child.Start() }
func (c *localController) Kill(string)   { c.child.Stop(0) }
func (c *localController) GetFS() vfs.FS { return existingFiles{} }

func (c *localController) IsRunning() bool {
	pid, _ := c.child.GetUsage()
	return pid != 0
}

func (c *localController) StartFault(fault *scenario.ProcessFault) (stop func(), err error) {
	pid, _ := c.child.GetUsage()
	if pid == 0 {
		return nil, fmt.Errorf("%s is not running", c.child.Name)
	}
	switch fault.Action {
	case scenario.ActionPause:
		c.isPaused.Store(true)
		return c.resume, c.child.SendSignal(syscall.SIGSTOP)
	case scenario.ActionPartition:
		direction := cmp.Or(fault.Direction, scenario.DirectionBoth)
		if fault.Role == scenario.RoleZone {
			direction = directionOtherZones
		}
		c.node.partitioner.setDirection(c.child, direction)
		return func() { c.node.partitioner.setDirection(c.child, "") }, nil
	case scenario.ActionFillDisk:
		return keepDisksFull(c.child)
	case scenario.ActionFailWrites:
		return injectWriteErrors(pid)
	case scenario.ActionFailReads:
		return injectReadErrors(pid)
	case scenario.ActionFailChunks:
		return injectChunkErrors(pid)
	}
	return nil, fmt.Errorf("action %s %w", fault.Action, ErrNeedsSimulator)
}

func (c *localController) resume() {
	c.isPaused.Store(false)
	_ = c.child.SendSignal(syscall.SIGCONT) // an unplanned exit is reported by itself
}

// CopyDisk returns the path of the copy.
func (c *localController) CopyDisk() (Disk, error) {
	path, err := os.MkdirTemp(filepath.Dir(c.node.directory.Path), "disk-"+c.child.Name+"-")
	if err != nil {
		return nil, err
	}
	if !c.isPaused.Load() {
		pauseProcess(c.child)
		defer c.resume()
	}
	return path, copyDirectory(c.child.Directory, path)
}

func (c *localController) ReplaceDisk(disk Disk) error {
	if err := os.RemoveAll(c.child.Directory); err != nil || disk == nil {
		return err
	}
	return os.Rename(disk.(string), c.child.Directory)
}

var metricsClient = &http.Client{Timeout: 5 * time.Second}

func (c *localController) ReadMetrics() []byte {
	response, err := metricsClient.Get("http://" + c.child.AdminAddress + "/metrics")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body) // a part is better than nothing
	return content
}

func (c *localController) GetUsage() (cpuTime time.Duration, anonymousBytes int64) {
	pid, finishedTime := c.child.GetUsage()
	_, runningTime := readProcessState(pid)
	return finishedTime + runningTime, readAnonymousBytes(pid)
}

// existingFiles is the real file system, on which OpenReadWrite does not create a file that its owner has just removed.
type existingFiles struct{ vfs.OS }

func (existingFiles) OpenReadWrite(path string) (vfs.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return existingFile{file}, nil
}

type existingFile struct{ *os.File }

func (f existingFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }
