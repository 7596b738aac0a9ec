// Package cluster runs the roles of a node as supervised child processes on
// one machine. Each has a directory and a log under the node's data directory.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/command/config"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/audit"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Roles, as given in the first argument of a child.
const (
	RoleCoordinator = "coordinator"
	RoleStore       = "store"
	RoleWorker      = "worker"
)

const (
	// stopGracePeriod is how long a store or coordinator has to stop. Both are crash-safe.
	stopGracePeriod = 8 * protocol.HeartbeatInterval
	minPollInterval = maxPollInterval / 25
	maxPollInterval = protocol.HeartbeatInterval
	maxCoordinators = 3
)

// Spec describes a local cluster.
type Spec struct {
	Coordinators int
	// Zones, unless it is 0, is the number of zones to which the processes of each role are assigned in turn.
	Zones int
	// Node holds the counts of stores and workers. Anchors replaces its trusted hashes.
	Node    config.Node
	Anchors []chain.Anchor
	Query   config.Query // its Listen is ignored
	// QueryListener, if set, is shared by all stores, so that it answers while
	// any of them runs. Otherwise each store has its own loopback port.
	QueryListener  *net.TCPListener
	WorkerMemoryMB int // 0 for a share of the machine
	// WorkerCommand, if set, replaces "worker" in the arguments of each worker.
	WorkerCommand []string
	// Environment holds additional NAME=value pairs for every child.
	Environment []string
	// RoleEnvironment holds such pairs by role.
	RoleEnvironment map[string][]string
	// Advertise, if set, returns the address at which other processes reach an internal port of owner.
	Advertise func(owner *Process, listenAddress string) (string, error)

	// SelectStores sets these. storeIndexes is as in Layout.
	storeIndexes  []int
	drainedStores []string
}

// GetZone returns the --zone of the process with the given index within its role, or "".
func (s *Spec) GetZone(index int) string {
	if s.Zones == 0 {
		return ""
	}
	return FormatZone(index % s.Zones)
}

// FormatZone returns the name of the zone with the given index.
func FormatZone(index int) string { return "zone-" + strconv.Itoa(index) }

// Cluster is a set of processes. Its exported fields do not change.
type Cluster struct {
	// Processes holds the coordinators, then the stores, then the workers.
	Processes []*Process
	// Exits delivers each unrequested end of a process. The owner must receive from it until Stop.
	Exits <-chan Exit

	spec        Spec
	directory   *Directory
	executable  string
	ports       portReservations
	credentials *transport.Credentials
	// coordinatorAddresses holds the listen addresses, which leader also uses.
	coordinatorAddresses []string
	leader               *transport.LeaderClient
	// files holds the supervisor's copies of the inherited descriptors, in order.
	files          []*os.File
	livenessWriter *os.File
	exits          chan Exit
	waits          chan *transport.RefusedError
	stopped        chan struct{}
}

// New prepares directory and the processes of spec, and starts none. The caller must call Stop.
func New(directory *Directory, spec Spec) (*Cluster, error) {
	c := &Cluster{
		spec: spec, directory: directory, exits: make(chan Exit), waits: make(chan *transport.RefusedError), stopped: make(chan struct{}),
	}
	c.Exits = c.exits
	if err := c.prepare(); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Start starts every process at once. The roles find each other in any order.
func (c *Cluster) Start() {
	c.ports.prepareForChildren()
	var group sync.WaitGroup
	for _, process := range c.Processes {
		group.Go(process.Start)
	}
	group.Wait()
}

// Stop ends every process and returns when all have been reaped. It may be called once.
func (c *Cluster) Stop() {
	var group sync.WaitGroup
	for _, process := range c.Processes {
		gracePeriod := stopGracePeriod
		if process.Role == RoleWorker {
			gracePeriod = 0 // no worker remains to take over a chunk
		}
		group.Go(func() { process.Stop(gracePeriod) })
	}
	group.Wait()
	close(c.stopped)
	if c.leader != nil {
		c.leader.Close()
	}
	for _, file := range append(c.files, c.livenessWriter) {
		_ = file.Close()
	}
	c.ports.release()
	_ = os.Remove(c.directory.getPath(runningFileName))
}

// ListProcesses returns the processes of one role.
func (c *Cluster) ListProcesses(role string) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role })
}

