package meta_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// deepArchive is an engine.Source whose deep levels are ServedBuckets in this process.
type deepArchive struct {
	*mirror.Pool
	directory       *bucketlist.Directory
	maxOverlayBytes int
	t               *testing.T
	// running has a read lock for each query.
	running              sync.RWMutex
	missCount, scanCount atomic.Int32
	served               sync.Map // of *bucketlist.ServedBucket by hash
}

// loadServed requires a read lock of running.
func (a *deepArchive) loadServed(hash chain.Hash) (*bucketlist.ServedBucket, error) {
	cached, isCached := a.served.Load(hash)
	if !isCached {
		loaded, err := a.directory.LoadServed(a.t.Context(), hash, a.GetBucket)
		if err != nil {
			return nil, err
		}
		if cached, isCached = a.served.LoadOrStore(hash, loaded); isCached {
			loaded.Release()
		}
	}
	return cached.(*bucketlist.ServedBucket), nil
}

func (a *deepArchive) GetDeepOptions(context.Context, *archive.State) (*bucketlist.DeepOptions, error) {
	resolver := deeplevels.NewResolver(unanchoredFiles{a.Pool}, bucketlist.MinDeepLevel)
	return &bucketlist.DeepOptions{
		Source: deepList{a, resolver}, HotArchiveSource: deepList{a, resolver.ForHotArchive()},
		FirstLevel: bucketlist.MinDeepLevel, MaxCacheBytes: 16 << 20, MaxOverlayBytes: a.maxOverlayBytes,
	}, nil
}

type unanchoredFiles struct{ *mirror.Pool }

func (f unanchoredFiles) GetHeaders(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
	ledgers, _, err := f.Pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: checkpoint})
	return ledgers, err
}

// deepList implements bucketlist.DeepSource.
type deepList struct {
	archive  *deepArchive
	resolver *deeplevels.Resolver
}

func (l deepList) GetLevels(checkpoint chain.Sequence) (*deeplevels.Levels, error) {
	return l.resolver.GetLevels(l.archive.t.Context(), checkpoint)
}

func (l deepList) OpenParts(checkpoint chain.Sequence) (bucketlist.StateParts, error) {
	listed, err := l.resolver.ListParts(l.archive.t.Context(), checkpoint)
	parts := servedParts{archive: l.archive}
	for _, part := range listed {
		parts.hashes = append(parts.hashes, part.Hash)
	}
	return parts, err
}

func (l deepList) GetProtocolVersion(ledger chain.Sequence) (uint32, error) {
	return l.resolver.GetProtocolVersion(l.archive.t.Context(), ledger)
}

func (l deepList) OpenScanned(_ bucketlist.Position, hash chain.Hash) bucketlist.RemoteParts {
	l.archive.scanCount.Add(1)
	return servedParts{l.archive, []chain.Hash{hash}}
}

func (l deepList) OpenBucket(_ chain.Sequence, hash chain.Hash, _ bool) chain.RemoteBucket {
	return hashOnlyBucket{hash: hash}
}

type hashOnlyBucket struct {
	chain.RemoteBucket
	hash chain.Hash
}

func (b hashOnlyBucket) Hash() chain.Hash { return b.hash }
func (b hashOnlyBucket) Release()         {}

type servedParts struct {
	archive *deepArchive
	hashes  []chain.Hash
}

func (p servedParts) QueryTypes(query []byte) ([][]byte, error) { return p.Query(query, false) }

func (p servedParts) Query(query []byte, isMiss bool) (answers [][]byte, _ error) {
	if isMiss {
		p.archive.missCount.Add(1)
	}
	// A forecast may outlive its test, and must not write to the directory while that is removed.
	p.archive.running.RLock()
	defer p.archive.running.RUnlock()
	for _, hash := range p.hashes {
		if err := p.archive.t.Context().Err(); err != nil {
			return nil, err
		}
		served, err := p.archive.loadServed(hash)
		if err != nil {
			return nil, err
		}
		var answer bytes.Buffer
		if err := served.WriteAnswer(&answer, query, nil); err != nil {
			return nil, err
		}
		answers = append(answers, answer.Bytes())
	}
	return answers, nil
}

// shallowFixture is a chain that reaches protocol 20 at ledger 1,280 and protocol 23 at ledger 2,816.
type shallowFixture struct {
	passphrase string
	pool       *mirror.Pool
	lake       *datalake.Source
}

const shallowLastLedger = 5119

func (f *shallowFixture) readCheckpoint(t *testing.T, checkpoint chain.Sequence) []chain.Ledger {
	ledgers, err := unanchoredFiles{f.pool}.GetHeaders(t.Context(), checkpoint)
	require.NoError(t, err)
	require.NoError(t, f.pool.GetTransactions(t.Context(), ledgers))
	if header, _ := archive.ParseHeader(ledgers[len(ledgers)-1].Header); !replay.IsProtocolSupported(header.Version) {
		require.NoError(t, f.lake.GetMeta(t.Context(), ledgers))
	}
	return ledgers
}

// openSession returns a session without meta sources. With a negative maxOverlayBytes it holds every level.
func (f *shallowFixture) openSession(t *testing.T, start chain.Sequence, maxOverlayBytes int) (engine.Session, *deepArchive) {
	directory, err := bucketlist.OpenDirectory(t.TempDir(), bucketlist.DirectoryOptions{})
	require.NoError(t, err)
	deep := &deepArchive{Pool: f.pool, directory: directory, maxOverlayBytes: maxOverlayBytes, t: t}
	t.Cleanup(func() {
		deep.running.Lock()
		defer deep.running.Unlock()
		for _, served := range deep.served.Range {
			served.(*bucketlist.ServedBucket).Release()
		}
	})
	var source engine.Source = deep
	if maxOverlayBytes < 0 {
		source = f.pool
	}
	noSources := datalake.NewSource("")
	t.Cleanup(noSources.Close)
	executor := replay.NewEngine(replay.Options{Passphrase: f.passphrase}, source)
	ledgers := f.readCheckpoint(t, start)
	session, err := meta.New(meta.Options{Passphrase: f.passphrase, Source: source, Meta: noSources, Executor: executor}).
		Open(t.Context(), &ledgers[len(ledgers)-1])
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session, deep
}

