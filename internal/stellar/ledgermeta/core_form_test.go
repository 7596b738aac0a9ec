package ledgermeta_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/processors/token_transfer"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
)

// requireCoreForm returns the core form of ledger, which must lose nothing and agree with the form of each transaction.
func requireCoreForm(t *testing.T, ledger *chain.Ledger, networkID chain.Hash) xdr.LedgerCloseMeta {
	t.Helper()
	core, err := ledgermeta.ConvertToCoreForm(ledger.Meta)
	require.NoError(t, err)
	for name, meta := range map[string][]byte{"core": core, "canonical": ledger.Meta} {
		if actual, err := ledgermeta.Canonicalize(meta); err != nil || !bytes.Equal(actual.Meta, ledger.Meta) {
			t.Fatalf("ledger %d: Canonicalize of the %s form does not give the canonical form: %v", ledger.Sequence, name, err)
		}
		if actual, err := new(ledgermeta.Converter).RevertToCanonicalForm(meta); err != nil || !bytes.Equal(actual, ledger.Meta) {
			t.Fatalf("ledger %d: RevertToCanonicalForm of the %s form does not give the canonical form: %v", ledger.Sequence, name, err)
		}
	}
	decoded := decodeMeta(t, core)
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	for index := range transactions {
		actual, err := transactions[index].GetCoreMeta()
		if err != nil || !bytes.Equal(actual, encodeValue(t, decoded.TxApplyProcessing(index))) {
			t.Fatalf("ledger %d: the meta of transaction %d differs from that in its ledger: %v", ledger.Sequence, index, err)
		}
	}
	return decoded
}

// describeSorobanMeta omits the parts of a TransactionMeta V3 that depend on the producer's settings.
func describeSorobanMeta(t *testing.T, meta *xdr.TransactionMetaV3) string {
	if meta.SorobanMeta == nil {
		return "absent"
	}
	hashed := xdr.SorobanTransactionMeta{Events: meta.SorobanMeta.Events, ReturnValue: meta.SorobanMeta.ReturnValue}
	return fmt.Sprintf("%x", encodeValue(t, hashed))
}

func TestCoreFormHasTheVersionsAndSorobanMetaOfStellarCore(t *testing.T) {
	t.Parallel()
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for ledgerIndex := range recorded.Ledgers {
				expected := decodeMeta(t, recorded.RecordedMeta[ledgerIndex])
				actual := requireCoreForm(t, &recorded.Ledgers[ledgerIndex], file.NetworkID)
				if actual.V != expected.V { // No setting of stellar-core changes it.
					t.Fatalf("ledger %d: expected LedgerCloseMeta V%d, actual V%d", actual.LedgerSequence(), expected.V, actual.V)
				}
				for index := range actual.CountTransactions() {
					original, meta := expected.TxApplyProcessing(index), actual.TxApplyProcessing(index)
					if meta.V != actual.V+2 {
						t.Fatalf("ledger %d: LedgerCloseMeta V%d has TransactionMeta V%d", actual.LedgerSequence(), actual.V, meta.V)
					}
					if original.V == 3 && meta.V == 3 && describeSorobanMeta(t, original.V3) != describeSorobanMeta(t, meta.V3) {
						t.Fatalf("ledger %d, transaction %d: sorobanMeta: expected %s, actual %s",
							actual.LedgerSequence(), index, describeSorobanMeta(t, original.V3), describeSorobanMeta(t, meta.V3))
					}
				}
			}
		}
	})
}

func TestTokenTransferProcessorReadsTheCoreFormAsTheProducers(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{
		"ledger-close-meta/*.zst", "pubnet-ledger-close-meta/*", "meta-chains/*.zst", "horizon-chains/*/*.zst", "horizon-scenarios/*",
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			for _, recorded := range laketest.ReadChains(t, pattern) {
				// The engine adds the STATE changes that the oldest producers omit, so its output is what a node stores.
				stored, err := recorded.ProveMeta(recorded.Passphrase, recorded.Genesis)
				if err != nil || len(stored.Checked) != len(recorded.Ledgers) {
					t.Fatalf("%s: %v, mismatches %v", recorded.Path, err, stored.Mismatches)
				}
				for index := range stored.Checked {
					core, err := ledgermeta.ConvertToCoreForm(stored.Checked[index].Meta)
					require.NoError(t, err)
					if err := compareTokenEvents(recorded.Passphrase, decodeMeta(t, recorded.RecordedMeta[index]), decodeMeta(t, core)); err != nil {
						t.Errorf("%s, ledger %d: %.500v", recorded.Path, stored.Checked[index].Sequence, err)
					}
				}
			}
		})
	}
}

