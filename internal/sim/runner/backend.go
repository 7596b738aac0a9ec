package runner

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

// Backend runs the processes of a scenario. The default uses child processes, and package simulator uses goroutines in virtual time.
type Backend interface {
	// Listen returns a listener for a server outside the cluster. name describes it.
	Listen(name string) (net.Listener, error)
	// StartMirrors serves each mirror of spec until stop is called. stop is never nil.
	StartMirrors(ctx context.Context, spec MirrorSpec) (urls []string, stop func(), err error)
	// NewCluster prepares the processes of spec and starts none. The caller must call Stop.
	NewCluster(ctx context.Context, spec ClusterSpec) (Cluster, error)
}

// MirrorSpec describes the mirrors of a scenario.
type MirrorSpec struct {
	Scenario                        *scenario.Scenario
	WorkDirectory, ArchiveDirectory string
	// LakeDirectory is empty without a lake.
	LakeDirectory string
	// Overlays has, for each mirror, the directory of its fork or of the live checkpoints, or "".
	Overlays []string
}

// ClusterSpec describes one node. Its Spec has no WorkerCommand and no Advertise.
type ClusterSpec struct {
	cluster.Spec
	// Directory receives the node.
	Directory string
	Emulation EmulationSettings
	// Faults lists the faults that the processes may get.
	Faults []scenario.ProcessFault
	// StageGate, unless it is nil, must be given the traffic between the processes.
	StageGate *StageGate
}

// Cluster is the processes of one node.
type Cluster interface {
	// ListProcesses returns the coordinators, then the stores, then the workers.
	ListProcesses() []*Process
	// Start starts every process, and Stop ends them all.
	Start()
	Stop()
	// GetExits delivers each unrequested end of a process. The caller must receive from it.
	GetExits() <-chan cluster.Exit
	// These are as in cluster.Cluster.
	WatchStatus(ctx context.Context) <-chan cluster.Observation
	Waits() <-chan *transport.RefusedError
	AddStore(ctx context.Context, name string) error
	DrainStore(ctx context.Context, name string) error
	RemoveLostMember(ctx context.Context, name string, isUnsafe bool) error
}

// Process is one coordinator, store or worker, across its restarts.
type Process struct {
	// Name is the role, a hyphen and an index.
	Name, Role string
	Zone       string // empty without zones
	// Directory is a path in the file system of GetFS.
	Directory string
	// BucketDirectory holds the buckets of a store or worker. They are mapped into memory, so it is always a real directory.
	BucketDirectory string
	QueryAddress    string // of a store
	Controller
}

// Controller acts on one process.
type Controller interface {
	Start()
	// Kill returns once the process has ended. action is that of the fault.
	Kill(action string)
	IsRunning() bool
	// StartFault applies a fault under which the process keeps its memory, until stop is called, or replaces a stopped one's host.
	StartFault(fault *scenario.ProcessFault) (stop func(), err error)
	// GetFS returns the file system of the process, without its injected errors and delays.
	GetFS() vfs.FS
	// CopyDisk returns a consistent copy of the directory.
	CopyDisk() (Disk, error)
	// ReplaceDisk moves disk to the directory of the stopped process. A nil disk is an empty one.
	ReplaceDisk(disk Disk) error
	// ReadMetrics returns the metrics in the text format of Prometheus, or nothing if the process does not answer.
	ReadMetrics() []byte
	// GetUsage returns the CPU time of all starts and the anonymous memory of the present one. Either is 0 if it is unknown.
	GetUsage() (cpuTime time.Duration, anonymousBytes int64)
}

// Disk is a copy of a directory, which only its Backend can read.
type Disk any

// selectRole returns the processes of node that have role.
func selectRole(node Cluster, role string) []*Process {
	return slices.DeleteFunc(slices.Clone(node.ListProcesses()), func(process *Process) bool { return process.Role != role })
}

// killProcesses kills all processes at once.
func killProcesses(processes []*Process, action string) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() { process.Kill(action) })
	}
	group.Wait()
}