// ForwardToStores sends ReloadSignal to the running stores for each of signals, until Stop.
func (c *Cluster) ForwardToStores(signals <-chan os.Signal) {
	for {
		select {
		case <-signals:
			for _, store := range c.ListProcesses(RoleStore) {
				_ = store.SendSignal(ReloadSignal) // A store that is not running reads its files when it starts.
			}
		case <-c.stopped:
			return
		}
	}
}

// Observation is a status and the time at which it was requested.
type Observation struct {
	*protocol.Status
	Invoked time.Time
}

// Waits delivers, during WatchStatus, why the leader withholds its status. A cause is dropped unless the owner is receiving.
func (c *Cluster) Waits() <-chan *transport.RefusedError { return c.waits }

// WatchStatus polls the leading coordinator until ctx ends. The interval grows
// with the elapsed time, so that a short sync ends promptly and a long one is polled rarely.
func (c *Cluster) WatchStatus(ctx context.Context) <-chan Observation {
	observations := make(chan Observation)
	go func() {
		for start := time.Now(); ctx.Err() == nil; time.Sleep(min(max(minPollInterval, time.Since(start)/200), maxPollInterval)) {
			invoked := time.Now()
			status, err := transport.CallLeader[protocol.Empty, protocol.Status](ctx, c.leader, protocol.GetStatusProcedure, &protocol.Empty{})
			if refusal, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting {
				select {
				case c.waits <- refusal:
				default:
				}
			}
			if err != nil {
				continue
			}
			select {
			case observations <- Observation{status, invoked}:
			case <-ctx.Done():
			}
		}
	}()
	return observations
}

// WriteAuditReport writes the node's audit report, as audit.WriteReport does.
func (c *Cluster) WriteAuditReport(ctx context.Context, output io.Writer) error {
	return audit.WriteReport(ctx, c.leader, output)
}

func (c *Cluster) prepare() error {
	var err error
	if c.executable, err = os.Executable(); err != nil {
		return err
	}
	livenessReader, livenessWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	c.files, c.livenessWriter = []*os.File{livenessReader}, livenessWriter
	if c.spec.QueryListener != nil {
		file, err := duplicateListener(c.spec.QueryListener)
		if err != nil {
			return err
		}
		c.files = append(c.files, file)
		_ = os.WriteFile(c.directory.getPath(runningFileName), []byte(c.spec.QueryListener.Addr().String()), 0o644) // A full disk must not prevent the start.
	}
	if err := c.directory.prepare(&c.spec); err != nil {
		return err
	}
	c.credentials, err = transport.LoadCredentials(c.directory.getPath(secretFileName))
	if err != nil {
		return err
	}
	direct, advertised, err := c.addCoordinators()
	if err != nil {
		return err
	}
	c.coordinatorAddresses = direct
	c.leader = transport.NewLeaderClient(c.credentials, direct)
	if err := errors.Join(c.addStores(), c.addWorkers()); err != nil {
		return err
	}
	for _, process := range c.Processes {
		process.arguments = append(process.arguments, "--coordinator-addresses", strings.Join(advertised, ","))
	}
	if err := c.migrateMembers(); err != nil {
		return err
	}
	return c.directory.writeEndpoints(c.Processes, direct)
}

func (c *Cluster) addProcess(role string, index int, command ...string) (*Process, error) {
	admin, err := c.ports.reserve()
	if err != nil {
		return nil, err
	}
	name := getProcessName(role, index)
	process := &Process{
		Name: name, Role: role, Zone: c.spec.GetZone(index), AdminAddress: admin.String(),
		Directory: c.directory.getPath(name),
		LogPath:   c.directory.getPath(filepath.Join(LogDirectoryName, name+".log")),
		files:     c.files[:1],
		reportExit: func(exit Exit) {
			select {
			case c.exits <- exit:
			case <-c.stopped:
			}
		},
	}
	process.arguments = slices.Concat([]string{c.executable}, command, []string{
		"--data", process.Directory, "--secret-file", c.directory.getPath(secretFileName), "--admin-listen", process.AdminAddress,
	})
	if process.Zone != "" {
		process.arguments = append(process.arguments, "--zone", process.Zone)
	}
	process.environment = slices.Concat(listChildVariables(), c.spec.Environment, c.spec.RoleEnvironment[role])
	c.Processes = append(c.Processes, process)
	return process, nil
}

