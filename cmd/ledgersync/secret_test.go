package main

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/config"
	"ledgersync/internal/replication"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// restartableProcess is a role with its own copy of a secret file. A member keeps its internal socket over restarts.
type restartableProcess struct {
	*commandProcess
	arguments  []string
	secretName string
	socket     *os.File
	address    string // of socket
	queryURL   string
}

// restartableCluster has three coordinators, three stores and two workers, from the files that init writes.
type restartableCluster struct {
	t                             *testing.T
	directory, configPath         string
	coordinators, stores, workers []*restartableProcess
}

func startRestartableCluster(t *testing.T, source *generatortest.Chain) *restartableCluster {
	c := launchRestartableCluster(t, source, source.ArchiveDirectory)
	c.waitForCluster()
	return c
}

// launchRestartableCluster does not wait for the sync.
func launchRestartableCluster(t *testing.T, source *generatortest.Chain, mirror string, storeFlags ...string) *restartableCluster {
	c := &restartableCluster{t: t, directory: t.TempDir()}
	c.configPath = filepath.Join(c.directory, config.FileName)
	newMember := func(arguments ...string) *restartableProcess {
		socket, address := openInheritableSocket(t)
		arguments = append(arguments, "--data", t.TempDir(), "--internal-listen", "fd://3")
		return &restartableProcess{arguments: arguments, secretName: config.SecretFileName, socket: socket, address: address}
	}
	var addresses []string
	for index := range 3 {
		c.coordinators = append(c.coordinators, newMember("coordinator", "--index", fmt.Sprint(index)))
		storeArguments := append([]string{"store", "--name", config.GetStoreName(index), "--listen", "127.0.0.1:0"}, storeFlags...)
		c.stores = append(c.stores, newMember(storeArguments...))
		addresses = append(addresses, c.coordinators[index].address)
	}
	for range 2 {
		c.workers = append(c.workers, &restartableProcess{arguments: []string{"worker"}, secretName: config.WorkerSecretFileName})
	}
	startCommand(t, "init", "--output", c.directory, "--coordinator-addresses", strings.Join(addresses, ","), "--stores", "3",
		"--segment-ledgers", "64", "--mirror", mirror, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
	for _, process := range slices.Concat(c.coordinators, c.stores, c.workers) {
		c.startProcess(process)
	}
	return c
}

// copySecret returns a copy of the present content of a file that init has written.
func (c *restartableCluster) copySecret(name string) string {
	return writeTestFile(c.t, name, readTextFile(c.t, filepath.Join(c.directory, name)))
}

func (c *restartableCluster) startProcess(process *restartableProcess) {
	flags := []string{"--config", c.configPath, "--admin-listen", "127.0.0.1:0", "--secret-file", c.copySecret(process.secretName)}
	process.commandProcess = startCommandWithFile(c.t, process.socket, append(flags, process.arguments...)...)
	if process.waitForOutput(c.t, adminMarker); process.arguments[0] == "store" {
		process.queryURL = process.waitForOutput(c.t, queryMarker)
	}
}

// waitForCluster is the step of the manual between two restarts.
func (c *restartableCluster) waitForCluster() {
	startCommand(c.t, "status", "--wait", "--config", c.configPath).requireExit(c.t, exitSuccess)
}

func (c *restartableCluster) listQueryURLs(excluded *restartableProcess) (urls []string) {
	for _, store := range c.stores {
		if store != excluded {
			urls = append(urls, store.queryURL)
		}
	}
	return urls
}

func TestClusterSecretRotatesUnderLoad(t *testing.T) {
	t.Parallel()
	const lastLedger = 511
	c := startRestartableCluster(t, generatortest.Generate(t, lastLedger, 1))
	oldSecret, oldWorkerSecret := c.copySecret(config.SecretFileName), c.copySecret(config.WorkerSecretFileName)
	load := startQueryLoad(t, nil, lastLedger, "", c.listQueryURLs(nil)...)
	restartInTurn := func(command string, processes ...[]*restartableProcess) {
		output := startCommand(t, "secret", command, "--config", c.configPath).requireExit(t, exitSuccess)
		for _, process := range slices.Concat(processes...) {
			load.setTargets("", c.listQueryURLs(process)...)
			process.terminate(t)
			load.waitForRequests()
			c.startProcess(process)
			if ids := process.waitForOutput(t, "secret_ids="); !strings.Contains(output, "secret_ids="+ids+".") {
				t.Errorf("%v has the secrets %s, expected those of:\n%s", process.arguments, ids, output)
			}
			if process.socket != nil {
				process.waitForOutput(t, "msg=quorum")
			}
			c.waitForCluster()
			load.setTargets("", c.listQueryURLs(nil)...)
			load.waitForRequests()
		}
	}
	startCommand(t, "secret", "retire", "--config", c.configPath).requireExit(t, exitFailure, "only one secret")
	restartInTurn("add", c.workers[:1], c.stores, c.coordinators, c.workers[1:])
	startCommand(t, "secret", "add", "--config", c.configPath).requireExit(t, exitFailure, "already has the two secrets")
	restartInTurn("retire", c.coordinators, c.stores)
	load.stop()
	t.Logf("%d requests", load.successCount.Load())

	for _, path := range []string{oldSecret, oldWorkerSecret} {
		credentials, err := transport.LoadCredentials(path)
		require.NoError(t, err)
		tlsConfig := credentials.NewTLSConfig()
		tlsConfig.VerifyConnection = nil // so that only the server can end the handshake
		for _, member := range slices.Concat(c.coordinators, c.stores) {
			if code, _ := sendRequest(t, tlsConfig, http.MethodGet, "https://"+member.address+"/", ""); code != 0 {
				t.Errorf("%v with %s: expected a failed handshake, actual status %d", member.arguments, path, code)
			}
		}
	}
	// The workers, which still have both secrets, replay what only the emptied stores had.
	for _, store := range c.stores[:2] {
		store.terminate(t)
		require.NoError(t, os.RemoveAll(store.arguments[slices.Index(store.arguments, "--data")+1]))
	}
	for _, store := range c.stores[:2] {
		c.startProcess(store)
	}
	c.waitForCluster()
	startCommand(t, "verify", "--node", c.stores[0].queryURL).requireExit(t, exitSuccess)
}

func TestWorkerSecretActsAsNoOtherRole(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, generatortest.Generate(t, 255, 1))
	workerPath, warning := filepath.Join(c.directory, config.WorkerSecretFileName), "could act as any role"
	content := readTextFile(t, workerPath)
	requirePrivateFiles(t, c.directory, []byte(content), 1)
	require.NoError(t, os.Remove(workerPath))
	startCommand(t, "secret", "derive", "--config", c.configPath).requireExit(t, exitSuccess)
	if derived := readTextFile(t, workerPath); derived != content || strings.Contains(c.workers[0].output.String(), warning) {
		t.Errorf("expected the file of init and no warning, actual %q and:\n%s", derived, c.workers[0].output.String())
	}
	startCommand(t, "worker", "--config", c.configPath, "--admin-listen", "127.0.0.1:0").waitForOutput(t, warning)

	for command, expectedCode := range map[string]int{
		"store --data " + t.TempDir(): exitUsage, "coordinator --data " + t.TempDir(): exitUsage, "store drain store-0": exitUsage,
		"member remove --lost store-0": exitUsage, "settings set replicas=1": exitUsage, "secret add": exitFailure,
	} {
		arguments := append(strings.Fields(command), "--config", c.configPath, "--secret-file", c.copySecret(config.WorkerSecretFileName))
		startCommand(t, arguments...).requireExit(t, expectedCode, "it is a worker's secret")
	}

	// The servers refuse a client that skips that check.
	credentials, err := transport.LoadCredentials(workerPath)
	require.NoError(t, err)
	requireReply := func(member *restartableProcess, route, body, expected string) {
		t.Helper()
		method, path, _ := strings.Cut(route, " ")
		code, text := sendRequest(t, credentials.NewTLSConfig(), method, "https://"+member.address+path, body)
		if !strings.Contains(text, expected) {
			t.Errorf("%s of the %s: expected %q, actual %d %.200s", route, member.arguments[0], expected, code, text)
		}
	}
	const refusal, hash = "a worker's secret does not permit", "0000000000000000000000000000000000000000000000000000000000000000"
	for _, member := range slices.Concat(c.coordinators, c.stores) {
		for _, procedure := range []string{
			protocol.StoreSessionProcedure, protocol.AdministerProcedure, protocol.RemoveLostProcedure, protocol.GetStatusProcedure,
			protocol.GetAdminStatusProcedure,
			protocol.GetAuditProcedure, replication.SessionProcedure, clonesource.BackupPath,
			"/ledgersync.Consensus/RunLink", "/ledgersync.Coordinator/RelayNetworkRequest", "/ledgersync.Store/Pipeline",
		} {
			requireReply(member, "POST "+procedure, "", refusal)
		}
		requireReply(member, "GET /store/segments/1/63", "", refusal)
		member.waitForOutput(t, `msg="refused a request"`)
	}
	requireReply(c.stores[0], "POST "+clonesource.RelayPath, fmt.Sprintf(`{"Location": %q, "Segment": {"first": 1, "last": 63}}`, t.TempDir()),
		"has not named this location")
	requireReply(c.stores[0], "POST /store/buckets/"+hash+"?peer="+url.QueryEscape(c.stores[1].address+clonesource.BackupPath+"?"), "",
		"expected HOST:PORT")
}
