package verify_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/verify"
	"ledgersync/internal/query/verifyapi"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// fakeChecker reports fixed results.
type fakeChecker struct {
	segments    []reader.SegmentCheck
	problems    []protocol.Problem
	wait        func()
	identityErr error
}

func (c *fakeChecker) CheckSegments(_ context.Context, within chain.Range) (result reader.CheckResult) {
	if c.wait != nil {
		c.wait()
	}
	for _, check := range c.segments {
		if check.Range.First <= within.Last && within.First <= check.Range.Last {
			result.Segments = append(result.Segments, check)
		}
	}
	result.Problems = c.problems
	return result
}

func (c *fakeChecker) CheckDerivedFiles(context.Context) []protocol.Problem { return c.problems }

func (c *fakeChecker) GetIdentity() (protocol.Identity, error) {
	return protocol.Identity{}, c.identityErr
}

func TestStoreThatHasNotJoinedRefusesChecks(t *testing.T) {
	handler := verifyapi.NewHandler(&fakeChecker{identityErr: reader.ErrUnavailable})
	for _, path := range []string{verifyapi.SegmentsPath + "?from=1&to=63", verifyapi.DerivedFilesPath} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if recorder.Code != http.StatusServiceUnavailable {
			t.Errorf("status code of %s: expected 503, actual %d", path, recorder.Code)
		}
	}
}

// testNode is the input of one verification.
type testNode struct {
	fakeChecker
	status  *protocol.Status
	options verify.Options
}

func (n *testNode) removeCopies(first chain.Sequence, stores ...string) {
	n.segments = slices.DeleteFunc(n.segments, func(check reader.SegmentCheck) bool {
		return check.Range.First == first && slices.Contains(stores, check.Store)
	})
}

func TestRun(t *testing.T) {
	const watermark = 2200
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 2239})
	fork := segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: 200})
	checkCopies := func(source *segmenttest.Chain, first, last chain.Sequence, stores ...string) (checks []reader.SegmentCheck) {
		receipt := source.OpenSegment(t, chain.Range{First: first, Last: last}).Info().Receipt
		for _, store := range stores {
			checks = append(checks, reader.SegmentCheck{Store: store, Range: receipt.Range, Receipt: &receipt})
		}
		return checks
	}
	var intact []reader.SegmentCheck
	for checkpoint := chain.Sequence(63); checkpoint < watermark; checkpoint += 64 {
		intact = append(intact, checkCopies(source, checkpoint.CheckpointRange().First, checkpoint, "a", "b")...)
	}
	intact = slices.Concat(intact, checkCopies(source, 2176, 2190, "a", "b"), checkCopies(source, 2191, watermark, "a", "b"), checkCopies(source, 2180, 2195, "a"))

	for _, test := range []struct {
		name               string
		change             func(*testNode)
		expectedDamage     []string // prefixes of "range store reason"
		expectedAnchor     chain.Sequence
		expectedProblems   int
		isRangeErrExpected bool
	}{
		{name: "intact", change: func(*testNode) {}},
		{name: "part of the chain", change: func(n *testNode) { n.options.From, n.options.To = 100, 2100 }},
		{name: "only a short segment", change: func(n *testNode) { n.options.From = 2196 }},
		{name: "segment beyond the watermark", change: func(n *testNode) {
			n.removeCopies(2176, "a", "b")
			n.segments = append(n.segments, checkCopies(source, 2176, 2239, "a", "b")...)
		}},
		{name: "replicas lowered during the check", change: func(n *testNode) {
			n.removeCopies(64, "a")
			n.wait = sync.OnceFunc(func() { n.status.Replicas = 1 })
		}},
		{name: "copy on an unreachable store", expectedProblems: 2, change: func(n *testNode) {
			n.removeCopies(64, "a")
			n.problems = []protocol.Problem{{Party: protocol.PartyCluster, Source: "c", Message: "unreachable"}}
		}},
		{name: "missing copy and damaged index", expectedDamage: []string{"64..127  1 of 2"}, expectedProblems: 1, change: func(n *testNode) {
			n.removeCopies(64, "a")
			n.problems = []protocol.Problem{{Party: protocol.PartyLocalDisk, Source: "a", Message: "index"}}
		}},
		{name: "trusted hash", expectedAnchor: 70, change: func(n *testNode) {
			n.options.TrustedHashes = []chain.Anchor{{Ledger: 70, Hash: source.GetLedger(70).Hash}}
		}},
		{name: "wrong trusted hash", expectedDamage: []string{"1..70  ledger 70 has hash"}, change: func(n *testNode) { n.options.TrustedHashes = []chain.Anchor{{Ledger: 70}} }},
		{name: "wrong hash before a right one", expectedDamage: []string{"1..70  ledger 70 has hash"}, change: func(n *testNode) {
			n.options.TrustedHashes = []chain.Anchor{{Ledger: 70}, {Ledger: 90, Hash: source.GetLedger(90).Hash}}
		}},
		{name: "trusted hash file beyond the watermark", expectedAnchor: 127, change: func(n *testNode) {
			n.options.TrustedHashList = []chain.Anchor{{Ledger: 127, Hash: source.GetLedger(127).Hash}, {Ledger: 9999}}
		}},
		{name: "trusted hash file outside the range", isRangeErrExpected: true, change: func(n *testNode) { n.options.TrustedHashList = []chain.Anchor{{Ledger: 9999}} }},
		{name: "damaged copy", expectedDamage: []string{"64..127 b checksum"}, change: func(n *testNode) { n.segments[3].Receipt, n.segments[3].Damage = nil, "checksum" }},
		{name: "missing copies", expectedDamage: []string{"64..191  1 of 2", "192..255  0 of 2", "2191..2200  1 of 2"}, change: func(n *testNode) {
			n.removeCopies(64, "a")
			n.removeCopies(128, "b")
			n.removeCopies(192, "a", "b")
			n.removeCopies(2191, "b")
		}},
		{name: "copy of another chain", expectedDamage: []string{"64..127 b its boundary hashes"}, change: func(n *testNode) { n.segments[3] = checkCopies(fork, 64, 127, "b")[0] }},
		{name: "segments that only overlap", expectedDamage: []string{"2191..2200  no segment starts"}, change: func(n *testNode) {
			n.removeCopies(2191, "a", "b")
			n.segments = append(n.segments, checkCopies(source, 2189, watermark, "a", "b")...)
		}},
		{name: "other meta on every copy", expectedDamage: []string{"1..2200  content digest of", "1..2200  content digest in the status"}, change: func(n *testNode) {
			changed := *n.segments[2].Receipt
			changed.CheckpointDigests = []chain.Hash{{1}}
			n.segments[2].Receipt, n.segments[3].Receipt = &changed, &changed
		}},
		{name: "wrong status", expectedDamage: []string{"1..2200  state hash in the status"}, change: func(n *testNode) { n.status.StateHash[0]++ }},
		{name: "unreachable store", expectedProblems: 1, change: func(n *testNode) { n.problems = []protocol.Problem{{Source: "c", Message: "unreachable"}} }},
		{name: "above the watermark", isRangeErrExpected: true, change: func(n *testNode) { n.options.To = watermark + 1 }},
		{name: "trusted hash outside the range", isRangeErrExpected: true, change: func(n *testNode) { n.options.To, n.options.TrustedHashes = 10, []chain.Anchor{{Ledger: 11}} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			node := &testNode{fakeChecker: fakeChecker{segments: slices.Clone(intact)}, status: source.NewStatus(watermark)}
			node.status.Replicas = 2
			test.change(node)
			report, err := verify.Run(t.Context(), source.StartNode(t, node.status, verifyapi.NewHandler(node)), node.options)
			if test.isRangeErrExpected && errors.Is(err, verify.ErrInvalidRange) {
				return
			}
			require.NoError(t, err)
			isExpected := slices.EqualFunc(report.DamagedRanges, test.expectedDamage, func(damage verify.Damage, prefix string) bool {
				return strings.HasPrefix(fmt.Sprintf("%s %s %s", damage.Range, damage.Store, damage.Reason), prefix)
			})
			if !isExpected || test.isRangeErrExpected || report.AnchoredAt != test.expectedAnchor || len(report.Problems) != test.expectedProblems ||
				report.IsIntact() != (len(test.expectedDamage)+test.expectedProblems == 0) {
				t.Errorf("expected damage %q, actual report %+v", test.expectedDamage, report)
			}
		})
	}
}

