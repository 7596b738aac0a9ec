package generator

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/stellar/go-stellar-sdk/xdr"
)

var (
	assetCodes = [assetCount + 1]string{"USD", "EURC", "BTC", "CARBON2030", "VOID"}
	// The names sort differently as values and as XDR, which puts the length first.
	dataNames = [dataNameCount + 1]xdr.String64{"kyc", "config.memo_required", "device", "a.recovery.contact", "expired"}
)

// envelopeBuilder turns plans into signed envelopes. It is not safe for concurrent use.
type envelopeBuilder struct {
	keys    *keyring
	encoder *xdr.EncodingBuffer
	source  rand.PCG
	random  *rand.Rand
	payload []byte
	// catalog is set for the public mix, and offers before the first transaction that needs it.
	catalog *marketCatalog
	offers  makerOffers
	// contracts is set for a chain with contract calls.
	contracts *contractCatalog

	// These describe the transaction being built.
	ledger     *ledgerPlan
	plan       *transactionPlan
	operations []xdr.Operation
	parties    []party
}

func newEnvelopeBuilder(keys *keyring, catalog *marketCatalog, contracts *contractCatalog) *envelopeBuilder {
	builder := &envelopeBuilder{keys: keys, catalog: catalog, contracts: contracts, encoder: xdr.NewEncodingBuffer()}
	builder.random = rand.New(&builder.source)
	return builder
}

func (b *envelopeBuilder) startTransaction(ledger *ledgerPlan, plan *transactionPlan) {
	b.source.Seed(plan.variation, ledger.closeTime)
	b.ledger, b.plan = ledger, plan
}

// buildEnvelope returns xdr(TransactionEnvelope) and the number of signatures in it.
func (b *envelopeBuilder) buildEnvelope(ledger *ledgerPlan, plan *transactionPlan) (encoded []byte, signatureCount int, err error) {
	b.startTransaction(ledger, plan)
	b.operations, b.parties = b.operations[:0], append(b.parties[:0], plan.getSender())
	inner := &xdr.TransactionV1Envelope{Tx: xdr.Transaction{
		SourceAccount: b.keys.getMuxedAccount(plan.getSender().account),
		SeqNum:        xdr.SequenceNumber(plan.sequenceNumber),
		Cond:          b.drawPreconditions(),
		Memo:          b.drawMemo(),
	}}
	for _, operation := range plan.operations {
		source := plan.source
		if operation.bySecondary {
			source = plan.secondary
		}
		b.addOperationBy(source, b.buildOperationBody(plan.source.account, operation))
	}
	if plan.script.build != nil {
		plan.script.build(b, &plan.script)
	}
	if plan.isDeposit {
		b.nameBeneficiary(&inner.Tx.Memo, b.operations[0].Body.PaymentOp)
	}
	inner.Tx.Operations, inner.Tx.Fee = b.operations, xdr.Uint32(plan.feeRate*uint32(len(b.operations)))
	if inner.Signatures, err = b.signTransaction(xdr.EnvelopeTypeEnvelopeTypeTx, &inner.Tx, b.parties...); err != nil {
		return nil, 0, err
	}
	signatureCount = len(inner.Signatures)
	envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: inner}
	switch tx := &inner.Tx; {
	case ledger.protocol < protocolFeeBumps: // A V0 transaction has the hash of its V1 form.
		envelope = xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxV0, V0: &xdr.TransactionV0Envelope{Signatures: inner.Signatures, Tx: xdr.TransactionV0{
			SourceAccountEd25519: *tx.SourceAccount.Ed25519, Fee: tx.Fee, SeqNum: tx.SeqNum, TimeBounds: tx.Cond.TimeBounds, Memo: tx.Memo, Operations: tx.Operations,
		}}}
	case plan.isFeeBump:
		outer := &xdr.FeeBumpTransactionEnvelope{Tx: xdr.FeeBumpTransaction{
			FeeSource: b.keys.getMuxedAccount(plan.feeSource.account),
			Fee:       xdr.Int64(plan.getFeeBid(len(b.operations))),
			InnerTx:   xdr.FeeBumpTransactionInnerTx{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: inner},
		}}
		if outer.Signatures, err = b.signTransaction(xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, &outer.Tx, plan.feeSource); err != nil {
			return nil, 0, err
		}
		signatureCount += len(outer.Signatures)
		envelope = xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: outer}
	}
	encoded, err = b.encoder.MarshalBinary(&envelope)
	return encoded, signatureCount, err
}

