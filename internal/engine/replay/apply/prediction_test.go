package apply_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// predictedKeys implements state.ReadSink. It holds keys and their prefixes.
type predictedKeys []string

func (p *predictedKeys) AddKey(key []byte)        { *p = append(*p, string(key)) }
func (p *predictedKeys) AddScan(keyPrefix []byte) { p.AddKey(keyPrefix) }

// listUnpredictedKeys returns the keys in the meta of tx that a shallow list would have had to wait for.
func listUnpredictedKeys(tx *envelope.Transaction, meta *ledgermeta.Transaction) (keys [][]byte) {
	var predicted predictedKeys
	reads := &state.ReadSet{Sink: &predicted}
	apply.PredictReads(reads, tx)
	isAvailable := func(change ledgermeta.Change) bool {
		entryType := xdr.LedgerEntryType(binary.BigEndian.Uint32(change.Key))
		return entryType == xdr.LedgerEntryTypeOffer || entryType == xdr.LedgerEntryTypeLiquidityPool ||
			slices.ContainsFunc(predicted, func(prefix string) bool { return strings.HasPrefix(string(change.Key), prefix) })
	}
	changes := slices.Concat(meta.Fee, meta.FeeBump, meta.Before, slices.Concat(meta.Operations...), meta.After)
	// The dependencies of a dependency are not fetched.
	for _, change := range slices.DeleteFunc(slices.Clone(changes), func(change ledgermeta.Change) bool { return !isAvailable(change) }) {
		if change.Type == xdr.LedgerEntryChangeTypeLedgerEntryState {
			reads.AddDependencies(change.Entry)
		}
	}
	for _, change := range changes {
		if !isAvailable(change) {
			keys = append(keys, change.Key)
		}
	}
	return keys
}

// Meta shows only the entries that a transaction changes. The reads of generated transactions are counted in cmd/ledgersync.
func TestPredictedReadsNameWhatRecordedTransactionsChange(t *testing.T) {
	var checkedCount atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d transactions", checkedCount.Load()); checkedCount.Load() < 5000 && !t.Skipped() {
			t.Errorf("expected at least 5000 transactions, actual %d", checkedCount.Load())
		}
	})
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for index := range recorded.Ledgers {
				checkedCount.Add(checkPredictedKeys(t, &file.NetworkID, &recorded.Ledgers[index]))
			}
		}
	})
}

// checkPredictedKeys returns the number of transactions that it has checked.
func checkPredictedKeys(t *testing.T, networkID *chain.Hash, ledger *chain.Ledger) (count int64) {
	var parsed ledgermeta.Ledger
	var decoded xdr.LedgerCloseMeta
	header, err := archive.ParseHeader(ledger.Header)
	if err := errors.Join(err, parsed.Parse(ledger.Meta), decoded.UnmarshalBinary(ledger.Meta)); err != nil {
		t.Fatal(err)
	}
	if !replay.IsProtocolSupported(header.Version) {
		return 0
	}
	for _, current := range decoded.TransactionEnvelopes() {
		var tx envelope.Transaction
		encoded, err := current.MarshalBinary()
		if err := errors.Join(err, tx.Parse(networkID, encoded)); err != nil {
			t.Fatal(err)
		}
		index := slices.IndexFunc(parsed.Transactions, func(meta ledgermeta.Transaction) bool { return chain.Hash(meta.Result) == tx.Hash })
		if index < 0 || tx.Operations[0].Type == xdr.OperationTypeInflation { // Inflation needs a whole snapshot.
			continue
		}
		if keys := listUnpredictedKeys(&tx, &parsed.Transactions[index]); len(keys) > 0 {
			t.Errorf("ledger %d: transaction %s changes the unpredicted keys %x", ledger.Sequence, tx.Hash, keys)
		}
		count++
	}
	return count
}
