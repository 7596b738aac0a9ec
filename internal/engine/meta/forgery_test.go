package meta_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// forger edits a copy of one ledger's meta, and leaves the state after the ledger as it is.
type forger struct {
	t *testing.T
	ledgermeta.Ledger
	decoded []*movement.Transaction
}

// forgery edits f for the transaction with index, and reports whether it applies to that.
type forgery func(f *forger, index int) bool

func (f *forger) reset(ledger *chain.Ledger) {
	require.NoError(f.t, f.Parse(bytes.Clone(ledger.Meta)))
	_, err := f.Verify()
	require.NoError(f.t, err)
}

// listValues returns the values of key in order of effect. After the first, each value that is written and its next STATE form a pair.
func (f *forger) listValues(key []byte) (values []*ledgermeta.Change) {
	require.NoError(f.t, f.VisitChanges(func(changes *[]ledgermeta.Change) error {
		for index := range *changes {
			if change := &(*changes)[index]; bytes.Equal(change.Key, key) {
				values = append(values, change)
			}
		}
		return nil
	}))
	return values
}

// editValues edits the values of a key from first, which is written, to last, a later STATE or else the next one.
func (f *forger) editValues(first, last *ledgermeta.Change, edit func(*xdr.LedgerEntryData)) bool {
	values := f.listValues(first.Key)
	start, end := slices.Index(values, first), slices.Index(values, last)
	if last == nil {
		end = start + 1
	}
	if end <= start || end >= len(values) || slices.ContainsFunc(values[start:end+1], func(value *ledgermeta.Change) bool { return value.Entry == nil }) {
		return false
	}
	for _, value := range values[start : end+1] {
		var entry xdr.LedgerEntry
		require.NoError(f.t, entry.UnmarshalBinary(value.Entry))
		edit(&entry.Data)
		value.Entry = laketest.Encode(f.t, entry)
	}
	return true
}

func addAmount(amount xdr.Int64) func(*xdr.LedgerEntryData) {
	return func(data *xdr.LedgerEntryData) {
		switch {
		case data.Account != nil:
			data.Account.Balance += amount
		case data.TrustLine != nil:
			data.TrustLine.Balance += amount
		case data.ClaimableBalance != nil:
			data.ClaimableBalance.Amount += amount
		default:
			data.LiquidityPool.Body.ConstantProduct.ReserveA += amount
		}
	}
}

// findOperation returns the changes of the first operation of one of types in a successful transaction.
func (f *forger) findOperation(index int, types ...xdr.OperationType) *[]ledgermeta.Change {
	for operationIndex, operation := range f.decoded[index].Envelope.Operations() {
		if slices.Contains(types, operation.Body.Type) && f.decoded[index].Result.Successful() {
			return &f.Transactions[index].Operations[operationIndex]
		}
	}
	return nil
}

// findWrite returns the first value that changes, which may be nil, write to an entry of entryType.
func findWrite(changes *[]ledgermeta.Change, entryType xdr.LedgerEntryType) *ledgermeta.Change {
	for index := 0; changes != nil && index < len(*changes); index++ {
		change := &(*changes)[index]
		if xdr.LedgerKeyView(change.Key).MustType() == entryType && change.Entry != nil && change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState {
			return change
		}
	}
	return nil
}

func addChanges(list *[]ledgermeta.Change, added ...ledgermeta.Change) {
	*list = slices.Concat(*list, added)
	slices.SortStableFunc(*list, func(a, b ledgermeta.Change) int { return bucketlist.CompareKeys(a.Key, b.Key) })
}

// insertTransientEntry creates an entry in the first operation of a transaction, and removes it in the last one of the ledger.
func insertTransientEntry(data xdr.LedgerEntryData) forgery {
	return func(f *forger, index int) bool {
		first, last := f.Transactions[index].Operations, f.Transactions[len(f.Transactions)-1].Operations
		if index == len(f.Transactions)-1 || len(first) == 0 || len(last) == 0 {
			return false
		}
		entry := laketest.Encode(f.t, xdr.LedgerEntry{Data: data})
		key, err := bucketlist.AppendKey(nil, entry)
		require.NoError(f.t, err)
		addChanges(&first[0], ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryCreated, Key: key, Entry: entry})
		addChanges(&last[0], ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, Key: key, Entry: entry}, ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryRemoved, Key: key})
		return true
	}
}

