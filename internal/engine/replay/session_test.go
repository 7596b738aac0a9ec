package replay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/signature/signaturetest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// TestCraftedSignaturesFollowExactRule replays chains that were closed by the
// exact rule. The crafted signature lies between honest ledgers of one call, so
// a wrong assumption must also undo their state.
func TestCraftedSignaturesFollowExactRule(t *testing.T) {
	for _, crafted := range signaturetest.ListCases() {
		for _, isSecondSignature := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, second signature %t", crafted.Name, isSecondSignature), func(t *testing.T) {
				c := newTestChain(t, alice, bob)
				c.mustApply(alice, setSigner(xdr.SignerKey{Ed25519: (*xdr.Uint256)(&crafted.Key)}, 1))
				envelope := c.newEnvelope(alice.getID(), pay(bob, native, 5))
				envelope.V1.Signatures = []xdr.DecoratedSignature{{Hint: xdr.SignatureHint(crafted.Key[28:]), Signature: new(crafted.Sign(hashEnvelope(envelope)))[:]}}
				expected := map[bool]xdr.TransactionResultCode{true: xdr.TransactionResultCodeTxSuccess, false: xdr.TransactionResultCodeTxBadAuth}
				if isSecondSignature {
					// Either signature is unused, so the header hash cannot reveal a wrong assumption.
					envelope = signEnvelope(envelope, alice)
					expected[true], expected[false] = xdr.TransactionResultCodeTxBadAuthExtra, xdr.TransactionResultCodeTxBadAuthExtra
				}
				checkEqual(t, "code", expected[crafted.IsValid], c.applyEnvelope(envelope).Result.Code)
				for c.getLastSequence() < 66 {
					c.mustApply(bob, pay(alice, native, 1))
				}
				c.checkReplay(Options{}, 0)
			})
		}
	}
}

func TestHintCollision(t *testing.T) {
	c := newTestChain(t, alice, bob)
	// The decoy sorts before bob's key and has its hint, so it is tried first.
	decoy := xdr.Uint256(append(make([]byte, 28), bob.getKey()[28:]...))
	c.mustApply(alice, setSigner(xdr.SignerKey{Ed25519: &decoy}, 2), setSigner(xdr.SignerKey{Ed25519: bob.getKey()}, 1),
		setOptions(xdr.SetOptionsOp{MedThreshold: new(xdr.Uint32(2))}))
	checkEqual(t, "low threshold", xdr.TransactionResultCodeTxSuccess, c.applyEnvelope(signEnvelope(c.newEnvelope(alice.getID(), bumpSequence(0)), bob)).Result.Code)
	c.checkReplay(Options{}, 0)
	result := c.applyEnvelope(signEnvelope(c.newEnvelope(alice.getID(), pay(bob, native, 1)), bob))
	checkEqual(t, "medium threshold", []any{xdr.OperationResultCodeOpBadAuth}, listOperationCodes(result))
	c.checkReplay(Options{}, 0)
}

func replayFromGenesis(t *testing.T, passphrase string, input []chain.Ledger) (chain.Batch, error) {
	session := must(NewEngine(Options{Passphrase: passphrase}, nil).Open(t.Context(), nil))
	defer session.Close()
	return session.Advance(t.Context(), input, 0)
}

func checkDivergence(t *testing.T, batch chain.Batch, err error, ledger chain.Sequence, detail string) {
	t.Helper()
	divergence, ok := errors.AsType[*engine.DivergenceError](err)
	if !ok || divergence.Ledger != ledger || !strings.Contains(divergence.Detail, detail) || len(batch.Ledgers) != int(ledger)-1 {
		t.Fatalf("expected a divergence at ledger %d with %q, actual %d ledgers and error %v", ledger, detail, len(batch.Ledgers), err)
	}
}

// A chain whose headers accept an invalid signature matches under the assumption; only verification reveals it.
func TestInvalidSignatureInAnchoredLedger(t *testing.T) {
	for _, crafted := range signaturetest.ListCases() {
		if crafted.PassesBatch {
			continue
		}
		t.Run(crafted.Name, func(t *testing.T) {
			c := newTestChain(t, alice, bob)
			c.mustApply(alice, setSigner(xdr.SignerKey{Ed25519: (*xdr.Uint256)(&crafted.Key)}, 1))
			c.producer.verifier = signature.Trusted{}
			envelope := c.newEnvelope(alice.getID(), pay(bob, native, 5))
			envelope.V1.Signatures = []xdr.DecoratedSignature{{Hint: xdr.SignatureHint(crafted.Key[28:]), Signature: new(crafted.Sign(hashEnvelope(envelope)))[:]}}
			c.closeLedger(envelope)
			c.closeLedger()
			batch, err := replayFromGenesis(t, testPassphrase, c.listInput(1, 6))
			checkDivergence(t, batch, err, 5, "txSetResultHash: expected")
		})
	}
}

