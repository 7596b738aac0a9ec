// Package network is the live network of a generated chain. It closes further
// ledgers, serves the recent ones as a Stellar RPC endpoint, and publishes each
// checkpoint for the mirrors.
package network

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/creachadair/jrpc2/jhttp"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// Limits of Options.RetentionLedgers. The minimum keeps every ledger that is
// not in the archive yet.
const (
	DefaultRetentionLedgers = 256
	MinRetentionLedgers     = chain.CheckpointLedgers
	MaxRetentionLedgers     = 1 << 17
)

// maxCloseCount bounds the ledgers that GetClose remembers.
const maxCloseCount = 1 << 20

// Options configures a Network.
type Options struct {
	// Directory is the output of generator.Generate.
	Directory string
	// ArchiveURL is a mirror without faults that supplies the other shards, if Directory holds one.
	ArchiveURL string
	// PublishDirectory gets the checkpoints after the generated ones, as an
	// overlay of the archive. If empty, they go into the archive itself.
	PublishDirectory string
	// BucketDirectory, if set, holds the large buckets of the state. Otherwise they are in memory.
	BucketDirectory string
	// RetentionLedgers is the number of ledgers that getLedgers serves; 0 selects the default.
	RetentionLedgers int
	// PublishLedger, unless it is nil, receives each ledger that closes after Open. By default a chain
	// that reaches protocol 20 continues its contract lake in PublishDirectory, and serves it under /archive/lake/.
	PublishLedger func(*chain.Ledger) error
}

// Close identifies a closed ledger.
type Close struct {
	Sequence        chain.Sequence
	Hash, StateHash chain.Hash
	// ClosedAt is the wall-clock time at which the ledger became visible to clients.
	ClosedAt time.Time
}

// Network is an http.Handler. It serves Stellar RPC by POST on any path, and
// the archive with its published checkpoints under /archive/. It is safe for
// concurrent use.
type Network struct {
	options  Options
	manifest *generator.Manifest
	handler  http.Handler
	bridge   jhttp.Bridge
	archive  *mirrorserver.Server

	closeMutex sync.Mutex
	stream     *generator.Stream
	checkpoint []chain.Ledger // the ledgers since the last checkpoint

	mutex  sync.RWMutex
	window []chain.Ledger // elements are never overwritten, so a copy of the slice stays valid
	closes []Close
}

// Open loads a chain and closes its ledgers up to the generated length, or up
// to the last checkpoint that an earlier run published if that is higher. ctx
// bounds only the call. The caller closes the network.
func Open(ctx context.Context, options Options) (*Network, error) {
	if options.RetentionLedgers == 0 {
		options.RetentionLedgers = DefaultRetentionLedgers
	}
	if options.RetentionLedgers < MinRetentionLedgers || options.RetentionLedgers > MaxRetentionLedgers {
		return nil, fmt.Errorf("a retention of %d ledgers is out of range, expected %d to %d", options.RetentionLedgers, MinRetentionLedgers, MaxRetentionLedgers)
	}
	manifest, err := generator.ReadManifest(options.Directory)
	if err == nil {
		err = manifest.CheckComplete(options.ArchiveURL)
	}
	if err != nil {
		return nil, err
	}
	archiveDirectory := generator.GetArchiveDirectory(options.Directory)
	if options.PublishDirectory == "" {
		options.PublishDirectory = archiveDirectory
	}
	directories := []string{options.PublishDirectory, archiveDirectory}
	tip := manifest.Tip
	for _, directory := range directories {
		published, err := readPublishedCheckpoint(directory, manifest.Passphrase)
		if err != nil {
			return nil, err
		}
		tip = max(tip, published)
	}
	network := &Network{options: options, manifest: manifest}
	archiveOptions := mirrorserver.Options{Directories: directories}
	if manifest.Chain.NeedsMeta() && options.PublishLedger == nil {
		archiveOptions.LakeDirectory = generator.GetContractLakeDirectory(options.Directory)
		network.options.PublishLedger = network.publishLakeObject
	}
	if network.archive, err = mirrorserver.New(archiveOptions); err != nil {
		return nil, err
	}
	if options.ArchiveURL != "" {
		directories = append(directories, options.ArchiveURL)
	}
	start := (tip - min(tip, chain.Sequence(options.RetentionLedgers))).LastCheckpoint()
	network.stream, err = openStream(ctx, options.BucketDirectory, generator.StreamOptions{
		Chain: manifest.Chain, Start: start, ArchiveDirectories: directories, HasMeta: true,
	})
	if err != nil {
		network.archive.Close()
		return nil, err
	}
	network.startHandler()
	for range tip - start {
		if err := network.closeLedger(ctx, false); err != nil {
			network.Close()
			return nil, err
		}
	}
	return network, nil
}