func (c *Cluster) advertise(owner *Process, listenAddress string) (string, error) {
	if c.spec.Advertise == nil {
		return listenAddress, nil
	}
	return c.spec.Advertise(owner, listenAddress)
}

// addInternalPort gives owner, a member of the node, its internal endpoint and the node's ID.
func (c *Cluster) addInternalPort(owner *Process) (listenAddress, advertised string, err error) {
	port, err := c.ports.reserve()
	if err != nil {
		return "", "", err
	}
	owner.arguments = append(owner.arguments, "--internal-listen", port.String(), "--node-id", c.directory.Layout.NodeID)
	advertised, err = c.advertise(owner, port.String())
	return port.String(), advertised, err
}

// addCoordinators returns the coordinators' listen and advertised addresses.
func (c *Cluster) addCoordinators() (direct, advertised []string, err error) {
	node := c.spec.Node
	node.TrustedHashesFile, node.TrustedHashes, node.StoreNames = "", nil, nil
	for _, index := range listStoreIndexes(c.spec.storeIndexes, node.Stores) {
		node.StoreNames = append(node.StoreNames, getProcessName(RoleStore, index))
	}
	if len(c.spec.Anchors) > 0 {
		node.TrustedHashesFile = c.directory.getPath(trustedHashesFileName)
	}
	// The workers share one bucket directory, so the stores fetch buckets only to answer their queries.
	readThrough := fmt.Sprint("--read-through=", node.RemoteLevel != 0 && node.RemoteLevel < bucketlist.LevelCount)
	direct, advertised = make([]string, c.spec.Coordinators), make([]string, c.spec.Coordinators)
	for index := range c.spec.Coordinators {
		process, err := c.addProcess(RoleCoordinator, index,
			RoleCoordinator, "--index", strconv.Itoa(index), readThrough, "--min-settings-revision", fmt.Sprint(c.directory.settingsRevision+1))
		if err != nil {
			return nil, nil, err
		}
		if direct[index], advertised[index], err = c.addInternalPort(process); err != nil {
			return nil, nil, err
		}
		// Unlike arguments, the environment is hidden from other users, and URLs may hold credentials.
		process.environment = append(process.environment, config.ListVariables(node.AddFlags)...)
		process.limitThreads(4)
	}
	return direct, advertised, nil
}

func (c *Cluster) addStores() error {
	for _, index := range listStoreIndexes(c.spec.storeIndexes, c.spec.Node.Stores) {
		process, err := c.addProcess(RoleStore, index, RoleStore, "--name", getProcessName(RoleStore, index))
		if err != nil {
			return err
		}
		_, advertised, err := c.addInternalPort(process)
		if err != nil {
			return err
		}
		query := c.spec.Query
		if c.spec.QueryListener != nil {
			process.QueryAddress = c.spec.QueryListener.Addr().String()
			c.setPortSharing(process, !slices.Contains(c.spec.drainedStores, process.Name))
		} else {
			port, err := c.ports.reserve()
			if err != nil {
				return err
			}
			process.QueryAddress, query.Listen = port.String(), port.String()
		}
		process.arguments = append(process.arguments, "--advertise", advertised)
		process.environment = append(process.environment, config.ListVariables(query.AddFlags)...)
	}
	return nil
}

func (c *Cluster) addWorkers() error {
	command := c.spec.WorkerCommand
	if command == nil {
		command = []string{RoleWorker}
	}
	memoryMB := cmp.Or(c.spec.WorkerMemoryMB, computeWorkerMemoryMB(c.spec.Node.Workers))
	for index := range c.spec.Node.Workers {
		process, err := c.addProcess(RoleWorker, index, command...)
		if err != nil {
			return err
		}
		process.arguments = append(process.arguments, "--name", process.Name,
			"--bucket-directory", c.directory.getPath(BucketDirectoryName), "--worker-memory-mb", strconv.Itoa(memoryMB))
		process.limitThreads(ComputeWorkerThreads(c.spec.Node.Workers))
	}
	return nil
}

// limitThreads sets GOMAXPROCS to at most count. With the default, each of many
// processes would run garbage collection threads on every core.
func (p *Process) limitThreads(count int) {
	p.environment = append(p.environment, fmt.Sprintf("GOMAXPROCS=%d", min(count, runtime.GOMAXPROCS(0))))
}
