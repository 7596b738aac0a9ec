package worker

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// The clone source has given its digests and then lost its data, so only the network has meta.
func TestMetaThatContradictsTheDigestsOfACloneSourceIsNotUploaded(t *testing.T) {
	f, ledgers := newFixture(t, 300), chain.Range{First: 128, Last: 255}
	f.settings.Identity.Engine = engine.NameMeta
	f.startNetwork(300)
	f.startWorker()
	f.waitForResult(f.assignReplay(ledgers.First, ledgers.Last), protocol.OutcomeDone)
	running := f.stores[0].receipts[ledgers].CheckpointDigests
	f.stores[0].takeSegments()
	digests := map[chain.Sequence]chain.Hash{127: {1}}
	digests[191] = chain.ComputeContentDigest(digests[127], running[0])
	digests[255] = chain.ComputeContentDigest(digests[191], running[1])
	source := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(source.Close)
	assign := func(digests map[chain.Sequence]chain.Hash) protocol.LeaseID {
		return f.assignLease(protocol.Lease{
			Kind: protocol.LeaseReplay, Range: ledgers, CloneSources: []protocol.CloneSource{{URL: source.URL, Name: "source", End: 300}},
			CloneDigests: protocol.CloneDigests{Last: 300, ByLedger: digests},
		})
	}

	result := f.waitForResult(assign(map[chain.Sequence]chain.Hash{127: {1}, 191: {2}, 255: {3}}), protocol.OutcomeNoGoodCopy)
	requireEqual(t, "segment count", 0, len(f.stores[0].listRanges()))
	requireEqual(t, "answer count", 1, len(result.File.Answers))
	requireEqual(t, "source of the answer", "source", result.File.Answers[0].URL)
	f.waitForResult(assign(digests), protocol.OutcomeDone)
	f.waitForResult(assign(nil), protocol.OutcomeDone)
}

func TestProbeAsksANetworkWhoseWindowHasGrown(t *testing.T) {
	f := newFixture(t, 383)
	var target atomic.Pointer[url.URL]
	replaceNetwork := func(retentionLedgers int) {
		f.startNetwork(retentionLedgers)
		parsed, err := url.Parse(f.settings.NetworkURLs[0])
		require.NoError(t, err)
		target.Store(parsed)
	}
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target.Load())
		// The server closes the request's body once the reply starts. If the transport still reads it, that cuts the reply.
		body, _ := io.ReadAll(request.In.Body) // A short body fails the request.
		request.Out.Body = io.NopCloser(bytes.NewReader(body))
	}})
	t.Cleanup(proxy.Close)
	replaceNetwork(1000)
	longWindow := target.Load()
	replaceNetwork(64)
	f.settings.NetworkURLs = []string{proxy.URL}
	f.refuseLedgerFiles(http.StatusNotFound)
	f.startWorker()
	failed := f.waitForResult(f.assignReplay(128, 255), protocol.OutcomeBadSnapshot)
	target.Store(longWindow)
	f.waitForResult(f.assignProbe(failed.Part), protocol.OutcomeDone)
}

func TestChunkFromGenesisReadsLedgersFromTheNetwork(t *testing.T) {
	f := newFixture(t, 383)
	f.startNetwork(1000)
	f.refuseLedgerFiles(http.StatusNotFound)
	f.startWorker()
	f.waitForResult(f.assignReplay(1, 127), protocol.OutcomeDone)
}

func TestNetworkMetaIsNotUsedBelowTheContentDigestUntilACloneSourceHasAnswered(t *testing.T) {
	f := newFixture(t, 300)
	f.settings.Identity.Engine, f.settings.TransientTimeout = engine.NameMeta, time.Millisecond
	f.startNetwork(300)
	f.startWorker()
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(source.Close)
	assign := func(kind protocol.LeaseKind, ledgers chain.Range, digestLedger chain.Sequence) protocol.LeaseID {
		return f.assignLease(protocol.Lease{
			Kind: kind, Range: ledgers, CloneSources: []protocol.CloneSource{{URL: source.URL, Name: "source"}},
			CloneDigests: protocol.CloneDigests{Last: digestLedger, IsPending: true},
		})
	}
	for kind, last := range map[protocol.LeaseKind]chain.Sequence{protocol.LeaseReplay: 255, protocol.LeaseFollow: 0} {
		result := f.waitForResult(assign(kind, chain.Range{First: 128, Last: last}, 200), protocol.OutcomeNoGoodCopy)
		requireEqual(t, "segment count", 0, len(f.stores[0].listRanges()))
		requireEqual(t, "source of the answer", "source", result.File.Answers[0].URL)
	}
	f.waitForResult(assign(protocol.LeaseReplay, chain.Range{First: 128, Last: 255}, 100), protocol.OutcomeDone)
}

