package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/memnet"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const testPort = 7000

// testCluster runs real members on an in-memory network. Stores are named s0, s1, ... and coordinators c0, c1, ...
type testCluster struct {
	t            *testing.T
	network      *memnet.Network
	credentials  *transport.Credentials
	stores       []string
	coordinators []string
	hosts        map[string]*testHost
	// zones holds the zones of the members that start from now on.
	zones map[string]string
}

// testHost is the disk of a member, and its process if one runs.
type testHost struct {
	*Member
	nodeID  string
	process *memnet.Process
	stop    func()
	ended   chan error

	mutex      sync.Mutex
	disk       []byte
	writeError error
	writeDelay time.Duration
	term       *Term
}

func runCluster(t *testing.T, storeCount, coordinatorCount int, test func(c *testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: memnet.New(), hosts: map[string]*testHost{}}
		c.credentials = mustSucceed(transport.DeriveCredentials(transport.GenerateSecret()))
		for index := range storeCount {
			c.stores = append(c.stores, fmt.Sprint("s", index))
		}
		for index := range coordinatorCount {
			c.coordinators = append(c.coordinators, fmt.Sprint("c", index))
		}
		defer func() {
			for name := range c.hosts {
				c.kill(name)
			}
			time.Sleep(time.Minute) // for dials to hosts without power
		}()
		c.start(c.listAll()...)
		c.waitForQuorum(2*time.Second, c.listAll()...)
		test(c)
	})
}

func (c *testCluster) listAll() []string {
	return append(append([]string{}, c.coordinators...), c.stores...)
}

func (c *testCluster) listOthers(names ...string) (others []string) {
	for _, name := range c.listAll() {
		if !strings.Contains(" "+strings.Join(names, " ")+" ", " "+name+" ") {
			others = append(others, name)
		}
	}
	return others
}

func (c *testCluster) getHost(name string) *testHost {
	if c.hosts[name] == nil {
		c.hosts[name] = &testHost{nodeID: "node", disk: []byte("{}")}
	}
	return c.hosts[name]
}

func (c *testCluster) start(names ...string) {
	for _, name := range names {
		c.startAt(name, name)
	}
}

// startAt starts the member name on a host, which may have another name.
func (c *testCluster) startAt(hostName, name string) {
	h := c.getHost(hostName)
	h.process = c.network.StartProcess(hostName)
	options := Options{
		NodeID: h.nodeID, Role: RoleStore, Name: name, Address: fmt.Sprint(hostName, ":", testPort), State: h.readDisk(), Save: h.saveState,
		Credentials: c.credentials.WithDialer(h.process.Dial), Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("host", hostName),
	}
	options.Zone = c.zones[name]
	if options.State.Position != (Position{}) {
		options.Continuity = ContinuityMount // No member notices that its disk is old.
	}
	for _, coordinator := range c.coordinators {
		options.Coordinators = append(options.Coordinators, fmt.Sprint(coordinator, ":", testPort))
	}
	if strings.HasPrefix(name, "c") {
		options.Role = RoleCoordinator
		options.StoreNames = c.stores
	}
	member := New(options)
	h.Member = member
	mux := http.NewServeMux()
	member.RegisterHandler(mux)
	listener := mustSucceed(h.process.Listen(testPort))
	ctx, cancel := context.WithCancel(c.t.Context())
	ended := make(chan error, 1)
	var group sync.WaitGroup
	group.Go(func() { _ = transport.Serve(ctx, listener, options.Credentials, mux) })
	group.Go(func() { ended <- member.Run(ctx) })
	if options.Role == RoleCoordinator {
		group.Go(func() { member.Lead(ctx, h.holdTerm) })
	}
	h.ended = ended
	h.stop = func() { cancel(); group.Wait() }
}

func (h *testHost) holdTerm(ctx context.Context, term *Term) {
	h.modify(func() { h.term = term })
	<-ctx.Done()
	h.modify(func() { h.term = nil })
}

