package worker

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const oldChainLedgers = 1407

// newOldProtocolFixture has a chain whose buckets have versions 0, 11 and 12, with merges pending into levels 1 to 5.
func newOldProtocolFixture(t *testing.T) (f *fixture) {
	f = newFixture(t, 63)
	parameters := generatortest.NewPublicParameters(oldChainLedgers, 1)
	parameters.Upgrades = []scenario.Upgrade{{0, 9}, {0.3, 10}, {0.55, 11}, {0.8, 12}}
	f.chain = generatortest.GenerateFrom(t, parameters)
	f.settings.Identity.Passphrase = f.chain.Manifest.Passphrase
	var err error
	f.anchors, err = archive.LoadAnchors(f.chain.TrustedHashesPath, nil)
	require.NoError(t, err)
	return f
}

// replaySegment replays the segment after start, with those merge anchors that isAnchored accepts.
func (f *fixture) replaySegment(start chain.Sequence, isAnchored func(chain.Sequence) bool, outcome protocol.Outcome) protocol.LeaseResult {
	f.t.Helper()
	return f.waitForResult(f.assignLease(protocol.Lease{
		Kind: protocol.LeaseReplay, Range: chain.Range{First: start + 1, Last: start + testSegmentSize},
		MergeAnchors: slices.DeleteFunc(slices.Clone(f.anchors), func(anchor chain.Anchor) bool {
			return !isAnchored(anchor.Ledger) || !slices.Contains(bucketlist.ListProofCheckpoints(start), anchor.Ledger)
		}),
	}), outcome)
}

func acceptEveryLedger(chain.Sequence) bool { return true }

func (f *fixture) readState(checkpoint chain.Sequence) *archive.State {
	data, err := os.ReadFile(filepath.Join(f.chain.ArchiveDirectory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)))
	require.NoError(f.t, err)
	state, err := archive.ParseState(data)
	require.NoError(f.t, err)
	return state
}

func TestChunksStartAtEveryBoundaryBeforeProtocol12(t *testing.T) {
	f := newOldProtocolFixture(t)
	f.startWorker()
	f.waitForResult(f.assignReplay(1, oldChainLedgers), protocol.OutcomeDone)
	expected := f.stores[0].takeSegments()
	// Descending order keeps the worker from continuing a session.
	for start := chain.Sequence(oldChainLedgers - testSegmentSize); start < oldChainLedgers; start -= testSegmentSize {
		f.replaySegment(start, acceptEveryLedger, protocol.OutcomeDone)
	}
	f.waitForResult(f.assignReplay(1, testSegmentSize-1), protocol.OutcomeDone)
	requireEqual(t, "segments are identical", true, maps.EqualFunc(expected, f.stores[0].takeSegments(), bytes.Equal))

	f.replaySegment(639, func(ledger chain.Sequence) bool { return ledger > 639 }, protocol.OutcomeDone)
	proven := chain.Range{First: 640, Last: 767}
	requireEqual(t, "the segment proven by later checkpoints is identical", true, bytes.Equal(expected[proven], f.stores[0].takeSegments()[proven]))
	f.replaySegment(639, func(chain.Sequence) bool { return false }, protocol.OutcomeBadSnapshot)
}

func TestFalsePendingMerges(t *testing.T) {
	t.Parallel()
	const start = 639
	for name, test := range map[string]struct {
		falsify                func(*archive.Levels)
		isBlamed, isSufficient bool
	}{
		"other bucket":   {func(levels *archive.Levels) { levels[3].Next.Output = levels[3].Snap }, true, false},
		"absent bucket":  {func(levels *archive.Levels) { levels[2].Next.Output[0]++ }, true, false},
		"deep level":     {func(levels *archive.Levels) { levels[5].Next.Output = levels[4].Snap }, true, true},
		"omitted":        {func(levels *archive.Levels) { levels[3].Next = archive.Next{} }, false, false},
		"omitted deeply": {func(levels *archive.Levels) { levels[4].Next, levels[5].Next = archive.Next{}, archive.Next{} }, false, true},
	} {
		for _, hasTrueMirror := range []bool{true, false} {
			t.Run(name+map[bool]string{true: " beside a true mirror", false: " alone"}[hasTrueMirror], func(t *testing.T) {
				f := newOldProtocolFixture(t)
				state, path := f.readState(start), archive.GetCheckpointPath(archive.CategoryHistory, start)
				test.falsify(&state.Levels)
				falseURL := f.serveStateFile(path, state.Encode(), hasTrueMirror)
				f.startWorker()
				if !hasTrueMirror && !test.isSufficient {
					f.replaySegment(start, acceptEveryLedger, protocol.OutcomeBadSnapshot)
					requireEqual(t, "segments", 0, len(f.stores[0].listRanges()))
					return
				}
				f.replaySegment(start, acceptEveryLedger, protocol.OutcomeDone)
				report := f.waitForReport("the lease ends", func(report *protocol.WorkerReport) bool { return len(report.Results) > 0 })
				requireEqual(t, "mirrors in the report", len(f.settings.Mirrors), len(report.Mirrors))
				for _, stats := range report.Mirrors {
					isBlamed := slices.ContainsFunc(stats.RejectedFiles, func(file protocol.RejectedFile) bool {
						return file.Path != path || !strings.HasPrefix(file.Reason, "missing") // the true mirror withholds path at first
					})
					requireEqual(t, "a file of "+stats.URL+" is rejected", test.isBlamed && stats.URL == falseURL, isBlamed)
				}
				actual := f.stores[0].takeSegments()[chain.Range{First: start + 1, Last: start + testSegmentSize}]
				f.waitForResult(f.assignReplay(1, start+testSegmentSize), protocol.OutcomeDone)
				requireEqual(t, "the segment is identical", true, bytes.Equal(f.stores[0].takeSegments()[chain.Range{First: start + 1, Last: start + testSegmentSize}], actual))
			})
		}
	}
}

// serveStateFile adds a mirror that has data at path. The true mirror, if it stays, lacks the
// file until the other has served it twice: for the levels and for the pending merges.
func (f *fixture) serveStateFile(path string, data []byte, keepsTrueMirror bool) (url string) {
	var mutex sync.Mutex
	servedCount := 0
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path[1:] != path {
			http.ServeFile(writer, request, filepath.Join(f.chain.ArchiveDirectory, request.URL.Path))
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		servedCount++
		_, _ = writer.Write(data)
	}))
	f.t.Cleanup(mirror.Close)
	f.replaceFile = func(writer http.ResponseWriter, requested string) bool {
		mutex.Lock()
		defer mutex.Unlock()
		isWithheld := requested == path && servedCount < 2
		if isWithheld {
			writer.WriteHeader(http.StatusNotFound)
		}
		return isWithheld
	}
	if !keepsTrueMirror {
		f.settings.Mirrors = nil
	}
	f.settings.Mirrors = append(f.settings.Mirrors, protocol.MirrorConfig{URL: mirror.URL})
	return mirror.URL
}
