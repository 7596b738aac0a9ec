package none_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/none"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// loadInputs returns a source for the archive in directory and the input of each checkpoint of ledgers.
func loadInputs(t *testing.T, directory string, ledgers chain.Range) (*mirror.Pool, [][]chain.Ledger) {
	t.Helper()
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: directory}}})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	var inputs [][]chain.Ledger
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		input, _, err := pool.GetHeaders(t.Context(), mirror.HeaderRequest{Checkpoint: checkpoint})
		require.NoError(t, err)
		require.NoError(t, pool.GetTransactions(t.Context(), input))
		inputs = append(inputs, input)
	}
	return pool, inputs
}

// checkBatch checks batch against its headers and previous, releases it, and returns its state.
func checkBatch(t *testing.T, batch chain.Batch, previous *archive.State) *archive.State {
	t.Helper()
	defer batch.Snapshot.Release()
	for _, ledger := range batch.Ledgers {
		header, err := archive.ParseHeader(ledger.Header)
		require.NoError(t, err)
		_, err = archive.VerifyResultsRecord(&header, ledger.Results)
		require.NoError(t, err)
	}
	state, err := archive.VerifyState(batch.Snapshot.State, &batch.Ledgers[len(batch.Ledgers)-1])
	require.NoError(t, err)
	if bytes.Contains(batch.Snapshot.State, []byte("output")) {
		t.Errorf("state of ledger %d has an unproven merge output", state.CurrentLedger)
	}
	var actual []chain.Hash
	for _, bucket := range batch.Snapshot.NewBuckets {
		hasher := sha256.New()
		_, err := bucket.WriteTo(hasher)
		require.NoError(t, err)
		actual = append(actual, chain.Hash(hasher.Sum(nil)))
	}
	if expected := state.ListNewBuckets(previous); !slices.Equal(expected, actual) {
		t.Errorf("new buckets of ledger %d: expected %v, actual %v", state.CurrentLedger, expected, actual)
	}
	return state
}

func TestReferenceArchives(t *testing.T) {
	for _, reference := range testutil.ListReferenceArchives(t) {
		t.Run(reference.Name, func(t *testing.T) {
			t.Parallel()
			pool, inputs := loadInputs(t, reference.Directory, reference.Range)
			var start *chain.Ledger
			var state *archive.State
			if reference.Range.First > 1 {
				start, inputs = &inputs[0][chain.CheckpointLedgers-1], inputs[1:]
				data, err := pool.GetState(t.Context(), start)
				require.NoError(t, err)
				state, err = archive.ParseState(data)
				require.NoError(t, err)
			}
			session, err := none.New(none.Options{Source: pool, SpoolDirectory: t.TempDir(), MemoryBytes: 300 << 10}).Open(t.Context(), start)
			require.NoError(t, err)
			defer session.Close()
			for _, input := range inputs {
				session.(engine.Prefetcher).Prefetch(t.Context(), input)
			}
			for _, input := range inputs {
				batch, err := session.Advance(t.Context(), input, reference.Range.Last)
				require.NoError(t, err)
				state = checkBatch(t, batch, state)
			}
		})
	}
}

func TestGeneratedChain(t *testing.T) {
	generated := generatortest.Generate(t, 255, 2)
	pool, inputs := loadInputs(t, generated.ArchiveDirectory, chain.Range{First: 1, Last: 255})
	readState := func(checkpoint chain.Sequence) []byte {
		data, err := os.ReadFile(filepath.Join(generated.ArchiveDirectory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)))
		require.NoError(t, err)
		return data
	}
	firstState, err := archive.ParseState(readState(63))
	require.NoError(t, err)
	openSession := func(t *testing.T, spoolDirectory string) engine.Session {
		options := none.Options{Source: pool, Passphrase: firstState.NetworkPassphrase, SpoolDirectory: spoolDirectory, MemoryBytes: 1}
		session, err := none.New(options).Open(t.Context(), nil)
		require.NoError(t, err)
		t.Cleanup(session.Close)
		for _, input := range inputs {
			session.(engine.Prefetcher).Prefetch(t.Context(), input)
		}
		return session
	}

	t.Run("input divided differently than announced", func(t *testing.T) {
		session := openSession(t, t.TempDir())
		var state *archive.State
		for _, input := range inputs {
			batch, err := session.Advance(t.Context(), input[:10], 255)
			require.NoError(t, err)
			if len(batch.Ledgers) != 10 || batch.Snapshot != nil {
				t.Fatalf("expected 10 ledgers and no snapshot, actual %d and %v", len(batch.Ledgers), batch.Snapshot)
			}
			batch, err = session.Advance(t.Context(), input[10:], 255)
			require.NoError(t, err)
			if state = checkBatch(t, batch, state); !bytes.Equal(batch.Snapshot.State, readState(state.CurrentLedger)) {
				t.Errorf("state file of ledger %d differs from the generated one", state.CurrentLedger)
			}
		}
	})
	t.Run("gap", func(t *testing.T) {
		if _, err := openSession(t, t.TempDir()).Advance(t.Context(), inputs[1], 255); err == nil {
			t.Error("expected an error for input that skips a checkpoint")
		}
	})
	t.Run("unusable spool directory", func(t *testing.T) {
		_, err := openSession(t, filepath.Join(generated.TrustedHashesPath, "spool")).Advance(t.Context(), inputs[0], 255)
		if !errors.Is(err, syscall.ENOTDIR) || pool.GetStats()[0].RejectedCount != 0 {
			t.Errorf("expected a local error and no rejected file, actual %v and %+v", err, pool.GetStats())
		}
	})
	t.Run("missing state file", func(t *testing.T) {
		path := archive.GetCheckpointPath(archive.CategoryHistory, 127)
		require.NoError(t, os.Remove(filepath.Join(generated.ArchiveDirectory, path)))
		session := openSession(t, t.TempDir())
		batch, err := session.Advance(t.Context(), inputs[0], 255)
		require.NoError(t, err)
		checkBatch(t, batch, nil)
		_, err = session.Advance(t.Context(), inputs[1], 255)
		if failure, ok := errors.AsType[*mirror.NoGoodCopyError](err); !ok || failure.Failure.Path != path {
			t.Errorf("expected no good copy of %s, actual %v", path, err)
		}
	})
}
