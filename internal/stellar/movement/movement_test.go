package movement_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/ingest"
	"github.com/stellar/go-stellar-sdk/processors/token_transfer"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

func parseLedger(t testing.TB, ledger *chain.Ledger, networkID chain.Hash) (parsed []*movement.Transaction) {
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	for index := range transactions {
		transaction, err := movement.Parse(&transactions[index], networkID)
		require.NoError(t, err)
		parsed = append(parsed, transaction)
	}
	return parsed
}

func decodeMeta(t testing.TB, encoded []byte) (meta xdr.LedgerCloseMeta) {
	require.NoError(t, meta.UnmarshalBinary(encoded))
	return meta
}

func describeExpected(event *token_transfer.TokenTransferEvent) string {
	asset := event.GetAsset().ToXdrAsset().StringCanonical()
	from := event.GetTransfer().GetFrom() + event.GetBurn().GetFrom() + event.GetClawback().GetFrom() + event.GetFee().GetFrom()
	return strings.Join([]string{event.GetEventType(), asset, from, event.GetTransfer().GetTo() + event.GetMint().GetTo(), event.GetAmount()}, " ")
}

func describeActual(current *movement.Movement) string {
	from, to, amountText := current.From.Unmux().String(), current.To.Unmux().String(), fmt.Sprint(current.Amount)
	switch {
	case current.Type == movement.TypeFeeRefund:
		from, to, amountText = to, "", "-"+amountText
	case current.Event == movement.EventMint:
		from = ""
	case current.Event != movement.EventTransfer:
		to = ""
	}
	if current.LargeAmount != nil {
		amountText = amount.String128Raw(*current.LargeAmount)
	}
	return strings.Join([]string{current.Event, current.Asset.FormatCanonical(), from, to, amountText}, " ")
}

func TestMovementsEqualThoseOfTheTokenTransferProcessor(t *testing.T) {
	recordingtest.RunOnEveryFile(t, compareWithProcessor)
}

// The generated chain has the operations that no recorded ledger has.
func TestMovementsOfThePublicMix(t *testing.T) {
	parameters := generatortest.NewPublicParameters(2000, 15)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	file := &recordingtest.File{Passphrase: generator.GetPassphrase(parameters), Chains: make([]recording.Chain, 1)}
	file.NetworkID = archive.ComputeNetworkID(file.Passphrase)
	types := map[movement.Type]bool{}
	for range parameters.Ledgers {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		closed.Snapshot.Release()
		file.Chains[0].Ledgers, file.Chains[0].RecordedMeta = append(file.Chains[0].Ledgers, closed.Ledger), append(file.Chains[0].RecordedMeta, closed.Meta)
		for _, transaction := range parseLedger(t, &closed.Ledger, file.NetworkID) {
			for _, current := range transaction.Movements {
				types[current.Type] = true
			}
		}
	}
	if compareWithProcessor(t, file); !types[movement.TypeClawbackClaimableBalance] || !types[movement.TypeInflation] {
		t.Fatalf("expected the clawback of a claimable balance and inflation, actual %v", types)
	}
}

