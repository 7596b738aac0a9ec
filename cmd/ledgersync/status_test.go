package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

func TestStatusWaitEndsAtAHaltAndWhenSynced(t *testing.T) {
	t.Parallel()
	source, directory, path := generatortest.Generate(t, 1023, 2), t.TempDir(), archive.GetCheckpointPath(archive.CategoryTransactions, 447)
	recovered := moveFile(t, source, path)
	running := startSync(t, directory, source, "--token-file", writeTestFile(t, "token", "token-value"), "--stores", "2")
	arguments := []string{"status", "--wait", "--node", running.waitForOutput(t, endpointMarker)}
	startCommand(t, arguments...).requireExit(t, exitFailure, "401")
	arguments = append(arguments, "--token-file", writeTestFile(t, "token", "token-value"))
	startCommand(t, arguments...).requireExit(t, exitNoGoodCopy, "halted", path)
	startCommand(t, "mirror", "add", "--data", directory, recovered).requireExit(t, exitSuccess)
	running.waitForOutput(t, "Synced to ledger")
	startCommand(t, append(arguments, "--json")...).requireExit(t, exitSuccess, `"watermark": 1023`)
}

func TestStatusWaitOutlastsAnOutageAndNeedsEveryReplica(t *testing.T) {
	t.Parallel()
	underReplicated := &protocol.Status{State: protocol.StateSynced, Replicas: 2, Progress: protocol.Progress{SegmentsUnderReplicated: 3}}
	startNode := func(replies ...*protocol.Status) string { // it repeats the last
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			reply := replies[min(int(requestCount.Add(1)), len(replies))-1]
			if reply == nil {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			_ = json.NewEncoder(writer).Encode(reply)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	atRisk := &protocol.Status{State: protocol.StateSynced, RestartRisks: []string{"without zone a, only 1 of the 3 voters would still work"}}
	synced := &protocol.Status{State: protocol.StateSynced, Watermark: 777}
	node := startNode(nil, &protocol.Status{State: protocol.StateSyncing}, nil, underReplicated, atRisk, synced)
	startCommand(t, "status", "--wait", "--node", node).requireExit(t, exitSuccess, "777")
	startCommand(t, "status", "--wait", "--timeout", "3s", "--node", startNode(underReplicated)).requireExit(t, exitFailure, "timeout after 3s: 3 segments have fewer than 2 replicas")
	startCommand(t, "status", "--wait", "--timeout", "3s", "--node", startNode(nil)).requireExit(t, exitFailure, "timeout after 3s", "503")
	startCommand(t, "status", "--timeout", "3s", "--node", node).requireExit(t, exitUsage, "--wait")
	startCommand(t, "status", "--wait").requireExit(t, exitUsage, "--node")
}