// addOperationBy appends an operation, and makes its source sign.
func (b *envelopeBuilder) addOperationBy(source party, body xdr.OperationBody) {
	operation := xdr.Operation{Body: body}
	if source != b.plan.getSender() {
		operation.SourceAccount = new(b.keys.getMuxedAccount(source.account))
	}
	if !slices.Contains(b.parties, source) {
		b.parties = append(b.parties, source)
	}
	b.operations = append(b.operations, operation)
}

// nameBeneficiary identifies one of an exchange's customers, who deposit repeatedly.
func (b *envelopeBuilder) nameBeneficiary(memo *xdr.Memo, payment *xdr.PaymentOp) {
	customer := 1000 + b.random.Uint64N(1<<b.random.UintN(16))
	key := *payment.Destination.ToAccountId().Ed25519
	*memo, payment.Destination = xdr.MemoID(customer), xdr.MuxedAccount{Type: xdr.CryptoKeyTypeKeyTypeEd25519, Ed25519: &key}
	switch {
	case customer%3 == 0:
		*memo = xdr.MemoText("customer " + strconv.FormatUint(customer, 10))
	case customer%3 == 1 && b.ledger.protocol >= protocolFeeBumps:
		*memo, payment.Destination = xdr.Memo{}, newMuxedAccount(key, customer)
	}
}

func newMuxedAccount(key xdr.Uint256, id uint64) xdr.MuxedAccount {
	return xdr.MuxedAccount{Type: xdr.CryptoKeyTypeKeyTypeMuxedEd25519, Med25519: &xdr.MuxedAccountMed25519{Id: xdr.Uint64(id), Ed25519: key}}
}

// signTransaction returns exactly the signatures that parties need, since an
// unneeded signature makes a transaction invalid.
func (b *envelopeBuilder) signTransaction(envelopeType xdr.EnvelopeType, transaction xdr.EncoderTo, parties ...party) ([]xdr.DecoratedSignature, error) {
	body, err := b.encoder.UnsafeMarshalBinary(transaction)
	if err != nil {
		return nil, err
	}
	hash := b.hashTransaction(envelopeType, body)
	var signatures []xdr.DecoratedSignature
	for _, party := range parties {
		keyCount := 1 + party.signerCount
		first := uint8(b.random.IntN(int(keyCount)))
		for offset := range min(keyCount, 2) {
			signatures = append(signatures, b.keys.getKey(party.account, (first+offset)%keyCount).sign(&hash))
		}
	}
	return signatures, nil
}

func (b *envelopeBuilder) hashTransaction(envelopeType xdr.EnvelopeType, transaction []byte) [sha256.Size]byte {
	b.payload = append(b.payload[:0], b.keys.networkID[:]...)
	b.payload = append(binary.BigEndian.AppendUint32(b.payload, uint32(envelopeType)), transaction...)
	return sha256.Sum256(b.payload)
}

func (b *envelopeBuilder) drawPreconditions() xdr.Preconditions {
	choice, closeTime := b.random.IntN(20), b.ledger.closeTime
	if choice < 1 || choice < 5 && b.catalog == nil {
		return xdr.Preconditions{}
	}
	bounds := &xdr.TimeBounds{MaxTime: xdr.TimePoint(closeTime + 20 + b.random.Uint64N(300))}
	if choice < 19 || b.ledger.protocol < protocolLedgerBounds {
		return xdr.Preconditions{Type: xdr.PreconditionTypePrecondTime, TimeBounds: bounds}
	}
	bounds.MinTime = xdr.TimePoint(closeTime - 60)
	return xdr.Preconditions{Type: xdr.PreconditionTypePrecondV2, V2: &xdr.PreconditionsV2{
		TimeBounds: bounds, LedgerBounds: &xdr.LedgerBounds{MinLedger: upgradeLedger},
	}}
}

func (b *envelopeBuilder) drawMemo() xdr.Memo {
	choiceCount := 50
	if b.catalog != nil {
		choiceCount = 900
	}
	switch choice := b.random.IntN(choiceCount); {
	case choice < 7:
		return xdr.MemoText("invoice " + strconv.Itoa(b.random.IntN(1_000_000)))
	case choice < 12:
		return xdr.MemoID(b.random.Uint64N(1_000_000_000))
	case choice < 13:
		return xdr.MemoHash(xdr.Hash(b.drawBytes(len(xdr.Hash{}))))
	default:
		return xdr.Memo{}
	}
}