func openStream(ctx context.Context, bucketDirectory string, options generator.StreamOptions) (_ *generator.Stream, err error) {
	if bucketDirectory != "" {
		if options.Buckets, err = generator.OpenBuckets(&options.Chain, bucketDirectory); err != nil {
			return nil, err
		}
	}
	return generator.OpenStream(ctx, options)
}

// readPublishedCheckpoint returns the ledger of the root state in directory, or 0 if it has none.
func readPublishedCheckpoint(directory, passphrase string) (chain.Sequence, error) {
	path := filepath.Join(directory, archive.RootStatePath)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	state, err := archive.ParseState(data)
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	if state.NetworkPassphrase != passphrase {
		return 0, fmt.Errorf("%s belongs to the network %.80q, expected %q", directory, state.NetworkPassphrase, passphrase)
	}
	return state.CurrentLedger, nil
}

// Run closes a ledger every closeInterval, or none if it is 0. It returns nil when ctx ends.
func (n *Network) Run(ctx context.Context, closeInterval time.Duration) error {
	ticks := time.Tick(closeInterval) // nil for an interval of 0
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			// A ledger is never interrupted, so that Run may be called again.
			if err := n.CloseLedger(context.WithoutCancel(ctx)); err != nil {
				return err
			}
		}
	}
}

// CloseLedger closes one ledger and, if it ends a checkpoint, publishes that
// before it returns. After an error no further ledger may be closed.
func (n *Network) CloseLedger(ctx context.Context) error { return n.closeLedger(ctx, true) }

func (n *Network) closeLedger(ctx context.Context, shouldPublish bool) error {
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	ledger, err := n.stream.CloseLedger(ctx)
	if err != nil {
		return fmt.Errorf("close a ledger: %w", err)
	}
	defer ledger.Snapshot.Release()
	if ledger.Sequence == n.manifest.Tip && ledger.Hash != n.manifest.TipHash {
		return fmt.Errorf("hash of ledger %d in %s: expected %s, actual %s; generate the chain again with this build",
			ledger.Sequence, n.options.Directory, n.manifest.TipHash, ledger.Hash)
	}
	n.mutex.Lock()
	n.window = appendBounded(n.window, ledger.Ledger, n.options.RetentionLedgers)
	n.closes = appendBounded(n.closes, Close{ledger.Sequence, ledger.Hash, ledger.StateHash, time.Now()}, maxCloseCount)
	n.mutex.Unlock()

	if shouldPublish && n.options.PublishLedger != nil {
		if err := n.options.PublishLedger(&ledger.Ledger); err != nil {
			return err
		}
	}
	n.checkpoint = append(n.checkpoint, ledger.Ledger)
	if ledger.Snapshot == nil {
		return nil
	}
	checkpoint := chain.Batch{Ledgers: n.checkpoint, Snapshot: ledger.Snapshot}
	n.checkpoint = nil
	if !shouldPublish {
		return nil
	}
	if _, err := generator.WriteCheckpoint(n.options.PublishDirectory, checkpoint); err != nil {
		return err
	}
	return generator.WriteRootState(n.options.PublishDirectory, ledger.Snapshot.State)
}

func (n *Network) publishLakeObject(ledger *chain.Ledger) error {
	config := generator.GetContractLakeConfig(n.manifest.Passphrase)
	return lake.WriteBatch(filepath.Join(n.options.PublishDirectory, generator.LakePrefix), config, ledger.Sequence, [][]byte{ledger.Meta})
}

// appendBounded appends element and keeps the last maxCount elements.
func appendBounded[T any](elements []T, element T, maxCount int) []T {
	elements = append(elements, element)
	return elements[max(0, len(elements)-maxCount):]
}

// GetTip returns the newest ledger.
func (n *Network) GetTip() Close {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.closes[len(n.closes)-1]
}

// GetClose returns a ledger of the initial window or one that was closed since,
// within the last 2^20 ledgers.
func (n *Network) GetClose(sequence chain.Sequence) (Close, bool) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	index := int(sequence) - int(n.closes[0].Sequence)
	if index < 0 || index >= len(n.closes) {
		return Close{}, false
	}
	return n.closes[index], true
}

func (n *Network) getWindow() []chain.Ledger {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.window
}

// Close releases the network. Run must have returned.
func (n *Network) Close() {
	n.bridge.Close()
	n.archive.Close()
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	n.stream.Close()
}
