package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// listFreeAddresses avoids 127.0.0.1 where it can, since outgoing connections take their ports there.
func listFreeAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.%d.%d:0", 1+rand.IntN(250), 1+rand.IntN(250)))
		if err != nil {
			listener, err = net.Listen("tcp", "127.0.0.1:0")
		}
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

// replicatedCluster is the configuration of a cluster with three coordinators.
type replicatedCluster struct {
	t         *testing.T
	directory string
	// addresses holds the coordinators' internal addresses.
	addresses []string
}

func newReplicatedCluster(t *testing.T, initArguments ...string) *replicatedCluster {
	c := &replicatedCluster{t, t.TempDir(), listFreeAddresses(t, 3)}
	startCommand(t, append([]string{"init", "--output", c.directory, "--coordinator-addresses", strings.Join(c.addresses, ",")},
		initArguments...)...).requireExit(t, exitSuccess)
	return c
}

func (c *replicatedCluster) startRole(arguments ...string) *commandProcess {
	return startCommand(c.t, append(arguments, "--config", filepath.Join(c.directory, "ledgersync.toml"), "--admin-listen", "127.0.0.1:0")...)
}

func (c *replicatedCluster) startCoordinator(index int, arguments ...string) *commandProcess {
	return c.startRole(append([]string{
		"coordinator", "--data", filepath.Join(c.directory, strconv.Itoa(index)), "--index", strconv.Itoa(index), "--internal-listen", c.addresses[index],
	}, arguments...)...)
}

// startStore returns the URL of its query endpoint.
func (c *replicatedCluster) startStore() string {
	return c.startRole("store", "--data", c.t.TempDir(), "--internal-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0").waitForOutput(c.t, queryMarker)
}

func killProcesses(processes ...*commandProcess) {
	for _, process := range processes {
		_ = process.Process.Kill()
		process.waitForExit()
	}
}

// The addresses are reserved for documentation, and the coordinator only tries to bind them.
func TestCoordinatorWithoutItsAddressMayBeRestarted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startCommand(t, "init", "--output", directory, "--coordinator-addresses", "192.0.2.251:7700,192.0.2.252:7700,192.0.2.253:7700",
		"--mirror", directory, "--trusted-hash", "63:"+strings.Repeat("1", 64)).requireExit(t, exitSuccess)
	startCommand(t, "coordinator", "--config", filepath.Join(directory, "ledgersync.toml"), "--data", t.TempDir()).requireExit(t, exitFailure, "192.0.2.251")
}