// The failed batch covers all three inputs, so the checkpoint before the signature is closed twice.
func TestGroupStopsAtInvalidSignature(t *testing.T) {
	c := newTestChain(t, alice, bob)
	for c.getLastSequence() < 69 {
		c.mustApply(bob, pay(alice, native, 1))
	}
	c.producer.verifier = signature.Trusted{}
	envelope := signEnvelope(c.newEnvelope(alice.getID(), pay(bob, native, 5)), alice)
	envelope.V1.Signatures[0].Signature[40] ^= 1
	for c.closeLedger(envelope); c.getLastSequence() < 130; {
		c.closeLedger()
	}
	session := must(NewEngine(Options{Passphrase: testPassphrase}, nil).Open(t.Context(), nil))
	defer session.Close()
	inputs := [][]chain.Ledger{c.listInput(1, 63), c.listInput(64, 127), c.listInput(128, 130)}
	batches, err := session.(engine.GroupAdvancer).AdvanceGroup(t.Context(), inputs, 130)
	if divergence, ok := errors.AsType[*engine.DivergenceError](err); !ok || divergence.Ledger != 70 || len(batches) != 2 {
		t.Fatalf("expected 2 batches and a divergence at ledger 70, actual %d and error %v", len(batches), err)
	}
	defer batches[0].Snapshot.Release()
	checkEqual(t, "ledgers", c.ledgers[:69], append(batches[0].Ledgers, batches[1].Ledgers...))
	checkEqual(t, "state", c.states[63], batches[0].Snapshot.State)
}

// replaceHeader returns ledger with a modified header and its hash.
func replaceHeader(ledger chain.Ledger, modify func(*xdr.LedgerHeader)) chain.Ledger {
	header := decode[xdr.LedgerHeaderHistoryEntry](ledger.Header).Header
	modify(&header)
	modified := must(archive.NewLedger(archive.EncodeHeaderRecord(encode(header))))
	modified.Transactions = ledger.Transactions
	return modified
}

func TestDivergence(t *testing.T) {
	c := newTestChain(t, alice)
	input := c.listInput(1, 3)
	batch, err := replayFromGenesis(t, "another network", input)
	checkDivergence(t, batch, err, 1, `passphrase "another network"`)

	input[2] = replaceHeader(input[2], func(h *xdr.LedgerHeader) { h.FeePool++ })
	batch, err = replayFromGenesis(t, testPassphrase, input)
	checkDivergence(t, batch, err, 3, "feePool: expected 201, actual 200")
}

// resultsSource has the results of recorded ledgers, and nothing else.
type resultsSource struct {
	engine.Source
	ledgers []chain.Ledger
}

func (s resultsSource) GetResults(_ context.Context, ledgers []chain.Ledger) error {
	ledgers[0].Results = s.ledgers[ledgers[0].Sequence-1].Results
	return nil
}

func TestDivergenceNamesTheTransactionAndBothResults(t *testing.T) {
	c := newTestChain(t, alice)
	c.closeLedger(c.newSignedEnvelope(alice, pay(root, native, 1)))
	recorded := slices.Clone(c.ledgers)
	results := decode[xdr.TransactionHistoryResultEntry](recorded[3].Results)
	pair := &results.TxResultSet.Results[0]
	pair.Result.Result.Code = xdr.TransactionResultCodeTxFailed
	(*pair.Result.Result.Results)[0].Tr.PaymentResult.Code = xdr.PaymentResultCodePaymentUnderfunded
	recorded[3].Results = encode(results)
	input := c.listInput(1, 4)
	input[3] = replaceHeader(input[3], func(h *xdr.LedgerHeader) {
		h.TxSetResultHash = xdr.Hash(archive.ComputeResultSetHash(encode(results.TxResultSet)))
	})

	session := must(NewEngine(Options{Passphrase: testPassphrase}, resultsSource{ledgers: recorded}).Open(t.Context(), nil))
	defer session.Close()
	batch, err := session.Advance(t.Context(), input, 0)
	for _, expected := range []string{pair.TransactionHash.HexString(), "expected result TxFailed [PaymentUnderfunded]", "actual result TxSuccess [PaymentSuccess]"} {
		checkDivergence(t, batch, err, 4, expected)
	}
}

func TestUnsupportedInput(t *testing.T) {
	c := newTestChain(t, alice)
	c.closeLedger()
	withOperation := func(op xdr.Operation) chain.Ledger {
		ledger := c.listInput(4, 4)[0]
		var setHash chain.Hash
		ledger.Transactions, setHash = archive.EncodeLegacyRecord(4, ledger.PreviousHash, [][]byte{encode(c.newSignedEnvelope(alice, op))})
		return replaceHeader(ledger, func(h *xdr.LedgerHeader) { h.ScpValue.TxSetHash = xdr.Hash(setHash) })
	}
	for expected, ledger := range map[string]chain.Ledger{
		"protocol 20":                replaceHeader(c.ledgers[3], func(h *xdr.LedgerHeader) { h.LedgerVersion = 20 }),
		"operation RestoreFootprint": withOperation(newOperation(xdr.OperationTypeRestoreFootprint, xdr.RestoreFootprintOp{})),
		"protocol 21": replaceHeader(c.ledgers[3], func(h *xdr.LedgerHeader) {
			h.ScpValue.Upgrades = []xdr.UpgradeType{encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeVersion, 21)}
		}),
	} {
		batch, err := replayFromGenesis(t, testPassphrase, append(c.listInput(1, 3), ledger))
		actual, _ := errors.AsType[*engine.UnsupportedError](err)
		checkEqual(t, "error", &engine.UnsupportedError{Ledger: 4, Feature: expected}, actual)
		checkEqual(t, "ledgers before "+expected, 3, len(batch.Ledgers))
	}
}

