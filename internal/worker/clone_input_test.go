package worker

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"ledgersync/internal/engine"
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
		requireNoError(t, err)
		target.Store(parsed)
	}
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target.Load()) }})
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