func compareTokenEvents(passphrase string, recorded, core xdr.LedgerCloseMeta) error {
	if err := token_transfer.VerifyEvents(core, passphrase, false); err != nil {
		return err
	}
	if recorded.ProtocolVersion() < 10 && recorded.CountTransactions() > 0 && recorded.TxApplyProcessing(0).V < 2 {
		return nil // The SDK refuses the producer's form, which is older than LedgerCloseMeta.
	}
	processor := token_transfer.NewEventsProcessor(passphrase)
	expected, expectedError := processor.EventsFromLedger(recorded)
	actual, actualError := processor.EventsFromLedger(core)
	if err := errors.Join(expectedError, actualError); err != nil {
		return err
	}
	if !slices.EqualFunc(expected, actual, func(a, b *token_transfer.TokenTransferEvent) bool { return a.String() == b.String() }) {
		return fmt.Errorf("its %d events differ from the producer's %d", len(actual), len(expected))
	}
	return nil
}

// editLedger returns the last recorded ledger of file after edit, with the hashes that its header and set then have.
func editLedger(t testing.TB, file string, edit func(*xdr.LedgerCloseMetaV2)) *chain.Ledger {
	chains := recordingtest.Read(t, "ledger-close-meta/"+file+".xdr.zst").Chains
	ledgers := chains[len(chains)-1].Ledgers
	var meta xdr.LedgerCloseMeta
	require.NoError(t, meta.UnmarshalBinary(ledgers[len(ledgers)-1].Meta))
	edit(meta.V2)
	meta.V2.LedgerHeader.Hash = sha256.Sum256(segmenttest.Encode(t, meta.V2.LedgerHeader.Header))
	ledger, err := ledgermeta.Canonicalize(segmenttest.Encode(t, meta))
	require.NoError(t, err)
	return &ledger
}

func TestCoreFormOfAnUpgradeThatSkipsProtocolsIsThatOfItsTransactions(t *testing.T) {
	t.Parallel()
	for file, expected := range map[string]int32{"pubnet-protocol-22": 1, "pubnet-protocol-23": 2} {
		ledger := editLedger(t, file, func(meta *xdr.LedgerCloseMetaV2) {
			upgrade := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: new(xdr.Uint32(26))}
			meta.LedgerHeader.Header.LedgerVersion = 26
			meta.LedgerHeader.Header.ScpValue.Upgrades = []xdr.UpgradeType{encodeValue(t, upgrade)}
			meta.UpgradesProcessing = []xdr.UpgradeEntryMeta{{Upgrade: upgrade}}
		})
		if actual := requireCoreForm(t, ledger, archive.ComputeNetworkID(network.PublicNetworkPassphrase)); actual.V != expected {
			t.Errorf("%s: expected LedgerCloseMeta V%d, actual V%d", file, expected, actual.V)
		}
	}
}

func TestCoreFormKeepsARefundThatASourceHasMoved(t *testing.T) {
	t.Parallel()
	ledger := editLedger(t, "pubnet-protocol-22", func(meta *xdr.LedgerCloseMetaV2) {
		index := slices.IndexFunc(meta.TxProcessing, func(transaction xdr.TransactionResultMetaV1) bool {
			return len(transaction.TxApplyProcessing.V4.TxChangesAfter) > 0
		})
		transaction := &meta.TxProcessing[index]
		transaction.PostTxApplyFeeProcessing = transaction.TxApplyProcessing.V4.TxChangesAfter
		transaction.TxApplyProcessing.V4.TxChangesAfter = nil
	})
	if actual := requireCoreForm(t, ledger, archive.ComputeNetworkID(network.PublicNetworkPassphrase)); actual.TxApplyProcessing(0).V != 3 {
		t.Errorf("expected TransactionMeta V3, actual V%d", actual.TxApplyProcessing(0).V)
	}
}

func TestConversionsRefuseTruncatedMeta(t *testing.T) {
	t.Parallel()
	canonical := editLedger(t, "pubnet-protocol-22", func(*xdr.LedgerCloseMetaV2) {}).Meta
	core, err := ledgermeta.ConvertToCoreForm(canonical)
	require.NoError(t, err)
	for sizeBytes := 1; sizeBytes < len(core)-1000; sizeBytes += 1 + sizeBytes/4 {
		_, conversionError := ledgermeta.ConvertToCoreForm(canonical[:sizeBytes])
		_, reversionError := new(ledgermeta.Converter).RevertToCanonicalForm(core[:sizeBytes])
		if conversionError == nil || reversionError == nil {
			t.Fatalf("%d bytes: expected two errors, actual %v and %v", sizeBytes, conversionError, reversionError)
		}
	}
}

func BenchmarkConvertToCoreForm(b *testing.B) {
	for _, file := range []string{"pubnet-protocol-22", "pubnet-protocol-23"} {
		canonical := editLedger(b, file, func(*xdr.LedgerCloseMetaV2) {}).Meta
		b.Run(file, func(b *testing.B) {
			var converter ledgermeta.Converter
			b.SetBytes(int64(len(canonical)))
			for b.Loop() {
				if _, err := converter.ConvertToCoreForm(canonical); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
