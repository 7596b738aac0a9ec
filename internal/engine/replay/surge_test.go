package replay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// In stellar-core a fee bump counts as one more operation, both in the size of the set and in its bid for an operation.
func TestFeeBumpCountsTowardSurgePricing(t *testing.T) {
	for maxTxSetSize, expected := range map[xdr.Uint32][]xdr.Int64{103: {100, 200}, 102: {251, 501}} {
		c := newTestChain(t, alice, bob)
		c.closeProposal(Proposal{Upgrades: [][]byte{encodeUpgrade(xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize, maxTxSetSize)}})
		single := c.newEnvelope(alice.getID(), bumpSequence(0))
		single.V1.Tx.Fee = 900
		var actual []xdr.Int64
		for _, processing := range c.closeLedger(signEnvelope(single, alice), wrapInFeeBump(bob, 501, c.newSignedEnvelope(bob, bumpSequence(0)))).TxProcessing {
			actual = append(actual, processing.Result.Result.FeeCharged)
		}
		slices.Sort(actual)
		checkEqual(t, fmt.Sprintf("fees at maxTxSetSize %d", maxTxSetSize), expected, actual)
	}
}