func (h *testHost) modify(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

func (h *testHost) saveState(state State) (err error) {
	var delay time.Duration
	h.modify(func() { delay = h.writeDelay })
	time.Sleep(delay)
	h.modify(func() {
		if err = h.writeError; err == nil {
			h.disk = mustSucceed(json.Marshal(state))
		}
	})
	return err
}

func (h *testHost) readDisk() (state State) {
	h.modify(func() { mustNotFail(json.Unmarshal(h.disk, &state)) })
	return state
}

func (h *testHost) writeDisk(state State) {
	h.modify(func() { h.disk = mustSucceed(json.Marshal(state)) })
}

// kill ends the processes at one moment.
func (c *testCluster) kill(names ...string) {
	for _, name := range names {
		c.hosts[name].process.Kill()
	}
	for _, name := range names {
		c.hosts[name].stop()
	}
}

func (c *testCluster) restart(names ...string) {
	c.kill(names...)
	c.start(names...)
}

func (c *testCluster) getStatus(name string) Status {
	status, _ := c.hosts[name].GetStatus()
	return status
}

// getRaftLeader returns the name of the raft leader, as observer knows it.
func (c *testCluster) getRaftLeader(observer string) string {
	_, name, _ := strings.Cut(c.getStatus(observer).RaftLeader, " ")
	return name
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("expected %s within %v", description, timeout)
		}
	}
}

func (c *testCluster) read(name string, timeout time.Duration) (*protocol.Record, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return c.hosts[name].Read(ctx)
}

func (c *testCluster) waitForQuorum(timeout time.Duration, names ...string) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for _, name := range names {
		if _, err := c.read(name, time.Until(deadline)); err != nil {
			c.t.Fatalf("read at %s within %v: %v", name, timeout, err)
		}
	}
}

func (c *testCluster) expectWatermark(expected chain.Sequence, timeout time.Duration, names ...string) {
	c.t.Helper()
	c.waitForQuorum(timeout, names...)
	for _, name := range names {
		if record, err := c.read(name, timeout); err != nil || record.Watermark.Ledger != expected {
			c.t.Fatalf("read at %s: expected the watermark %d, actual %+v, %v", name, expected, record, err)
		}
	}
}

// expectUnavailable requires that name answers no read for a long time, and that its error has each fragment.
func (c *testCluster) expectUnavailable(name string, fragments ...string) {
	c.t.Helper()
	record, err := c.read(name, 2*time.Minute)
	if err == nil {
		c.t.Fatalf("read at %s: expected no answer, actual %+v", name, record)
	}
	for _, fragment := range fragments {
		if !strings.Contains(err.Error(), fragment) {
			c.t.Fatalf("read at %s: expected %q in the error, actual %v", name, fragment, err)
		}
	}
}

func (c *testCluster) update(name string, timeout time.Duration, change func(*protocol.Record)) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, err := c.hosts[name].Update(ctx, func(record *protocol.Record) error { change(record); return nil })
	return err
}

func (c *testCluster) mustUpdate(name string, change func(*protocol.Record)) {
	c.t.Helper()
	if err := c.update(name, 30*time.Second, change); err != nil {
		c.t.Fatalf("update at %s: %v", name, err)
	}
}

func (c *testCluster) setWatermark(name string, ledger chain.Sequence) {
	c.t.Helper()
	c.mustUpdate(name, func(record *protocol.Record) { record.Watermark.Ledger = ledger })
}

func (c *testCluster) setStoreState(name string, state protocol.MemberState) {
	c.t.Helper()
	c.mustUpdate("c0", func(record *protocol.Record) {
		if record.FindStore(name) == nil {
			record.Stores = append(record.Stores, protocol.StoreMember{Member: protocol.Member{Name: name}})
		}
		record.FindStore(name).State = state
	})
}

// waitForTerm returns the one of names that schedules.
func (c *testCluster) waitForTerm(timeout time.Duration, names ...string) (holder string, term *Term) {
	c.t.Helper()
	c.waitUntil(timeout, fmt.Sprint("a term among ", names), func() bool {
		for _, holder = range names {
			if c.hosts[holder].modify(func() { term = c.hosts[holder].term }); term != nil {
				return true
			}
		}
		return false
	})
	return holder, term
}

func (c *testCluster) waitForVoters(observer string, expected ...string) {
	c.t.Helper()
	c.waitUntil(10*time.Second, fmt.Sprint("the voters ", expected), func() bool {
		return fmt.Sprint(c.getStatus(observer).Voters) == fmt.Sprint(expected)
	})
}
