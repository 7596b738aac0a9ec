package preflight

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/protocol"
)

// checkMetaSource warns of a source that is neither a lake nor Stellar RPC, or that has another network.
func (o *Options) checkMetaSource(ctx context.Context, config protocol.MirrorConfig) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	switch description, err := datalake.Probe(probeContext, config, o.Passphrase, startTimeout); {
	case err == nil:
		o.informf("meta source %s is %s", datalake.GetName(config.URL), description)
	case ctx.Err() == nil:
		o.warnf("meta source %s: %v", datalake.GetName(config.URL), err)
	}
}

// needsMeta reports whether the engine closes ledger from outside meta. If it does, it also does so for every later ledger.
func (o *Options) needsMeta(ledger chain.Ledger) bool {
	header, err := archive.ParseHeader(ledger.Header)
	return err == nil && ledger.Sequence >= sep54.FirstLedger && (engine.RequiresMetaSource(o.Engine) || !replay.IsProtocolSupported(header.Version))
}

// checkMetaSamples asks the meta sources for the first and the last ledger up to target that need
// meta, and for ledgers between them. samples holds the headers of ascending checkpoints, from the first.
func (o *Options) checkMetaSamples(parent context.Context, pool *mirror.Pool, samples [][]chain.Ledger, target chain.Sequence) {
	ctx, cancel := context.WithTimeout(parent, 4*probeTimeout)
	defer cancel()
	ledgers := o.selectMetaSamples(ctx, pool, samples, target)
	source := datalake.NewSource(o.Passphrase)
	defer source.Close()
	if len(ledgers) == 0 || source.Configure(datalake.Settings{Sources: o.MetaSources, NetworkURLs: o.NetworkURLs, TransientTimeout: startTimeout}) != nil {
		return // checkMetaSource reports an invalid source
	}
	failures := make([]error, len(ledgers))
	var group sync.WaitGroup
	for index := range ledgers {
		group.Go(func() { failures[index] = source.GetMeta(ctx, ledgers[index:index+1]) })
	}
	group.Wait()
	needed := chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence}
	if err := cmp.Or(failures...); err == nil {
		o.informf("the meta sources have %d sampled ledgers of %s, which need meta", len(ledgers), needed)
	} else if parent.Err() == nil {
		o.warnf("ledgers %s need meta, which the meta sources do not all have: %v", needed, err)
	}
}

// selectMetaSamples returns ascending ledgers that need meta.
func (o *Options) selectMetaSamples(ctx context.Context, pool *mirror.Pool, samples [][]chain.Ledger, target chain.Sequence) (ledgers []chain.Ledger) {
	readCheckpoint := func(ledger chain.Sequence) []chain.Ledger {
		headers, _, _ := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: ledger.Checkpoint()}) // a checkpoint without headers is not sampled
		return headers
	}
	hasNeed := func(headers []chain.Ledger) bool { return slices.ContainsFunc(headers, o.needsMeta) }
	if index := slices.IndexFunc(samples, hasNeed); index > 0 {
		start := samples[index-1][0].Sequence.Checkpoint() + 1
		offset := sort.Search(samples[index][0].Sequence.CheckpointIndex()-start.CheckpointIndex(), func(offset int) bool {
			return hasNeed(readCheckpoint(start + chain.Sequence(offset*chain.CheckpointLedgers)))
		})
		samples = append(samples, readCheckpoint(start+chain.Sequence(offset*chain.CheckpointLedgers)))
	}
	// The network supplies its window, and the meta sources must reach it.
	beforeWindow := max(o.findOldestRetained(ctx), 1) - 1
	if beforeWindow > 0 && beforeWindow <= target {
		samples = append(samples, slices.DeleteFunc(readCheckpoint(beforeWindow), func(ledger chain.Ledger) bool { return ledger.Sequence > beforeWindow }))
	}
	for _, headers := range samples {
		if needed := slices.DeleteFunc(headers, func(ledger chain.Ledger) bool { return ledger.Sequence > target || !o.needsMeta(ledger) }); len(needed) > 0 {
			ledgers = append(ledgers, needed[0], needed[len(needed)-1])
		}
	}
	slices.SortFunc(ledgers, func(a, b chain.Ledger) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return slices.CompactFunc(ledgers, func(a, b chain.Ledger) bool { return a.Sequence == b.Sequence })
}

// findOldestRetained returns the first ledger of the network's window, or 0 if that is unknown.
func (o *Options) findOldestRetained(ctx context.Context) chain.Sequence {
	client, err := tip.NewClient(o.NetworkURLs...)
	if err != nil {
		return 0
	}
	defer client.Close()
	latest, _ := client.GetLatest(ctx) // checkNetwork reports a failure
	return latest.Oldest
}