// moveChangesAfter moves the changes of a transaction's only operation, which has one of types, to txChangesAfter.
func moveChangesAfter(types ...xdr.OperationType) forgery {
	return func(f *forger, index int) bool {
		changes := f.findOperation(index, types...)
		if changes == nil || len(*changes) == 0 || len(f.Transactions[index].Operations) != 1 || len(f.Transactions[index].After) > 0 {
			return false
		}
		f.Transactions[index].After, *changes = *changes, nil
		return true
	}
}

// shiftAmount adds to the amount that the first operation writes to an entry of entryType, until its next change.
func shiftAmount(entryType xdr.LedgerEntryType) forgery {
	return func(f *forger, index int) bool {
		if len(f.Transactions[index].Operations) == 0 {
			return false
		}
		written := findWrite(&f.Transactions[index].Operations[0], entryType)
		return written != nil && f.editValues(written, nil, addAmount(1))
	}
}

// overchargeUntil raises a transaction's fee by amount, and returns it in the list that getList selects.
func overchargeUntil(amount xdr.Int64, getList func(*ledgermeta.Transaction) []ledgermeta.Change) forgery {
	return func(f *forger, index int) bool {
		transaction := &f.Transactions[index]
		list := getList(transaction)
		return len(list) > 0 && bytes.Equal(list[0].Key, transaction.Fee[1].Key) && f.editValues(&transaction.Fee[1], &list[0], addAmount(-amount))
	}
}

// appendRefund raises the fee of a ledger's only transaction of an account by 5 XLM, and adds a refund of that.
func appendRefund(f *forger, index int) bool {
	transaction := &f.Transactions[index]
	values := f.listValues(transaction.Fee[1].Key)
	if len(values) != 4 || len(transaction.Before) != 2 || values[3] != &transaction.Before[1] || len(transaction.After) > 0 {
		return false
	}
	transaction.After = []ledgermeta.Change{*values[3], *values[3]}
	transaction.After[0].Type = xdr.LedgerEntryChangeTypeLedgerEntryState
	return f.editValues(values[1], &transaction.After[0], addAmount(-50_000_000))
}

func listForgeries() map[string]forgery {
	bystander := xdr.AccountId{Ed25519: &xdr.Uint256{1}}
	asset := xdr.MustNewCreditAsset("USDC", xdr.AccountId{Ed25519: &xdr.Uint256{2}}.Address())
	newLine := func(balance xdr.Int64) xdr.LedgerEntryData {
		return xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeTrustline, TrustLine: &xdr.TrustLineEntry{AccountId: bystander, Asset: asset.ToTrustLineAsset(), Balance: balance}}
	}
	return map[string]forgery{
		"fee of 5 XLM":           overchargeUntil(50_000_000, func(transaction *ledgermeta.Transaction) []ledgermeta.Change { return transaction.Before }),
		"classic refund":         appendRefund,
		"transient funded line":  insertTransientEntry(newLine(10_000_000_000_000)),
		"transient empty line":   insertTransientEntry(newLine(0)),
		"transient account":      insertTransientEntry(xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeAccount, Account: &xdr.AccountEntry{AccountId: bystander}}),
		"transient data entry":   insertTransientEntry(xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeData, Data: &xdr.DataEntry{AccountId: bystander, DataName: "name"}}),
		"claim after its step":   moveChangesAfter(xdr.OperationTypeClaimClaimableBalance),
		"payment after its step": moveChangesAfter(xdr.OperationTypePayment),
		"account balance":        shiftAmount(xdr.LedgerEntryTypeAccount),
		"trust line balance":     shiftAmount(xdr.LedgerEntryTypeTrustline),
		"pool reserve":           shiftAmount(xdr.LedgerEntryTypeLiquidityPool),
		"fee bump's own pair": func(f *forger, index int) bool {
			transaction := &f.Transactions[index]
			return len(transaction.FeeBump) == 2 && f.editValues(&transaction.FeeBump[1], nil, addAmount(1))
		},
	}
}

