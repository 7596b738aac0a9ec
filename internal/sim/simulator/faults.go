package simulator

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
)

// healthySyncDuration is that of an SSD. With none, a kill could never fall between a write and the end of its sync.
const healthySyncDuration = 500 * time.Microsecond

// readErrors holds what file systems return for a damaged file.
var readErrors = []syscall.Errno{syscall.EIO, syscall.EIO, syscall.EBADMSG, syscall.EACCES}

// diskFaults is the state of a disk. It outlasts a restart.
type diskFaults struct {
	// readError and writeError are a syscall.Errno, or 0.
	readError, writeError atomic.Int64
	syncDelay             atomic.Int64 // a time.Duration
	// released, unless it is nil, is closed when the last scenario.ActionBlockDisk ends.
	released atomic.Pointer[chan struct{}]
}

// applyDiskFaults is the fault of a memfs.FS.
func (i *incarnation) applyDiskFaults(operation, _ string) error {
	if operation == "sync" {
		time.Sleep(healthySyncDuration + time.Duration(i.faults.syncDelay.Load()))
	}
	i.sockets.WaitWhileFrozen()
	if released := i.faults.released.Load(); released != nil {
		<-*released
	}
	var errno int64
	switch operation {
	case "read":
		errno = i.faults.readError.Load()
	case "write":
		errno = i.faults.writeError.Load()
	}
	if errno == 0 {
		return nil
	}
	return syscall.Errno(errno)
}

func setUntilStopped(variable *atomic.Int64, value int64) (stop func()) {
	variable.Store(value)
	return func() { variable.Store(0) }
}

func (h *host) StartFault(fault *scenario.ProcessFault) (stop func(), err error) {
	if fault.Action == scenario.ActionReplaceHost {
		h.replacementCount++
		return func() {}, h.ReplaceDisk(nil)
	}
	running := h.getIncarnation()
	if running == nil {
		return nil, fmt.Errorf("%s is not running", h.name)
	}
	network, self, all := h.node.network, []string{h.name}, h.node.listHostNames(scenario.RoleAll)
	delay := time.Duration(fault.DelayMilliseconds) * time.Millisecond
	switch fault.Action {
	case scenario.ActionPause:
		running.sockets.Freeze()
		return running.sockets.Thaw, nil
	case scenario.ActionPartition:
		if fault.Role == scenario.RoleZone {
			return network.Partition(self, h.listOtherZones()), nil
		}
		return h.startPartition(fault.Direction), nil
	case scenario.ActionDelay:
		return joinStops(network.AddDelay(self, all, delay), network.AddDelay(all, self, delay)), nil
	case scenario.ActionSlowLink:
		return network.LimitRate(all, self, fault.BytesPerSecond), nil
	case scenario.ActionResetConnections:
		network.ResetConnections(h.name)
		return func() { network.ResetConnections(h.name) }, nil
	case scenario.ActionSlowDisk:
		return setUntilStopped(&h.faults.syncDelay, int64(delay)), nil
	case scenario.ActionBlockDisk:
		released := make(chan struct{})
		h.faults.released.Store(&released)
		return func() { close(released) }, nil
	case scenario.ActionBlockLog:
		return blockLog(h.name), nil
	case scenario.ActionFailReads:
		return setUntilStopped(&h.faults.readError, int64(readErrors[h.node.seed%uint64(len(readErrors))])), nil
	case scenario.ActionFailWrites:
		return joinStops(setUntilStopped(&h.faults.writeError, int64(syscall.EFBIG)), running.failChunks(syscall.EFBIG)), nil
	case scenario.ActionFillDisk:
		h.getDisk().SetCapacity(0)
		return joinStops(func() { h.getDisk().SetCapacity(1 << 40) }, running.failChunks(syscall.ENOSPC)), nil
	case scenario.ActionFailChunks:
		return running.failChunks(syscall.EIO), nil
	}
	return nil, fmt.Errorf("the simulator lacks the action %q", fault.Action)
}

// failChunks stands in for the failure of a worker's bucket files, which bypass its vfs.FS. It has no effect on another role.
func (i *incarnation) failChunks(errno syscall.Errno) (stop func()) {
	i.emulation.SetError(errno)
	return func() { i.emulation.SetError(0) }
}

func joinStops(first, second func()) (stop func()) {
	return func() {
		first()
		second()
	}
}

// listOtherZones returns the names of the hosts outside the zone of h.
func (h *host) listOtherZones() (names []string) {
	for _, other := range h.node.hosts {
		if other.process.Zone != h.process.Zone {
			names = append(names, other.name)
		}
	}
	return names
}

// startPartition cuts h off from its cluster. It still reaches the mirrors and the network, and clients still reach it.
func (h *host) startPartition(direction string) (stop func()) {
	network, self, all := h.node.network, []string{h.name}, h.node.listHostNames(scenario.RoleAll)
	switch direction {
	case scenario.DirectionInbound:
		return network.Block(all, self)
	case scenario.DirectionOutbound:
		return network.Block(self, all)
	case scenario.DirectionAccepted:
		return network.BlockConnections(all, self)
	case scenario.DirectionDialed:
		return network.BlockConnections(self, all)
	case scenario.DirectionStores:
		return network.BlockConnections(self, h.node.listHostNames(cluster.RoleStore))
	}
	return network.Partition(self, all)
}

// listenInternally returns the internal port, whose input passes the node's runner.StageGate.
func (i *incarnation) listenInternally(ctx context.Context) (net.Listener, error) {
	listener, err := i.sockets.Listen(internalPort + i.replacementCount)
	if err != nil || i.node.spec.StageGate == nil {
		return listener, err
	}
	return gatedListener{Listener: listener, ctx: ctx, owner: i.host}, nil
}

type gatedListener struct {
	net.Listener
	ctx   context.Context
	owner *host
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	senderName, _, _ := strings.Cut(conn.RemoteAddr().String(), ".")
	return gatedConn{Conn: conn, listener: l, senderName: senderName}, nil
}

type gatedConn struct {
	net.Conn
	listener   gatedListener
	senderName string
}

func (c gatedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err != nil {
		return byteCount, err
	}
	owner := c.listener.owner
	if waitForRelease := owner.node.spec.StageGate.Match(c.senderName, owner.process.Name, byteCount); waitForRelease != nil {
		waitForRelease(c.listener.ctx)
	}
	return byteCount, nil
}
