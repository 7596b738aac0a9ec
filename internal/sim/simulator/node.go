package simulator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	internalPort = 7700
	queryPort    = 8000
	// statusInterval is longer than that of real processes, because polls would be most of the work of a run.
	statusInterval = 50 * time.Millisecond
)

// node is a runner.Cluster with one host for each process.
type node struct {
	*backend
	ctx         context.Context
	spec        runner.ClusterSpec
	credentials *transport.Credentials
	// nodeID differs between the nodes of a run, which also keeps their host names apart.
	nodeID    string
	leader    *transport.LeaderClient
	processes []*runner.Process
	hosts     []*host
	exits     chan cluster.Exit
	waits     chan *transport.RefusedError
}

// clusterSecret is shared by all nodes, so that only its identity tells the disk of one from that of another.
var clusterSecret = bytes.Repeat([]byte("5e"), 32)

func (b *backend) NewCluster(ctx context.Context, spec runner.ClusterSpec) (runner.Cluster, error) {
	credentials, err := transport.DeriveCredentials(clusterSecret)
	if err != nil {
		return nil, err
	}
	b.clusterCount++
	n := &node{
		backend: b, ctx: ctx, spec: spec, credentials: credentials, exits: make(chan cluster.Exit), waits: make(chan *transport.RefusedError),
	}
	n.nodeID = fmt.Sprint("node-", b.clusterCount)
	err = errors.Join(
		n.addHosts(cluster.RoleCoordinator, spec.Coordinators),
		n.addHosts(cluster.RoleStore, spec.Node.Stores),
		n.addHosts(cluster.RoleWorker, spec.Node.Workers),
	)
	n.leader = transport.NewLeaderClient(credentials.WithDialer(b.client.Dial), n.listAddresses(cluster.RoleCoordinator))
	return n, err
}

func (n *node) addHosts(role string, count int) error {
	for index := range count {
		name := fmt.Sprint(role, "-", index)
		h := &host{
			node: n, name: name + "." + n.nodeID, disk: memfs.New(), credentials: n.credentials,
			random:  rand.New(rand.NewPCG(n.seed, uint64(len(n.hosts)))),
			process: &runner.Process{Name: name, Role: role, Zone: n.spec.GetZone(index), Directory: filepath.Join(n.spec.Directory, name)},
		}
		h.process.Controller = h
		h.process.BucketDirectory = filepath.Join(h.process.Directory, runner.StoreCacheDirectoryName)
		if role == cluster.RoleStore {
			h.process.QueryAddress = h.formatAddress(queryPort)
		}
		n.hosts = append(n.hosts, h)
		n.processes = append(n.processes, h.process)
		if err := os.MkdirAll(h.process.Directory, 0o700); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) formatAddress(port int) string { return net.JoinHostPort(h.name, strconv.Itoa(port)) }

// listHostValues returns getValue of each host of role, which may be scenario.RoleAll.
func (n *node) listHostValues(role string, getValue func(*host) string) (values []string) {
	for _, h := range n.hosts {
		if h.process.Role == role || role == scenario.RoleAll {
			values = append(values, getValue(h))
		}
	}
	return values
}

func (n *node) listHostNames(role string) []string {
	return n.listHostValues(role, func(h *host) string { return h.name })
}

func (n *node) listProcessNames(role string) []string {
	return n.listHostValues(role, func(h *host) string { return h.process.Name })
}

func (n *node) listAddresses(role string) []string {
	return n.listHostValues(role, func(h *host) string { return h.formatAddress(internalPort) })
}

func (n *node) ListProcesses() []*runner.Process      { return n.processes }
func (n *node) GetExits() <-chan cluster.Exit         { return n.exits }
func (n *node) Waits() <-chan *transport.RefusedError { return n.waits }

func (n *node) Start() {
	for _, h := range n.hosts {
		h.Start()
	}
}

func (n *node) Stop() {
	for _, h := range n.hosts {
		h.endIncarnation(scenario.ActionKill)
	}
	n.leader.Close()
}

func (n *node) WatchStatus(ctx context.Context) <-chan cluster.Observation {
	observations := make(chan cluster.Observation)
	go func() {
		for wait.Sleep(ctx, statusInterval) {
			n.pollStatus(ctx, observations)
		}
	}()
	return observations
}

func (n *node) pollStatus(ctx context.Context, observations chan<- cluster.Observation) {
	invoked := time.Now()
	status, err := transport.CallLeader[protocol.Empty, protocol.Status](ctx, n.leader, protocol.GetStatusProcedure, &protocol.Empty{})
	if refusal, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting {
		send(ctx, n.waits, refusal)
	} else if err == nil {
		send(ctx, observations, cluster.Observation{Status: status, Invoked: invoked})
	}
}

func send[Value any](ctx context.Context, channel chan<- Value, value Value) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}

// listConfiguredStores returns store_names, which lacks the stores that a fault adds.
func (n *node) listConfiguredStores() []string {
	names := n.listProcessNames(cluster.RoleStore)
	for _, fault := range n.spec.Faults {
		if fault.Action == scenario.ActionAddStore {
			names = slices.DeleteFunc(names, func(name string) bool { return name == fmt.Sprint(cluster.RoleStore, "-", fault.Indexes[0]) })
		}
	}
	return names
}

func (n *node) AddStore(ctx context.Context, name string) error {
	return n.administer(ctx, &protocol.AdminRequest{AddStore: name})
}

func (n *node) DrainStore(ctx context.Context, name string) error {
	return n.administer(ctx, &protocol.AdminRequest{DrainStore: name})
}

func (n *node) administer(ctx context.Context, request *protocol.AdminRequest) error {
	_, err := transport.CallLeader[protocol.AdminRequest, protocol.AdminReply](ctx, n.leader, protocol.AdministerProcedure, request)
	return err
}

func (n *node) RemoveLostMember(ctx context.Context, name string, isUnsafe bool) error {
	request := protocol.RemoveLostRequest{Name: name, IsUnsafe: isUnsafe}
	_, err := cluster.DeclareLost(ctx, n.credentials.WithDialer(n.client.Dial), n.listAddresses(cluster.RoleCoordinator), request)
	return err
}
