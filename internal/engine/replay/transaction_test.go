package replay

import (
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

const alice, bob, issuer, absent testAccount = "alice", "bob", "issuer", "absent"

var native xdr.Asset

func checkEqual(t *testing.T, subject string, expected, actual any) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Errorf("%s: expected %v, actual %v", subject, expected, actual)
	}
}

// TestOperationFailures covers the codes that the reference vectors lack.
func TestOperationFailures(t *testing.T) {
	usd, long := issuer.getAsset("USD"), issuer.getAsset("LONGCODE")
	var manySigners []xdr.Operation
	for index := range 21 {
		manySigners = append(manySigners, setSigner(xdr.SignerKey{Ed25519: testAccount(fmt.Sprint(index)).getKey()}, 1))
	}
	spendAll := func(operationCount xdr.Int64) xdr.Operation {
		return pay(bob, native, testBalance-2*testReserve-100*operationCount)
	}
	for name, test := range map[string]struct {
		issuerFlags xdr.AccountFlags
		operations  []xdr.Operation // of alice; all but the last succeed
		expected    any
	}{
		"create itself":        {0, []xdr.Operation{createAccount(alice, 5000)}, xdr.CreateAccountResultCodeCreateAccountMalformed},
		"create negative":      {0, []xdr.Operation{createAccount(absent, -1)}, xdr.CreateAccountResultCodeCreateAccountMalformed},
		"create underfunded":   {0, []xdr.Operation{createAccount(absent, testBalance)}, xdr.CreateAccountResultCodeCreateAccountUnderfunded},
		"pay zero":             {0, []xdr.Operation{pay(bob, native, 0)}, xdr.PaymentResultCodePaymentMalformed},
		"pay invalid code":     {0, []xdr.Operation{pay(bob, issuer.getAsset("A\x00B"), 1)}, xdr.PaymentResultCodePaymentMalformed},
		"pay short long code":  {0, []xdr.Operation{pay(bob, issuer.getAsset("ABCD\x00"), 1)}, xdr.PaymentResultCodePaymentMalformed},
		"pay overflow":         {0, []xdr.Operation{pay(bob, native, math.MaxInt64)}, xdr.PaymentResultCodePaymentLineFull},
		"pay from reserve":     {0, []xdr.Operation{spendAll(2), pay(bob, native, 1)}, xdr.PaymentResultCodePaymentUnderfunded},
		"pay without line":     {0, []xdr.Operation{pay(issuer, usd, 1)}, xdr.PaymentResultCodePaymentSrcNoTrust},
		"pay credit to absent": {0, []xdr.Operation{pay(absent, usd, 1)}, xdr.PaymentResultCodePaymentNoDestination},
		"pay empty line":       {0, []xdr.Operation{changeTrust(long, 5), pay(issuer, long, 1)}, xdr.PaymentResultCodePaymentUnderfunded},
		"pay unauthorized":     {1, []xdr.Operation{changeTrust(usd, 5), pay(alice, usd, 1)}, xdr.PaymentResultCodePaymentNotAuthorized},
		"send unauthorized":    {1, []xdr.Operation{changeTrust(usd, 5), pay(issuer, usd, 1)}, xdr.PaymentResultCodePaymentSrcNotAuthorized},
		"trust low reserve":    {0, []xdr.Operation{spendAll(2), changeTrust(usd, 5)}, xdr.ChangeTrustResultCodeChangeTrustLowReserve},
		"data invalid name":    {0, []xdr.Operation{manageData("a\n", []byte{})}, xdr.ManageDataResultCodeManageDataInvalidName},
		"merge immutable":      {0, []xdr.Operation{setFlags(4), mergeAccount(bob)}, xdr.AccountMergeResultCodeAccountMergeImmutableSet},
		"source merged":        {0, []xdr.Operation{mergeAccount(bob), bumpSequence(0)}, xdr.OperationResultCodeOpNoAccount},
		"unknown flag":         {0, []xdr.Operation{setFlags(16)}, xdr.SetOptionsResultCodeSetOptionsUnknownFlag},
		"immutable flags":      {0, []xdr.Operation{setFlags(4), setFlags(1)}, xdr.SetOptionsResultCodeSetOptionsCantChange},
		"immutable clawback":   {0, []xdr.Operation{setFlags(2 | 4), setFlags(8)}, xdr.SetOptionsResultCodeSetOptionsCantChange},
		"clawback only":        {0, []xdr.Operation{setFlags(8)}, xdr.SetOptionsResultCodeSetOptionsAuthRevocableRequired},
		"too many signers":     {0, manySigners, xdr.SetOptionsResultCodeSetOptionsTooManySigners},
		"invalid inflation": {0, []xdr.Operation{setOptions(xdr.SetOptionsOp{InflationDest: new(absent.getID())})},
			xdr.SetOptionsResultCodeSetOptionsInvalidInflation},
		"invalid home domain": {0, []xdr.Operation{setOptions(xdr.SetOptionsOp{HomeDomain: new(xdr.String32("\x7f"))})},
			xdr.SetOptionsResultCodeSetOptionsInvalidHomeDomain},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestChain(t, alice, bob, issuer)
			c.mustApply(issuer, setFlags(test.issuerFlags))
			result := c.applyEnvelope(c.newSignedEnvelope(alice, test.operations...))
			codes := listOperationCodes(result)
			checkEqual(t, "last code", test.expected, codes[len(codes)-1])
			for _, code := range codes[:len(codes)-1] {
				checkEqual(t, "earlier code", int64(0), reflect.ValueOf(code).Int())
			}
			account := c.getAccount(alice.getID())
			checkEqual(t, "balance after the rollback", testBalance-result.FeeCharged, account.Balance)
			checkEqual(t, "subentries after the rollback", xdr.Uint32(0), account.NumSubEntries)
			c.checkReplay(Options{}, 0)
		})
	}
}

