package replay

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"reflect"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

const (
	testPassphrase = "replay test network"
	testReserve    = 1000
	testBalance    = 1_000_000
)

// testAccount is a named key pair.
type testAccount string

const root testAccount = testPassphrase

func (a testAccount) getPrivateKey() ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(a))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (a testAccount) getKey() *xdr.Uint256 { return (*xdr.Uint256)(a.getPrivateKey()[32:]) }
func (a testAccount) getID() xdr.AccountId { return xdr.AccountId{Ed25519: a.getKey()} }

func (a testAccount) getMuxed() xdr.MuxedAccount { return xdr.MuxedAccount{Ed25519: a.getKey()} }

func (a testAccount) sign(message []byte) xdr.DecoratedSignature {
	return xdr.DecoratedSignature{Hint: xdr.SignatureHint(a.getKey()[28:]), Signature: ed25519.Sign(a.getPrivateKey(), message)}
}

func (a testAccount) getAsset(code string) xdr.Asset {
	if len(code) > 4 {
		asset := xdr.AlphaNum12{Issuer: a.getID()}
		copy(asset.AssetCode[:], code)
		return xdr.Asset{Type: xdr.AssetTypeAssetTypeCreditAlphanum12, AlphaNum12: &asset}
	}
	asset := xdr.AlphaNum4{Issuer: a.getID()}
	copy(asset.AssetCode[:], code)
	return xdr.Asset{Type: xdr.AssetTypeAssetTypeCreditAlphanum4, AlphaNum4: &asset}
}

func newOperation(kind xdr.OperationType, body any) xdr.Operation {
	return xdr.Operation{Body: must(xdr.NewOperationBody(kind, body))}
}

func withSource(source testAccount, op xdr.Operation) xdr.Operation {
	op.SourceAccount = new(source.getMuxed())
	return op
}

func createAccount(destination testAccount, balance xdr.Int64) xdr.Operation {
	return newOperation(xdr.OperationTypeCreateAccount, xdr.CreateAccountOp{Destination: destination.getID(), StartingBalance: balance})
}

func pay(destination testAccount, asset xdr.Asset, amount xdr.Int64) xdr.Operation {
	return newOperation(xdr.OperationTypePayment, xdr.PaymentOp{Destination: destination.getMuxed(), Asset: asset, Amount: amount})
}

func changeTrust(asset xdr.Asset, limit xdr.Int64) xdr.Operation {
	return newOperation(xdr.OperationTypeChangeTrust, xdr.ChangeTrustOp{Line: asset.ToChangeTrustAsset(), Limit: limit})
}

func manageData(name string, value []byte) xdr.Operation {
	body := xdr.ManageDataOp{DataName: xdr.String64(name)}
	if value != nil {
		body.DataValue = new(xdr.DataValue(value))
	}
	return newOperation(xdr.OperationTypeManageData, body)
}

func mergeAccount(destination testAccount) xdr.Operation {
	return newOperation(xdr.OperationTypeAccountMerge, destination.getMuxed())
}

func bumpSequence(to xdr.SequenceNumber) xdr.Operation {
	return newOperation(xdr.OperationTypeBumpSequence, xdr.BumpSequenceOp{BumpTo: to})
}

func setOptions(options xdr.SetOptionsOp) xdr.Operation {
	return newOperation(xdr.OperationTypeSetOptions, options)
}

func setFlags(flags xdr.AccountFlags) xdr.Operation {
	return setOptions(xdr.SetOptionsOp{SetFlags: new(xdr.Uint32(flags))})
}

func setSigner(key xdr.SignerKey, weight xdr.Uint32) xdr.Operation {
	return setOptions(xdr.SetOptionsOp{Signer: &xdr.Signer{Key: key, Weight: weight}})
}

func hashEnvelope(envelope xdr.TransactionEnvelope) []byte {
	return new(must(network.HashTransactionInEnvelope(envelope, testPassphrase)))[:]
}

func signEnvelope(envelope xdr.TransactionEnvelope, signers ...testAccount) xdr.TransactionEnvelope {
	for _, signer := range signers {
		envelope.V1.Signatures = append(envelope.V1.Signatures, signer.sign(hashEnvelope(envelope)))
	}
	return envelope
}

func wrapInFeeBump(feeSource testAccount, bid xdr.Int64, inner xdr.TransactionEnvelope) xdr.TransactionEnvelope {
	return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &xdr.FeeBumpTransactionEnvelope{
		Tx: xdr.FeeBumpTransaction{FeeSource: feeSource.getMuxed(), Fee: bid, InnerTx: xdr.FeeBumpTransactionInnerTx{Type: inner.Type, V1: inner.V1}},
	}}
}

func encodeUpgrade(kind xdr.LedgerUpgradeType, value xdr.Uint32) []byte {
	return encode(must(xdr.NewLedgerUpgrade(kind, value)))
}

// testChain produces a chain by the exact signature rule. It is the engine.Source of its snapshots.
type testChain struct {
	t        testing.TB
	producer *Producer
	ledgers  []chain.Ledger // from genesis
	states   map[chain.Sequence][]byte
	buckets  map[chain.Hash][]byte
}

func newGenesisChain(t testing.TB) *testChain {
	producer, genesis, err := NewProducer(Options{Passphrase: testPassphrase})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(producer.Close)
	return &testChain{t: t, producer: producer, ledgers: []chain.Ledger{genesis}, states: map[chain.Sequence][]byte{}, buckets: map[chain.Hash][]byte{}}
}

