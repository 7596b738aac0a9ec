package generator

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"pgregory.net/rapid"

	"ledgersync/internal/sim/scenario"
)

// consensusModel checks with the Stellar SDK alone that each set is valid
// against the state before its ledger, as consensus requires. It follows the
// state through the meta.
type consensusModel struct {
	passphrase string
	previous   xdr.LedgerHeader
	accounts   map[xdr.Uint256]xdr.AccountEntry
	merged     map[xdr.Uint256]bool
	// counts has the occurrences of each feature.
	counts map[string]int
}

// useSignatures marks the signatures that reach the highest threshold of an account.
func (m *consensusModel) useSignatures(id xdr.MuxedAccount, hash [32]byte, signatures []xdr.DecoratedSignature, used []bool) error {
	account, exists := m.accounts[*id.ToAccountId().Ed25519]
	if !exists {
		return fmt.Errorf("account %s does not exist before the ledger", id.Address())
	}
	weights := map[xdr.Uint256]int{*account.AccountId.Ed25519: int(account.MasterKeyWeight())}
	for _, signer := range account.Signers {
		weights[*signer.Key.Ed25519] = int(signer.Weight)
	}
	missingWeight := max(1, int(account.ThresholdHigh()))
	for index, signature := range signatures {
		for key, weight := range weights {
			if missingWeight > 0 && signature.Hint == xdr.SignatureHint(key[28:]) && ed25519.Verify(key[:], hash[:], signature.Signature) {
				used[index], missingWeight = true, missingWeight-weight
				delete(weights, key)
			}
		}
	}
	if missingWeight > 0 {
		return fmt.Errorf("account %s lacks a signature weight of %d", id.Address(), missingWeight)
	}
	return nil
}

func (m *consensusModel) checkSignatures(hash [32]byte, signatures []xdr.DecoratedSignature, accounts ...xdr.MuxedAccount) error {
	used := make([]bool, len(signatures))
	for _, account := range accounts {
		if err := m.useSignatures(account, hash, signatures, used); err != nil {
			return err
		}
	}
	if slices.Contains(used, false) {
		return fmt.Errorf("transaction %x has an unused signature", hash)
	}
	m.counts[fmt.Sprintf("%d signatures", len(signatures))]++
	return nil
}

func (m *consensusModel) checkSet(envelopes []xdr.TransactionEnvelope) error {
	sequenceNumbers, bids, operationCount := map[xdr.Uint256][]int64{}, map[xdr.Uint256]int64{}, 0
	for _, envelope := range envelopes {
		inner, feeSource, bid, count := envelope.V1, envelope.SourceAccount(), int64(envelope.Fee()), len(envelope.Operations())
		if envelope.IsFeeBump() {
			inner, feeSource, bid, count = envelope.FeeBump.Tx.InnerTx.V1, envelope.FeeBumpAccount(), envelope.FeeBumpFee(), count+1
			hash, err := network.HashFeeBumpTransaction(envelope.FeeBump.Tx, m.passphrase)
			if err == nil {
				err = m.checkSignatures(hash, envelope.FeeBump.Signatures, feeSource)
			}
			if err != nil {
				return err
			}
			m.counts["fee bump"]++
		}
		if count == 0 || bid < int64(count)*int64(m.previous.BaseFee) || bid*int64(len(inner.Tx.Operations)) < int64(inner.Tx.Fee)*int64(count) {
			return fmt.Errorf("a bid of %d is too low for %d operations", bid, count)
		}
		signers := []xdr.MuxedAccount{inner.Tx.SourceAccount}
		for _, operation := range inner.Tx.Operations {
			if operation.SourceAccount != nil {
				signers = append(signers, *operation.SourceAccount)
			}
		}
		hash, err := network.HashTransaction(inner.Tx, m.passphrase)
		if err == nil {
			err = m.checkSignatures(hash, inner.Signatures, signers...)
		}
		if err != nil {
			return err
		}
		m.counts[fmt.Sprintf("%d operations", len(inner.Tx.Operations))]++
		operationCount += count
		bids[*feeSource.Ed25519] += bid
		sequenceNumbers[*signers[0].Ed25519] = append(sequenceNumbers[*signers[0].Ed25519], envelope.SeqNum())
	}
	if operationCount > int(m.previous.MaxTxSetSize) {
		return fmt.Errorf("%d operations exceed maxTxSetSize %d", operationCount, m.previous.MaxTxSetSize)
	}
	for key, numbers := range sequenceNumbers {
		for index, number := range slices.Sorted(slices.Values(numbers)) {
			if expected := int64(m.accounts[key].SeqNum) + int64(index) + 1; number != expected {
				return fmt.Errorf("sequence number of %x: expected %d, actual %d", key, expected, number)
			}
		}
	}
	for key, bid := range bids {
		account := m.accounts[key]
		if available := int64(account.Balance) - int64(2+account.NumSubEntries)*int64(m.previous.BaseReserve); available < bid {
			return fmt.Errorf("account %x bids %d with %d available", key, bid, available)
		}
	}
	return nil
}

func (m *consensusModel) applyChanges(changes xdr.LedgerEntryChanges) {
	for _, change := range changes {
		if change.Removed != nil && change.Removed.Account != nil {
			delete(m.accounts, *change.Removed.Account.AccountId.Ed25519)
			m.merged[*change.Removed.Account.AccountId.Ed25519] = true
		} else if entry, found := change.GetLedgerEntry(); found && entry.Data.Account != nil {
			key := *entry.Data.Account.AccountId.Ed25519
			m.accounts[key] = *entry.Data.Account
			if change.Created != nil {
				m.counts[fmt.Sprintf("created, merged before: %t", m.merged[key])]++
			}
		}
	}
}

