package replay

import (
	"errors"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/apply"
)

func convertToV0(envelope xdr.TransactionEnvelope) xdr.TransactionEnvelope {
	tx := envelope.V1.Tx
	return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxV0, V0: &xdr.TransactionV0Envelope{
		Tx:         xdr.TransactionV0{SourceAccountEd25519: *tx.SourceAccount.Ed25519, Fee: tx.Fee, SeqNum: tx.SeqNum, Operations: tx.Operations},
		Signatures: envelope.V1.Signatures,
	}}
}

func (c *testChain) tryCloseLedger(envelope xdr.TransactionEnvelope) error {
	tx := must(ParseTransaction(network.ID(testPassphrase), encode(envelope)))
	_, _, err := c.producer.CloseLedger(c.t.Context(), Proposal{Transactions: []*Transaction{tx}})
	return err
}

// newChainAtVersion returns a chain in which only the root account exists.
func newChainAtVersion(t *testing.T, version xdr.Uint32) *testChain {
	c := newGenesisChain(t)
	c.closeProposal(Proposal{Upgrades: [][]byte{encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeVersion, version)}})
	return c
}

func TestVersionDifferences(t *testing.T) {
	// The failed payment credits alice before it finds the source underfunded.
	const excess = genesisTotalCoins - 3*genesisBaseReserve
	operations := []xdr.Operation{
		changeTrust(root.getAsset("USD"), 1), createAccount(bob, 0), setFlags(10),
		createAccount(alice, 2*genesisBaseReserve), pay(alice, native, excess), withSource(alice, pay(root, native, 1)),
	}
	for version, expected := range map[xdr.Uint32][]any{
		12: {
			xdr.ChangeTrustResultCodeChangeTrustSelfNotAllowed, xdr.CreateAccountResultCodeCreateAccountMalformed, xdr.SetOptionsResultCodeSetOptionsUnknownFlag,
			xdr.CreateAccountResultCodeCreateAccountSuccess, xdr.PaymentResultCodePaymentUnderfunded, xdr.PaymentResultCodePaymentSuccess,
		},
		18: {
			xdr.ChangeTrustResultCodeChangeTrustMalformed, xdr.CreateAccountResultCodeCreateAccountLowReserve, xdr.SetOptionsResultCodeSetOptionsSuccess,
			xdr.CreateAccountResultCodeCreateAccountSuccess, xdr.PaymentResultCodePaymentUnderfunded, xdr.PaymentResultCodePaymentUnderfunded,
		},
	} {
		c := newChainAtVersion(t, version)
		supported := signEnvelope(c.newEnvelope(root.getID(), operations...), root, alice)
		unsupported := convertToV0(supported)
		if version < 13 {
			supported, unsupported = unsupported, supported
		}
		checkEqual(t, "other envelope type", xdr.TransactionResultCodeTxNotSupported, c.applyEnvelope(unsupported).Result.Code)
		checkEqual(t, "codes", expected, listOperationCodes(c.applyEnvelope(supported)))
		c.checkReplay(Options{}, 0)
	}
}

func TestHeaderUpgrades(t *testing.T) {
	c := newTestChain(t)
	meta := c.closeProposal(Proposal{Upgrades: [][]byte{
		encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeBaseFee, 7), encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeFlags, 5),
	}})
	checkEqual(t, "upgrades in meta", 2, len(meta.UpgradesProcessing))
	next := c.closeLedger(c.newSignedEnvelope(root, bumpSequence(0)))
	checkEqual(t, "flags", xdr.Uint32(5), next.LedgerHeader.Header.Ext.V1.Flags)
	checkEqual(t, "fee", xdr.Int64(7), next.TxProcessing[0].Result.Result.FeeCharged)
	c.checkReplay(Options{}, 0)
}

func TestMissingFeeSourceAbortsLedger(t *testing.T) {
	c := newTestChain(t)
	if err := c.tryCloseLedger(wrapInFeeBump(absent, 200, c.newSignedEnvelope(root, bumpSequence(0)))); !errors.Is(err, apply.ErrAborted) {
		t.Errorf("expected %v, actual %v", apply.ErrAborted, err)
	}
}
