package generator_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/processors/token_transfer"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// visitLedgers closes a chain and calls visit with each ledger after genesis and its decoded meta.
func visitLedgers(t *testing.T, parameters scenario.Chain, visit func(*generator.ClosedLedger, *xdr.LedgerCloseMeta)) {
	t.Helper()
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	for range parameters.Ledgers {
		ledger, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		var decoded xdr.LedgerCloseMeta
		require.NoError(t, xdr.SafeUnmarshal(ledger.Meta, &decoded))
		if expected, actual := parameters.GetProtocolAfter(ledger.Sequence), decoded.ProtocolVersion(); expected != actual {
			t.Fatalf("protocol of ledger %d: expected %d, actual %d", ledger.Sequence, expected, actual)
		}
		if ledger.Sequence > 1 {
			visit(&ledger, &decoded)
		}
		ledger.Snapshot.Release()
	}
}

// checkWithProverAndSDK requires that the prover gives each ledger its hash and each checkpoint its state file,
// and that the SDK derives events from each ledger that explain its balance changes.
func checkWithProverAndSDK(t *testing.T, parameters scenario.Chain) {
	t.Helper()
	passphrase := generator.GetPassphrase(parameters)
	root, err := replay.ComputeGenesisEntry(passphrase)
	require.NoError(t, err)
	prover, err := meta.NewProver(archive.ComputeNetworkID(passphrase), 0, [][]byte{root})
	require.NoError(t, err)
	defer prover.Close()
	visitLedgers(t, parameters, func(ledger *generator.ClosedLedger, decoded *xdr.LedgerCloseMeta) {
		proven := ledger.Ledger
		require.NoError(t, prover.Prove(&proven))
		if !bytes.Equal(proven.Transactions, ledger.Transactions) || !bytes.Equal(proven.Results, ledger.Results) {
			t.Fatalf("the meta of ledger %d has other records than its archive", ledger.Sequence)
		}
		snapshot, err := prover.GetSnapshot(passphrase)
		require.NoError(t, err)
		defer snapshot.Release()
		if snapshot != nil && !bytes.Equal(snapshot.State, ledger.Snapshot.State) {
			t.Fatalf("state file of ledger %d: expected %s, actual %s", ledger.Sequence, snapshot.State, ledger.Snapshot.State)
		}
		if err := token_transfer.VerifyEvents(*decoded, passphrase, false); err != nil {
			t.Fatalf("VerifyEvents of ledger %d: %v", ledger.Sequence, err)
		}
	})
}

func TestProverAndSDKAcceptEveryContractLedger(t *testing.T) {
	chains := map[string]scenario.Chain{"every protocol": generatortest.NewContractParameters(700, 10)}
	for name, upgrades := range map[string][]scenario.Upgrade{
		"from genesis to 30": {{0, 30}}, "from 9 to 23": {{0, 9}, {0.2, 23}}, "from 20 to 24": {{0, 20}, {0.5, 24}},
	} {
		parameters := generatortest.NewContractParameters(200, 8)
		parameters.Upgrades = upgrades
		parameters.ContractFraction = 1
		parameters.Accounts = 400
		chains[name] = parameters
	}
	payments := generatortest.NewContractParameters(130, 2)
	payments.Mix = scenario.MixPayments
	payments.ContractFraction = 0
	chains["without calls"] = payments
	for name, parameters := range chains {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkWithProverAndSDK(t, parameters)
		})
	}
}

// contractStatistics describes the ledgers of a chain that have a generalized set.
type contractStatistics struct {
	features map[string]int
	// sums holds the totals of the classic transactions, and those of the Soroban transactions.
	sums      [2]struct{ count, envelopeBytes, signatures, metaBytes float64 }
	lakeBytes float64
}

func encodeValue(t *testing.T, value interface{ MarshalBinary() ([]byte, error) }) []byte {
	encoded, err := value.MarshalBinary()
	require.NoError(t, err)
	return encoded
}

