// Package replay is the engine that executes transactions. It closes ledgers as
// stellar-core does, for the protocol versions and operations that
// docs/engines.md lists, and refuses everything else with an
// *engine.UnsupportedError.
//
// Engine replays anchored ledgers and checks every header hash. Producer closes
// new ledgers with the same code.
package replay

import (
	"cmp"
	"context"
	"fmt"
	"runtime"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	defaultCacheBytes    = 64 << 20
	defaultKeyCacheBytes = 16 << 20
)

// Options configures an Engine or a Producer.
type Options struct {
	Passphrase string
	// Buckets holds the large buckets. If it is nil, all buckets stay in memory.
	Buckets *bucketlist.Directory
	// CacheBytes bounds the ledger entry cache of each session, at about 350
	// bytes an entry. The default is 64 MiB.
	CacheBytes int64
	// KeyCacheBytes bounds an Engine's cache of decompressed public keys, at about
	// 200 bytes a key. The default is 16 MiB.
	KeyCacheBytes int64
	// TrustSignatures makes a Producer accept every 64-byte signature whose
	// hint matches. It saves most of the cost of a ledger, and is correct only
	// if the caller made the signatures. An Engine ignores it. See journal/signatures.md.
	TrustSignatures bool
	// SkipMeta leaves Ledger.Meta nil, for a caller that needs only the archive.
	SkipMeta bool
	// LastLedger, if not 0, is the last that a Producer will close. It starts no merge that a later ledger commits.
	LastLedger chain.Sequence
}

func (o *Options) getCacheBytes() int64 { return cmp.Or(o.CacheBytes, defaultCacheBytes) }

// IsProtocolSupported reports whether ledgers whose header has the given ledgerVersion can be replayed.
func IsProtocolSupported(version uint32) bool { return apply.IsProtocolSupported(version) }

func checkProtocol(version uint32) error {
	if !IsProtocolSupported(version) {
		return &engine.UnsupportedError{Feature: fmt.Sprintf("protocol %d", version)}
	}
	return nil
}

// Engine implements engine.Engine. Its errors may also wrap a
// *bucketlist.DiskError or bucketlist.ErrMergeNotRestartable.
type Engine struct {
	options    Options
	source     engine.Source
	signatures *signature.Pool
}

// NewEngine returns an engine that loads snapshots from source.
func NewEngine(options Options, source engine.Source) *Engine {
	return &Engine{options: options, source: source, signatures: signature.NewPool(runtime.GOMAXPROCS(0), cmp.Or(options.KeyCacheBytes, defaultKeyCacheBytes))}
}

// Open implements engine.Engine.
func (e *Engine) Open(ctx context.Context, start *chain.Ledger) (engine.Session, error) {
	s := &session{networkID: archive.ComputeNetworkID(e.options.Passphrase), signatures: e.signatures, source: e.source}
	if start == nil {
		options := e.options
		options.Buckets = options.Buckets.WithObserver(ctx)
		s.closer = newCloser(options)
		return s, nil
	}
	var err error
	if s.closer, err = openCloser(ctx, e.options, e.source, start); err != nil {
		return nil, err
	}
	return s, nil
}
