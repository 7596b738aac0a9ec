package replay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// archiveDirectory is an engine.Source over a trusted archive on disk.
type archiveDirectory string

func openReferenceArchive(t *testing.T, name string) archiveDirectory {
	return archiveDirectory(filepath.Join(testutil.GetReferenceDirectory(t), "archives", name))
}

func (d archiveDirectory) readCompressed(path string) io.Reader {
	content := archive.NewDecompressor(bytes.NewReader(must(os.ReadFile(filepath.Join(string(d), path)))))
	defer content.Close()
	return bytes.NewReader(must(io.ReadAll(content)))
}

// readInput returns the headers and transactions of a checkpoint.
func (d archiveDirectory) readInput(checkpoint chain.Sequence) []chain.Ledger {
	ledgers := must(archive.ReadHeaders(d.readCompressed(archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)), checkpoint, nil))
	return must(ledgers, archive.ReadTransactions(d.readCompressed(archive.GetCheckpointPath(archive.CategoryTransactions, checkpoint)), ledgers))
}

func (d archiveDirectory) GetState(_ context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), archive.GetCheckpointPath(archive.CategoryHistory, checkpoint.Sequence)))
}

func (d archiveDirectory) GetResults(_ context.Context, ledgers []chain.Ledger) error {
	return archive.ReadResults(d.readCompressed(archive.GetCheckpointPath(archive.CategoryResults, ledgers[0].Sequence)), ledgers)
}

func (d archiveDirectory) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return consume(d.readCompressed(archive.GetBucketPath(hash)))
}

func TestPublicNetworkGenesis(t *testing.T) {
	source := openReferenceArchive(t, "pubnet-genesis")
	for _, checkpoints := range [][]chain.Sequence{{63, 127}, {127}} {
		var start *chain.Ledger
		if checkpoints[0] == 127 {
			start = &source.readInput(63)[62]
		}
		session := must(NewEngine(Options{Passphrase: network.PublicNetworkPassphrase}, source).Open(t.Context(), start))
		defer session.Close()
		var last chain.Ledger
		for _, checkpoint := range checkpoints {
			expected := source.readInput(checkpoint)
			batch := must(session.Advance(t.Context(), expected, 127))
			defer batch.Snapshot.Release()
			for index, ledger := range must(expected, source.GetResults(t.Context(), expected)) {
				last = batch.Ledgers[index]
				checkBytes(t, "header", ledger.Header, last.Header)
				checkBytes(t, "results", ledger.Results, last.Results)
				checkEqual(t, "ledger in meta", uint32(ledger.Sequence), decode[xdr.LedgerCloseMeta](last.Meta).LedgerSequence())
			}
			published := must(archive.ParseState(must(source.GetState(t.Context(), &last))))
			checkEqual(t, "levels", published.Levels, must(archive.ParseState(batch.Snapshot.State)).Levels)
		}
		checkEqual(t, "hash of ledger 127", "ed7aa13356eeb067ca6098bfbff9472ff203a7f87fe9330b4c3c58c0abbcf100", last.Hash.String())
	}
}

// A forged output would be stored and served until the ledger that commits it, and then blamed on replay.
func TestPendingMergeOutputsOfAMirrorAreNotUsed(t *testing.T) {
	source := openReferenceArchive(t, "pubnet-genesis")
	pool := must(mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: string(source)}}}))
	defer pool.Close()
	_, err := NewEngine(Options{Passphrase: network.PublicNetworkPassphrase}, pool).Open(t.Context(), &source.readInput(63)[62])
	if !errors.Is(err, bucketlist.ErrMergeNotRestartable) {
		t.Fatalf("expected ErrMergeNotRestartable, actual %v", err)
	}
}

func TestRealUnsupportedProtocols(t *testing.T) {
	source := openReferenceArchive(t, "testnet-protocol-22")
	input := source.readInput(63)
	batch, err := replayFromGenesis(t, network.TestNetworkPassphrase, input)
	actual, _ := errors.AsType[*engine.UnsupportedError](err)
	checkEqual(t, "error of Advance", &engine.UnsupportedError{Ledger: 10, Feature: "protocol 22"}, actual)
	checkEqual(t, "closed ledgers", 9, len(batch.Ledgers))

	_, err = NewEngine(Options{Passphrase: network.TestNetworkPassphrase}, source).Open(t.Context(), &input[62])
	actual, _ = errors.AsType[*engine.UnsupportedError](err)
	checkEqual(t, "error of Open", &engine.UnsupportedError{Ledger: 64, Feature: "protocol 22"}, actual)
}

// TestTestnetTransactions applies real protocol 22 ledgers, whose classic
// operations follow the rules of protocol 19, and compares results and entries.
// Their headers cannot be reproduced, because they also cover Soroban state.
func TestTestnetTransactions(t *testing.T) {
	source := openReferenceArchive(t, "testnet-protocol-22")
	restore := func(checkpoint chain.Sequence) *bucketlist.List {
		ledgers := source.readInput(checkpoint)
		list := must(restoreList(t.Context(), nil, source, &ledgers[len(ledgers)-1]))
		t.Cleanup(list.Close)
		return list
	}
	for _, span := range []chain.Range{{First: 64, Last: 127}, {First: 128, Last: 191}, {First: 256, Last: 264}, {First: 448, Last: 490}, {First: 640, Last: 650}} {
		ledgerState, changedKeys := state.New(restore(span.First-1), 1<<30), map[string]bool{}
		for _, ledger := range source.readInput(span.Last.Checkpoint())[:span.Count()] {
			h := must(parseHeader(ledger.Header))
			var transactions []*Transaction
			for _, envelope := range must(archive.AppendEnvelopes(nil, ledger.Transactions)) {
				transactions = append(transactions, must(ParseTransaction(network.ID(network.TestNetworkPassphrase), envelope)))
			}
			new(apply.Sorter).SortForApply(transactions, h.value.getSetHash())
			output := must(apply.NewApplier(false).Apply(ledgerState, signature.Exact{}, apply.Ledger{
				Sequence: uint32(h.sequence), CloseTime: h.value.getCloseTime(), Version: 19, BaseFee: h.baseFee, BaseReserve: h.baseReserve,
			}, int64(h.baseFee), transactions))
			checkEqual(t, "result set hash", h.resultSetHash, archive.ComputeResultSetHash(output.Results))
			must(0, ledgerState.FinishLedger(func(changes []bucketlist.Change) error {
				for _, change := range changes {
					if change.Kind != bucketlist.Dead {
						change.Data = must(bucketlist.AppendKey(nil, change.Data))
					}
					changedKeys[string(change.Data)] = true
				}
				return nil
			}))
		}
		if span.Last.IsCheckpoint() {
			published := restore(span.Last)
			for key := range changedKeys {
				expected, _, err := published.Get(nil, []byte(key))
				checkBytes(t, "entry", must(expected, err), must(ledgerState.GetEntry([]byte(key))))
			}
		}
	}
}
