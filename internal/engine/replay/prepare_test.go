package replay

import (
	"crypto/ed25519"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/signature"
)

// countingVerifier accepts every signature.
type countingVerifier struct{ callCount int }

func (v *countingVerifier) Verify(*[32]byte, []byte, *[ed25519.SignatureSize]byte) bool {
	v.callCount++
	return true
}

func TestPreparedInputLeavesOnlyOtherSignersToVerify(t *testing.T) {
	c := newTestChain(t, alice, bob)
	c.mustApply(alice, setSigner(xdr.SignerKey{Ed25519: bob.getKey()}, 1))
	c.applyEnvelope(signEnvelope(c.newEnvelope(alice.getID(), pay(bob, native, 5)), bob))
	c.applyEnvelope(signEnvelope(c.newEnvelope(bob.getID(), withSource(root, pay(bob, native, 5))), bob, root))
	input, replayEngine := c.listInput(1, c.getLastSequence()), NewEngine(Options{Passphrase: testPassphrase}, nil)
	replayEngine.PrepareInput(input)

	opened := must(replayEngine.Open(t.Context(), nil))
	defer opened.Close()
	verifier := new(countingVerifier)
	checkEqual(t, "ledgers", c.ledgers, must(opened.(*session).replayLedgers(t.Context(), input, verifier)).Ledgers)
	checkEqual(t, "signatures verified by the session", 1, verifier.callCount)
}

func TestInvalidSignatureInPreparedInput(t *testing.T) {
	c := newTestChain(t, alice, bob)
	c.producer.verifier = signature.Trusted{}
	envelope := c.newSignedEnvelope(alice, pay(bob, native, 5))
	envelope.V1.Signatures[0].Signature[40] ^= 1
	c.closeLedger(envelope)
	input := c.listInput(1, c.getLastSequence())
	NewEngine(Options{Passphrase: testPassphrase}, nil).PrepareInput(input)
	batch, err := replayFromGenesis(t, testPassphrase, input)
	checkDivergence(t, batch, err, c.getLastSequence(), "txSetResultHash: expected")
}
