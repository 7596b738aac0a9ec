package meta_test

import (
	"math/big"
	"reflect"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/query/statement"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// listContractRows returns what ledger adds to the statement of the balance that previous has before it.
func listContractRows(t *testing.T, ledger *chain.Ledger, networkID chain.Hash, previous *ledgermeta.Change) []statement.Row {
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	scope := statement.ContractScope{Holder: movement.NewContractAddress(*ledgerview.GetBalanceHolder(previous.Key))}
	activity, err := statement.ExtractContractActivity(scope, ledger.Sequence, 0, transactions, networkID)
	require.NoError(t, err)
	held, err := movement.ParseContractBalance(previous.Entry)
	require.NoError(t, err)
	contractID, _ := ledgerview.GetDataContract(previous.Key)
	reconciler := statement.ContractReconciler{
		Holdings: []statement.Holding{{ContractID: contractID, Amount: new(big.Int).Set(held.Stroops)}}, IsFiltered: true,
	}
	rows, err := reconciler.AppendRows(nil, activity)
	require.NoError(t, err)
	return rows
}

// findUpdatedBalance returns the values of a contract's balance of an asset that the ledger updates at least twice, or nil.
func (f *forger) findUpdatedBalance() []*ledgermeta.Change {
	for _, transaction := range f.Transactions {
		for _, changes := range transaction.Operations {
			for _, change := range changes {
				if !ledgerview.IsContractBalanceKey(change.Key) {
					continue
				}
				values := f.listValues(change.Key)
				_, err := movement.ParseContractBalance(change.Entry)
				if err == nil && len(values) >= 4 && values[0].Type == xdr.LedgerEntryChangeTypeLedgerEntryState {
					return values
				}
			}
		}
	}
	return nil
}

// The prover does not know which contracts are those of assets, so it accepts any value between two changes of such a balance.
func TestForgedBalanceOfAContractDoesNotReachItsStatement(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(400, 10)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	networkID, forgedCount := archive.ComputeNetworkID(generator.GetPassphrase(parameters)), 0
	for range parameters.Ledgers {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		if closed.Snapshot.Release(); closed.Sequence == 1 {
			continue
		}
		ledger, err := ledgermeta.Canonicalize(closed.Meta)
		require.NoError(t, err)
		f, forged := &forger{t: t}, ledger
		f.reset(&ledger)
		values := f.findUpdatedBalance()
		if values == nil {
			continue
		}
		forgedCount++
		expected := listContractRows(t, &ledger, networkID, values[0])
		f.editValues(values[1], nil, func(data *xdr.LedgerEntryData) { movement.GetField(data.ContractData.Val, "amount").I128.Hi++ })
		forged.Meta = f.Encode()
		if actual := listContractRows(t, &forged, networkID, values[0]); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("ledger %d: expected the %d rows of the true meta, actual %d rows", ledger.Sequence, len(expected), len(actual))
		}
		// A statement does not read upgrades, so they must not have the last value.
		f.Upgrades = append(f.Upgrades, ledgermeta.Upgrade{
			Upgrade: encodeBaseFeeUpgrade(t), Changes: []ledgermeta.Change{*values[2], *values[3]},
		})
		forged.Meta = f.Encode()
		err = effects.Check(&forged, movement.NewParser(networkID), effects.Options{Version: getApplyVersion(t, &ledger), HasUpgrades: true})
		if err == nil || !strings.Contains(err.Error(), "an upgrade") {
			t.Fatalf("ledger %d: expected an error about an upgrade, actual %v", ledger.Sequence, err)
		}
	}
	if forgedCount == 0 {
		t.Error("no ledger updates the balance of a contract twice")
	}
}

func encodeBaseFeeUpgrade(t *testing.T) []byte {
	encoded, err := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeBaseFee, NewBaseFee: new(xdr.Uint32(100))}.MarshalBinary()
	require.NoError(t, err)
	return encoded
}

func getApplyVersion(t *testing.T, ledger *chain.Ledger) uint32 {
	header, err := archive.ParseHeader(ledger.Header)
	require.NoError(t, err)
	return header.GetApplyVersion()
}