func (m *consensusModel) checkLedger(ledger ClosedLedger) error {
	var meta xdr.LedgerCloseMeta
	if err := xdr.SafeUnmarshal(ledger.Meta, &meta); err != nil {
		return err
	}
	if err := m.checkSet(meta.V0.TxSet.Txs); err != nil {
		return err
	}
	failedCount := 0
	for _, processing := range meta.V0.TxProcessing {
		m.applyChanges(processing.FeeProcessing)
	}
	for _, processing := range meta.V0.TxProcessing {
		operations, hasOperations := processing.Result.OperationResults()
		if !hasOperations {
			return fmt.Errorf("transaction %x is invalid: %s", processing.Result.TransactionHash, processing.Result.Result.Result.Code)
		}
		if !processing.Result.Successful() {
			failedCount++
			continue
		}
		for _, operation := range operations {
			m.counts[operation.Tr.Type.String()]++
		}
	}
	for _, processing := range meta.V0.TxProcessing {
		m.applyChanges(processing.TxApplyProcessing.V2.TxChangesBefore)
		for _, operation := range processing.TxApplyProcessing.V2.Operations {
			m.applyChanges(operation.Changes)
		}
	}
	if failedCount != ledger.PlannedFailureCount {
		return fmt.Errorf("failed transactions: planned %d, actual %d", ledger.PlannedFailureCount, failedCount)
	}
	m.counts["failed"] += failedCount
	m.counts["transactions"] += len(meta.V0.TxProcessing)
	m.previous = meta.V0.LedgerHeader.Header
	return nil
}

// checkChain runs the model over a chain and returns its feature counts.
func checkChain(ctx context.Context, parameters scenario.Chain) (map[string]int, error) {
	stream, err := OpenStream(ctx, StreamOptions{Chain: parameters, HasMeta: true})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	passphrase := GetPassphrase(parameters)
	networkID := network.ID(passphrase)
	root := xdr.Uint256(ed25519.NewKeyFromSeed(networkID[:]).Public().(ed25519.PublicKey))
	model := consensusModel{
		passphrase: passphrase, merged: map[xdr.Uint256]bool{}, counts: map[string]int{},
		accounts: map[xdr.Uint256]xdr.AccountEntry{root: {AccountId: xdr.AccountId{Ed25519: &root}, Balance: totalCoins, Thresholds: xdr.Thresholds{1}}},
	}
	for range parameters.Ledgers {
		ledger, err := stream.CloseLedger(ctx)
		if err != nil {
			return nil, err
		}
		ledger.Snapshot.Release()
		if err := model.checkLedger(ledger); err != nil {
			return nil, fmt.Errorf("ledger %d: %w", ledger.Sequence, err)
		}
	}
	return model.counts, nil
}

func TestChainHasEveryFeatureAtTheStatedRates(t *testing.T) {
	counts, err := checkChain(t.Context(), scenario.Chain{
		Seed: 1, Ledgers: 400, Accounts: 500, Zipf: 1.1, FailedTxFraction: 0.16, Load: []scenario.LoadPoint{{0, 0}, {1, 30}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, feature := range []string{
		"OperationTypeCreateAccount", "OperationTypePayment", "OperationTypeChangeTrust", "OperationTypeManageData",
		"OperationTypeAccountMerge", "OperationTypeBumpSequence", "OperationTypeSetOptions",
		"fee bump", "2 signatures", "3 operations", "created, merged before: true",
	} {
		if counts[feature] < 10 {
			t.Errorf("occurrences of %q: expected at least 10, actual %d", feature, counts[feature])
		}
	}
	for feature, expected := range map[string]float64{"transactions": 6000, "failed": 0.16 * 6000, "created, merged before: false": 500} {
		if actual := float64(counts[feature]); math.Abs(actual-expected) > 0.1*expected {
			t.Errorf("occurrences of %q: expected %v within 10%%, actual %v", feature, expected, actual)
		}
	}
}

func TestConsensusAcceptsEverySet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		if _, err := checkChain(t.Context(), scenario.Chain{
			Seed:             rapid.Int64().Draw(t, "seed"),
			Ledgers:          scenario.MinLedgers,
			Accounts:         rapid.IntRange(1, 200).Draw(t, "accounts"),
			Zipf:             rapid.Float64Range(0, scenario.MaxZipf).Draw(t, "zipf"),
			FailedTxFraction: rapid.Float64Range(0, 1).Draw(t, "failed_tx_fraction"),
			Load:             []scenario.LoadPoint{{0, rapid.Float64Range(0, 8).Draw(t, "load")}},
		}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestZipfTableFollowsThePowerLaw(t *testing.T) {
	const populationSize, drawCount, skew = 1000, 200_000, 1.1
	table, random := newZipfTable(skew), rand.New(rand.NewPCG(1, 2))
	var actual, weights [populationSize + 1]float64 // cumulative
	for range drawCount {
		actual[1+table.drawRank(random, populationSize)] += 1.0 / drawCount
	}
	for rank := 1; rank <= populationSize; rank++ {
		actual[rank] += actual[rank-1]
		weights[rank] = weights[rank-1] + math.Pow(float64(rank), -skew)
	}
	for rank := range actual {
		if expected := weights[rank] / weights[populationSize]; math.Abs(actual[rank]-expected) > 0.005 {
			t.Fatalf("share of the first %d ranks: expected %.4f, actual %.4f", rank, expected, actual[rank])
		}
	}
}

func BenchmarkPlanner(b *testing.B) {
	planner := newPlanner(scenario.Chain{Ledgers: 100_000, Accounts: 500_000, Zipf: 1.1, FailedTxFraction: 0.16, Load: []scenario.LoadPoint{{0, 100}}}, 0)
	for b.Loop() {
		planner.skipLedger()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(planner.transactionCount), "ns/transaction")
}
