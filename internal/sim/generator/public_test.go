package generator_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
)

// countFeatures closes a chain and counts what its meta contains. Every transaction must reach its
// operations, and each operation must exist in its protocol.
func countFeatures(t *testing.T, parameters scenario.Chain) map[string]int {
	t.Helper()
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	counts := map[string]int{}
	for range parameters.Ledgers {
		ledger, err := stream.CloseLedger(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		ledger.Snapshot.Release()
		var meta xdr.LedgerCloseMeta
		if err := xdr.SafeUnmarshal(ledger.Meta, &meta); err != nil {
			t.Fatal(err)
		}
		if expected, actual := parameters.GetProtocolAfter(ledger.Sequence), meta.ProtocolVersion(); expected != actual {
			t.Fatalf("protocol of ledger %d: expected %d, actual %d", ledger.Sequence, expected, actual)
		}
		counts["planned failures"] += ledger.PlannedFailureCount
		counts["signatures"] += ledger.SignatureCount
		for _, envelope := range meta.V0.TxSet.Txs {
			counts[envelope.Type.String()]++
			counts[envelope.Memo().Type.String()]++
			if payment := envelope.Operations()[0].Body.PaymentOp; payment != nil {
				counts["payment to "+payment.Destination.Type.String()]++
			}
		}
		for _, upgrade := range meta.V0.UpgradesProcessing {
			for _, change := range upgrade.Changes {
				if entryType, _ := change.EntryType(); entryType == xdr.LedgerEntryTypeOffer {
					counts["upgrade: offer "+change.Type.String()]++
				}
			}
		}
		for _, processing := range meta.V0.TxProcessing {
			if err := countResult(counts, &processing.Result); err != nil {
				t.Fatalf("seed %d, ledger %d at protocol %d: %v", parameters.Seed, ledger.Sequence, meta.ProtocolVersion(), err)
			}
		}
	}
	return counts
}

func countResult(counts map[string]int, pair *xdr.TransactionResultPair) error {
	results, hasResults := pair.OperationResults()
	if !hasResults {
		return fmt.Errorf("transaction has the result %s", pair.Result.Result.Code)
	}
	counts["transactions"]++
	if !pair.Successful() {
		counts["failures"]++
	}
	for _, result := range results {
		if result.Tr == nil {
			return fmt.Errorf("operation has the result %s", result.Code)
		}
		counts["operations"]++
		if code, _ := result.Tr.MapOperationResultTr(); !pair.Successful() {
			counts["failed: "+code]++
			continue
		}
		counts[result.Tr.Type.String()]++
		if inflation := result.Tr.InflationResult; inflation != nil {
			counts["inflation payouts"] += len(*inflation.Payouts)
		}
		if payment := result.Tr.PathPaymentStrictSendResult; payment != nil {
			for _, atom := range payment.Success.Offers {
				counts[atom.Type.String()]++
			}
		}
	}
	return nil
}

func TestPublicMixHasEveryOperationAtTheStatedRates(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(2000, 15)
	counts := countFeatures(t, parameters)
	var table strings.Builder
	for _, feature := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintln(&table, counts[feature], feature)
	}
	t.Log(table.String())
	features := []string{
		"EnvelopeTypeEnvelopeTypeTxV0", "EnvelopeTypeEnvelopeTypeTx", "EnvelopeTypeEnvelopeTypeTxFeeBump", "MemoTypeMemoId", "MemoTypeMemoText",
		"payment to CryptoKeyTypeKeyTypeMuxedEd25519", "inflation payouts", "ClaimAtomTypeClaimAtomTypeOrderBook", "ClaimAtomTypeClaimAtomTypeLiquidityPool",
		"upgrade: offer LedgerEntryChangeTypeLedgerEntryRemoved", "upgrade: offer LedgerEntryChangeTypeLedgerEntryUpdated",
	}
	for operation := range xdr.OperationTypeLiquidityPoolWithdraw + 1 {
		if operation != xdr.OperationTypeCreatePassiveSellOffer { // its result has the type ManageSellOffer
			features = append(features, operation.String())
		}
	}
	for _, feature := range features {
		if counts[feature] == 0 {
			t.Errorf("the chain has no %s", feature)
		}
	}
	for feature, expected := range map[string]float64{"transactions": 30_000, "failures": 0.35 * 30_000, "OperationTypeCreateAccount": float64(parameters.Accounts)} {
		if actual := float64(counts[feature]); math.Abs(actual-expected) > 0.05*expected {
			t.Errorf("count of %s: expected %v within 5%%, actual %v", feature, expected, actual)
		}
	}
}

func TestEachMixUsesOnlyWhatItsProtocolHas(t *testing.T) {
	t.Parallel()
	for protocol := range scenario.MaxClassicProtocol {
		for _, mix := range []string{scenario.MixPayments, scenario.MixPublic} {
			t.Run(fmt.Sprint(mix, protocol), func(t *testing.T) {
				t.Parallel()
				parameters := generatortest.NewPublicParameters(130, 8)
				parameters.Seed, parameters.Mix, parameters.Upgrades = int64(protocol), mix, []scenario.Upgrade{{0, float64(protocol)}, {0.6, float64(protocol + 1)}}
				if protocol == 0 {
					parameters.Upgrades = parameters.Upgrades[1:]
				}
				counts := countFeatures(t, parameters)
				if expected, actual := counts["planned failures"], counts["failures"]; mix == scenario.MixPayments && expected != actual {
					t.Errorf("failures: expected %d, actual %d", expected, actual)
				}
			})
		}
	}
}