func TestInvalidInput(t *testing.T) {
	c := newTestChain(t, alice)
	if _, err := replayFromGenesis(t, testPassphrase, c.listInput(2, 3)); err == nil || !strings.Contains(err.Error(), "expected consecutive ledgers from 1") {
		t.Errorf("input with a gap: actual error %v", err)
	}
	input := c.listInput(1, 3)
	input[2].Transactions = slices.Clone(input[2].Transactions)
	input[2].Transactions[len(input[2].Transactions)-5]++
	if _, err := replayFromGenesis(t, testPassphrase, input); !errors.Is(err, archive.ErrHashMismatch) {
		t.Errorf("modified transaction: expected a hash mismatch, actual %v", err)
	}
	session := must(NewEngine(Options{Passphrase: testPassphrase}, nil).Open(t.Context(), nil))
	defer session.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if batch, err := session.Advance(ctx, c.listInput(1, 3), 0); !errors.Is(err, context.Canceled) || len(batch.Ledgers) != 0 {
		t.Errorf("canceled context: actual %d ledgers and error %v", len(batch.Ledgers), err)
	}
}

// TestRandomChain checks that coins are conserved, and that neither the start
// ledger, the cache size nor the bucket storage changes the output.
func TestRandomChain(t *testing.T) {
	accounts := []testAccount{"a", "b", "c", "d", "e", "f", "g", "h"}
	c, random := newTestChain(t, accounts...), rand.New(rand.NewPCG(1, 1))
	pick := func() testAccount { return accounts[random.IntN(len(accounts))] }
	drawOperation := func() xdr.Operation {
		asset, amount := root.getAsset([]string{"USD", "LONGCODE"}[random.IntN(2)]), xdr.Int64(random.IntN(3))
		return []xdr.Operation{
			createAccount(pick(), 20_000), pay(pick(), native, amount), pay(pick(), asset, amount), changeTrust(asset, amount/2*100),
			manageData("name", [][]byte{nil, nil, make([]byte, 64)}[amount]), mergeAccount(pick()), bumpSequence(0),
			setSigner(xdr.SignerKey{Ed25519: pick().getKey()}, xdr.Uint32(amount)), withSource(pick(), bumpSequence(0)),
		}[random.IntN(9)]
	}
	for c.getLastSequence() < 200 {
		envelopes := []xdr.TransactionEnvelope{c.newSignedEnvelope(root, []xdr.Operation{createAccount(pick(), testBalance), pay(pick(), root.getAsset("USD"), 1)}[random.IntN(2)])}
		for _, account := range accounts[random.IntN(len(accounts)):] {
			if c.getAccount(account.getID()) != nil {
				envelope := c.newSignedEnvelope(account, []xdr.Operation{drawOperation(), drawOperation()}[random.IntN(2):]...)
				if random.IntN(4) == 0 {
					envelope = wrapInFeeBump(root, 1000, envelope)
				}
				envelopes = append(envelopes, envelope)
			}
		}
		total := c.closeLedger(envelopes...).LedgerHeader.Header.FeePool
		for _, account := range append(accounts, root) {
			if entry := c.getAccount(account.getID()); entry != nil {
				total += entry.Balance
			}
		}
		checkEqual(t, "total coins", xdr.Int64(genesisTotalCoins), total)
	}
	directory := must(bucketlist.OpenDirectory(t.TempDir(), bucketlist.DirectoryOptions{MaxMemoryBucketBytes: 1024}))
	for _, start := range []chain.Sequence{0, 63, 127} {
		c.checkReplay(Options{}, start)
		c.checkReplay(Options{CacheBytes: 1, Buckets: directory}, start)
	}

	reopened := must(OpenProducer(t.Context(), Options{Passphrase: testPassphrase, SkipMeta: true}, c, &c.ledgers[190]))
	defer reopened.Close()
	proposal := Proposal{CloseTime: 5 * 192}
	for _, envelope := range must(archive.AppendEnvelopes(nil, c.ledgers[191].Transactions)) {
		proposal.Transactions = append(proposal.Transactions, must(ParseTransaction(archive.ComputeNetworkID(testPassphrase), envelope)))
	}
	actual, _, err := reopened.CloseLedger(t.Context(), proposal)
	if err != nil || actual.Hash != c.ledgers[191].Hash || actual.Meta != nil {
		t.Errorf("reopened producer: expected hash %s and no meta, actual %s, %d bytes and error %v", c.ledgers[191].Hash, actual.Hash, len(actual.Meta), err)
	}
}
