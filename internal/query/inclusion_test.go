package query_test

import (
	"bytes"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/proof"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

func (n *testNode) newNodeClient() *nodeclient.Client {
	client, err := nodeclient.New(n.url, "")
	require.NoError(n.t, err)
	n.t.Cleanup(client.Close)
	return client
}

func TestHashSelectsTheInclusionThatConsumedItsSequenceNumber(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	root := keypair.Root(c.passphrase)
	type inclusion struct {
		Ledger     chain.Sequence `json:"ledger"`
		ResultCode string         `json:"result_code"`
		Successful bool           `json:"successful"`
	}
	wrapInFeeBump := func(inner *txnbuild.Transaction, baseFee int64) xdr.TransactionEnvelope {
		wrapper, err := txnbuild.NewFeeBumpTransaction(txnbuild.FeeBumpTransactionParams{Inner: inner, FeeAccount: root.Address(), BaseFee: baseFee})
		require.NoError(t, err)
		wrapper, err = wrapper.Sign(c.passphrase, root)
		require.NoError(t, err)
		return wrapper.ToXDR()
	}
	expectedByHash := map[chain.Hash]inclusion{}
	// Each payment fails with txBAD_SEQ in one segment, and is included again in the next.
	for _, resultCode := range []string{"tx_success", "tx_failed", "tx_bad_seq", "tx_fee_bump_inner_success", "tx_success", "tx_success"} {
		payment := &txnbuild.Payment{Destination: root.Address(), Asset: txnbuild.NativeAsset{}, Amount: "1"}
		if resultCode == "tx_failed" || resultCode == "tx_bad_seq" {
			payment.Destination = keypair.Root("absent").Address()
		}
		predecessor := c.buildTransaction(root, &txnbuild.BumpSequence{})
		transaction := c.signTransaction(root, predecessor.SequenceNumber()+1, payment)
		first, second := transaction.ToXDR(), transaction.ToXDR()
		if resultCode == "tx_fee_bump_inner_success" {
			first, second = wrapInFeeBump(transaction, 200), wrapInFeeBump(transaction, 300)
		}
		ledger := c.closeLedger(first)
		if c.finishSegment(); resultCode == "tx_bad_seq" {
			c.closeLedger(second)
		} else {
			c.closeLedger(predecessor.ToXDR())
			ledger = c.closeLedger(second)
		}
		c.finishSegment()
		hash, err := transaction.Hash(c.passphrase)
		require.NoError(t, err)
		expectedByHash[hash] = inclusion{ledger, resultCode, payment.Destination == root.Address()}
	}
	last := c.GetRange().Last
	requireRPCInclusion := func(t *testing.T, node *testNode, hash chain.Hash) {
		reply, err := node.newRPCClient().GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: hash.String()})
		require.NoError(t, err)
		requireEqual(t, expectedByHash[hash].Ledger, chain.Sequence(reply.Ledger))
	}
	requireInclusion := func(t *testing.T, node *testNode, hash chain.Hash) {
		var actual inclusion
		node.getJSON("/v1/transactions/"+hash.String(), &actual)
		requireEqual(t, expectedByHash[hash], actual)
	}
	t.Run("reported ledger between the inclusions", func(t *testing.T) {
		for hash, expected := range expectedByHash {
			if segmentSize.Index(expected.Ledger) != 1 {
				continue
			}
			for _, check := range []func(*testing.T, *testNode, chain.Hash){requireInclusion, requireRPCInclusion} {
				node := startNode(t, nodeOptions{source: &c.testChain, watermark: 63})
				node.getJSON("/v1/status", new(map[string]any))
				reply := *node.leaderReply.Load()
				reply.Watermark.Ledger = last
				node.leaderReply.Store(&reply)
				check(t, node, hash)
			}
		}
	})
	runOnClusters(t, &c.testChain, last, func(t *testing.T, node *testNode) {
		node.requireSpreadOverStores()
		for hash, expected := range expectedByHash {
			for range 8 { // each request may reach another store
				requireInclusion(t, node, hash)
				requireRPCInclusion(t, node, hash)
			}
			var encoded bytes.Buffer
			summary, err := proof.Create(t.Context(), node.newNodeClient(), hash, 0, &encoded)
			require.NoError(t, err)
			report, err := proof.Verify(t.Context(), &encoded, []chain.Anchor{summary.Anchor})
			require.NoError(t, err)
			requireEqual(t, expected, inclusion{report.Ledger, report.ResultCode, report.Successful})
			requireEqual(t, expected.ResultCode == "tx_bad_seq", report.Warning != "")
		}
	})
}