// tryForgeries proves ledgers, and before each one its forged copies. These must give the state, and yet be refused.
func tryForgeries(t *testing.T, prover *meta.Prover, ledgers []chain.Ledger, networkID chain.Hash, forgeries map[string]forgery, counts map[string]int) {
	const maxCount = 10
	for _, ledger := range ledgers {
		if ledger.Sequence == 1 {
			continue
		}
		f := &forger{t: t}
		stored, err := ledgerview.GetTransactions(&ledger, networkID)
		require.NoError(t, err)
		for index := range stored {
			decoded, err := movement.Parse(&stored[index], networkID)
			require.NoError(t, err)
			f.decoded = append(f.decoded, decoded)
		}
		// Before protocol 8, operations could create lumens.
		for index := 0; index < len(stored) && binary.BigEndian.Uint32(ledger.Header[32:]) > 8; index++ {
			for name, forge := range forgeries {
				if counts[name] >= maxCount {
					continue
				}
				if f.reset(&ledger); !forge(f, index) {
					continue
				}
				counts[name]++
				forged, clone := ledger, prover.Clone()
				forged.Meta = f.Encode()
				if _, isRefused := errors.AsType[*engine.InvalidMetaError](clone.Prove(&forged)); !isRefused {
					t.Fatalf("%s in transaction %d of ledger %d is accepted", name, index, ledger.Sequence)
				}
				if err := clone.ProveTrusted(&forged); err != nil || forged.Method != chain.MethodTrustedMeta {
					t.Fatalf("%s in transaction %d of ledger %d from a trusted source: expected %s, actual %q and error %v", name, index, ledger.Sequence, chain.MethodTrustedMeta, forged.Method, err)
				}
				clone.Close()
			}
		}
		require.NoError(t, prover.Prove(&ledger))
	}
}

func requireEveryForgery(t *testing.T, forgeries map[string]forgery, counts map[string]int) {
	for name := range forgeries {
		if counts[name] == 0 {
			t.Errorf("no transaction allows the forgery %q", name)
		}
	}
}

// generateLedgers returns a prover after ledger 1 and the following ledgers of a chain with all operations.
func generateLedgers(t *testing.T, ledgerCount chain.Sequence, transactionsPerLedger float64) (*meta.Prover, []chain.Ledger, string) {
	parameters := generatortest.NewPublicParameters(ledgerCount, transactionsPerLedger)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	var ledgers []chain.Ledger
	for range parameters.Ledgers {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		closed.Snapshot.Release()
		ledgers = append(ledgers, closed.Ledger)
	}
	passphrase := generator.GetPassphrase(parameters)
	root, err := replay.ComputeGenesisEntry(passphrase)
	require.NoError(t, err)
	prover, err := meta.NewProver(archive.ComputeNetworkID(passphrase), 0, [][]byte{root})
	require.NoError(t, err)
	t.Cleanup(prover.Close)
	return prover, ledgers[1:], passphrase
}

func TestForgeriesWithTheTrueFinalStateAreRefused(t *testing.T) {
	t.Parallel()
	prover, ledgers, passphrase := generateLedgers(t, 2000, 15)
	forgeries, counts := listForgeries(), map[string]int{}
	tryForgeries(t, prover, ledgers, archive.ComputeNetworkID(passphrase), forgeries, counts)
	requireEveryForgery(t, forgeries, counts)
}

func TestForgeriesOfRecordedChainsAreRefused(t *testing.T) {
	t.Parallel()
	forgeries, counts := map[string]forgery{
		"deposit after its step":       moveChangesAfter(xdr.OperationTypeLiquidityPoolDeposit),
		"flags after their step":       moveChangesAfter(xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags),
		"refund after the transaction": overchargeUntil(1, func(transaction *ledgermeta.Transaction) []ledgermeta.Change { return transaction.After }),
		"refund after the ledger":      overchargeUntil(1, func(transaction *ledgermeta.Transaction) []ledgermeta.Change { return transaction.Refund }),
		"refund at the earlier stage": func(f *forger, index int) bool {
			transaction := &f.Transactions[index]
			if len(transaction.Refund) == 0 || len(f.Transactions) > 1 {
				return false
			}
			transaction.After, transaction.Refund = transaction.Refund, nil
			return true
		},
	}, map[string]int{}
	for _, recorded := range slices.Concat(laketest.ReadChains(t, "meta-chains/unit-protocol-2*.zst"), laketest.ReadChains(t, "horizon-chains/protocol-10/*.zst")) {
		networkID := archive.ComputeNetworkID(recorded.Passphrase)
		prover, err := meta.NewProver(networkID, recorded.Genesis.Version, recorded.Genesis.Entries)
		require.NoError(t, err)
		tryForgeries(t, prover, recorded.Ledgers, networkID, forgeries, counts)
		prover.Close()
	}
	requireEveryForgery(t, forgeries, counts)
}