// A lake's meta is read as input, or fetched by the engine after a failed execution. Executed ledgers need no digest.
func TestLakeMetaIsNotUploadedWhileTheDigestsArePending(t *testing.T) {
	chunk := protocol.Lease{Kind: protocol.LeaseReplay, Range: chain.Range{First: 128, Last: 255}}
	follower := protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: 128}}
	failExecution := func(inner engine.Engine, _ func()) engine.Engine { return unexecutableEngine{inner} }
	for name, test := range map[string]struct {
		engineName string
		wrapEngine func(engine.Engine, func()) engine.Engine
		lease      protocol.Lease
		expected   protocol.Outcome
	}{
		"input":    {engine.NameMeta, nil, chunk, protocol.OutcomeNoGoodCopy},
		"follower": {engine.NameMeta, nil, follower, protocol.OutcomeNoGoodCopy},
		"engine":   {engine.NameReplay, failExecution, chunk, protocol.OutcomeNoGoodCopy},
		"executed": {engine.NameReplay, nil, chunk, protocol.OutcomeDone},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 300)
			f.settings.Identity.Engine, f.options.WrapEngine = test.engineName, test.wrapEngine
			f.startNetwork(300)
			f.settings.MetaSources = []protocol.MirrorConfig{{URL: f.settings.NetworkURLs[0]}}
			f.startWorker()
			test.lease.CloneDigests = protocol.CloneDigests{Last: 200, IsPending: true}
			result := f.waitForResult(f.assignLease(test.lease), test.expected)
			if test.expected != protocol.OutcomeDone {
				requireEqual(t, "segment count", 0, len(f.stores[0].listRanges()))
				requireEqual(t, "reason", pendingDigestsAnswer.Reason, result.File.Answers[0].Reason)
			}
		})
	}
}

const unexecutableLedger = 150

// unexecutableEngine gives unexecutableLedger a wrong transaction set.
type unexecutableEngine struct{ engine.Engine }

type unexecutableSession struct{ engine.Session }

func (e unexecutableEngine) Open(ctx context.Context, start *chain.Ledger) (engine.Session, error) {
	session, err := e.Engine.Open(ctx, start)
	return unexecutableSession{session}, err
}

func (s unexecutableSession) Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error) {
	input = slices.Clone(input)
	for index, ledger := range input {
		if ledger.Sequence == unexecutableLedger {
			input[index].Transactions, _ = archive.EncodeLegacyRecord(ledger.Sequence, ledger.PreviousHash, [][]byte{make([]byte, 4)})
		}
	}
	return s.Session.Advance(ctx, input, horizon)
}

// Execution fails within a checkpoint, so the engine takes meta from its source after the input was checked.
func TestMetaThatTheEngineFetchesMustMatchTheDigestsOfACloneSource(t *testing.T) {
	f, ledgers := newFixture(t, 300), chain.Range{First: 128, Last: 255}
	f.startNetwork(300)
	f.settings.MetaSources = []protocol.MirrorConfig{{URL: f.settings.NetworkURLs[0]}}
	f.options.WrapEngine = func(inner engine.Engine, _ func()) engine.Engine { return unexecutableEngine{inner} }
	f.startWorker()
	f.waitForResult(f.assignReplay(ledgers.First, ledgers.Last), protocol.OutcomeDone)
	running := f.stores[0].receipts[ledgers].CheckpointDigests
	expected := f.stores[0].takeSegments()
	source := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(source.Close)
	assign := func(running chain.Hash) protocol.LeaseID {
		return f.assignLease(protocol.Lease{
			Kind: protocol.LeaseReplay, Range: ledgers, CloneSources: []protocol.CloneSource{{URL: source.URL, Name: "source", End: 300}},
			CloneDigests: protocol.CloneDigests{Last: 191, ByLedger: map[chain.Sequence]chain.Hash{
				127: {1}, 191: chain.ComputeContentDigest(chain.Hash{1}, running),
			}},
		})
	}
	requireEqual(t, "uploaded", true, f.waitForResult(assign(chain.Hash{2}), protocol.OutcomeNoGoodCopy).Uploaded < unexecutableLedger)
	f.stores[0].takeSegments()
	f.waitForResult(assign(running[0]), protocol.OutcomeDone)
	requireEqual(t, "the segments are equal", true, maps.EqualFunc(expected, f.stores[0].takeSegments(), bytes.Equal))
}
