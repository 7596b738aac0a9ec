package worker

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestWalkLinksPastMirrorsOfAnotherChain(t *testing.T) {
	f := newFixture(t, 1023)
	other := generatortest.Generate(t, 1023, 1)
	var forks []string
	for range 3 {
		fork := httptest.NewServer(http.FileServer(http.Dir(other.ArchiveDirectory)))
		t.Cleanup(fork.Close)
		forks = append(forks, fork.URL)
		f.settings.Mirrors = append(f.settings.Mirrors, protocol.MirrorConfig{URL: fork.URL})
	}
	f.startWorker()
	ledgers := chain.Range{First: 128, Last: 1023}
	for _, assignment := range []protocol.Lease{
		{Kind: protocol.LeaseWalk, Range: ledgers, Anchors: f.anchors[15:]},
		{Kind: protocol.LeaseWalk, Range: ledgers, AvoidMirrors: forks},
	} {
		walk := f.waitForResult(f.assignLease(assignment), protocol.OutcomeDone).Walk
		requireEqual(t, "walk", &protocol.WalkResult{
			First: 128, PreviousHash: f.anchors[1].Hash, Hashes: f.anchors[2:], Mirrors: []string{f.settings.Mirrors[0].URL},
		}, walk)
	}
}

func TestWalkReturnsThePartAboveAMissingFile(t *testing.T) {
	f := newFixture(t, 511)
	path := f.removeFile(archive.CategoryLedger, 191)
	f.startWorker()
	result := f.waitForResult(f.assignLease(protocol.Lease{Kind: protocol.LeaseWalk, Range: chain.Range{First: 1, Last: 500}}), protocol.OutcomeNoGoodCopy)
	requireEqual(t, "path", path, result.File.Path)
	requireEqual(t, "lowest link", chain.Anchor{Ledger: result.Walk.First - 1, Hash: result.Walk.PreviousHash}, f.anchors[2])
	requireEqual(t, "checkpoint hashes", f.anchors[3:7], result.Walk.Hashes[:4])
	requireEqual(t, "last ledger", 500, result.Walk.Hashes[4].Ledger)
}