// newTestChain returns a protocol 19 chain of three ledgers in which accounts have testBalance.
func newTestChain(t testing.TB, accounts ...testAccount) *testChain {
	c := newGenesisChain(t)
	c.closeProposal(Proposal{Upgrades: [][]byte{
		encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeVersion, 19),
		encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize, 1000),
		encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve, testReserve),
	}})
	operations := []xdr.Operation{bumpSequence(0)}
	for _, account := range accounts {
		operations = append(operations, createAccount(account, testBalance))
	}
	c.mustApply(root, operations...)
	return c
}

func (c *testChain) closeProposal(proposal Proposal) xdr.LedgerCloseMetaV0 {
	c.t.Helper()
	proposal.CloseTime = 5 * uint64(len(c.ledgers)+1)
	ledger, snapshot, err := c.producer.CloseLedger(c.t.Context(), proposal)
	if err != nil {
		c.t.Fatal(err)
	}
	c.ledgers = append(c.ledgers, ledger)
	if snapshot != nil {
		defer snapshot.Release()
		c.states[ledger.Sequence] = snapshot.State
		for _, bucket := range snapshot.NewBuckets {
			var content bytes.Buffer
			must(bucket.WriteTo(&content))
			c.buckets[bucket.Hash()] = content.Bytes()
		}
	}
	return decode[xdr.LedgerCloseMeta](ledger.Meta).MustV0()
}

func (c *testChain) closeLedger(envelopes ...xdr.TransactionEnvelope) xdr.LedgerCloseMetaV0 {
	c.t.Helper()
	var proposal Proposal
	for _, envelope := range envelopes {
		proposal.Transactions = append(proposal.Transactions, must(ParseTransaction(network.ID(testPassphrase), encode(envelope))))
	}
	return c.closeProposal(proposal)
}

// getAccount returns nil if the account does not exist.
func (c *testChain) getAccount(id xdr.AccountId) *xdr.AccountEntry {
	entry := must(c.producer.GetEntry(encode(must(id.LedgerKey()))))
	if entry == nil {
		return nil
	}
	return decode[xdr.LedgerEntry](entry).Data.Account
}

// newEnvelope returns an unsigned transaction with the account's next sequence number.
func (c *testChain) newEnvelope(source xdr.AccountId, operations ...xdr.Operation) xdr.TransactionEnvelope {
	return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{
		SourceAccount: source.ToMuxedAccount(), Fee: xdr.Uint32(100 * max(1, len(operations))), SeqNum: c.getAccount(source).SeqNum + 1, Operations: operations,
	}}}
}

// newSignedEnvelope returns a transaction that the master key of source signed.
func (c *testChain) newSignedEnvelope(source testAccount, operations ...xdr.Operation) xdr.TransactionEnvelope {
	return signEnvelope(c.newEnvelope(source.getID(), operations...), source)
}

func (c *testChain) applyEnvelope(envelope xdr.TransactionEnvelope) xdr.TransactionResult {
	c.t.Helper()
	return c.closeLedger(envelope).TxProcessing[0].Result.Result
}

func (c *testChain) mustApply(source testAccount, operations ...xdr.Operation) {
	c.t.Helper()
	if result := c.applyEnvelope(c.newSignedEnvelope(source, operations...)); !result.Successful() {
		c.t.Fatalf("expected success, actual %s %v", result.Result.Code, listOperationCodes(result))
	}
}

// listOperationCodes returns the typed result code of each operation.
func listOperationCodes(result xdr.TransactionResult) (codes []any) {
	operations, _ := result.OperationResults()
	for _, operation := range operations {
		if operation.Tr == nil {
			codes = append(codes, operation.Code)
			continue
		}
		arm, _ := operation.Tr.ArmForSwitch(int32(operation.Tr.Type))
		codes = append(codes, reflect.ValueOf(*operation.Tr).FieldByName(arm).Elem().FieldByName("Code").Interface())
	}
	return codes
}

// listInput returns the ledgers from first to last as a worker passes them to a session.
func (c *testChain) listInput(first, last chain.Sequence) (input []chain.Ledger) {
	for _, ledger := range c.ledgers[first-1 : last] {
		ledger.Results, ledger.Meta = nil, nil
		input = append(input, ledger)
	}
	return input
}

func (c *testChain) getLastSequence() chain.Sequence { return chain.Sequence(len(c.ledgers)) }

// checkReplay replays the chain after start, or from genesis if start is 0, and expects identical ledgers.
func (c *testChain) checkReplay(options Options, start chain.Sequence) {
	c.t.Helper()
	options.Passphrase = testPassphrase
	var startLedger *chain.Ledger
	if start != 0 {
		startLedger = &c.ledgers[start-1]
	}
	session := must(NewEngine(options, c).Open(c.t.Context(), startLedger))
	defer session.Close()
	for first := start + 1; first <= c.getLastSequence(); first = first.Checkpoint() + 1 {
		last := min(first.Checkpoint(), c.getLastSequence())
		batch, err := session.Advance(c.t.Context(), c.listInput(first, last), c.getLastSequence())
		if err != nil {
			c.t.Fatal(err)
		}
		if !reflect.DeepEqual(c.ledgers[first-1:last], batch.Ledgers) {
			c.t.Fatalf("replayed ledgers %d..%d differ from the produced ones", first, last)
		}
		if last.IsCheckpoint() != (batch.Snapshot != nil) || batch.Snapshot != nil && !bytes.Equal(batch.Snapshot.State, c.states[last]) {
			c.t.Fatalf("replayed snapshot of ledger %d differs from the produced one", last)
		}
		batch.Snapshot.Release()
	}
}

func (c *testChain) GetState(_ context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	return c.states[checkpoint.Sequence], nil
}

func (c *testChain) GetResults(context.Context, []chain.Ledger) error {
	panic("the replay engine computes results")
}

func (c *testChain) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return consume(bytes.NewReader(c.buckets[hash]))
}
