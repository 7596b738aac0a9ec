package runner

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
)

// partitioner puts a TCP proxy at every advertised address of a cluster. While
// a process is partitioned, the proxies hold the bytes and the connection
// closes that travel to or from it, as TCP does when packets are dropped. The
// process still reaches the mirrors and the network, and clients still reach it.
type partitioner struct {
	ctx  context.Context // its end closes every proxy and connection
	gate *StageGate

	mutex sync.Mutex
	// directions maps each partitioned process to a scenario direction. It is replaced, never modified.
	directions map[*cluster.Process]string
	changed    chan struct{} // closed when directions is replaced
	changedAt  time.Time
	processes  []*cluster.Process
}

// directionOtherZones is the direction of a process in a partitioned zone, whose processes still reach each other.
const directionOtherZones = "other zones"

// link is one connection through a proxy.
type link struct {
	owner *cluster.Process // of the proxied port
	ports portPair

	mutex     sync.Mutex
	caller    *cluster.Process // nil until it is identified
	scannedAt time.Time
}

func newPartitioner(ctx context.Context, gate *StageGate) (*partitioner, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	if socket, err := findSocket(portPair{local: listener.Addr().(*net.TCPAddr).Port}); !slices.Contains(listDescriptors(os.Getpid()), socket) {
		return nil, errors.Join(errors.New("a partition needs /proc and the socket diagnostics of Linux"), err)
	}
	return &partitioner{ctx: ctx, gate: gate, changed: make(chan struct{})}, nil
}

func needsProxies(fault scenario.ProcessFault) bool {
	return fault.Action == scenario.ActionPartition || fault.Stage == scenario.StageUpload || fault.Stage == scenario.StageCommit
}

// setProcesses names the processes among which the callers of held connections are searched.
func (p *partitioner) setProcesses(processes []*cluster.Process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.processes = processes
}

// startProxy implements cluster.Spec.Advertise.
func (p *partitioner) startProxy(owner *cluster.Process, listenAddress string) (string, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	context.AfterFunc(p.ctx, func() { _ = listener.Close() })
	go func() {
		for p.ctx.Err() == nil {
			if client, err := listener.AcceptTCP(); err == nil {
				go p.proxyConnection(client, owner, listenAddress)
			} else {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}()
	return listener.Addr().String(), nil
}

// setDirection partitions process, or reconnects it if direction is empty.
func (p *partitioner) setDirection(process *cluster.Process, direction string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	directions := map[*cluster.Process]string{process: direction}
	maps.Copy(directions, p.directions)
	if directions[process] = direction; direction == "" {
		delete(directions, process)
	}
	p.directions = directions
	close(p.changed)
	p.changed, p.changedAt = make(chan struct{}), time.Now()
}

func (p *partitioner) proxyConnection(client *net.TCPConn, owner *cluster.Process, address string) {
	defer client.Close()
	l := &link{owner: owner, ports: portPair{client.RemoteAddr().(*net.TCPAddr).Port, client.LocalAddr().(*net.TCPAddr).Port}}
	if !p.waitUntilOpen(l, true) {
		return
	}
	server, err := net.Dial("tcp", address)
	if err != nil {
		p.waitUntilOpen(l, false)
		return
	}
	defer context.AfterFunc(p.ctx, func() { _, _ = client.Close(), server.Close() })()
	go p.forward(l, server, client, true)
	p.forward(l, client, server, false)
}

// forward copies source to destination, and closes destination when source ends.
func (p *partitioner) forward(l *link, destination, source net.Conn, towardOwner bool) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readError := source.Read(buffer)
		if !p.waitUntilOpen(l, towardOwner) {
			return
		}
		content := buffer[:count]
		if towardOwner {
			content = p.holdForStage(l, destination, content)
		}
		if _, err := destination.Write(content); err != nil || readError != nil {
			return
		}
	}
}

// holdForStage waits while a hold applies to content, which travels to the owner of l. It returns the part that is still to be sent.
func (p *partitioner) holdForStage(l *link, destination net.Conn, content []byte) []byte {
	hold := p.gate.getHold()
	if hold == nil || l.owner.Role != hold.receiverRole {
		return content
	}
	caller := p.identifyCaller(l, hold.startedAt)
	if caller == nil {
		return content
	}
	waitForRelease := p.gate.Match(caller.Name, l.owner.Name, len(content))
	if waitForRelease == nil {
		return content
	}
	if hold.stage == scenario.StageUpload {
		sentCount, _ := destination.Write(content[:len(content)-1]) // the next write fails too
		content = content[sentCount:]
	}
	waitForRelease(p.ctx)
	p.waitUntilOpen(l, true)
	return content
}

// waitUntilOpen waits while one direction of l is partitioned. It returns false if the proxy was closed.
func (p *partitioner) waitUntilOpen(l *link, towardOwner bool) bool {
	for {
		p.mutex.Lock()
		directions, changed, changedAt := p.directions, p.changed, p.changedAt
		p.mutex.Unlock()
		if len(directions) == 0 {
			return true
		}
		if !isCut(directions, p.identifyCaller(l, changedAt), l.owner, towardOwner) {
			return true
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
			return false
		}
	}
}

// isCut reports whether directions stops one direction of a connection from caller, which is nil unless it has a fault, to owner.
func isCut(directions map[*cluster.Process]string, caller, owner *cluster.Process, towardOwner bool) bool {
	if directions[owner] == directionOtherZones || directions[caller] == directionOtherZones {
		if caller == nil || caller.Zone != owner.Zone {
			return true
		}
	}
	isBlocked := directions[owner] == scenario.DirectionAccepted || directions[caller] == scenario.DirectionDialed ||
		directions[caller] == scenario.DirectionStores && owner.Role == cluster.RoleStore
	sender, receiver := owner, caller
	if towardOwner {
		sender, receiver = receiver, sender
	}
	cannotSend := directions[sender] == scenario.DirectionBoth || directions[sender] == scenario.DirectionOutbound
	cannotReceive := directions[receiver] == scenario.DirectionBoth || directions[receiver] == scenario.DirectionInbound
	return sender != receiver && (isBlocked || cannotSend || cannotReceive)
}

// identifyCaller returns the process that opened l if it is or was partitioned or held, and otherwise nil.
// It takes no lock that other links share for long, so that it does not delay the traffic of healthy processes.
func (p *partitioner) identifyCaller(l *link, changedAt time.Time) *cluster.Process {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.caller != nil || l.scannedAt.After(changedAt) {
		return l.caller
	}
	p.mutex.Lock()
	processes := slices.Collect(maps.Keys(p.directions))
	if hold := p.gate.getHold(); hold != nil {
		processes = append(processes, slices.DeleteFunc(slices.Clone(p.processes), func(process *cluster.Process) bool {
			return process.Role != hold.senderRole
		})...)
	}
	l.scannedAt = time.Now()
	p.mutex.Unlock()
	socket, _ := findSocket(l.ports) // newPartitioner has shown that it works
	for _, process := range processes {
		if pid, _ := process.GetUsage(); slices.Contains(listDescriptors(pid), socket) {
			l.caller = process
		}
	}
	return l.caller
}
