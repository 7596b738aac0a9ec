package worker

import (
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/none"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// node is what the worker derives from the coordinator's settings.
type node struct {
	identity  protocol.Identity
	networkID chain.Hash
	source    *source
	meta      *datalake.Source
	engine    engine.Engine
	// network is nil while no network URL is configured.
	network     atomic.Pointer[tip.Client]
	networkURLs []string
	// oldestNetworkLedger is where the network's window started when it last refused an older ledger, or 0.
	oldestNetworkLedger atomic.Uint32
	networkReads        *semaphore.Weighted
	stitchedLedger      atomic.Uint32
	fastestSource       atomic.Pointer[fastestSource]
	// hasOnlyBackups is true while every mirror is a backup.
	hasOnlyBackups atomic.Bool
}

func (w *worker) makeMirrorConfig(settings *protocol.Settings) mirror.Config {
	return mirror.Config{Mirrors: settings.Mirrors, TransientTimeout: settings.TransientTimeout, OnRejection: w.noteRejection}
}

func newNode(w *worker, settings *protocol.Settings) (*node, error) {
	identity := settings.Identity
	if identity.SegmentSize == 0 || identity.SegmentSize%chain.CheckpointLedgers != 0 {
		return nil, fmt.Errorf("segment size %d is not a positive multiple of %d", identity.SegmentSize, chain.CheckpointLedgers)
	}
	config := w.makeMirrorConfig(settings)
	config.ReadAheadBytes = w.memory.heapBytes / 16
	config.SpoolDirectory = w.options.BucketDirectory
	if identity.Engine == engine.NameNone || w.options.BucketDirectory == "" {
		config.SpoolDirectory = w.options.Directory
	}
	config.GetFreeBytes = func() (uint64, error) { return vfs.OS{}.GetFreeBytes(config.SpoolDirectory) }
	pool, err := mirror.NewPool(config)
	if err != nil {
		return nil, err
	}
	n := &node{identity: identity, networkID: archive.ComputeNetworkID(identity.Passphrase), source: &source{worker: w, pool: pool}}
	n.networkReads = semaphore.NewWeighted(maxNetworkReads)
	n.meta = datalake.NewSource(identity.Passphrase)
	options := meta.Options{Passphrase: identity.Passphrase, Buckets: w.buckets, Source: n.source, Meta: n.meta, GetCheckpointHeaders: n.source.getCheckpointHeaders, Warn: func(warning error) {
		w.problems.addWarning(protocol.PartyReplay, warning)
	}}
	options.RepairSource, options.ReadClonedMeta = repairSource{n.source}, readClonedMeta
	replayOptions := replay.Options{
		Passphrase: identity.Passphrase, Buckets: w.buckets, CacheBytes: w.memory.entryCacheBytes, KeyCacheBytes: w.memory.keyCacheBytes,
	}
	switch identity.Engine {
	case engine.NameMeta:
		options.Verifier = replay.NewEngine(replayOptions, nil)
		n.engine = meta.New(options)
	case engine.NameReplay:
		options.Executor = replay.NewEngine(replayOptions, n.source)
		n.engine = meta.New(options)
	case engine.NameNone:
		n.engine = none.New(none.Options{Source: n.source, Passphrase: identity.Passphrase, SpoolDirectory: w.options.Directory, MemoryBytes: w.memory.fetchedBucketBytes})
	default:
		n.close()
		return nil, fmt.Errorf("engine %q is unknown", identity.Engine)
	}
	return n, nil
}

// applySettings applies the settings that may change.
func (n *node) applySettings(settings *protocol.Settings) error {
	if err := n.identity.CheckMatch(settings.Identity); err != nil {
		return err
	}
	if !slices.Equal(settings.NetworkURLs, n.networkURLs) {
		var client *tip.Client
		if len(settings.NetworkURLs) > 0 {
			var err error
			if client, err = tip.NewClient(settings.NetworkURLs...); err != nil {
				return err
			}
			client.RequirePassphrase(n.identity.Passphrase)
		}
		n.networkURLs = settings.NetworkURLs
		n.oldestNetworkLedger.Store(0)
		if previous := n.network.Swap(client); previous != nil {
			previous.Close()
		}
	}
	n.hasOnlyBackups.Store(len(settings.Mirrors) > 0 && clonesource.AreAllBackups(settings.Mirrors))
	config := n.source.worker.makeMirrorConfig(settings)
	if err := n.meta.Configure(datalake.Settings{
		Sources: settings.MetaSources, NetworkURLs: settings.NetworkURLs, TransientTimeout: config.TransientTimeout, OnRejection: config.OnRejection,
	}); err != nil {
		return err
	}
	return n.source.pool.Configure(config)
}

func (n *node) getStitchedLedger() chain.Sequence { return chain.Sequence(n.stitchedLedger.Load()) }

// announceLedgers records which ledgers the stores and the network have. A nil n is allowed.
func (n *node) announceLedgers(command *protocol.WorkerCommand) {
	if n == nil {
		return
	}
	if command.StitchedLedger > 0 { // A new leader may not know it yet.
		n.stitchedLedger.Store(uint32(command.StitchedLedger))
	}
	if client := n.network.Load(); client != nil {
		client.AnnounceLedger(command.Tip)
	}
}

// close releases the connections. A nil n is allowed.
func (n *node) close() {
	if n == nil {
		return
	}
	n.source.pool.Close()
	n.meta.Close()
	if client := n.network.Load(); client != nil {
		client.Close()
	}
}