// requireEqualBatches passes each input of shallow through modify.
func (f *shallowFixture) requireEqualBatches(t *testing.T, shallow engine.Session, start, last chain.Sequence, modify func(*chain.Ledger)) {
	whole, _ := f.openSession(t, start, -1)
	for checkpoint := start + chain.CheckpointLedgers; checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		input := f.readCheckpoint(t, checkpoint)
		expected, err := whole.Advance(t.Context(), input, last)
		require.NoError(t, err)
		for index := 0; index < len(input) && modify != nil; index++ {
			modify(&input[index])
		}
		actual, err := shallow.Advance(t.Context(), input, last)
		require.NoError(t, err)
		isEqual := func(a, b chain.Ledger) bool { return bytes.Equal(a.Meta, b.Meta) && a.Method == b.Method }
		if !slices.EqualFunc(actual.Ledgers, expected.Ledgers, isEqual) || !bytes.Equal(actual.Snapshot.State, expected.Snapshot.State) ||
			!slices.Equal(listHashes(actual.Snapshot), listHashes(expected.Snapshot)) {
			t.Fatalf("checkpoint %d differs from that of a whole snapshot", checkpoint)
		}
		actual.Snapshot.Release()
		expected.Snapshot.Release()
	}
}

func modifyMeta(t *testing.T, ledger *chain.Ledger, modify func(*xdr.LedgerCloseMeta)) {
	var decoded xdr.LedgerCloseMeta
	require.NoError(t, decoded.UnmarshalBinary(ledger.Meta))
	modify(&decoded)
	ledger.Meta = laketest.Encode(t, decoded)
}

func TestShallowSession(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(shallowLastLedger, 2)
	parameters.Upgrades = []scenario.Upgrade{{0, 19}, {0.25, 20}, {0.55, 23}, {0.8, 24}, {0.9, 30}}
	generated := generatortest.GenerateFrom(t, parameters)
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: generated.ArchiveDirectory}}})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	f := &shallowFixture{passphrase: generated.Manifest.Passphrase, pool: pool, lake: datalake.NewSource("")}
	t.Cleanup(f.lake.Close)
	require.NoError(t, f.lake.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{{URL: generated.LakeDirectory}}}))

	t.Run("crosses every upgrade and rebases", func(t *testing.T) {
		t.Parallel()
		shallow, _ := f.openSession(t, 1151, 0)
		f.requireEqualBatches(t, shallow, 1151, shallowLastLedger, nil)
	})
	t.Run("predicts every read but that of the settings", func(t *testing.T) {
		t.Parallel()
		shallow, deep := f.openSession(t, 4223, 1<<30)
		f.requireEqualBatches(t, shallow, 4223, shallowLastLedger, nil)
		if missCount, scanCount := deep.missCount.Load(), deep.scanCount.Load(); missCount > 1 || scanCount == 0 {
			t.Errorf("expected at most 1 miss and a scan of a deep bucket, actual %d and %d", missCount, scanCount)
		}
	})
	t.Run("needs no recorded state size", func(t *testing.T) {
		t.Parallel()
		shallow, _ := f.openSession(t, 2431, 1<<30)
		f.requireEqualBatches(t, shallow, 2431, 2687, func(ledger *chain.Ledger) {
			modifyMeta(t, ledger, func(decoded *xdr.LedgerCloseMeta) { decoded.V1.TotalByteSizeOfLiveSorobanState = 0 })
		})
	})
	for name, ledgers := range map[string]chain.Range{"23": {First: 2688, Last: 2943}, "24": {First: 3968, Last: 4223}} {
		t.Run("judges forgeries as a whole snapshot does across the upgrade to protocol "+name, func(t *testing.T) {
			t.Parallel()
			f.requireEqualVerdicts(t, ledgers)
		})
	}
	t.Run("leaves an early eviction to a whole snapshot", func(t *testing.T) {
		t.Parallel()
		shallow, _ := f.openSession(t, 4223, 1<<30)
		for checkpoint := chain.Sequence(4287); checkpoint <= shallowLastLedger; checkpoint += chain.CheckpointLedgers {
			input := f.readCheckpoint(t, checkpoint)
			var evictedKeys []xdr.LedgerKey
			for index := range input[1:] {
				modifyMeta(t, &input[index+1], func(decoded *xdr.LedgerCloseMeta) { evictedKeys = append(evictedKeys, decoded.V2.EvictedKeys...) })
			}
			modifyMeta(t, &input[0], func(decoded *xdr.LedgerCloseMeta) {
				decoded.V2.EvictedKeys = append(decoded.V2.EvictedKeys, evictedKeys...)
			})
			batch, err := shallow.Advance(t.Context(), input, shallowLastLedger)
			if batch.Snapshot.Release(); len(evictedKeys) == 0 {
				require.NoError(t, err)
				continue
			}
			if !errors.Is(err, bucketlist.ErrDeepUnavailable) || !strings.Contains(err.Error(), "the eviction scan does not reach it") {
				t.Errorf("expected ErrDeepUnavailable for an entry beyond the scan, actual %v", err)
			}
			return
		}
		t.Error("the chain evicts nothing")
	})
}
