// Package memnet is an in-memory TCP network with fault injection, for tests in a
// testing/synctest bubble. Create the network inside the bubble.
//
// A write blocks only once 4 MiB are unread, because crypto/tls and net/http hold a sync.Mutex
// during it, and virtual time does not advance while a goroutine waits for one.
package memnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// defaultLatency is positive, so that a retry loop without a delay still advances virtual time.
const defaultLatency = time.Millisecond

// link is one direction between two hosts.
type link struct{ from, to string }

// Network connects hosts, which are identified by name. It is safe for concurrent use.
type Network struct {
	mutex sync.Mutex
	// changed is closed and replaced whenever a fault starts or ends.
	changed     chan struct{}
	listeners   map[string]*listener
	connections map[*conn]struct{}
	blockCounts map[link]int
	// dialBlockCounts is keyed by the host that opens a connection and the one that accepts it.
	dialBlockCounts map[link]int
	delays          map[link]time.Duration
	// byteTimes is how long each byte of a connection takes on a link.
	byteTimes       map[link]time.Duration
	poweredOffHosts map[string]bool
	latency, jitter time.Duration
	random          *rand.Rand
	lastPort        int
	observeWrite    func(from, to string, data []byte) // may be nil
}

// New returns a network without faults, with a one-way latency of 1 ms.
func New() *Network {
	return &Network{
		changed:         make(chan struct{}),
		listeners:       map[string]*listener{},
		connections:     map[*conn]struct{}{},
		blockCounts:     map[link]int{},
		dialBlockCounts: map[link]int{},
		delays:          map[link]time.Duration{},
		byteTimes:       map[link]time.Duration{},
		poweredOffHosts: map[string]bool{},
		latency:         defaultLatency,
		lastPort:        32767,
	}
}

// SetLatency makes each write arrive after latency and a random extra of up to jitter, which seed determines.
func (n *Network) SetLatency(latency, jitter time.Duration, seed uint64) {
	n.update(func() {
		n.latency = latency
		n.jitter = jitter
		n.random = rand.New(rand.NewPCG(seed, 0))
	})
}

// ObserveWrites makes each write call observe with the two hosts. observe must not use the network or keep data.
func (n *Network) ObserveWrites(observe func(from, to string, data []byte)) {
	n.update(func() { n.observeWrite = observe })
}

// Block holds what the hosts in from send to those in to, until unblock is called. Nothing is
// lost, as TCP retransmits. A dial needs both directions. Blocks may overlap.
func (n *Network) Block(from, to []string) (unblock func()) {
	n.updateLinks(from, to, func(l link) { n.blockCounts[l]++ })
	return sync.OnceFunc(func() { n.updateLinks(from, to, func(l link) { n.blockCounts[l]-- }) })
}

// Partition is Block in both directions.
func (n *Network) Partition(side, otherSide []string) (heal func()) {
	unblockOutput := n.Block(side, otherSide)
	unblockInput := n.Block(otherSide, side)
	return func() {
		unblockOutput()
		unblockInput()
	}
}

// BlockConnections holds both directions of the connections that the hosts in from open to those in to, as a firewall does.
func (n *Network) BlockConnections(from, to []string) (unblock func()) {
	n.updateLinks(from, to, func(l link) { n.dialBlockCounts[l]++ })
	return sync.OnceFunc(func() { n.updateLinks(from, to, func(l link) { n.dialBlockCounts[l]-- }) })
}

// AddDelay adds delay to what the hosts in from send to those in to, until remove is called.
func (n *Network) AddDelay(from, to []string, delay time.Duration) (remove func()) {
	n.updateLinks(from, to, func(l link) { n.delays[l] += delay })
	return sync.OnceFunc(func() { n.updateLinks(from, to, func(l link) { n.delays[l] -= delay }) })
}

// LimitRate limits what the hosts in from send to those in to on each connection, until remove is called.
// The connections do not share the rate, so a bulk transfer delays no heartbeat.
func (n *Network) LimitRate(from, to []string, bytesPerSecond int) (remove func()) {
	byteTime := time.Second / time.Duration(bytesPerSecond)
	n.updateLinks(from, to, func(l link) { n.byteTimes[l] += byteTime })
	return sync.OnceFunc(func() { n.updateLinks(from, to, func(l link) { n.byteTimes[l] -= byteTime }) })
}

// ResetConnections resets both ends of every connection of host, as a middlebox does. New ones succeed.
func (n *Network) ResetConnections(host string) {
	n.update(func() {
		for c := range n.connections {
			if c.process.host == host {
				c.isReset = true
				c.peer.isReset = true
			}
		}
	})
}

// updateLinks skips the link of a host to itself.
func (n *Network) updateLinks(from, to []string, change func(link)) {
	n.update(func() {
		for _, source := range from {
			for _, destination := range to {
				if source != destination {
					change(link{source, destination})
				}
			}
		}
	})
}

// update runs change under the mutex, and wakes every waiting operation.
func (n *Network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

// The methods below require the mutex.

func (n *Network) isBlocked(from, to string) bool {
	return n.blockCounts[link{from, to}] > 0 || n.poweredOffHosts[from] || n.poweredOffHosts[to]
}

func (n *Network) drawDelay(from, to string) time.Duration {
	delay := n.latency + n.delays[link{from, to}]
	if n.jitter > 0 {
		delay += time.Duration(n.random.Int64N(int64(n.jitter)))
	}
	return delay
}

func (n *Network) allocatePort() int {
	n.lastPort = 32768 + (n.lastPort+1)%32768
	return n.lastPort
}

// waitForChange releases the mutex until a fault starts or ends, signal is ready, or wakeTime, unless that is zero.
func (n *Network) waitForChange(signal <-chan struct{}, wakeTime time.Time) {
	changed := n.changed
	n.mutex.Unlock()
	defer n.mutex.Lock()
	var timeout <-chan time.Time
	if !wakeTime.IsZero() {
		timer := time.NewTimer(time.Until(wakeTime))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-changed:
	case <-signal:
	case <-timeout:
	}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