func TestSubentryLimit(t *testing.T) {
	c := newTestChain(t, alice)
	c.mustApply(root, pay(alice, native, 1e9))
	for start := 0; start < 1000; start += 100 {
		var operations []xdr.Operation
		for index := range 100 {
			operations = append(operations, manageData(fmt.Sprint(start+index), []byte("value")))
		}
		c.mustApply(alice, operations...)
	}
	result := c.applyEnvelope(c.newSignedEnvelope(alice, manageData("0", []byte{}), manageData("new", []byte{})))
	checkEqual(t, "codes", []any{xdr.ManageDataResultCodeManageDataSuccess, xdr.OperationResultCodeOpTooManySubentries}, listOperationCodes(result))
}

func TestValidation(t *testing.T) {
	withConditions := func(conditions xdr.PreconditionsV2) func(*xdr.Transaction) {
		return func(tx *xdr.Transaction) {
			tx.Cond = xdr.Preconditions{Type: xdr.PreconditionTypePrecondV2, V2: &conditions}
		}
	}
	bobKey := xdr.SignerKey{Ed25519: bob.getKey()}
	// The transaction closes in ledger 5 at time 25, and alice's previous one in ledger 4 at time 20.
	for name, test := range map[string]struct {
		modify           func(*xdr.Transaction)
		expected         xdr.TransactionResultCode
		consumesSequence bool
	}{
		"no operation":     {func(tx *xdr.Transaction) { tx.Operations = nil }, xdr.TransactionResultCodeTxMissingOperation, false},
		"low bid":          {func(tx *xdr.Transaction) { tx.Fee = 99 }, xdr.TransactionResultCodeTxInsufficientFee, false},
		"sequence gap":     {func(tx *xdr.Transaction) { tx.SeqNum++ }, xdr.TransactionResultCodeTxBadSeq, false},
		"ledger too early": {withConditions(xdr.PreconditionsV2{LedgerBounds: &xdr.LedgerBounds{MinLedger: 6}}), xdr.TransactionResultCodeTxTooEarly, false},
		"ledger too late":  {withConditions(xdr.PreconditionsV2{LedgerBounds: &xdr.LedgerBounds{MaxLedger: 5}}), xdr.TransactionResultCodeTxTooLate, false},
		"age too low":      {withConditions(xdr.PreconditionsV2{MinSeqAge: 6}), xdr.TransactionResultCodeTxBadMinSeqAgeOrGap, true},
		"gap too low":      {withConditions(xdr.PreconditionsV2{MinSeqLedgerGap: 2}), xdr.TransactionResultCodeTxBadMinSeqAgeOrGap, true},
		"extra signer":     {withConditions(xdr.PreconditionsV2{ExtraSigners: []xdr.SignerKey{bobKey}}), xdr.TransactionResultCodeTxBadAuth, true},
		"duplicate signer": {withConditions(xdr.PreconditionsV2{ExtraSigners: []xdr.SignerKey{bobKey, bobKey}}), xdr.TransactionResultCodeTxMalformed, false},
		"all bounds met": {func(tx *xdr.Transaction) {
			tx.SeqNum += 10
			tx.SourceAccount = xdr.MuxedAccount{Type: xdr.CryptoKeyTypeKeyTypeMuxedEd25519, Med25519: &xdr.MuxedAccountMed25519{Id: 7, Ed25519: *alice.getKey()}}
			withConditions(xdr.PreconditionsV2{
				TimeBounds: &xdr.TimeBounds{MinTime: 25, MaxTime: 25}, LedgerBounds: &xdr.LedgerBounds{MinLedger: 5, MaxLedger: 6},
				MinSeqNum: new(xdr.SequenceNumber(0)), MinSeqAge: 5, MinSeqLedgerGap: 1,
			})(tx)
		}, xdr.TransactionResultCodeTxSuccess, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestChain(t, alice)
			c.mustApply(alice, bumpSequence(0))
			envelope := c.newEnvelope(alice.getID(), bumpSequence(0))
			test.modify(&envelope.V1.Tx)
			checkEqual(t, "code", test.expected, c.applyEnvelope(signEnvelope(envelope, alice)).Result.Code)
			checkEqual(t, "sequence number consumed", test.consumesSequence, c.getAccount(alice.getID()).SeqNum == envelope.V1.Tx.SeqNum)
			c.checkReplay(Options{}, 0)
		})
	}
}

