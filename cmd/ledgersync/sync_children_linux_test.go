package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

// hasChildVariable reports whether the child name of the sync in directory runs with the pair NAME=value.
func hasChildVariable(directory, name, pair string) bool {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", findChildren(directory)[name]))
	return strings.Contains("\x00"+string(environment), "\x00"+pair+"\x00")
}

func TestSyncTakesADrainedStoreOffItsQueryPort(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 200, 1), filepath.Join(t.TempDir(), "node")
	node := startSync(t, directory, source, "--stores", "3")
	node.waitForOutput(t, "Synced to ledger")
	url := node.waitForOutput(t, endpointMarker)
	startCommand(t, "store", "drain", "--data", directory, "store-0").requireExit(t, exitSuccess)
	testutil.WaitUntil(t, "store-0 has left the port", func() bool { return hasChildVariable(directory, "store-0", "LEDGERSYNC_LISTEN=127.0.0.1:0") })
	testutil.WaitUntil(t, "the node is ready", func() bool {
		response, err := http.Get(url + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	if err := node.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	node.requireExit(t, exitSuccess)
	startSync(t, directory, source, "--stores", "2", "--exit-when-synced").requireExit(t, exitSuccess, "Synced to ledger")
}

func TestSyncWaitsForTheQueryPortOfAKilledRun(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 200, 1), t.TempDir()
	listener, err := net.Listen("tcp", "127.0.0.3:0") // No outgoing connection takes a port of this host.
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, "running"), []byte(listener.Addr().String()), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(time.Second, func() { _ = listener.Close() })
	startSync(t, directory, source, "--listen", listener.Addr().String(), "--exit-when-synced").requireExit(t, exitSuccess, "Synced to ledger")
}

func TestSyncAppliesTheKeysOfItsRoles(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "ledgersync.toml", "scrub_mb_s = 7\n[store]\ncache_mb = 16\nbucket_cache_mb = 900\nname = 'a'\n[worker]\nbucket_cache_mb = 800\n")
	directory := filepath.Join(t.TempDir(), "node")
	node := startSync(t, directory, generatortest.Generate(t, 200, 1), "--config", path, "--workers", "1")
	node.waitForOutput(t, "keys=store.name")
	for pair, name := range map[string]string{"CACHE_MB=16": "store-0", "SCRUB_MB_S=7": "store-0", "BUCKET_CACHE_MB=900": "store-0", "BUCKET_CACHE_MB=800": "worker-0"} {
		testutil.WaitUntil(t, name+" has "+pair, func() bool { return hasChildVariable(directory, name, "LEDGERSYNC_"+pair) })
	}
}
