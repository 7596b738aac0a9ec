package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// retiringNode is the old node of docs/guides/next-node.md.
type retiringNode struct {
	urls      []string
	processes []*commandProcess
	// isRelease is true for commit ad0d03ff, which has no named tokens, min_ledger or /horizon.
	isRelease bool
}

// TestNextNodeReplacesTheRelease needs the binary of testdata/upgrades/upgrade_matrix.py.
func TestNextNodeReplacesTheRelease(t *testing.T) {
	t.Parallel()
	directory := os.Getenv("OLD_BINARY_DIRECTORY")
	if directory == "" {
		t.Skip("OLD_BINARY_DIRECTORY is not set; it is the directory of the binary ledgersync-ad0d03ff")
	}
	g := startGuideTest(t)
	for _, name := range []string{"application.token", "operator.token", "node/tokens.toml", "next/tokens.toml", "next/clone.token"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(g.getPath(name)), 0o700))
		require.NoError(t, os.WriteFile(g.getPath(name), []byte(secretPrefix+"bare\n"), 0o600))
	}
	binary, tokenFlag := filepath.Join(directory, "ledgersync-ad0d03ff"), "--token-file="+g.getPath("operator.token")
	release := startProgram(t, nil, nil, binary, listSyncArguments(t.TempDir(), []string{"--stores", "2", tokenFlag,
		"--mirror", g.variables["MIRROR_1"], "--meta-source", g.variables["META_SOURCE"], "--network", g.variables["NETWORK"]})...)
	url := release.waitForOutput(t, endpointMarker)
	startCommand(t, "status", "--wait", "--node", url, tokenFlag).requireExit(t, exitSuccess)
	startProgram(t, nil, nil, binary, "backup", "--node", url, tokenFlag, "--output", g.variables["BACKUP"]).requireExit(t, exitSuccess)
	g.balancer.legacyTarget = url
	g.balancer.setTargets(url)
	g.chooseExamples()
	g.runNextNodeGuide(&retiringNode{urls: []string{url}, processes: []*commandProcess{release}, isRelease: true})
}

func (g *guideTest) runNextNodeGuide(oldNode *retiringNode) {
	var isNetworkCut atomic.Bool
	g.variables["NETWORK"] = startInterceptingProxy(g.t, g.variables["NETWORK"], func(writer http.ResponseWriter, _ *http.Request) bool {
		isCut := isNetworkCut.Load()
		if isCut {
			writer.WriteHeader(http.StatusBadGateway)
		}
		return isCut
	})
	newBalancer := startLoadBalancer(g.t)
	oldStores := g.machines["store"]
	g.planNode(3, "d", "e", "f", "g")
	g.variables["OLD_NODE"], g.variables["NEW_NODE"], g.variables["EXTRA_STORES"] = oldNode.urls[0], newBalancer.url, "g"
	poller := g.startPoller(!oldNode.isRelease)
	g.runGuide("next-node.md", map[string]guideAction{
		"Create a token for the clone": func(runStep func() string) {
			if !oldNode.isRelease {
				runStep()
				for _, store := range oldStores {
					g.copyFiles(store)
				}
				g.runCommands(`until ledgersync status --node "$OLD_NODE" --token-file next/clone.token; do sleep 0.1; done`)
			}
		},
		"Start the processes": func(runStep func() string) {
			runStep()
			newBalancer.setTargets(g.listStoreURLs()[:3]...)
			poller.waitForLedgers(2)
		},
		"Wait for the clone": func(runStep func() string) { requireText(g.t, runStep(), "proven meta, cloned") },
		"Compare the nodes": func(runStep func() string) {
			poller.waitForLedgers(2)
			runStep()
			g.requireCursorsContinue(oldNode, newBalancer.url)
		},
		"Switch the traffic": func(func() string) { // The new node is behind at that moment.
			isNetworkCut.Store(true)
			poller.waitForLedgers(4)
			g.balancer.setTargets(g.listStoreURLs()[:3]...)
			poller.reconnectStream()
			testutil.WaitUntilWithin(g.t, testTimeout, "a refusal for min_ledger", func() bool {
				return poller.refusalCount.Load() > 0 || g.t.Failed()
			})
			isNetworkCut.Store(false)
			poller.waitForLedgers(2)
		},
		"Retire the old node": func(runStep func() string) {
			runStep()
			g.retireNode(oldNode)
			poller.waitForLedgers(2)
		},
		"Shrink the new node": func(runStep func() string) {
			runStep()
			g.machines["store"][3].terminate(g.t)
			poller.waitForLedgers(2)
		},
	})
	poller.requireCompleteRecord()
	testutil.WaitUntilWithin(g.t, testTimeout, "a status with 3 stores, and without errors or the old node", func() bool {
		status, err := poller.client.GetStatus(g.t.Context())
		require.NoError(g.t, err)
		hasOldNode := slices.ContainsFunc(status.Mirrors, func(mirror protocol.MirrorStatus) bool {
			return strings.HasPrefix(mirror.URL, oldNode.urls[0])
		})
		return len(status.Stores) == 3 && len(status.Errors)+len(status.SettingsDifferences) == 0 && !hasOldNode
	})
	g.runCommands(`ledgersync verify --node "$NODE" --token-file operator.token; ledgersync verify --backup "$BACKUP"`)
	g.requireNoSecretInOutput(oldNode)
}