func TestSignerTypes(t *testing.T) {
	c := newTestChain(t, alice)
	envelope := c.newEnvelope(alice.getID(), manageData("name", []byte("value")))
	envelope.V1.Tx.SeqNum++
	preimage, payload := []byte("preimage"), []byte{1, 2}
	hashX := xdr.Uint256(sha256.Sum256(preimage))
	keys := []xdr.SignerKey{
		{Ed25519: bob.getKey()},
		{Type: xdr.SignerKeyTypeSignerKeyTypePreAuthTx, PreAuthTx: (*xdr.Uint256)(hashEnvelope(envelope))},
		{Type: xdr.SignerKeyTypeSignerKeyTypeHashX, HashX: &hashX},
		{Type: xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload, Ed25519SignedPayload: &xdr.SignerKeyEd25519SignedPayload{Ed25519: *bob.getKey(), Payload: payload}},
	}
	c.mustApply(alice, setSigner(keys[2], 1), setSigner(keys[3], 1), setSigner(keys[0], 1), setSigner(keys[1], 1),
		setOptions(xdr.SetOptionsOp{MedThreshold: new(xdr.Uint32(4)), HomeDomain: new(xdr.String32("example")), InflationDest: new(root.getID())}))

	payloadSignature := bob.sign(payload)
	envelope.V1.Signatures = []xdr.DecoratedSignature{
		xdr.NewDecoratedSignatureForPayload(payloadSignature.Signature, payloadSignature.Hint, payload),
		{Hint: xdr.SignatureHint(hashX[28:]), Signature: preimage},
	}
	checkEqual(t, "code", xdr.TransactionResultCodeTxSuccess, c.applyEnvelope(signEnvelope(envelope, bob)).Result.Code)

	account := c.getAccount(alice.getID())
	checkEqual(t, "signers without the pre-authorized one", []xdr.Signer{{Key: keys[0], Weight: 1}, {Key: keys[2], Weight: 1}, {Key: keys[3], Weight: 1}}, account.Signers)
	checkEqual(t, "subentries", xdr.Uint32(4), account.NumSubEntries)
	checkEqual(t, "signerSponsoringIDs", 3, len(account.Ext.V1.Ext.V2.SignerSponsoringIDs))
	checkEqual(t, "home domain", xdr.String32("example"), account.HomeDomain)
	checkEqual(t, "inflation destination", root.getID(), *account.InflationDest)
	c.checkReplay(Options{}, 0)
}

