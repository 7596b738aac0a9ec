package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// memberCluster is a cluster whose members are stopped and started by name, with their directories.
type memberCluster struct {
	t                     *testing.T
	directory, configPath string
	addresses             []string // of the coordinators
	processes             map[string]*commandProcess
	urls                  map[string]string // of the stores' query endpoints
	// watermark is the highest that a store has reported.
	watermark chain.Sequence
}

func newMemberCluster(t *testing.T, source *generatortest.Chain, coordinatorCount int, initArguments ...string) *memberCluster {
	directory := t.TempDir()
	c := &memberCluster{
		t: t, directory: directory, configPath: filepath.Join(directory, "ledgersync.toml"), addresses: listFreeAddresses(t, coordinatorCount),
		processes: map[string]*commandProcess{}, urls: map[string]string{},
	}
	startCommand(t, append([]string{"init", "--output", directory, "--coordinator-addresses", strings.Join(c.addresses, ","),
		"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--segment-ledgers", "64",
	}, initArguments...)...).requireExit(t, exitSuccess)
	return c
}

func (c *memberCluster) listArguments(name string) []string {
	role, indexText, _ := strings.Cut(name, "-")
	arguments := []string{role, "--config", c.configPath, "--admin-listen", "127.0.0.1:0", "--data", filepath.Join(c.directory, name)}
	switch role {
	case "coordinator":
		index, _ := strconv.Atoi(indexText)
		return append(arguments, "--index", indexText, "--internal-listen", c.addresses[index])
	case "store":
		return append(arguments, "--name", name, "--internal-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0")
	case "slow":
		return append([]string{"sim", "worker", "--delay-per-ledger", "25ms"}, arguments[1:]...)
	}
	return arguments
}

// start starts processes with names such as coordinator-0, store-1, worker-0 and slow-0.
func (c *memberCluster) start(names ...string) {
	for _, name := range names {
		c.processes[name] = startCommand(c.t, c.listArguments(name)...)
	}
	for _, name := range names {
		if strings.HasPrefix(name, "store") {
			c.urls[name] = c.processes[name].waitForOutput(c.t, queryMarker)
		}
	}
}

// kill ends the processes together, so that none can take over the vote of another.
func (c *memberCluster) kill(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.processes[name].Process.Kill())
	}
	for _, name := range names {
		c.processes[name].waitForExit()
	}
}

func (c *memberCluster) wipe(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, name)))
	}
}

func (c *memberCluster) administer(arguments ...string) *commandProcess {
	return startCommand(c.t, append(arguments, "--config", c.configPath)...)
}

// removeLostMembers repeats "member remove" while its cold start has not ended, as on a loaded machine.
func (c *memberCluster) removeLostMembers(arguments ...string) {
	c.t.Helper()
	var removal *commandProcess
	testutil.WaitUntilWithin(c.t, testTimeout, "the end of the removal", func() bool {
		removal = c.administer(append([]string{"member", "remove"}, arguments...)...)
		removal.waitForExit()
		return removal.ProcessState.ExitCode() != exitNotDurable
	})
	removal.requireExit(c.t, exitSuccess)
}

// waitForStatus polls store-0, and fails the test if any reply has a lower watermark than an earlier one.
func (c *memberCluster) waitForStatus(description string, condition func(*protocol.Status) bool) (status *protocol.Status) {
	c.t.Helper()
	var body string
	defer func() {
		if c.t.Failed() {
			c.t.Logf("last status: %.2000s", body)
		}
	}()
	testutil.WaitUntilWithin(c.t, testTimeout, description, func() bool {
		var statusCode int
		if statusCode, body = fetchURL(c.t, c.urls["store-0"]+"/v1/status"); statusCode != http.StatusOK {
			return false
		}
		status = new(protocol.Status)
		require.NoError(c.t, json.Unmarshal([]byte(body), status))
		if status.Watermark < c.watermark {
			c.t.Fatalf("the watermark fell from %d to %d", c.watermark, status.Watermark)
		}
		c.watermark = status.Watermark
		return condition(status)
	})
	return status
}

