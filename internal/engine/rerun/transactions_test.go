package rerun

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/testutil"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// singleTransaction is a recorded transaction without its ledger.
type singleTransaction struct {
	Network  string `json:"network"`
	Ledger   uint32 `json:"ledger_seq"`
	Envelope []byte `json:"envelope"`
	Result   []byte `json:"result"`
	Meta     []byte `json:"meta"`
}

func convertChanges(recorded xdr.LedgerEntryChanges) []ledgermeta.Change {
	changes := decodeChanges(recorded)
	slices.SortStableFunc(changes, func(a, b ledgermeta.Change) int { return bucketlist.CompareKeys(a.Key, b.Key) })
	return changes
}

// decode returns the transaction, and the close time that the meta shows or else one within its bounds.
func (s *singleTransaction) decode(t *testing.T) (decoded transaction, closeTime uint64) {
	var meta xdr.TransactionMeta
	decoded.parsed, decoded.meta = new(envelope.Transaction), new(ledgermeta.Transaction)
	passphrase := map[string]string{
		"public": network.PublicNetworkPassphrase, "test": network.TestNetworkPassphrase, "future": network.FutureNetworkPassphrase,
		"standalone": "Standalone Network ; February 2017",
	}[s.Network]
	for _, err := range []error{
		decoded.parsed.Parse(new(archive.ComputeNetworkID(passphrase)), s.Envelope), decoded.result.UnmarshalBinary(s.Result), meta.UnmarshalBinary(s.Meta),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	decoded.hash, decoded.pair = decoded.parsed.Hash, slices.Concat(decoded.parsed.Hash[:], s.Result)
	var before xdr.LedgerEntryChanges
	var operations []xdr.OperationMeta
	switch meta.V {
	case 0:
		operations = *meta.Operations
	case 1:
		before, operations = meta.V1.TxChanges, meta.V1.Operations
	case 2:
		before, operations = meta.V2.TxChangesBefore, meta.V2.Operations
	case 3:
		before, operations = meta.V3.TxChangesBefore, meta.V3.Operations
	default:
		before = meta.V4.TxChangesBefore
		for _, operation := range meta.V4.Operations {
			operations = append(operations, xdr.OperationMeta{Changes: operation.Changes})
		}
	}
	if decoded.parsed.IsFeeBump() {
		decoded.meta.FeeBump, before = convertChanges(before[:2]), before[2:]
	}
	decoded.meta.Before = convertChanges(before)
	for _, operation := range operations {
		decoded.meta.Operations = append(decoded.meta.Operations, convertChanges(operation.Changes))
	}
	closeTime = cmp.Or(decoded.parsed.Preconditions.MaxTime, 2_000_000_000)
	for _, change := range before {
		if change.Updated != nil && change.Updated.Data.Account != nil && uint32(change.Updated.Data.Account.SeqLedger()) == s.Ledger {
			closeTime = uint64(change.Updated.Data.Account.SeqTime())
		}
	}
	return decoded, closeTime
}

// executeAtProtocol executes a transaction whose fee step is not recorded.
func executeAtProtocol(recorded *transaction, parameters apply.Ledger) verdict {
	e := executor{
		ledger: &ledger{meta: new(ledgermeta.Ledger), parameters: parameters}, comparer: comparer{parameters.Version < versionWithCompleteMeta},
		known: newKnownEntries(), applier: apply.NewApplier(true),
	}
	e.counters.TotalCoins, e.counters.IDPool = 1e18, math.MaxUint64
	for _, changes := range recorded.listChanges() {
		e.known.learnFirstValues(changes)
		for _, change := range changes {
			if change.Type == xdr.LedgerEntryChangeTypeLedgerEntryCreated && getKeyType(change.Key) == xdr.LedgerEntryTypeOffer {
				e.counters.IDPool = min(e.counters.IDPool, uint64(xdr.LedgerKeyView(change.Key).MustOffer().MustOfferId().MustValue())-1)
			}
		}
	}
	verifier := new(switchedVerifier)
	e.applier.BeginLedger(verifier, parameters)
	charged := int64(recorded.result.FeeCharged)
	return must(e.executeTransaction(recorded, apply.Fee{BaseFee: charged / recorded.parsed.CountFeeOperations(), Charged: charged}, verifier))
}

func TestSingleTransactionsMatchAtSomeProtocol(t *testing.T) {
	paths := must(filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), "transactions", "*.zst")))
	decoder := must(zstd.NewReader(nil))
	defer decoder.Close()
	actual := map[SkipReason]int{}
	for line := range bytes.Lines(must(decoder.DecodeAll(must(os.ReadFile(paths[0])), nil))) {
		var single singleTransaction
		if err := json.Unmarshal(line, &single); err != nil {
			t.Fatal(err)
		}
		recorded, closeTime := single.decode(t)
		// One sample of ledger 5872881 has the result of another transaction, which pays another account.
		if op := recorded.parsed.Operations[0]; single.Ledger == 5872881 && !bytes.Contains(single.Result, op.Destination[:]) {
			actual["mispaired"]++
			continue
		}
		var best verdict
		versions := []uint32{19, 18, 13}
		if recorded.parsed.Type == xdr.EnvelopeTypeEnvelopeTypeTxV0 {
			versions = []uint32{2, 8, 9, 10, 11, 12}
		}
		for index, version := range versions {
			outcome := executeAtProtocol(&recorded, apply.Ledger{Sequence: single.Ledger, CloseTime: closeTime, Version: version, BaseFee: 100, BaseReserve: 5_000_000})
			if outcome.difference == "" {
				best = verdict{reason: "matched"}
				break
			}
			if index == 0 || best.reason == "" && outcome.reason != "" {
				best = outcome
			}
		}
		if actual[best.reason]++; best.reason != "matched" {
			t.Logf("%s ledger %d: %s: %s", single.Network, single.Ledger, best.reason, best.difference)
		}
	}
	if expected := map[SkipReason]int{"matched": 76, SkipInflationVotes: 1, "mispaired": 1}; !maps.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}