func (s *contractStatistics) addLedger(t *testing.T, ledger *generator.ClosedLedger, decoded *xdr.LedgerCloseMeta) {
	if decoded.V == 0 {
		return
	}
	s.lakeBytes += float64(len(sep54.EncodeBatch(ledger.Sequence, [][]byte{ledger.Meta})))
	classicCount := ledger.TransactionCount - ledger.ContractTransactionCount
	for index, envelope := range decoded.TransactionEnvelopes() {
		sums := &s.sums[min(max(index+1-classicCount, 0), 1)]
		sums.count++
		sums.envelopeBytes += float64(len(encodeValue(t, envelope)))
		sums.signatures += float64(len(envelope.Signatures()))
		if envelope.IsFeeBump() {
			sums.signatures += float64(len(envelope.FeeBumpSignatures()))
		}
		if decoded.V2 != nil {
			sums.metaBytes += float64(len(encodeValue(t, decoded.V2.TxProcessing[index])))
		}
		if index >= classicCount {
			s.addCall(decoded, index, &envelope.Operations()[0].Body)
		}
	}
	evicted, err := decoded.EvictedLedgerKeys()
	require.NoError(t, err)
	for _, key := range evicted {
		s.features[fmt.Sprintf("V%d evicts %s", decoded.V, describeKey(key))]++
	}
	if decoded.V2 != nil {
		stages := decoded.V2.TxSet.V1TxSet.Phases[1].ParallelTxsComponent.ExecutionStages
		s.features[fmt.Sprint(len(stages), " stages")]++
		for _, stage := range stages {
			s.features[fmt.Sprint(len(stage), " clusters")]++
		}
	}
}

func describeKey(key xdr.LedgerKey) string {
	if data := key.ContractData; data != nil && data.Key.Type == xdr.ScValTypeScvLedgerKeyNonce {
		return "nonce"
	} else if data != nil {
		return data.Durability.String()
	}
	return key.Type.String()
}

// addCall counts the transaction with the given index in apply order, and the operation with that index in the set.
func (s *contractStatistics) addCall(decoded *xdr.LedgerCloseMeta, index int, operation *xdr.OperationBody) {
	if call := operation.InvokeHostFunctionOp; call != nil {
		s.features[call.HostFunction.Type.String()]++
	}
	pair, applied := decoded.TransactionResultPair(index), decoded.TxApplyProcessing(index)
	results, _ := pair.OperationResults()
	if result := results[0].Tr.InvokeHostFunctionResult; result != nil {
		s.features[result.Code.String()]++
	}
	if !pair.Successful() {
		return
	}
	var changes xdr.LedgerEntryChanges
	var events []xdr.ContractEvent
	if applied.V3 != nil {
		changes, events = applied.V3.Operations[0].Changes, applied.V3.SorobanMeta.Events
	} else {
		changes, events = applied.V4.Operations[0].Changes, applied.V4.Operations[0].Events
	}
	for _, change := range changes {
		key, _ := change.LedgerKey()
		s.features[fmt.Sprintf("V%d %s: %s %s", decoded.V, results[0].Tr.Type, change.Type, describeKey(key))]++
	}
	for _, event := range events {
		s.features[fmt.Sprintf("V%d %s with %d topics", decoded.V, *event.Body.V0.Topics[0].Sym, len(event.Body.V0.Topics))]++
	}
}

func collectContractStatistics(t *testing.T, parameters scenario.Chain) *contractStatistics {
	statistics := &contractStatistics{features: map[string]int{}}
	visitLedgers(t, parameters, func(ledger *generator.ClosedLedger, decoded *xdr.LedgerCloseMeta) {
		statistics.addLedger(t, ledger, decoded)
	})
	return statistics
}

