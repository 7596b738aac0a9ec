package worker

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// maxNetworkReads caps the requests of one worker for the input of leases, since the network is no archive.
const maxNetworkReads = 2

// ledgerReader passes ledgers, which are within one checkpoint, to visit in ascending order. Each matches its own header.
type ledgerReader func(ctx context.Context, ledgers chain.Range, visit func(*chain.Ledger) error) error

// listOptionalSources returns the sources whose meta may contain the headers and transactions of ledgers: the stores
// together with the network, and then each meta source. read verifies what one of them supplies.
func listOptionalSources[T any](
	l *lease, ledgers chain.Range, read func(context.Context, ledgerReader) (T, error),
) (sources []partSource[T]) {
	if !engine.GetCapabilities(l.node.identity.Engine).Has(chain.CapabilityMeta) {
		return nil // The stores lack the ledgers' meta, and the engine needs the mirrors' other files anyway.
	}
	addSource := func(name string, reader ledgerReader) {
		readPart := func(ctx context.Context) (T, error) { return read(ctx, reader) }
		sources = append(sources, partSource[T]{name: name, role: roleOptional, read: readPart})
	}
	// A late refusal of another lease's read may set oldestNetworkLedger again while a probe runs.
	isNetworkProbed := l.Kind == protocol.LeaseProbe && l.node.network.Load() != nil
	if isNetworkProbed || l.node.mayHaveRecentLedgers(ledgers) {
		addSource("the stores and the network", l.readRecentLedgers)
	}
	for _, lake := range l.node.meta.ListReaders() {
		addSource(lake.Name, l.addGenesis(func(ctx context.Context, ledgers chain.Range, visit func(*chain.Ledger) error) error {
			return newOriginReader(lake)(l.limitMetaMemory(ctx), ledgers, visit)
		}))
	}
	return sources
}

// mayHaveRecentLedgers reports whether readRecentLedgers can succeed.
func (n *node) mayHaveRecentLedgers(ledgers chain.Range) bool {
	unstitched := max(ledgers.First, n.getStitchedLedger()+1)
	return unstitched > ledgers.Last || n.network.Load() != nil && uint32(unstitched) >= n.oldestNetworkLedger.Load()
}

// addGenesis returns read with ledger 1, which follows from the passphrase and which no meta source has.
func (l *lease) addGenesis(read ledgerReader) ledgerReader {
	return func(ctx context.Context, ledgers chain.Range, visit func(*chain.Ledger) error) error {
		if ledgers.First == 1 {
			if err := visit(new(replay.ComputeGenesis(l.node.identity.Passphrase))); err != nil {
				return err
			}
			ledgers.First++
		}
		if ledgers.First > ledgers.Last {
			return nil
		}
		return read(ctx, ledgers, visit)
	}
}

// readRecentLedgers is the ledgerReader of the node's own stores, and of the network for the ledgers that follow those.
func (l *lease) readRecentLedgers(ctx context.Context, ledgers chain.Range, visit func(*chain.Ledger) error) error {
	next := ledgers.First
	for next <= ledgers.Last {
		page := l.readStitchedLedgers(ctx, chain.Range{First: next, Last: ledgers.Last})
		if len(page) == 0 {
			var err error
			if page, err = l.node.readNetworkLedgers(ctx, chain.Range{First: next, Last: ledgers.Last}); err != nil {
				return err
			}
		}
		for index := range page {
			if err := visit(&page[index]); err != nil {
				return err
			}
		}
		next += chain.Sequence(len(page))
		activity.Note(ctx)
	}
	return nil
}

// readStitchedLedgers returns the leading ledgers that the stores serve.
func (l *lease) readStitchedLedgers(ctx context.Context, ledgers chain.Range) (stitched []chain.Ledger) {
	if ledgers.First > l.node.getStitchedLedger() {
		return nil
	}
	stores, _, _ := l.worker.getStores()
	records, _ := l.worker.storeClient.FetchStitchedMeta(ctx, stores, ledgers)
	for index, record := range records {
		ledger, err := ledgermeta.Canonicalize(record)
		if err != nil || ledger.Sequence != ledgers.First+chain.Sequence(index) {
			break
		}
		stitched = append(stitched, ledger)
	}
	return stitched
}

// readNetworkLedgers returns at least the first of ledgers.
func (n *node) readNetworkLedgers(ctx context.Context, ledgers chain.Range) ([]chain.Ledger, error) {
	if !mirror.IsProbe(ctx) {
		if err := n.networkReads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer n.networkReads.Release(1)
	}
	network := n.network.Load()
	isOutsideWindow := !mirror.IsProbe(ctx) && uint32(ledgers.First) < n.oldestNetworkLedger.Load()
	if network == nil || isOutsideWindow {
		return nil, fmt.Errorf("no network retains ledger %d", ledgers.First)
	}
	page, err := network.GetHistoricalLedgers(ctx, ledgers.First, min(ledgers.Count(), initialPageLedgers))
	outside, isOutside := errors.AsType[*tip.OutOfWindowError](err)
	if isOutside && outside.Cause == nil && ledgers.First < outside.Window.First {
		n.oldestNetworkLedger.Store(uint32(outside.Window.First))
	}
	return page[:min(len(page), ledgers.Count())], err
}
