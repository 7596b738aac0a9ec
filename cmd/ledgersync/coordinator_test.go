package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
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

func TestReformRecoversFromTheLossOfTwoCoordinators(t *testing.T) {
	t.Parallel()
	source, directory, addresses := generatortest.Generate(t, 1023, 2), t.TempDir(), listFreeAddresses(t, 6)
	startCommand(t, "init", "--output", directory, "--coordinator-addresses", strings.Join(addresses[:3], ","),
		"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
	shared := []string{"--config", filepath.Join(directory, "ledgersync.toml"), "--admin-listen", "127.0.0.1:0"}
	startCoordinator := func(index int, data string, arguments ...string) *commandProcess {
		return startCommand(t, slices.Concat([]string{
			"coordinator", "--data", filepath.Join(directory, data), "--index", strconv.Itoa(index), "--internal-listen", addresses[index],
			"--peer-addresses", strings.Join(addresses[3:], ","), "--peer-listen", addresses[3+index],
		}, shared, arguments)...)
	}
	killProcesses := func(processes ...*commandProcess) {
		for _, process := range processes {
			_ = process.Process.Kill()
			<-process.exited
		}
	}
	coordinators := []*commandProcess{startCoordinator(0, "first"), startCoordinator(1, "second"), startCoordinator(2, "third")}
	worker := startCommand(t, append([]string{"worker", "--data", t.TempDir()}, shared...)...)
	url := startCommand(t, append([]string{"store", "--data", t.TempDir(), "--internal-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0"}, shared...)...).
		waitForOutput(t, `msg="serving queries" url=`)
	client, err := nodeclient.New(url, "")
	if err != nil {
		t.Fatal(err)
	}
	client.RetryTimeout = 0
	var expected *protocol.Status
	testutil.WaitUntilWithin(t, testTimeout, "the state synced", func() bool {
		expected, err = client.GetStatus(t.Context())
		return err == nil && expected.State == protocol.StateSynced
	})
	killProcesses(worker, coordinators[0], coordinators[1])
	if status, err := client.GetStatus(t.Context()); err == nil {
		t.Fatalf("expected no status without a quorum, actual %+v", status)
	}

	killProcesses(coordinators[2])
	startCoordinator(2, "third", "--reform")
	var actual *protocol.Status
	testutil.WaitUntilWithin(t, testTimeout, "a status", func() bool {
		actual, err = client.GetStatus(t.Context())
		return err == nil
	})
	if actual.Watermark != expected.Watermark || actual.ContentDigest != expected.ContentDigest || actual.Epoch <= expected.Epoch {
		t.Fatalf("expected the watermark of %+v in a later epoch, actual %+v", expected, actual)
	}
}