func (b *envelopeBuilder) drawBytes(length int) []byte {
	data := make([]byte, 0, length+8)
	for len(data) < length {
		data = binary.BigEndian.AppendUint64(data, b.random.Uint64())
	}
	return data[:length]
}

// drawDestination returns the address of an account, sometimes a multiplexed one.
func (b *envelopeBuilder) drawDestination(account uint32) xdr.MuxedAccount {
	address := b.keys.getMuxedAccount(account)
	if b.random.IntN(50) > 0 || b.ledger.protocol < protocolFeeBumps {
		return address
	}
	return newMuxedAccount(*address.Ed25519, uint64(b.random.Uint32()))
}

func (b *envelopeBuilder) buildAsset(asset uint8) xdr.Asset {
	issuer, code := uint32(asset), assetCodes[asset]
	if asset == unissuedAsset {
		issuer = absentAccount
	}
	return b.keys.buildCredit(code, issuer)
}

func (k *keyring) buildCredit(code string, issuer uint32) xdr.Asset {
	if len(code) <= len(xdr.AssetCode4{}) {
		credit := &xdr.AlphaNum4{Issuer: k.getAccountID(issuer)}
		copy(credit.AssetCode[:], code)
		return xdr.Asset{Type: xdr.AssetTypeAssetTypeCreditAlphanum4, AlphaNum4: credit}
	}
	credit := &xdr.AlphaNum12{Issuer: k.getAccountID(issuer)}
	copy(credit.AssetCode[:], code)
	return xdr.Asset{Type: xdr.AssetTypeAssetTypeCreditAlphanum12, AlphaNum12: credit}
}

func (b *envelopeBuilder) buildOperationBody(source uint32, plan operationPlan) xdr.OperationBody {
	amount := xdr.Int64(plan.amount)
	switch plan.kind {
	case createAccount:
		return xdr.OperationBody{Type: xdr.OperationTypeCreateAccount, CreateAccountOp: &xdr.CreateAccountOp{
			Destination: b.keys.getAccountID(plan.destination), StartingBalance: amount,
		}}
	case payNative, payCredit:
		payment := &xdr.PaymentOp{Destination: b.drawDestination(plan.destination), Amount: amount}
		if plan.kind == payCredit {
			payment.Asset = b.buildAsset(plan.item)
		}
		return xdr.OperationBody{Type: xdr.OperationTypePayment, PaymentOp: payment}
	case changeTrust:
		return xdr.OperationBody{Type: xdr.OperationTypeChangeTrust, ChangeTrustOp: &xdr.ChangeTrustOp{
			Line: b.buildAsset(plan.item).ToChangeTrustAsset(), Limit: amount,
		}}
	case setData, deleteData:
		data := &xdr.ManageDataOp{DataName: dataNames[plan.item]}
		if plan.kind == setData {
			data.DataValue = new(xdr.DataValue(b.drawBytes(1 + b.random.IntN(64))))
		}
		return xdr.OperationBody{Type: xdr.OperationTypeManageData, ManageDataOp: data}
	case mergeAccount:
		return xdr.OperationBody{Type: xdr.OperationTypeAccountMerge, Destination: new(b.drawDestination(plan.destination))}
	case bumpSequence:
		return xdr.OperationBody{Type: xdr.OperationTypeBumpSequence, BumpSequenceOp: &xdr.BumpSequenceOp{BumpTo: xdr.SequenceNumber(amount)}}
	case setHomeDomain:
		domain := xdr.String32("wallet" + strconv.Itoa(b.random.IntN(100)) + ".example")
		return xdr.OperationBody{Type: xdr.OperationTypeSetOptions, SetOptionsOp: &xdr.SetOptionsOp{HomeDomain: &domain}}
	case setSigner:
		key := xdr.SignerKey{Type: xdr.SignerKeyTypeSignerKeyTypeEd25519, Ed25519: &b.keys.getKey(source, plan.item).public}
		return xdr.OperationBody{Type: xdr.OperationTypeSetOptions, SetOptionsOp: &xdr.SetOptionsOp{
			Signer: &xdr.Signer{Key: key, Weight: xdr.Uint32(amount)},
		}}
	case setThresholds:
		threshold := new(xdr.Uint32(amount))
		return xdr.OperationBody{Type: xdr.OperationTypeSetOptions, SetOptionsOp: &xdr.SetOptionsOp{
			LowThreshold: threshold, MedThreshold: threshold, HighThreshold: threshold,
		}}
	default:
		panic(fmt.Sprintf("unknown operation kind %d", plan.kind))
	}
}