func getStatusCode(handler http.Handler, method, path string) int {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, verifyapi.PathPrefix+path, nil))
	return recorder.Code
}

func TestHandlerRejectsInvalidRequests(t *testing.T) {
	handler := verifyapi.NewHandler(new(fakeChecker))
	for path, expected := range map[string]int{
		"segments?from=1&to=16384": http.StatusOK,
		"segments?from=1&to=16385": http.StatusBadRequest,
		"segments?from=0&to=1":     http.StatusBadRequest,
		"segments?from=2&to=1":     http.StatusBadRequest,
		"segments?from=1&to=x":     http.StatusBadRequest,
		"segments":                 http.StatusBadRequest,
		"other":                    http.StatusNotFound,
	} {
		if actual := getStatusCode(handler, http.MethodGet, path); actual != expected {
			t.Errorf("%s: expected status %d, actual %d", path, expected, actual)
		}
	}
	if actual := getStatusCode(handler, http.MethodPost, "derived-files"); actual != http.StatusMethodNotAllowed {
		t.Errorf("POST: expected status 405, actual %d", actual)
	}
}

func TestHandlerLimitsConcurrentChecks(t *testing.T) {
	started, released := make(chan struct{}), make(chan struct{})
	handler := verifyapi.NewHandler(&fakeChecker{wait: func() {
		started <- struct{}{}
		<-released
	}})
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() { getStatusCode(handler, http.MethodGet, "segments?from=1&to=1") })
		<-started
	}
	busyCode := getStatusCode(handler, http.MethodGet, "derived-files")
	close(released)
	group.Wait()
	if idleCode := getStatusCode(handler, http.MethodGet, "derived-files"); busyCode != http.StatusServiceUnavailable || idleCode != http.StatusOK {
		t.Errorf("expected status 503 and then 200, actual %d and %d", busyCode, idleCode)
	}
}