// requireNoSecretInOutput searches the logs of both nodes, the new node's reports and the backup for every token and secret.
func (g *guideTest) requireNoSecretInOutput(oldNode *retiringNode) {
	output := g.runCommands(`for path in v1/status v1/audit v1/timeline metrics; do
		curl -fsS --retry 30 -H "Authorization: Bearer $(cat operator.token)" "$NODE/$path"; done`)
	for _, process := range slices.Concat(oldNode.processes, g.listProcesses()) {
		output += process.output.String()
	}
	for _, name := range []string{"operator.token", "application.token", "node/clone.token", "node/secret", "node/worker-secret"} {
		secret := strings.TrimSpace(readTextFile(g.t, g.getPath(name)))
		if files := listFilesContaining(g.t, g.variables["BACKUP"], []byte(secret)); len(files) > 0 || strings.Contains(output, secret) {
			g.t.Errorf("the content of %s is in the files %v, or in:\n%s", name, files, output)
		}
	}
}

func (g *guideTest) retireNode(oldNode *retiringNode) {
	for _, coordinator := range g.machines["coordinator"] {
		coordinator.terminate(g.t)
		g.startMachine(coordinator)
		coordinator.waitForOutput(g.t, "msg=quorum")
	}
	for _, process := range oldNode.processes {
		process.terminate(g.t)
	}
}

// requireCursorsContinue checks that the old node's cursor gives the same next page on the new node as the new node's own cursor.
func (g *guideTest) requireCursorsContinue(oldNode *retiringNode, newURL string) {
	account, asset := "/v1/accounts/"+g.variables["ACCOUNT"], g.variables["ASSET"]
	_, issuer, _ := strings.Cut(asset, ":")
	oldClient, newClient := g.newClient(oldNode.urls[0]), g.newClient(newURL)
	for path, isRefusedFromRelease := range map[string]bool{
		account + "/statement?to=440&limit=7":                                 false,
		account + "/transactions?to=440&limit=7":                              false,
		account + "/transactions?to=440&limit=7&order=desc":                   false,
		"/v1/assets/" + asset + "/holders?ledger=440&limit=2":                 false,
		fmt.Sprintf("/v1/ledgers/%d/transactions?limit=1", g.busyLedger):      false,
		account + "/statement?to=440&limit=1&memo=" + g.variables["MEMO"]:     true,
		"/v1/accounts/" + issuer + "/statement?to=440&limit=1&asset=" + asset: true,
	} {
		var pages [2]any
		var failures [2]error
		for index, client := range []*nodeclient.Client{newClient, oldClient} {
			var first struct {
				NextCursor string `json:"next_cursor"`
			}
			require.NoError(g.t, client.GetJSON(g.t.Context(), path, &first))
			if first.NextCursor == "" {
				g.t.Errorf("%s: expected a second page on node %d", path, index)
			}
			failures[index] = newClient.GetJSON(g.t.Context(), path+"&cursor="+first.NextCursor, &pages[index])
		}
		require.NoError(g.t, failures[0])
		if oldNode.isRelease && isRefusedFromRelease {
			requireText(g.t, fmt.Sprint(failures[1]), "HTTP status 400")
		} else if !reflect.DeepEqual(pages[0], pages[1]) {
			g.t.Errorf("%s with the old node's cursor: expected %v, actual %v, %v", path, pages[0], pages[1], failures[1])
		}
	}
}

