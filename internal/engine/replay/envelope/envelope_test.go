package envelope

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
)

const testPassphrase = "envelope test network"

func encode(t testing.TB, value any) []byte {
	var buffer bytes.Buffer
	if _, err := xdr.Marshal(&buffer, value); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

// listSeedEnvelopes returns an envelope of each type, with every supported operation and optional field.
func listSeedEnvelopes() []xdr.TransactionEnvelope {
	account := xdr.AccountId{Ed25519: &xdr.Uint256{1}}
	muxed := xdr.MuxedAccount{Type: xdr.CryptoKeyTypeKeyTypeMuxedEd25519, Med25519: &xdr.MuxedAccountMed25519{Id: 2, Ed25519: xdr.Uint256{3}}}
	payloadKey := xdr.SignerKey{Type: xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload, Ed25519SignedPayload: &xdr.SignerKeyEd25519SignedPayload{Payload: []byte{4}}}
	var operations []xdr.Operation
	for _, body := range []xdr.OperationBody{
		{Type: xdr.OperationTypeCreateAccount, CreateAccountOp: &xdr.CreateAccountOp{Destination: account, StartingBalance: 5}},
		{Type: xdr.OperationTypePayment, PaymentOp: &xdr.PaymentOp{Destination: muxed, Asset: xdr.MustNewCreditAsset("USD", account.Address()), Amount: 6}},
		{Type: xdr.OperationTypeChangeTrust, ChangeTrustOp: &xdr.ChangeTrustOp{Line: xdr.MustNewCreditAsset("LONGCODE", account.Address()).ToChangeTrustAsset(), Limit: 7}},
		{Type: xdr.OperationTypeManageData, ManageDataOp: &xdr.ManageDataOp{DataName: "name!", DataValue: &xdr.DataValue{}}},
		{Type: xdr.OperationTypeAccountMerge, Destination: &muxed},
		{Type: xdr.OperationTypeBumpSequence, BumpSequenceOp: &xdr.BumpSequenceOp{BumpTo: 8}},
		{Type: xdr.OperationTypeSetOptions, SetOptionsOp: &xdr.SetOptionsOp{
			InflationDest: &account, SetFlags: new(xdr.Uint32(9)), MedThreshold: new(xdr.Uint32(10)),
			HomeDomain: new(xdr.String32("x")), Signer: &xdr.Signer{Key: payloadKey, Weight: 11},
		}},
	} {
		operations = append(operations, xdr.Operation{Body: body})
	}
	operations[0].SourceAccount = &muxed
	signatures := []xdr.DecoratedSignature{{Hint: xdr.SignatureHint{12}, Signature: []byte{13}}}
	v1 := &xdr.TransactionV1Envelope{Signatures: signatures, Tx: xdr.Transaction{
		SourceAccount: muxed, Fee: 14, SeqNum: 15, Memo: xdr.MemoText("memo!"), Operations: operations,
		Cond: xdr.Preconditions{Type: xdr.PreconditionTypePrecondV2, V2: &xdr.PreconditionsV2{
			TimeBounds: &xdr.TimeBounds{MinTime: 16, MaxTime: 17}, LedgerBounds: &xdr.LedgerBounds{MinLedger: 18, MaxLedger: 19},
			MinSeqNum: new(xdr.SequenceNumber(20)), MinSeqAge: 21, MinSeqLedgerGap: 22, ExtraSigners: []xdr.SignerKey{payloadKey},
		}},
	}}
	return []xdr.TransactionEnvelope{
		{Type: xdr.EnvelopeTypeEnvelopeTypeTxV0, V0: &xdr.TransactionV0Envelope{Signatures: signatures, Tx: xdr.TransactionV0{
			TimeBounds: &xdr.TimeBounds{MaxTime: 23}, Memo: xdr.MemoID(24), Operations: operations[:2],
		}}},
		{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: v1},
		{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &xdr.FeeBumpTransactionEnvelope{Signatures: signatures, Tx: xdr.FeeBumpTransaction{
			FeeSource: account.ToMuxedAccount(), Fee: 25, InnerTx: xdr.FeeBumpTransactionInnerTx{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: v1},
		}}},
	}
}

func getKey(account xdr.MuxedAccount) *AccountID { return (*AccountID)(account.ToAccountId().Ed25519) }

func convertOptional(field *xdr.Uint32) OptionalUint32 {
	if field == nil {
		return OptionalUint32{}
	}
	return OptionalUint32{IsSet: true, Value: uint32(*field)}
}

func convertOperation(t testing.TB, decoded xdr.Operation, transactionSource *AccountID) Operation {
	op, body := Operation{Type: decoded.Body.Type, Source: transactionSource}, decoded.Body
	if decoded.SourceAccount != nil {
		op.HasSource, op.Source = true, getKey(*decoded.SourceAccount)
	}
	switch op.Type {
	case xdr.OperationTypeCreateAccount:
		op.Destination, op.Amount = getKey(body.CreateAccountOp.Destination.ToMuxedAccount()), int64(body.CreateAccountOp.StartingBalance)
	case xdr.OperationTypePayment:
		op.Destination, op.Asset, op.Amount = getKey(body.PaymentOp.Destination), encode(t, body.PaymentOp.Asset), int64(body.PaymentOp.Amount)
	case xdr.OperationTypeChangeTrust:
		op.Asset, op.Amount = encode(t, body.ChangeTrustOp.Line), int64(body.ChangeTrustOp.Limit)
	case xdr.OperationTypeAccountMerge:
		op.Destination = getKey(*body.Destination)
	case xdr.OperationTypeBumpSequence:
		op.Amount = int64(body.BumpSequenceOp.BumpTo)
	case xdr.OperationTypeManageData:
		if op.DataName = []byte(body.ManageDataOp.DataName); body.ManageDataOp.DataValue != nil {
			op.DataValue = append([]byte{}, *body.ManageDataOp.DataValue...)
		}
	case xdr.OperationTypeSetOptions:
		o := body.SetOptionsOp
		op.Options = &Options{ClearFlags: convertOptional(o.ClearFlags), SetFlags: convertOptional(o.SetFlags), Thresholds: [4]OptionalUint32{
			convertOptional(o.MasterWeight), convertOptional(o.LowThreshold), convertOptional(o.MedThreshold), convertOptional(o.HighThreshold),
		}}
		if o.InflationDest != nil {
			op.Options.InflationDestination = getKey(o.InflationDest.ToMuxedAccount())
		}
		if o.HomeDomain != nil {
			op.Options.HomeDomain = []byte(*o.HomeDomain)
		}
		if o.Signer != nil {
			op.Options.SignerKey, op.Options.SignerWeight = encode(t, o.Signer.Key), uint32(o.Signer.Weight)
		}
	}
	return op
}

// checkAgainstSDK requires that Parse and the SDK accept the same prefix of data and read the same values.
func checkAgainstSDK(t *testing.T, data []byte) {
	var actual Transaction
	err := actual.Parse(new(chain.Hash(network.ID(testPassphrase))), data)
	if _, isUnsupported := errors.AsType[*engine.UnsupportedError](err); isUnsupported {
		return
	}
	var decoded xdr.TransactionEnvelope
	size, decodeErr := xdr.NewBytesDecoder().DecodeBytes(&decoded, data)
	isValid := decodeErr == nil && xdr.TransactionEnvelopeView(data).ValidateFull() == nil
	if isValid != (err == nil) || !isValid && !errors.Is(err, ErrMalformed) {
		t.Fatalf("envelope %x: SDK error %v, actual error %v", data, decodeErr, err)
	}
	if !isValid {
		return
	}
	check := func(subject string, expected, actual any) {
		if !reflect.DeepEqual(expected, actual) {
			t.Fatalf("envelope %x: %s: expected %+v, actual %+v", data, subject, expected, actual)
		}
	}
	hash, _ := network.HashTransactionInEnvelope(decoded, testPassphrase)
	innerHash, feeSource, feeBid := hash, decoded.SourceAccount(), int64(decoded.Fee())
	if decoded.IsFeeBump() {
		innerHash, _ = network.HashTransaction(decoded.FeeBump.Tx.InnerTx.V1.Tx, testPassphrase)
		feeSource, feeBid = decoded.FeeBumpAccount(), decoded.FeeBumpFee()
	}
	check("hashes", [3]chain.Hash{sha256.Sum256(data[:size]), hash, innerHash}, [3]chain.Hash{actual.FullHash, actual.Hash, actual.InnerHash})
	check("accounts", [2]*AccountID{getKey(feeSource), getKey(decoded.SourceAccount())}, [2]*AccountID{actual.FeeSource, actual.Source})
	check("numbers", [3]int64{feeBid, int64(decoded.Fee()), decoded.SeqNum()}, [3]int64{actual.FeeBid, actual.InnerFeeBid, actual.Sequence})
	var conditions Preconditions
	if bounds := decoded.TimeBounds(); bounds != nil {
		conditions.MinTime, conditions.MaxTime = uint64(bounds.MinTime), uint64(bounds.MaxTime)
	}
	if v2 := decoded.Preconditions().V2; v2 != nil {
		conditions.IsV2, conditions.MinSequenceAge, conditions.MinSequenceLedgerGap = true, uint64(v2.MinSeqAge), uint32(v2.MinSeqLedgerGap)
		if v2.LedgerBounds != nil {
			conditions.MinLedger, conditions.MaxLedger = uint32(v2.LedgerBounds.MinLedger), uint32(v2.LedgerBounds.MaxLedger)
		}
		if v2.MinSeqNum != nil {
			conditions.HasMinSequence, conditions.MinSequence = true, int64(*v2.MinSeqNum)
		}
		for _, key := range v2.ExtraSigners {
			conditions.ExtraSigners = append(conditions.ExtraSigners, encode(t, key))
		}
	}
	check("preconditions", conditions, actual.Preconditions)
	check("counts", [2]int{len(decoded.Operations()), len(decoded.Signatures())}, [2]int{len(actual.Operations), len(actual.Signatures)})
	for index, op := range decoded.Operations() {
		check("operation", convertOperation(t, op, actual.Source), actual.Operations[index])
	}
	for index, signature := range decoded.Signatures() {
		check("signature", append(signature.Hint[:], signature.Signature...), append(encode(t, actual.Signatures[index].Hint), actual.Signatures[index].Bytes...))
	}
}

func TestParseTruncatedAndModified(t *testing.T) {
	for _, seed := range listSeedEnvelopes() {
		data := encode(t, seed)
		if err := new(Transaction).Parse(new(chain.Hash), data); err != nil {
			t.Fatal(err)
		}
		for index, original := range data {
			checkAgainstSDK(t, data[:index])
			for _, data[index] = range []byte{0, 1, 2, 3, 65, 255, original} {
				checkAgainstSDK(t, data)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range listSeedEnvelopes() {
		f.Add(encode(f, seed))
	}
	f.Fuzz(checkAgainstSDK)
}
