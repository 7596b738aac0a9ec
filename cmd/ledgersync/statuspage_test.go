package main

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/browser"
	"ledgersync/internal/wire/nodeclient"
)

func TestStatusPageShowsARealNodeBehindItsToken(t *testing.T) {
	t.Parallel()
	const token = "token-value"
	source, directory, path := generatortest.Generate(t, 1023, 2), t.TempDir(), archive.GetCheckpointPath(archive.CategoryTransactions, 447)
	recovered := moveFile(t, source, path)
	url := startSync(t, directory, source, "--token-file", writeTestFile(t, "token", token), "--stores", "2").waitForOutput(t, endpointMarker)
	for _, path := range []string{"/", "/metrics", "/v1/audit", "/v1/timeline"} {
		if statusCode, _ := fetchURL(t, url+path); statusCode != http.StatusUnauthorized {
			t.Errorf("GET %s without the token: expected status 401, actual %d", path, statusCode)
		}
	}

	page := browser.Open(t, url)
	page.WaitForText("#token-form", "requires its bearer token")
	page.Submit("#token-input", "wrong")
	page.WaitForText("#token-form", "refused")
	page.Submit("#token-input", token)
	page.WaitForText("#halt", "cannot pass ledger 383", path, source.ArchiveDirectory, "missing", "ledgersync mirror add")
	page.WaitForText("#map-legend", "stitched 383", "blocked")
	page.SaveScreenshot("halted")

	startCommand(t, "mirror", "add", "--data", directory, recovered).requireExit(t, exitSuccess)
	page.WaitForText("#state", "synced")
	page.WaitForText("#hashes", source.Manifest.TipStateHash.String())
	page.WaitForText("#replicas", "2 replicas", "all replicated")
	page.WaitForText("#mirrors", recovered)
	page.WaitForText("#worker-grid", "worker-0")
	if text := browser.Evaluate[string](page, "document.body.innerText"); strings.Contains(text, "undefined") || strings.Contains(text, "NaN") || strings.Contains(text, "cannot pass") {
		t.Errorf("expected every value to be defined and no halt, actual:\n%s", text)
	}

	page.ShowDownloads()
	page.Click("#audit-button")
	page.WaitForText("body", `"boundaries_through": 1023`, "ledgersync-audit.json")

	page.Submit("#lookup-input", "1,023")
	page.WaitForText("#lookup", source.Manifest.TipHash.String())
	page.Submit("#lookup-input", "1024")
	page.WaitForText("#lookup .failure", "1024")
	client, err := nodeclient.New(url, token)
	require.NoError(t, err)
	defer client.Close()
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	page.Submit("#lookup-input", keypair.Root(status.Identity.Passphrase).Address())
	page.WaitForText("#lookup", "Balances after ledger 1023", "XLM", "payment", "Next page")
	page.Submit("#at-form input", "500")
	page.WaitForText("#lookup", "Balances after ledger 500")
	page.SaveScreenshot("lookup")
	page.Submit("#statement-form [name=to]", "2030-13-45")
	page.WaitForText("#lookup .failure", "2030-13-45")
	page.Submit("#statement-form [name=to]", "500")
	page.WaitForText(".results", "Opening balance")
	page.Click(`#statement-form [value="Download CSV"]`)
	page.WaitForText("body", "closing_balance", "-2-500.csv")
	page.Click("#lookup td[data-label=Transaction] a")
	page.WaitForText("#lookup", "Fee", "Operation 1", "Source account")
	page.Submit("#lookup-input", "1000")
	page.WaitForText("#lookup", "Sequence", "1,000", "Previous ledger")
}

func TestStatusPageAlertsOnFailingMirrorsWorkersAndCoordinators(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 4095, 2)
	handler, err := mirrorserver.New(mirrorserver.Options{
		Directories: []string{source.ArchiveDirectory}, Mirror: scenario.Mirror{Faults: map[scenario.FaultKind]float64{scenario.FaultReset: 1}},
	})
	require.NoError(t, err)
	resetting := httptest.NewServer(handler)
	t.Cleanup(resetting.Close)
	t.Cleanup(handler.Close)
	cluster := newReplicatedCluster(t, "--mirror", resetting.URL, "--trusted-hashes", source.TrustedHashesPath, "--network-passphrase", source.Manifest.Passphrase)
	coordinators := []*commandProcess{cluster.startCoordinator(0), cluster.startCoordinator(1), cluster.startCoordinator(2)}
	worker := cluster.startRole("worker", "--name", "only-worker", "--data", t.TempDir())
	page := browser.Open(t, cluster.startStore())
	page.WaitForText("#mirrors", "failing since")
	page.WaitForText("#worker-grid", "only-worker")

	killProcesses(worker, coordinators[1])
	page.WaitForText("#alerts", "no worker is connected", "coordinator-1 does not answer")
	page.WaitForText("#coordinators", "coordinator-1 disconnected")
	page.Require(`!document.getElementById("figures").innerText.includes("limited by")`)
	page.Resize(390, 800)
	page.SaveScreenshot("alerts")
	page.RequireNoHorizontalOverflow()

	cluster.startCoordinator(1)
	cluster.startRole("worker", "--data", t.TempDir())
	startCommand(t, "mirror", "add", "--config", filepath.Join(cluster.directory, "ledgersync.toml"), source.ArchiveDirectory).requireExit(t, exitSuccess)
	startCommand(t, "status", "--wait", "--config", filepath.Join(cluster.directory, "ledgersync.toml")).requireExit(t, exitSuccess, "4095 of 4095")
	testutil.WaitUntilWithin(t, testTimeout, "the alerts end", func() bool { return page.CountElements("#alerts[hidden]") == 1 })
}

func TestRepairedHeaderFileLeavesNoError(t *testing.T) {
	t.Parallel()
	source, directory := generatortest.Generate(t, 1023, 2), t.TempDir()
	recovered := moveFile(t, source, archive.GetCheckpointPath(archive.CategoryLedger, 511))
	running := startSync(t, directory, source)
	url := running.waitForOutput(t, endpointMarker)
	running.waitForOutput(t, "halted at ledger")
	startCommand(t, "mirror", "add", "--data", directory, recovered).requireExit(t, exitSuccess)
	running.waitForOutput(t, "Synced to ledger")
	if status, err := getNodeStatus(t.Context(), url); err != nil || len(status.Errors) > 0 {
		t.Errorf("expected no error, actual %+v, %v", status, err)
	}
}