func TestFailedFeeBump(t *testing.T) {
	c := newTestChain(t, alice, bob)
	inner := c.newEnvelope(alice.getID(), pay(absent, native, 1))
	inner.V1.Tx.Fee = 7
	result := c.applyEnvelope(wrapInFeeBump(bob, 1000, signEnvelope(inner, alice)))
	checkEqual(t, "code", xdr.TransactionResultCodeTxFeeBumpInnerFailed, result.Result.Code)
	checkEqual(t, "operations", []any{xdr.PaymentResultCodePaymentNoDestination}, listOperationCodes(result))
	checkEqual(t, "inner hash", hashEnvelope(inner), result.Result.InnerResultPair.TransactionHash[:])
	checkEqual(t, "inner fee", xdr.Int64(7), result.Result.InnerResultPair.Result.FeeCharged)
	checkEqual(t, "fee source balance", xdr.Int64(testBalance-200), c.getAccount(bob.getID()).Balance)
	checkEqual(t, "source balance", xdr.Int64(testBalance), c.getAccount(alice.getID()).Balance)
}

func TestSurgePricing(t *testing.T) {
	for maxTxSetSize, expected := range map[xdr.Uint32][]xdr.Int64{103: {100, 200}, 102: {151, 301}} {
		c := newTestChain(t, alice, bob)
		c.closeProposal(Proposal{Upgrades: [][]byte{encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize, maxTxSetSize)}})
		single, double := c.newEnvelope(alice.getID(), bumpSequence(0)), c.newEnvelope(bob.getID(), bumpSequence(0), bumpSequence(0))
		single.V1.Tx.Fee, double.V1.Tx.Fee = 900, 301
		var actual []xdr.Int64
		for _, processing := range c.closeLedger(signEnvelope(single, alice), signEnvelope(double, bob)).TxProcessing {
			actual = append(actual, processing.Result.Result.FeeCharged)
		}
		slices.Sort(actual)
		checkEqual(t, fmt.Sprintf("fees at maxTxSetSize %d", maxTxSetSize), expected, actual)
	}
}

func TestMergeBeforeFutureSequence(t *testing.T) {
	c := newTestChain(t, alice, bob)
	later := c.newEnvelope(alice.getID(), bumpSequence(0))
	later.V1.Tx.SeqNum = 4<<32 + 1
	meta := c.closeLedger(c.newSignedEnvelope(alice, mergeAccount(bob)), signEnvelope(later, alice))
	checkEqual(t, "codes", []any{xdr.AccountMergeResultCodeAccountMergeSeqnumTooFar}, listOperationCodes(meta.TxProcessing[0].Result.Result))
}

func TestSkipList(t *testing.T) {
	for sequence, expected := range map[uint32][4]byte{
		49: {1, 2, 3, 4}, 50: {9, 2, 3, 4}, 5000: {9, 2, 3, 4}, 5050: {9, 1, 3, 4}, 55050: {9, 1, 2, 4}, 555050: {9, 1, 2, 3},
	} {
		h := header{sequence: chain.Sequence(sequence), stateHash: chain.Hash{9}, skipList: [4]chain.Hash{{1}, {2}, {3}, {4}}}
		h.updateSkipList()
		checkEqual(t, fmt.Sprintf("ledger %d", sequence), expected, [4]byte{h.skipList[0][0], h.skipList[1][0], h.skipList[2][0], h.skipList[3][0]})
	}
}
