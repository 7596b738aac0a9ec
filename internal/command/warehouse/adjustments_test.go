package warehouse

import (
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

func TestOnlyPublicLedgersWithAdjustmentsNeedAStatement(t *testing.T) {
	t.Parallel()
	var requestedLedgers []chain.Sequence
	builder := rowBuilder{networkID: publicNetworkID, parser: movement.NewParser(publicNetworkID)}
	builder.readStatement = func(_ movement.Address, ledger chain.Sequence) ([]statement.Record, error) {
		requestedLedgers = append(requestedLedgers, ledger)
		return nil, nil
	}
	for _, recorded := range laketest.ReadChains(t, "ledger-close-meta/pubnet-protocol-*.xdr.zst") {
		for index := range recorded.Ledgers {
			require.NoError(t, builder.convertLedger(&recorded.Ledgers[index]))
		}
	}
	require.Equal(t, []chain.Sequence{9652679, 9710976, 9722383}, requestedLedgers)
}

func encodeContractBalance(t *testing.T) []byte {
	newField := func(name xdr.ScSymbol, value xdr.ScVal) xdr.ScMapEntry {
		return xdr.ScMapEntry{Key: xdr.ScVal{Type: xdr.ScValTypeScvSymbol, Sym: &name}, Val: value}
	}
	fields := &xdr.ScMap{
		newField("amount", xdr.ScVal{Type: xdr.ScValTypeScvI128, I128: &xdr.Int128Parts{Lo: 5}}),
		newField("authorized", xdr.ScVal{Type: xdr.ScValTypeScvBool, B: new(true)}),
	}
	return laketest.Encode(t, xdr.LedgerEntry{Data: xdr.LedgerEntryData{
		Type: xdr.LedgerEntryTypeContractData,
		ContractData: &xdr.ContractDataEntry{
			Contract: xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId)},
			Key:      xdr.ScVal{Type: xdr.ScValTypeScvVoid}, Val: xdr.ScVal{Type: xdr.ScValTypeScvMap, Map: &fields},
		},
	}})
}

func TestRestoredBalanceOfAContractGetsItsAdjustment(t *testing.T) {
	holder := movement.NewContractAddress([32]byte{1})
	builder := rowBuilder{transactions: []TransactionRow{{ID: 4096, Hash: "first", OperationCount: 1}, {ID: 8192, OperationCount: 1}}}
	builder.readStatement = func(actual movement.Address, _ chain.Sequence) ([]statement.Record, error) {
		require.Equal(t, holder, actual)
		return []statement.Record{
			{Type: string(statement.TypeOpeningBalance)},
			{Type: "adjustment", TransactionHash: new("first"), OperationIndex: new(0), Asset: new("XLM"), Amount: new("-1.0000002")},
		}, nil
	}
	for index := range builder.transactions {
		builder.addMovements(&builder.transactions[index], []movement.Movement{{Asset: ledgerview.NativeAsset}})
	}
	change := ledgerview.Change{Key: ledgerview.EncodeContractBalanceKey(chain.Hash{}, holder.Key), After: encodeContractBalance(t)}
	for _, change.IsRestoration = range []bool{false, true} {
		builder.checker.startLedger(outdatedRestorationProtocol)
		builder.checker.addTransaction(&movement.Transaction{Changes: []ledgerview.Change{change}})
		require.NoError(t, builder.addAdjustments(1))
	}
	require.Len(t, builder.movements, 3)
	require.Equal(t, MovementRow{
		ID: formatMovementID(4097, 2), TransactionID: 4096, OperationID: new(int64(4097)), Type: "adjustment", Asset: "XLM",
		Amount: new(convertStroops(10_000_002)), Sender: new(holder.String()), DebitsSender: true,
	}, builder.movements[1])
}
