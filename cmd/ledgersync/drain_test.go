package main

import (
	"net/http"
	"strconv"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// The drained stores are killed as soon as the command has ended. With one replica and no worker, a missing segment would stay missing.
func TestScriptShrinksTheNodeWithDrainWait(t *testing.T) {
	t.Parallel()
	c := newMemberCluster(t, generatortest.Generate(t, 2047, 0.5), 1, "--stores", "5", "--replicas", "1")
	leaving := []string{"store-2", "store-3", "store-4"}
	c.start(append([]string{"coordinator-0", "store-0", "store-1", "worker-0"}, leaving...)...)
	expected := c.waitForStatus("the state synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
	c.kill("worker-0")

	c.administer("store", "drain", "--timeout", "1s", "store-2").requireExit(t, exitUsage, "together with --wait")
	c.administer("store", "drain", "--wait", "--cancel", "store-2").requireExit(t, exitUsage, "--cancel and --wait")
	c.administer("store", "drain", "--wait", "stor-2").requireExit(t, exitFailure, `"stor-2" is not a member`)
	arguments := append([]string{"store", "drain", "--wait"}, leaving...)
	c.administer(arguments...).requireExit(t, exitSuccess, "store-4: The store is draining.", "may be stopped")
	c.kill(leaving...)
	c.wipe(leaving...)

	actual := c.waitForStatus("the state synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
	if requireSameContent(t, expected, actual); len(actual.Stores) != 2 {
		t.Errorf("expected 2 stores, actual %+v", actual.Stores)
	}
	for ledger := 63; ledger <= 2047; ledger += 64 {
		testutil.WaitUntilWithin(t, testTimeout, "ledger "+strconv.Itoa(ledger), func() bool {
			statusCode, _ := fetchURL(t, c.urls["store-0"]+"/v1/ledgers/"+strconv.Itoa(ledger))
			return statusCode == http.StatusOK
		})
	}
	c.administer(arguments...).requireExit(t, exitSuccess, "store-4: The store is removed", "may be stopped") // A script may repeat it.
}