// waitUntilSynced also waits for every replica, and for voterCount voters.
func (c *memberCluster) waitUntilSynced(voterCount int) *protocol.Status {
	c.t.Helper()
	return c.waitForStatus("the state synced", func(status *protocol.Status) bool {
		return status.State == protocol.StateSynced && status.Progress.SegmentsUnderReplicated == 0 && len(status.Voters) == voterCount
	})
}

// waitForRefusal requires that store-0 gives no status, until its reply has every text.
func (c *memberCluster) waitForRefusal(texts ...string) {
	c.t.Helper()
	testutil.WaitUntilWithin(c.t, testTimeout, fmt.Sprintf("a refusal with %q", texts), func() bool {
		statusCode, body := fetchURL(c.t, c.urls["store-0"]+"/v1/status")
		if statusCode != http.StatusServiceUnavailable {
			c.t.Fatalf("expected 503, actual %d %s", statusCode, body)
		}
		for _, text := range texts {
			if !strings.Contains(body, text) {
				return false
			}
		}
		return true
	})
}

func requireSameContent(t *testing.T, expected, actual *protocol.Status) {
	t.Helper()
	if actual.Watermark != expected.Watermark || actual.ContentDigest != expected.ContentDigest {
		t.Fatalf("expected watermark %d with digest %s, actual %d with %s",
			expected.Watermark, expected.ContentDigest, actual.Watermark, actual.ContentDigest)
	}
}

func acceptAnyStatus(*protocol.Status) bool { return true }

func TestSyncEndsUnattendedAfterEveryCoordinatorLosesItsDiskBesideADeadStore(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 4095, 0.5)
	for _, coordinators := range [][]string{{"coordinator-0"}, {"coordinator-0", "coordinator-1", "coordinator-2"}} {
		t.Run(fmt.Sprint(len(coordinators)), func(t *testing.T) {
			t.Parallel()
			c := newMemberCluster(t, source, len(coordinators), "--stores", "3")
			c.start(append([]string{"store-0", "store-1", "store-2", "slow-0"}, coordinators...)...)
			c.waitForStatus("a watermark, and the votes of the stores", func(status *protocol.Status) bool {
				return status.Watermark > 0 && strings.Count(strings.Join(status.Voters, ","), "store store-") == 3
			})
			c.kill(append([]string{"store-2", "slow-0"}, coordinators...)...)
			c.wipe(coordinators...)
			c.start(append([]string{"worker-0"}, coordinators...)...)
			status := c.waitForStatus("the state synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
			if status.StateHash != source.Manifest.TipStateHash || status.SyncedLedger == nil || *status.SyncedLedger != 4095 {
				t.Errorf("expected the state hash %s at synced_ledger 4095, actual %+v", source.Manifest.TipStateHash, status)
			}
		})
	}
}

func TestStoresAnswerLatestAndNotFoundWithoutACoordinator(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 255, 1), 1, "--stores", "3")
	c.start("coordinator-0", "store-0", "store-1", "store-2", "worker-0")
	c.waitUntilSynced(3)
	c.kill("coordinator-0")
	for _, url := range c.urls {
		testutil.WaitUntilWithin(t, testTimeout, "the answers of "+url, func() bool {
			_, latest := sendRequest(t, nil, http.MethodPost, url+"/rpc", `{"jsonrpc": "2.0", "id": 1, "method": "getLatestLedger"}`)
			statusCode, _ := fetchURL(t, url+"/v1/transactions/"+strings.Repeat("ab", 32))
			return strings.Contains(latest, `"sequence":255`) && statusCode == http.StatusNotFound
		})
	}
}

func TestOneCoordinatorReportsStatusWithOneOfTwoStores(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 255, 1), 1, "--stores", "2")
	c.start("coordinator-0", "store-0", "store-1", "worker-0")
	expected := c.waitUntilSynced(3)
	c.kill("store-1")
	requireSameContent(t, expected, c.waitForStatus("the loss of a store", func(status *protocol.Status) bool {
		store, _ := findStore(status, "store-1")
		return !store.Connected
	}))
}