// switchPoller is a client of the load balancer. It closes the next ledger of the network once it has processed the previous one.
type switchPoller struct {
	*guideTest
	client         *nodeclient.Client // does not retry
	ctx            context.Context
	stop           func()
	firstLedger    chain.Sequence
	account, token string
	// lastLedger is the highest that the poller has processed, and streamedLedger the highest of the stream.
	lastLedger, streamedLedger atomic.Uint32
	// refusalCount is the replies of a node that was below min_ledger.
	refusalCount atomic.Int64
	hasStream    bool
	// cancelStream ends the connection that has last received a reply.
	cancelStream atomic.Pointer[context.CancelFunc]

	// These belong to the goroutines until stop returns.
	rows        []statementRow
	eventIDs    []string
	eventCursor string
}

func (g *guideTest) startPoller(hasStream bool) *switchPoller {
	p := &switchPoller{guideTest: g, client: g.newClient(g.balancer.url), firstLedger: 440, hasStream: hasStream}
	p.account, p.token, p.client.RetryTimeout = g.variables["ACCOUNT"], g.readToken(), 0
	p.lastLedger.Store(uint32(p.firstLedger - 1))
	ctx, cancel := context.WithCancel(g.t.Context())
	var running sync.WaitGroup
	p.ctx, p.stop = ctx, func() { cancel(); running.Wait() }
	g.t.Cleanup(p.stop)
	repeat := func(step func() error) {
		running.Go(func() {
			for wait.Sleep(ctx, 100*time.Millisecond) {
				if err := step(); err != nil && ctx.Err() == nil {
					g.t.Errorf("the client has failed after ledger %d: %v", p.lastLedger.Load(), err)
					return
				}
			}
		})
	}
	repeat(p.pollOnce)
	if hasStream {
		lastEventID := fmt.Sprint(int64(p.firstLedger-1) << 32)
		p.streamedLedger.Store(uint32(p.firstLedger - 1))
		repeat(func() error { return p.readStream(&lastEventID) })
	}
	return p
}

// send repeats a request only after status 503, so any other failure is downtime. content is nil for GET.
func (p *switchPoller) send(path string, content, reply any) error {
	for {
		var err error
		if content == nil {
			err = p.client.GetJSON(p.ctx, path, reply)
		} else {
			err = p.client.PostJSON(p.ctx, path, content, reply)
		}
		failure, isReply := errors.AsType[*nodeclient.StatusError](err)
		if !isReply || failure.StatusCode != http.StatusServiceUnavailable {
			return err
		}
		if strings.Contains(failure.Message, "but the watermark is only") {
			p.refusalCount.Add(1)
		}
		wait.Sleep(p.ctx, 50*time.Millisecond)
	}
}

func (p *switchPoller) pollOnce() error {
	last := chain.Sequence(p.lastLedger.Load())
	var status protocol.Status
	if err := p.send(fmt.Sprint("/v1/status?min_ledger=", last), nil, &status); err != nil {
		return err
	}
	if status.Watermark < last {
		return fmt.Errorf("the watermark has fallen to %d", status.Watermark)
	}
	if status.Watermark == last {
		return nil
	}
	for cursor, isLast := "", false; !isLast; {
		var page struct {
			Movements  []statementRow
			NextCursor string `json:"next_cursor"`
		}
		const format = "/v1/accounts/%s/statement?limit=20&from=%d&to=%d&min_ledger=%[3]d%s"
		if err := p.send(fmt.Sprintf(format, p.account, last+1, status.Watermark, cursor), nil, &page); err != nil {
			return err
		}
		p.rows = append(p.rows, selectMovements(page.Movements)...)
		cursor, isLast = "&cursor="+page.NextCursor, page.NextCursor == ""
	}
	if err := p.readEvents(status.Watermark); err != nil {
		return err
	}
	if p.lastLedger.Store(uint32(status.Watermark)); status.Watermark < p.live.GetTip().Sequence {
		return nil
	}
	return p.live.CloseLedger(context.WithoutCancel(p.ctx))
}

// selectMovements drops the opening and closing balances.
func selectMovements(rows []statementRow) []statementRow {
	return slices.DeleteFunc(rows, func(row statementRow) bool { return row.TransactionHash == "" })
}