// The results state none of these values. A second operation of the same ledger could restore each of them.
func TestValuesThatResultsLackFollowFromTheEnvelopes(t *testing.T) {
	t.Parallel()
	editAll := func(f *forger, changes []ledgermeta.Change, edit func(*ledgermeta.Change, *xdr.LedgerEntryData)) {
		for index := range changes {
			if change := &changes[index]; change.Entry != nil {
				var entry xdr.LedgerEntry
				require.NoError(f.t, entry.UnmarshalBinary(change.Entry))
				edit(change, &entry.Data)
				change.Entry = laketest.Encode(f.t, entry)
			}
		}
	}
	// Each edit keeps the operation's balances equal to its movements.
	shiftShares := func(change *ledgermeta.Change, data *xdr.LedgerEntryData) {
		switch {
		case change.Type != xdr.LedgerEntryChangeTypeLedgerEntryUpdated:
		case data.LiquidityPool != nil:
			data.LiquidityPool.Body.ConstantProduct.TotalPoolShares++
		case data.TrustLine != nil && data.TrustLine.Asset.LiquidityPoolId != nil:
			data.TrustLine.Balance++
		}
	}
	flipAuthorization := func(change *ledgermeta.Change, data *xdr.LedgerEntryData) {
		if change.Type == xdr.LedgerEntryChangeTypeLedgerEntryUpdated && data.TrustLine != nil {
			data.TrustLine.Flags ^= xdr.Uint32(xdr.TrustLineFlagsAuthorizedFlag)
		}
	}
	replaceID := func(_ *ledgermeta.Change, data *xdr.LedgerEntryData) {
		if data.ClaimableBalance != nil {
			data.ClaimableBalance.BalanceId.V0[0] ^= 1
		}
	}
	tests := map[xdr.OperationType]struct {
		edit     func(*ledgermeta.Change, *xdr.LedgerEntryData)
		expected string
	}{
		xdr.OperationTypeLiquidityPoolDeposit:  {shiftShares, "reserves and shares"},
		xdr.OperationTypeLiquidityPoolWithdraw: {shiftShares, "reserves and shares"},
		xdr.OperationTypeAllowTrust:            {flipAuthorization, "another authorization"},
		xdr.OperationTypeSetTrustLineFlags:     {flipAuthorization, "another authorization"},
		xdr.OperationTypeClaimClaimableBalance: {replaceID, "lacks the change of the LedgerEntryTypeClaimableBalance"},
	}
	checkLedger := func(ledger chain.Ledger, networkID chain.Hash) {
		stored, err := ledgerview.GetTransactions(&ledger, networkID)
		require.NoError(t, err)
		for index := range stored {
			decoded, err := movement.Parse(&stored[index], networkID)
			require.NoError(t, err)
			operationType := decoded.Envelope.Operations()[0].Body.Type
			test, isPending := tests[operationType]
			if !isPending || !decoded.Result.Successful() {
				continue
			}
			f := &forger{t: t}
			f.reset(&ledger)
			changes := f.Transactions[index].Operations[0]
			editAll(f, changes, test.edit)
			if operationType == xdr.OperationTypeClaimClaimableBalance {
				changes[len(changes)-1].Key[8] ^= 1 // the ID in the removal
			}
			forged := ledger
			forged.Meta = f.Encode()
			version := binary.BigEndian.Uint32(ledger.Header[32:])
			if err := effects.Check(&forged, movement.NewParser(networkID), effects.Options{Version: version}); err == nil ||
				!strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s in ledger %d: expected an error about %q, actual %v", operationType, ledger.Sequence, test.expected, err)
			}
			delete(tests, operationType)
		}
	}
	for _, recorded := range slices.Concat(laketest.ReadChains(t, "meta-chains/unit-protocol-26-classic.xdr.zst"), laketest.ReadChains(t, "ledger-close-meta/*-protocol-19.xdr.zst")) {
		for _, ledger := range recorded.Ledgers {
			checkLedger(ledger, archive.ComputeNetworkID(recorded.Passphrase))
		}
	}
	for operationType := range tests {
		t.Errorf("no recorded ledger has a successful %s", operationType)
	}
}