func TestLostMajorityIsRemovedOnlyAsUnsafe(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 1023, 2), 3)
	lost := []string{"coordinator-0", "coordinator-1"}
	c.start("store-0", "worker-0")
	var expected *protocol.Status
	// On a loaded machine a coordinator can lose its vote just before it is killed. The store's record tells.
	for lostVoterCount := 0; lostVoterCount < len(lost); {
		c.start(lost[0], lost[1], "coordinator-2") // A new node waits for every coordinator.
		expected = c.waitUntilSynced(3)
		c.kill("coordinator-2", lost[0], lost[1])
		stored, _, err := nodestate.Read(vfs.OS{}, filepath.Join(c.directory, "store-0"))
		require.NoError(t, err)
		isKept := func(voter consensus.Node) bool { return !slices.Contains(lost, voter.Name) }
		lostVoterCount = len(slices.DeleteFunc(stored.Consensus.Voters, isKept))
	}
	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, "coordinator-2")))
	c.kill("worker-0")
	c.start("coordinator-2")
	c.waitForRefusal(lost[0], lost[1], "member remove --lost")
	c.administer("member", "remove", lost[0]).requireExit(t, exitUsage, "--lost is required")
	c.administer("member", "remove", "--lost", lost[0]).requireExit(t, exitNotDurable, lost[1])
	testutil.WaitUntilWithin(t, testTimeout, "the refusal of a lost majority", func() bool {
		removal := c.administer("member", "remove", "--lost", lost[1])
		if removal.waitForExit(); removal.ProcessState.Success() {
			t.Fatalf("expected a refusal without --unsafe, actual %s", removal.output.String())
		}
		return strings.Contains(removal.output.String(), "--unsafe")
	})
	c.waitForRefusal()
	c.removeLostMembers("--lost", lost[0], "--lost", lost[1], "--unsafe")
	actual := c.waitForStatus("a status", acceptAnyStatus)
	if requireSameContent(t, expected, actual); actual.Epoch <= expected.Epoch {
		t.Errorf("expected an epoch above %d, actual %d", expected.Epoch, actual.Epoch)
	}
}

func TestColdStartWaitsForAnAddedStoreAndNotForADrainedOne(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 1023, 1), 1, "--stores", "3")
	c.start("coordinator-0", "store-0", "store-1", "store-2", "store-3", "worker-0")
	expected := c.waitUntilSynced(3)
	if store, _ := findStore(expected, "store-3"); store.Segments > 0 {
		t.Fatalf("expected no segment on a store that is no member, actual %+v", store)
	}
	c.administer("member", "remove", "--lost", "store-2").requireExit(t, exitFailure, "is connected")
	c.administer("store", "add", "store-3").requireExit(t, exitSuccess)
	c.administer("store", "drain", "store-2").requireExit(t, exitSuccess)
	c.waitForStatus("the end of the drain", func(status *protocol.Status) bool {
		_, isListed := findStore(status, "store-2")
		return !isListed && status.Progress.SegmentsUnderReplicated == 0
	})
	running := []string{"coordinator-0", "store-0", "store-1"}
	c.kill(append(running, "store-2", "store-3", "worker-0")...)
	c.wipe("coordinator-0")
	c.start(running...)
	c.waitForRefusal("store-3", "member remove --lost")
	c.start("store-3")
	requireSameContent(t, expected, c.waitUntilSynced(3))

	c.kill(append(running, "store-3")...)
	c.start(running...)
	c.waitForRefusal("store-3")
	c.removeLostMembers("--lost", "store-3")
	c.removeLostMembers("--lost", "store-3") // A repetition changes nothing.
	c.administer("member", "remove", "--lost", "stor-3").requireExit(t, exitFailure, "stor-3")
	requireSameContent(t, expected, c.waitUntilSynced(3))
}

func TestCoordinatorsMoveToOtherAddressesAndGrowToThree(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 255, 1), 1, "--stores", "3")
	c.start("coordinator-0", "store-0", "store-1", "store-2", "worker-0")
	expected := c.waitUntilSynced(3)
	c.kill("coordinator-0", "worker-0")
	c.wipe("coordinator-0")
	addresses := listFreeAddresses(t, 3)
	configuration := strings.Replace(readTextFile(t, c.configPath), c.addresses[0], strings.Join(addresses, `","`), 1)
	require.NoError(t, os.WriteFile(c.configPath, []byte(configuration), 0o600))
	c.addresses = addresses
	c.start("coordinator-0", "coordinator-1", "coordinator-2")
	for _, name := range []string{"store-0", "store-1", "store-2"} {
		c.kill(name)
		c.start(name)
	}
	requireSameContent(t, expected, c.waitUntilSynced(3))
}

