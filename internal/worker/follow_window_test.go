package worker

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/s3test"
	"ledgersync/internal/wire/protocol"
)

// startShortNetwork starts an endpoint that has only the ledgers from 2 to the returned tip, initially 17.
func (f *fixture) startShortNetwork() *atomic.Uint32 {
	live, tip := f.startNetwork(0), new(atomic.Uint32)
	tip.Store(17)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		recorder, latest := httptest.NewRecorder(), float64(tip.Load())
		live.ServeHTTP(recorder, request)
		var reply map[string]any
		_ = json.Unmarshal(recorder.Body.Bytes(), &reply)
		if result, hasResult := reply["result"].(map[string]any); hasResult {
			ledgers, _ := result["ledgers"].([]any)
			getSequence := func(ledger any) float64 { return ledger.(map[string]any)["sequence"].(float64) }
			if len(ledgers) > 0 && getSequence(ledgers[0]) == 1 {
				ledgers = nil
			}
			result["ledgers"] = slices.DeleteFunc(ledgers, func(ledger any) bool { return getSequence(ledger) > latest })
			result["oldestLedger"], result["latestLedger"], result["sequence"] = 2, latest, latest
		}
		_ = json.NewEncoder(response).Encode(reply)
	}))
	f.t.Cleanup(server.Close)
	f.settings.NetworkURLs = []string{server.URL}
	return tip
}

func TestFollowerReportsItsWaitForACheckpointBelowTheWindow(t *testing.T) {
	for _, statusCode := range []int{http.StatusNotFound, http.StatusOK} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) { testWaitForACheckpoint(t, statusCode) })
	}
}

// testWaitForACheckpoint has the mirror answer an unpublished file with statusCode and an error text.
func testWaitForACheckpoint(t *testing.T, statusCode int) {
	t.Helper()
	f := newFixture(t, 63)
	tip := f.startShortNetwork()
	f.replaceFile = func(response http.ResponseWriter, _ string) bool {
		isUnpublished := tip.Load() < 63
		if isUnpublished {
			http.Error(response, "no such file", statusCode)
		}
		return isUnpublished
	}
	f.startWorker()
	id := f.assignFollow(1)
	f.waitForProblem(protocol.PartyTrust)
	tip.Store(63)
	f.waitForUploaded(id, 63)
	f.waitForReport("no problem is reported", func(report *protocol.WorkerReport) bool { return len(report.Problems) == 0 })
}

func TestFollowerUsesAMirrorThatIsAheadOfTheNetwork(t *testing.T) {
	f := newFixture(t, 63)
	f.startShortNetwork()
	f.startWorker()
	f.waitForUploaded(f.assignFollow(1), 17)
}

func TestFollowerDoesNotWaitForACheckpointThatACloneSourceHas(t *testing.T) {
	f := newFixture(t, 63)
	f.startShortNetwork()
	f.replaceFile = func(response http.ResponseWriter, path string) bool {
		isStateFile := strings.Contains(path, "history-")
		if isStateFile {
			response.WriteHeader(http.StatusNotFound)
		}
		return isStateFile
	}
	f.startWorker()
	sources := []protocol.CloneSource{{URL: "file://" + t.TempDir(), End: 63}}
	f.waitForUploaded(f.assignLease(protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: 1}, CloneSources: sources}), 17)
}

func TestFollowerDoesNotProbeABackupForAStateFile(t *testing.T) {
	f := newFixture(t, 63)
	f.startShortNetwork().Store(63)
	var probeCount atomic.Int64
	bucket := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "history-") {
			probeCount.Add(1)
		}
		s3test.RefuseIf(true, response, http.StatusNotFound, "NoSuchKey")
	}))
	t.Cleanup(bucket.Close)
	f.settings.Mirrors = []protocol.MirrorConfig{{URL: "s3://backup?anonymous=true&endpoint=" + bucket.URL, IsCloneSource: true}}
	f.startWorker()
	f.waitForResult(f.assignFollow(1), protocol.OutcomeNoGoodCopy)
	if actual := probeCount.Load(); actual != 0 {
		t.Fatalf("requests for a state file: expected 0, actual %d", actual)
	}
}
