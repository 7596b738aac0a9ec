package ledgermeta

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
)

type entryMap map[string][]byte

func (m entryMap) Get(destination, key []byte) ([]byte, bool, error) {
	entry, found := m[string(key)]
	return append(destination, entry...), found, nil
}

func newSymbol(name xdr.ScSymbol) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvSymbol, Sym: &name}
}

func newContractAddress(id xdr.ContractId) xdr.ScAddress {
	return xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &id}
}

// backfilledCall collects the events of one call, as its result hashes them and as a producer backfills them.
type backfilledCall struct{ hashed, backfilled [][]byte }

var testIssuer = xdr.AccountId{Ed25519: &xdr.Uint256{1}}

func encodeAssetEvent(assetIndex byte, data xdr.ScVal, topics ...xdr.ScVal) []byte {
	name := xdr.ScString("USD:" + testIssuer.Address())
	topics = append(topics, xdr.ScVal{Type: xdr.ScValTypeScvString, Str: &name})
	return mustEncode(xdr.ContractEvent{ContractId: &xdr.ContractId{assetIndex}, Type: xdr.ContractEventTypeContract, Body: xdr.ContractEventBody{V0: &xdr.ContractEventV0{Topics: topics, Data: data}}})
}

// addEvent adds an event that had the name original and first as a further topic.
func (c *backfilledCall) addEvent(assetIndex byte, name, original xdr.ScSymbol, first xdr.ScVal) {
	holder, data := newAddressValue(newContractAddress(xdr.ContractId{0, 0, 1})), xdr.ScVal{Type: xdr.ScValTypeScvVoid}
	c.hashed = append(c.hashed, encodeAssetEvent(assetIndex, data, newSymbol(original), first, holder))
	c.backfilled = append(c.backfilled, encodeAssetEvent(assetIndex, data, newSymbol(name), holder))
}

func (c *backfilledCall) setAdministrator(assetIndex byte, previous, next xdr.ScVal) {
	event := encodeAssetEvent(assetIndex, next, newSymbol("set_admin"), previous)
	c.hashed, c.backfilled = append(c.hashed, event), append(c.backfilled, event)
}

func TestBackfilledEventsOfManyAdministratorsAreRecovered(t *testing.T) {
	t.Parallel()
	state, issuer := entryMap{}, newAddressValue(newAccountAddress(testIssuer))
	var earlier, call backfilledCall
	for assetIndex := range byte(40) {
		administrator := newAddressValue(newContractAddress(xdr.ContractId{assetIndex, 1}))
		entry := xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.ContractDataEntry{
			Contract: newContractAddress(xdr.ContractId{assetIndex}), Key: xdr.ScVal{Type: xdr.ScValTypeScvLedgerKeyContractInstance}, Durability: xdr.ContractDataDurabilityPersistent,
			Val: xdr.ScVal{Type: xdr.ScValTypeScvContractInstance, Instance: &xdr.ScContractInstance{
				Executable: xdr.ContractExecutable{Type: xdr.ContractExecutableTypeContractExecutableStellarAsset},
				Storage:    &xdr.ScMap{{Key: xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{newSymbol("Admin")})}, Val: administrator}},
			}},
		}}}
		key, err := entry.LedgerKey()
		if err != nil {
			t.Fatal(err)
		}
		state[string(mustEncode(key))] = mustEncode(entry)
		next := newAddressValue(newContractAddress(xdr.ContractId{assetIndex, 2}))
		switch assetIndex % 4 {
		case 0: // The ledger creates the contract.
			delete(state, string(mustEncode(key)))
			administrator = issuer
		case 1:
			earlier.setAdministrator(assetIndex, administrator, next)
			administrator = next
		case 2:
			call.addEvent(assetIndex, "mint", "mint", administrator)
			call.setAdministrator(assetIndex, administrator, next)
			administrator = next
		}
		for _, name := range []xdr.ScSymbol{"set_authorized", "mint", "clawback"} {
			call.addEvent(assetIndex, name, name, administrator)
		}
	}
	call.addEvent(39, "mint", "transfer", issuer)
	call.requireRecovery(t, nil, newAdministratorTable(state, []Transaction{{Events: encodeEvents(earlier.hashed)}}))
}