func TestSyncAddsStoresAtAHigherCount(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 1023, 1), t.TempDir()
	startSync(t, directory, source, "--exit-when-synced").requireExit(t, exitSuccess)
	url := startSync(t, directory, source, "--stores", "3").waitForOutput(t, endpointMarker)
	startCommand(t, "status", "--wait", "--node", url).requireExit(t, exitSuccess, "stores 3", "2 replicas")
	startCommand(t, "store", "add", "--data", directory, "store-3").requireExit(t, exitUsage, "higher --stores")
}

// An empty store cannot stand in for the one with the data, even if it connects first.
func TestStoreWithAnotherNameDoesNotEndAColdStart(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 255, 1), 1, "--store-names", "store-1")
	c.start("coordinator-0", "store-1", "worker-0")
	c.urls["store-0"] = c.urls["store-1"]
	expected := c.waitUntilSynced(2)
	c.kill("coordinator-0", "store-1", "worker-0")
	c.wipe("coordinator-0")
	c.start("coordinator-0", "store-0")
	c.waitForRefusal()
	c.administer("status").requireExit(t, exitFailure, "store-1")
	c.start("store-1")
	c.urls["store-0"] = c.urls["store-1"]
	requireSameContent(t, expected, c.waitUntilSynced(2))
}

func TestDirectoryOfAnotherNodeIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 255, 1), 1)
	c.start("coordinator-0", "store-0", "worker-0")
	c.waitUntilSynced(2)
	c.kill("coordinator-0", "store-0", "worker-0")
	before := describeTree(t, c.directory)
	for _, name := range []string{"coordinator-0", "store-0"} {
		startCommand(t, append(c.listArguments(name), "--node-id", "other")...).requireExit(t, exitUsage, "node_id", `"other"`)
	}
	if after := describeTree(t, c.directory); after != before {
		t.Fatalf("a refused process modified its directory: expected\n%s\nactual\n%s", before, after)
	}
}

func TestOneCoordinatorAndOneStoreNeedNoName(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory)
	cluster.startStore("")
	cluster.startWorker("worker")
	cluster.requireSynced(source)
	cluster.administer("status")
	startCommand(t, "status", "--node", cluster.url).requireExit(t, exitSuccess, ", store-0\n", "synced ledger")
}

func TestSyncResumesWithFewerCoordinatorsAndADamagedLayout(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 255, 1), t.TempDir()
	runSync := func(arguments ...string) *commandProcess {
		return startSync(t, directory, source, append(arguments, "--exit-when-synced")...)
	}
	runSync("--coordinators", "3", "--stores", "3").requireExit(t, exitSuccess)
	path := filepath.Join(directory, "layout.json")
	layout := readTextFile(t, path)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(layout, `"node_id":"`, `"node_id":"x`, 1)), 0o644))
	runSync().requireExit(t, exitSuccess, "damaged", "Coordinators: 3, stores: 3", "Synced to ledger 255")
	if actual := readTextFile(t, path); actual != layout {
		t.Errorf("expected the restored layout %s, actual %s", layout, actual)
	}
	for range 2 {
		runSync("--coordinators", "1").requireExit(t, exitSuccess, "Synced to ledger 255")
	}

	other := t.TempDir()
	startSync(t, other, source, "--exit-when-synced").requireExit(t, exitSuccess)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store-1")))
	require.NoError(t, os.Rename(filepath.Join(other, "store-0"), filepath.Join(directory, "store-1")))
	before := describeTree(t, directory)
	runSync().requireExit(t, exitUsage, "store-1")
	if after := describeTree(t, directory); after != before {
		t.Fatalf("a refused sync modified the directory: expected\n%s\nactual\n%s", before, after)
	}
}
