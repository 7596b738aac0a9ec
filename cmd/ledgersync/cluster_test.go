package main

import (
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

const (
	queryMarker = `msg="serving queries" url=`
	adminMarker = `msg="serving metrics and pprof" url=`
)

// testCluster is a cluster whose roles are started one by one from the files that init writes.
type testCluster struct {
	t           *testing.T
	configPath  string
	coordinator *commandProcess
	// client reads from the first store, at url.
	client *nodeclient.Client
	url    string
}

// startCluster runs init with initArguments and starts the coordinator.
func startCluster(t *testing.T, source *generatortest.Chain, initArguments ...string) *testCluster {
	t.Helper()
	// The coordinator inherits its listener, so that no other test can take the port.
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(t, err)
	defer socket.Close()
	directory := t.TempDir()
	startCommand(t, append([]string{"init", "--output", directory, "--coordinator-addresses", listener.Addr().String(),
		"--trusted-hashes", source.TrustedHashesPath}, initArguments...)...).requireExit(t, exitSuccess)
	c := &testCluster{t: t, configPath: filepath.Join(directory, "ledgersync.toml")}
	c.coordinator = startCommandWithFile(t, socket, c.addRoleArguments("coordinator", "--internal-listen", "fd://3")...)
	return c
}

func (c *testCluster) addRoleArguments(arguments ...string) []string {
	return append(arguments, "--config", c.configPath, "--admin-listen", "127.0.0.1:0", "--data", c.t.TempDir())
}

// startStore starts a store with an empty disk.
func (c *testCluster) startStore(name string, flags ...string) *commandProcess {
	c.t.Helper()
	arguments := append([]string{"store", "--name", name, "--internal-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0"}, flags...)
	store := startCommand(c.t, c.addRoleArguments(arguments...)...)
	if url := store.waitForOutput(c.t, queryMarker); c.client == nil {
		client, err := nodeclient.New(url, "")
		require.NoError(c.t, err)
		c.t.Cleanup(client.Close)
		c.client, c.url, client.RetryTimeout = client, url, testTimeout
	}
	return store
}

func (c *testCluster) startWorker(name string, arguments ...string) *commandProcess {
	worker := []string{"worker", "--name", name, "--secret-file", filepath.Join(filepath.Dir(c.configPath), "worker-secret")}
	return startCommand(c.t, c.addRoleArguments(append(worker, arguments...)...)...)
}

// startSlowWorker starts a worker that takes 25 s for 1,000 ledgers.
func (c *testCluster) startSlowWorker(name string) *commandProcess {
	return startCommand(c.t, c.addRoleArguments("sim", "worker", "--name", name, "--delay-per-ledger", "25ms")...)
}

func (c *testCluster) administer(arguments ...string) {
	c.t.Helper()
	startCommand(c.t, append(arguments, "--config", c.configPath)...).requireExit(c.t, exitSuccess)
}

func (c *testCluster) waitForStatus(description string, condition func(*protocol.Status) bool) (status *protocol.Status) {
	c.t.Helper()
	testutil.WaitUntilWithin(c.t, testTimeout, description, func() bool {
		var err error
		status, err = c.client.GetStatus(c.t.Context())
		require.NoError(c.t, err)
		return condition(status)
	})
	return status
}

// requireSynced waits for the state synced and checks the node against source.
func (c *testCluster) requireSynced(source *generatortest.Chain) *protocol.Status {
	c.t.Helper()
	status := c.waitForStatus("the state synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
	if expected := source.Manifest.TipStateHash; status.StateHash != expected {
		c.t.Fatalf("state hash: expected %s, actual %s", expected, status.StateHash)
	}
	return status
}

func findStore(status *protocol.Status, name string) (store protocol.StoreStatus, isMember bool) {
	index := slices.IndexFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Name == name })
	if index < 0 {
		return store, false
	}
	return status.Stores[index], true
}

func (p *commandProcess) terminate(t *testing.T) {
	t.Helper()
	if err := p.Process.Signal(syscall.SIGTERM); err != nil {
		p.waitForExit()
		t.Fatalf("%v: send SIGTERM: %v; it ended with %v; output:\n%s", p.Args[1:], err, p.ProcessState, p.output.String())
	}
	p.requireExit(t, exitSuccess)
}

func (p *commandProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func fetchURL(t *testing.T, url string) (statusCode int, body string) {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}