// readEvents continues getEvents from its cursor until a page is empty.
func (p *switchPoller) readEvents(minLedger chain.Sequence) error {
	for {
		parameters := map[string]any{"pagination": map[string]any{"cursor": p.eventCursor}}
		if p.eventCursor == "" {
			parameters = map[string]any{"startLedger": p.firstLedger}
		}
		var reply struct {
			Result struct {
				Events []struct{ ID string }
				Cursor string
			}
			Error *struct{ Message, Data string }
		}
		request := map[string]any{"jsonrpc": "2.0", "id": 1, "method": "getEvents", "params": parameters}
		if err := p.send(fmt.Sprint("/rpc?min_ledger=", minLedger), request, &reply); err != nil {
			return err
		}
		if reply.Error != nil && reply.Error.Data == "unavailable" {
			continue
		} else if reply.Error != nil {
			return fmt.Errorf("getEvents: %+v", reply.Error)
		}
		for _, event := range reply.Result.Events {
			p.eventIDs = append(p.eventIDs, event.ID)
		}
		if p.eventCursor = reply.Result.Cursor; len(reply.Result.Events) == 0 {
			return nil
		}
	}
}

// readStream reads one connection of Horizon's stream of ledgers, which must continue without a gap or a repetition.
func (p *switchPoller) readStream(lastEventID *string) error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.balancer.url+"/horizon/ledgers?limit=200", nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {*lastEventID}, "X-Auth-Token": {p.token}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	p.cancelStream.Store(&cancel)
	if response.StatusCode == http.StatusServiceUnavailable {
		return nil // Its body is a problem document, which would decode as ledger 0.
	}
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return fmt.Errorf("stream: status %d, %s", response.StatusCode, body)
	}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		var ledger struct {
			Sequence    uint32
			PagingToken string `json:"paging_token"`
		}
		if err := json.Unmarshal([]byte(strings.TrimPrefix(lines.Text(), "data: ")), &ledger); err != nil {
			continue // another field, "hello", or the end of a broken connection
		}
		if expected := p.streamedLedger.Add(1); ledger.Sequence != expected {
			return fmt.Errorf("stream: expected ledger %d, actual %d", expected, ledger.Sequence)
		}
		*lastEventID = ledger.PagingToken
	}
	return nil
}

// reconnectStream breaks the stream's connection, and returns once the next one has a reply.
func (p *switchPoller) reconnectStream() {
	if previous := p.cancelStream.Load(); previous != nil {
		(*previous)()
		testutil.WaitUntilWithin(p.t, testTimeout, "a new stream", func() bool { return p.cancelStream.Load() != previous || p.t.Failed() })
	}
}

// waitForLedgers returns once the poller and the stream have received count ledgers above the present tip.
func (p *switchPoller) waitForLedgers(count uint32) {
	p.t.Helper()
	ledger := uint32(p.live.GetTip().Sequence) + count
	testutil.WaitUntilWithin(p.t, testTimeout, fmt.Sprint("ledger ", ledger, " at the client"), func() bool {
		return p.t.Failed() || p.lastLedger.Load() >= ledger && (!p.hasStream || p.streamedLedger.Load() >= ledger)
	})
	if p.t.Failed() {
		p.t.FailNow()
	}
}

// requireCompleteRecord compares what the poller has received with what the new node lists in one pass.
func (p *switchPoller) requireCompleteRecord() {
	p.stop()
	last := chain.Sequence(p.lastLedger.Load())
	actualRows := slices.DeleteFunc(p.rows, func(row statementRow) bool { return row.Ledger > last }) // of an interrupted poll
	expectedRows := selectMovements(p.listStatementRows(p.account, fmt.Sprintf("from=%d&to=%d", p.firstLedger, last)))
	if len(expectedRows) == 0 || !slices.Equal(expectedRows, actualRows) {
		p.t.Errorf("movements: expected %v, which must not be empty, actual %v", expectedRows, actualRows)
	}
	actualIDs := p.eventIDs
	p.ctx, p.eventIDs, p.eventCursor = p.t.Context(), nil, ""
	require.NoError(p.t, p.readEvents(last))
	if len(actualIDs) == 0 || len(actualIDs) > len(p.eventIDs) || !slices.Equal(p.eventIDs[:len(actualIDs)], actualIDs) {
		p.t.Errorf("events: expected a prefix of %v, actual %v", p.eventIDs, actualIDs)
	}
	p.t.Logf("ledgers %d to %d: %d movements, %d events, %d refusals",
		p.firstLedger, last, len(actualRows), len(actualIDs), p.refusalCount.Load())
}
