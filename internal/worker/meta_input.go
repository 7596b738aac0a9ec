package worker

import (
	"context"
	"slices"
	"sort"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// limitMetaMemory returns the context for a read of the meta sources.
func (l *lease) limitMetaMemory(ctx context.Context) context.Context {
	return datalake.WithFetchLimit(datalake.WithPacking(ctx, l.worker.memory.plainMetaBytes), l.worker.memory.metaFetchCount)
}

// fetchMeta sets Meta, which may be packed, in ledgers, which are anchored and within one checkpoint.
// A lease that extends a short segment starts below the watermark, where the stores' copy is the one that it must use.
func (l *lease) fetchMeta(ctx context.Context, ledgers []chain.Ledger) error {
	ctx = l.limitMetaMemory(ctx)
	if l.mayBeStitched(ledgers[0].Sequence) {
		count := l.fillStitchedMeta(ctx, ledgers)
		l.fetchComparedMeta(ctx, ledgers[:count])
		ledgers = ledgers[count:]
	}
	if len(ledgers) == 0 {
		return nil
	}
	return l.node.meta.GetMeta(ctx, ledgers)
}

// fetchComparedMeta gives stitched, which has the stores' meta, that of the meta sources if they answer within a stall timeout.
// preferStitchedMeta then reports any difference. A follower does not wait for that.
func (l *lease) fetchComparedMeta(ctx context.Context, stitched []chain.Ledger) {
	if len(stitched) == 0 || l.Kind == protocol.LeaseFollow {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, httpclient.StallTimeout)
	defer cancel()
	if compared := slices.Clone(stitched); l.node.meta.GetMeta(ctx, compared) == nil {
		copy(stitched, compared)
	}
}

// mayBeStitched reports whether the stores are asked for ledger. A follower may be ahead of the announced watermark.
func (l *lease) mayBeStitched(ledger chain.Sequence) bool {
	return l.Kind == protocol.LeaseFollow || ledger <= l.node.getStitchedLedger() || l.countStitchedLedgers(ledger) > 0
}

// fetchUpgradeCheckpoint sets Transactions in ledgers, which reach a protocol that the engine cannot execute. It also sets Meta from
// that ledger on if it can. The engine would otherwise ask for one ledger after another, and it reports a definite lack of a good copy.
func (l *lease) fetchUpgradeCheckpoint(ctx context.Context, ledgers []chain.Ledger) error {
	if err := l.node.source.pool.GetTransactions(ctx, ledgers); err != nil {
		return err
	}
	if hasSources, _ := l.node.meta.HasSources(); !hasSources || len(l.CloneSources) > 0 {
		return nil
	}
	prover := l.node.engine.(*meta.Engine)
	first := sort.Search(len(ledgers), func(index int) bool { return prover.NeedsMeta(ledgers[index:]) })
	upgraded := slices.Clone(ledgers[first:])
	if len(upgraded) == 0 {
		return nil
	}
	err := l.node.meta.GetMeta(ctx, upgraded)
	if mirror.IsTransientFailure(err) { // The engine would wait for a second transient timeout.
		return err
	}
	if err == nil {
		copy(ledgers[first:], upgraded)
	}
	return nil
}

// fillStitchedMeta sets Meta in the leading ledgers that the stores serve, and returns their number.
func (l *lease) fillStitchedMeta(ctx context.Context, ledgers []chain.Ledger) int {
	stores, _, _ := l.worker.getStores()
	records, _ := l.worker.storeClient.FetchStitchedMeta(ctx, stores, chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence})
	for index, record := range records {
		if hash, err := ledgermeta.GetLedgerHash(record); err != nil || hash != ledgers[index].Hash {
			return index
		}
		ledgers[index].Meta = record
	}
	return len(records)
}

// unpackInput returns input in the form that the engine takes. It keeps input packed, since the rest of its checkpoint keeps that alive.
func unpackInput(input []chain.Ledger) (_ []chain.Ledger, err error) {
	if !slices.ContainsFunc(input, func(ledger chain.Ledger) bool { return ledgermeta.IsPacked(ledger.Meta) }) {
		return input, nil
	}
	unpacked := slices.Clone(input)
	for index := range unpacked {
		if unpacked[index].Meta, err = ledgermeta.Unpack(input[index].Meta); err != nil {
			return nil, err
		}
	}
	return unpacked, nil
}

// dropPackedMeta frees the input of closed ledgers, which the rest of their checkpoint would keep in memory.
func dropPackedMeta(closed []chain.Ledger) {
	for index := range closed {
		if ledgermeta.IsPacked(closed[index].Meta) {
			closed[index].Meta = nil
		}
	}
}

// countUnpackedBytes is countBytes for the result of unpackInput.
func countUnpackedBytes(input []chain.Ledger) int64 {
	sizeBytes := countBytes(input)
	for index := range input {
		sizeBytes += int64(ledgermeta.GetUnpackedBytes(input[index].Meta) - len(input[index].Meta))
	}
	return sizeBytes
}
