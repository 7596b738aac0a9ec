package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/wire/transport"
)

const testTimeout = time.Minute

// leadership is a term and the index of the member that holds it.
type leadership struct {
	*Term
	index int
}

// testCluster runs members in this process.
type testCluster struct {
	t           testing.TB
	options     []Options
	stoppers    []func()
	leaderships chan leadership
}

func newTestCluster(t testing.TB, memberCount int) *testCluster {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	requireNoError(t, err)
	c := &testCluster{t: t, stoppers: make([]func(), memberCount), leaderships: make(chan leadership, 1024)}
	for index := range memberCount {
		c.options = append(c.options, Options{Name: fmt.Sprint("member-", index), Directory: t.TempDir(), Credentials: credentials})
	}
	c.assignAddresses()
	t.Cleanup(c.stopAll)
	return c
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *testCluster) assignAddresses() {
	peers := make([]Peer, len(c.options))
	for index := range c.options {
		// Outgoing connections take their source ports on 127.0.0.1, so they cannot occupy a stopped member's port.
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+rand.IntN(250), 1+rand.IntN(250)))
		if err != nil {
			listener, err = net.Listen("tcp", "127.0.0.1:0")
		}
		requireNoError(c.t, err)
		defer listener.Close()
		peers[index] = Peer{Name: c.options[index].Name, Address: listener.Addr().String()}
		c.options[index].Peers, c.options[index].ListenAddress = peers, peers[index].Address
	}
}

// startMember runs a member, and restarts it after an error as a process supervisor does.
func (c *testCluster) startMember(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	done, options := make(chan struct{}), c.options[index]
	go func() {
		defer close(done)
		for restartCount := 0; ; restartCount++ {
			err := Run(ctx, options, func(ctx context.Context, term *Term) error {
				c.leaderships <- leadership{Term: term, index: index}
				<-ctx.Done()
				return ctx.Err()
			})
			if err == nil {
				return
			}
			c.t.Logf("member %d exited: %v", index, err)
			if restartCount > 0 {
				c.t.Errorf("member %d is in a crash loop: %v", index, err)
				return
			}
		}
	}()
	c.stoppers[index] = func() {
		cancel()
		<-done
	}
}

func (c *testCluster) stopMember(index int) {
	if stop := c.stoppers[index]; stop != nil {
		stop()
	}
}

func (c *testCluster) startAll() {
	for index := range c.options {
		c.startMember(index)
	}
}

func (c *testCluster) stopAll() {
	for index := range c.options {
		c.stopMember(index)
	}
}

// waitForLeader returns the next term that can confirm its leadership.
func (c *testCluster) waitForLeader() leadership {
	c.t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case leader := <-c.leaderships:
			if leader.Confirm(c.t.Context()) == nil {
				return leader
			}
		case <-timeout:
			c.t.Fatalf("no leader within %v", testTimeout)
		}
	}
}

// waitForAllVoters waits until every member runs as a voter of one catalog.
func (c *testCluster) waitForAllVoters() {
	c.t.Helper()
	monitor := newPeerMonitor(c.options[0].Credentials, nil)
	defer monitor.client.CloseIdleConnections()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		var view peerView
		for _, peer := range c.options[0].Peers {
			view = append(view, monitor.probePeer(c.t.Context(), observation{status: status{Name: peer.Name}, address: peer.Address}))
		}
		if len(view) == view.countPeers(func(peer observation) bool {
			return peer.IsVoter && peer.VoterCount == len(view) && slices.Equal(peer.MemberIDs, view[0].MemberIDs)
		}) {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("members are not all voters: %+v", view)
		}
	}
}

func (c *testCluster) wipeDirectory(index int) {
	requireNoError(c.t, os.RemoveAll(c.options[index].Directory))
}

// copyDirectory copies the directory of a stopped member, and returns a function that restores the copy.
func (c *testCluster) copyDirectory(index int) (restore func()) {
	copyPath := filepath.Join(c.t.TempDir(), "copy")
	requireNoError(c.t, os.CopyFS(copyPath, os.DirFS(c.options[index].Directory)))
	return func() {
		c.wipeDirectory(index)
		requireNoError(c.t, os.Rename(copyPath, c.options[index].Directory))
	}
}

// saveValue saves value, in a later term if that of leader ends, and returns the term that did.
func (c *testCluster) saveValue(leader leadership, value string) leadership {
	c.t.Helper()
	for leader.Save(c.t.Context(), Entry{Key: "key", Value: []byte(value)}) != nil {
		leader = c.waitForLeader()
	}
	return leader
}

// requireValue checks what the next leader loads. An empty expected means no entry.
func (c *testCluster) requireValue(expected string) leadership {
	c.t.Helper()
	for {
		leader := c.waitForLeader()
		entries, err := leader.Load(c.t.Context(), "key")
		if err != nil {
			continue
		}
		actual := ""
		if len(entries) > 0 {
			actual = string(entries[0].Value)
		}
		if actual != expected {
			c.t.Fatalf("value at member %d: expected %q, actual %q", leader.index, expected, actual)
		}
		return leader
	}
}