func compareWithProcessor(t *testing.T, file *recordingtest.File) {
	processor := token_transfer.NewEventsProcessor(file.Passphrase)
	for _, recorded := range file.Chains {
		for ledgerIndex, ledger := range recorded.Ledgers {
			meta := decodeMeta(t, recorded.RecordedMeta[ledgerIndex])
			if meta.ProtocolVersion() < 8 { // the processor adds the events that ListEvents adds
				continue
			} else if meta.ProtocolVersion() < 10 { // it refuses the oldest form of meta
				meta = decodeMeta(t, ledger.Meta)
			}
			source, err := ingest.NewLedgerTransactionReaderFromLedgerCloseMeta(file.Passphrase, meta)
			require.NoError(t, err)
			for _, transaction := range parseLedger(t, &ledger, file.NetworkID) {
				decoded, err := source.Read()
				require.NoError(t, err)
				events, err := processor.EventsFromTransaction(decoded)
				require.NoError(t, err)
				var expected, actual []string
				for _, event := range slices.Concat(events.FeeEvents[:1], events.OperationEvents, events.FeeEvents[1:]) {
					if event.GetAsset() != nil && (event.GetFee() == nil || event.GetAmount() != "0") {
						expected = append(expected, describeExpected(event))
					}
				}
				for _, current := range transaction.Movements {
					if current.Event != "" {
						actual = append(actual, describeActual(&current))
					}
				}
				slices.Sort(expected) // the processor lists the sides of a trade in the opposite order to stellar-core
				if slices.Sort(actual); !slices.Equal(actual, expected) {
					t.Fatalf("ledger %d, transaction %s:\nexpected %q\nactual   %q", ledger.Sequence, transaction.Stored.Hash, expected, actual)
				}
			}
		}
	}
}

func TestEventsEqualThoseOfStellarCore(t *testing.T) {
	testutil.GetReferenceDirectory(t) // skips the whole test, not only its subtest
	var comparedCount atomic.Int64
	t.Run("files", func(t *testing.T) {
		recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
			for _, recorded := range file.Chains {
				for ledgerIndex, ledger := range recorded.Ledgers {
					meta := decodeMeta(t, recorded.RecordedMeta[ledgerIndex])
					for index, transaction := range parseLedger(t, &ledger, file.NetworkID) {
						expected := meta.TxApplyProcessing(index).V4
						if expected == nil || len(expected.Events) == 0 { // the producer had classic events disabled
							continue
						}
						actual, err := transaction.ListEvents(meta.ProtocolVersion())
						require.NoError(t, err)
						requireSameXDR(t, transaction, expected.Events, actual.Transaction)
						for operationIndex, operation := range expected.Operations {
							requireSameXDR(t, transaction, operation.Events, actual.Operations[operationIndex])
							comparedCount.Add(int64(len(operation.Events)))
						}
					}
				}
			}
		})
	})
	if t.Logf("compared %d operation events", comparedCount.Load()); comparedCount.Load() == 0 {
		t.Fatal("no recorded ledger has classic events")
	}
}

func requireSameXDR[Event any](t *testing.T, transaction *movement.Transaction, expected, actual []Event) {
	t.Helper()
	if !slices.EqualFunc(expected, actual, func(a, b Event) bool { return bytes.Equal(segmenttest.Encode(t, a), segmenttest.Encode(t, b)) }) {
		t.Fatalf("transaction %s:\nexpected events %v\nactual   events %v", transaction.Stored.Hash, expected, actual)
	}
}

func TestFormatAmount(t *testing.T) {
	for _, stroops := range []int64{0, 1, -1, 9_999_999, 10_000_000, -123_456_789_012, math.MaxInt64, math.MinInt64} {
		if expected, actual := amount.StringFromInt64(stroops), movement.FormatAmount(stroops); actual != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
	}
}

// BenchmarkMovements derives the movements of real ledgers from their stored bytes.
func BenchmarkMovements(b *testing.B) {
	file := recordingtest.Read(b, "ledger-close-meta/pubnet-protocol-19.xdr.zst")
	processor := token_transfer.NewEventsProcessor(file.Passphrase)
	for name, derive := range map[string]func(*chain.Ledger){
		"movement": func(ledger *chain.Ledger) { parseLedger(b, ledger, file.NetworkID) },
		"token_transfer": func(ledger *chain.Ledger) {
			_, err := processor.EventsFromLedger(decodeMeta(b, ledger.Meta))
			require.NoError(b, err)
		},
	} {
		b.Run(name, func(b *testing.B) {
			ledgers := file.Chains[1].Ledgers
			transactionCount := 0
			for b.Loop() {
				for index := range ledgers {
					derive(&ledgers[index])
					transactionCount += archive.CountResults(ledgers[index].Results)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(transactionCount), "µs/transaction")
		})
	}
}