func TestContractChainHasEveryFeature(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(700, 25)
	statistics := collectContractStatistics(t, parameters)
	const invoke, change = "OperationTypeInvokeHostFunction: ", "LedgerEntryChangeTypeLedgerEntry"
	const temporary, persistent = "ContractDataDurabilityTemporary", "ContractDataDurabilityPersistent"
	for _, feature := range []string{
		"HostFunctionTypeHostFunctionTypeUploadContractWasm", "HostFunctionTypeHostFunctionTypeCreateContract",
		"InvokeHostFunctionResultCodeInvokeHostFunctionTrapped", "InvokeHostFunctionResultCodeInvokeHostFunctionEntryArchived",
		// The events of asset contracts have one topic more than those of the SEP-41 token.
		"V1 transfer with 4 topics", "V1 mint with 4 topics", "V1 clawback with 4 topics", "V1 transfer with 3 topics", "V1 mint with 3 topics",
		"V2 transfer with 4 topics", "V2 mint with 3 topics", "V2 clawback with 3 topics", "V2 transfer with 3 topics", "V2 mint with 2 topics",
		"V2 burn with 3 topics",
		"V1 " + invoke + change + "Created LedgerEntryTypeContractCode", "V2 " + invoke + change + "Created nonce",
		"V2 " + invoke + change + "Updated LedgerEntryTypeAccount", "V2 " + invoke + change + "Updated LedgerEntryTypeTrustline",
		"V2 " + invoke + change + "Updated LedgerEntryTypeTtl", "V2 " + invoke + change + "Removed " + temporary,
		"V2 " + invoke + change + "Restored " + persistent,
		"V1 OperationTypeRestoreFootprint: " + change + "Updated LedgerEntryTypeTtl",
		"V2 OperationTypeRestoreFootprint: " + change + "Restored " + persistent,
		"V2 OperationTypeExtendFootprintTtl: " + change + "Updated LedgerEntryTypeTtl",
		"V1 evicts " + temporary, "V2 evicts " + temporary, "V2 evicts " + persistent, "V2 evicts nonce",
		"2 stages", "1 clusters", "4 clusters",
	} {
		if statistics.features[feature] == 0 {
			t.Errorf("the chain lacks %q; it has %q", feature, slices.Sorted(maps.Keys(statistics.features)))
		}
	}
	classic, soroban := statistics.sums[0].count, statistics.sums[1].count
	if actual := soroban / (classic + soroban); math.Abs(actual-parameters.ContractFraction) > 0.02 {
		t.Errorf("share of Soroban transactions: expected %v, actual %.3f", parameters.ContractFraction, actual)
	}
}

// The expected values are the means of 11,072 transactions in 41 ledgers of the public network at protocols 20 to 30.
func TestContractChainHasTheSizesOfThePublicNetwork(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(100, 270)
	parameters.Upgrades = []scenario.Upgrade{{0, 19}, {0.4, 25}}
	statistics := collectContractStatistics(t, parameters)
	classic, soroban := statistics.sums[0], statistics.sums[1]
	for name, values := range map[string][2]float64{
		"classic envelope bytes": {581, classic.envelopeBytes / classic.count},
		"classic signatures":     {2.07, classic.signatures / classic.count},
		"classic meta bytes":     {2577, classic.metaBytes / classic.count},
		"Soroban envelope bytes": {1169, soroban.envelopeBytes / soroban.count},
		"Soroban signatures":     {2.01, soroban.signatures / soroban.count},
		"Soroban meta bytes":     {3987, soroban.metaBytes / soroban.count},
		"compressed lake bytes":  {582, statistics.lakeBytes / (classic.count + soroban.count)},
	} {
		t.Logf("%s: expected %v, actual %.2f", name, values[0], values[1])
		if math.Abs(values[1]/values[0]-1) > 0.25 {
			t.Errorf("%s of a transaction: expected within 25%% of %v, actual %.2f", name, values[0], values[1])
		}
	}
}

func TestContractLakeHoldsTheMetaFromTheUpgradeOn(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(200, 4)
	parameters.Upgrades = []scenario.Upgrade{{0, 19}, {0.4, 20}, {0.7, 23}}
	generated := generatortest.GenerateFrom(t, parameters)
	config := generator.GetContractLakeConfig(generated.Manifest.Passphrase)
	var lakeBytes int64
	visitLedgers(t, parameters, func(ledger *generator.ClosedLedger, _ *xdr.LedgerCloseMeta) {
		object, err := os.ReadFile(filepath.Join(generated.LakeDirectory, config.GetPath(ledger.Sequence)))
		if ledger.Sequence < chain.CheckpointLedgers {
			if err == nil {
				t.Errorf("the lake has ledger %d, which precedes the checkpoint of the upgrade", ledger.Sequence)
			}
			return
		}
		require.NoError(t, err)
		records, err := sep54.DecodeBatch(bytes.NewReader(object), config.GetBatchRange(ledger.Sequence))
		require.NoError(t, err)
		if lakeBytes += int64(len(object)); !bytes.Equal(records[0], ledger.Meta) {
			t.Errorf("the object of ledger %d differs from its meta", ledger.Sequence)
		}
	})
	if actual := generated.Manifest.LakeBytes; actual != lakeBytes {
		t.Errorf("lake_bytes: expected %d, actual %d", lakeBytes, actual)
	}
	verifyWithArchivist(t, generated.ArchiveDirectory)
}