// encodeCallRecord returns the transactions record of one call by testIssuer that authorizes invocations.
func encodeCallRecord(invocations []xdr.SorobanAuthorizedInvocation) []byte {
	call := &xdr.InvokeContractArgs{ContractAddress: newContractAddress(xdr.ContractId{9})}
	root := xdr.SorobanAuthorizedInvocation{Function: xdr.SorobanAuthorizedFunction{ContractFn: call}, SubInvocations: invocations}
	envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{
		SourceAccount: testIssuer.ToMuxedAccount(), Ext: xdr.TransactionExt{V: 1, SorobanData: &xdr.SorobanTransactionData{}},
		Operations: []xdr.Operation{{Body: xdr.OperationBody{Type: xdr.OperationTypeInvokeHostFunction, InvokeHostFunctionOp: &xdr.InvokeHostFunctionOp{
			HostFunction: xdr.HostFunction{InvokeContract: call}, Auth: []xdr.SorobanAuthorizationEntry{{RootInvocation: root}},
		}}}},
	}}}
	components := []xdr.TxSetComponent{{TxsMaybeDiscountedFee: &xdr.TxSetComponentTxsMaybeDiscountedFee{Txs: []xdr.TransactionEnvelope{envelope}}}}
	return archive.EncodeGeneralizedRecord(2, mustEncode(xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{Phases: []xdr.TransactionPhase{{V0Components: &components}}}}))
}

func TestBackfilledMintsAreToldFromTransfersOfTheIssuer(t *testing.T) {
	t.Parallel()
	issuer := newAddressValue(newAccountAddress(testIssuer))
	// A transfer from an allowance has no authorization of the issuer.
	for mintInterval, isAuthorized := range map[int]bool{20: false, 2: true} {
		var call backfilledCall
		var invocations []xdr.SorobanAuthorizedInvocation
		for index := range 40 {
			amount, original := xdr.ScVal{Type: xdr.ScValTypeScvU32, U32: new(xdr.Uint32(index))}, xdr.ScSymbol("transfer")
			holder := newAddressValue(newContractAddress(xdr.ContractId{2}))
			if index%mintInterval == 0 {
				original = "mint"
			} else if isAuthorized {
				invocations = append(invocations, xdr.SorobanAuthorizedInvocation{Function: xdr.SorobanAuthorizedFunction{ContractFn: &xdr.InvokeContractArgs{
					ContractAddress: newContractAddress(xdr.ContractId{1}), FunctionName: original, Args: []xdr.ScVal{issuer, holder, amount},
				}}})
			}
			call.hashed = append(call.hashed, encodeAssetEvent(1, amount, newSymbol(original), issuer, holder))
			call.backfilled = append(call.backfilled, encodeAssetEvent(1, amount, newSymbol("mint"), holder))
		}
		call.requireRecovery(t, encodeCallRecord(invocations), newAdministratorTable(nil, nil))
	}
}

func (c *backfilledCall) requireRecovery(t *testing.T, transactionsRecord []byte, administrators *administratorTable) {
	t.Helper()
	expected := encodeEvents(c.hashed)
	hash := sha256.Sum256(expected)
	transaction := Transaction{Events: encodeEvents(c.backfilled), Before: []Change{{Key: mustEncode(xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: testIssuer}})}}}
	transaction.outcome.invocationHash = hash[:]
	if actual := recoverEvents(&transaction, 22, transactionsRecord, administrators); !bytes.Equal(actual, expected) {
		t.Errorf("expected the %d bytes of the hashed events, actual %d bytes", len(expected), len(actual))
	}
}

func TestEventsAreRecoveredInTheLedgerOfAVersionUpgrade(t *testing.T) {
	t.Parallel()
	var call backfilledCall
	call.addEvent(1, "mint", "mint", newAddressValue(newAccountAddress(testIssuer)))
	for name, test := range map[string]struct {
		version, upgradeVersion xdr.Uint32
		hashed                  [][]byte
		expectsRecovery         bool
	}{
		"reconciliation event, from 23 to 24": {24, 24, nil, true},
		"backfilled event, from 22 to 26":     {26, 26, call.hashed, true},
		"skipped upgrade at 24":               {24, 99, nil, false},
	} {
		upgrade := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: &test.upgradeVersion}
		header := archive.Header{Version: uint32(test.version), ConsensusValue: mustEncode(xdr.StellarValue{Upgrades: []xdr.UpgradeType{mustEncode(upgrade)}})}
		transaction := Transaction{ReturnValue: []byte{}, Events: encodeEvents(call.backfilled)}
		hash := sha256.Sum256(encodeEvents(test.hashed))
		transaction.outcome.invocationHash = hash[:]
		ledger := Ledger{Transactions: []Transaction{transaction}}
		if err := ledger.verifyTransaction(0, &header, nil, nil); (err == nil) != test.expectsRecovery {
			t.Errorf("%s: expected recovery=%t, actual error %v", name, test.expectsRecovery, err)
		}
	}
}
