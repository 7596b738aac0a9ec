package query_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
)

const scriptedSegmentCount = 12

// scriptedChain is a chain of chosen transactions, for cases that the generator does not produce.
type scriptedChain struct {
	testChain
	t        *testing.T
	producer *replay.Producer
	memo     txnbuild.Memo // of the transactions that are built next
	// callChanges is those of the next contract call.
	callChanges xdr.LedgerEntryChanges
}

func newScriptedChain(t *testing.T) *scriptedChain { return newScriptedChainAtProtocol(t, 19) }

func newScriptedChainAtProtocol(t *testing.T, protocolVersion uint32) *scriptedChain {
	c := &scriptedChain{testChain: testChain{passphrase: t.Name()}, t: t}
	producer, genesis, err := replay.NewProducer(replay.Options{Passphrase: c.passphrase})
	require.NoError(t, err)
	t.Cleanup(producer.Close)
	c.producer, c.Engine, c.Ledgers = producer, engine.NameReplay, []chain.Ledger{genesis}
	c.NetworkID, c.Snapshots = archive.ComputeNetworkID(c.passphrase), map[chain.Sequence]*chain.Snapshot{}
	upgrade := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: new(xdr.Uint32(protocolVersion))}
	c.closeProposal(replay.Proposal{Upgrades: [][]byte{segmenttest.Encode(t, upgrade)}})
	return c
}

func (c *scriptedChain) closeProposal(proposal replay.Proposal) chain.Sequence {
	proposal.CloseTime = 5 * uint64(len(c.Ledgers))
	ledger, snapshot, err := c.producer.CloseLedger(c.t.Context(), proposal)
	require.NoError(c.t, err)
	if c.Ledgers = append(c.Ledgers, ledger); snapshot != nil {
		c.Snapshots[ledger.Sequence] = snapshot
	}
	return ledger.Sequence
}

func (c *scriptedChain) closeLedger(envelope xdr.TransactionEnvelope) chain.Sequence {
	transaction, err := replay.ParseTransaction(c.NetworkID, segmenttest.Encode(c.t, envelope))
	require.NoError(c.t, err)
	return c.closeProposal(replay.Proposal{Transactions: []*replay.Transaction{transaction}})
}

func (c *scriptedChain) finishSegment() {
	for !c.closeProposal(replay.Proposal{}).IsCheckpoint() {
	}
}

func (c *scriptedChain) buildTransaction(source *keypair.Full, operations ...txnbuild.Operation) *txnbuild.Transaction {
	encoded, err := c.producer.GetEntry(encodeAccountKey(c.t, source.Address()))
	require.NoError(c.t, err)
	var entry xdr.LedgerEntry
	require.NoError(c.t, xdr.SafeUnmarshal(encoded, &entry))
	return c.signTransaction(source, int64(entry.Data.Account.SeqNum)+1, operations...)
}

func (c *scriptedChain) signTransaction(source *keypair.Full, sequenceNumber int64, operations ...txnbuild.Operation) *txnbuild.Transaction {
	transaction, err := txnbuild.NewTransaction(txnbuild.TransactionParams{
		SourceAccount: new(txnbuild.NewSimpleAccount(source.Address(), sequenceNumber)), Operations: operations, Memo: c.memo,
		BaseFee: txnbuild.MinBaseFee, Preconditions: txnbuild.Preconditions{TimeBounds: txnbuild.NewInfiniteTimeout()},
	})
	require.NoError(c.t, err)
	transaction, err = transaction.Sign(c.passphrase, source)
	require.NoError(c.t, err)
	return transaction
}

// applyOperations closes a ledger with one transaction, which must succeed.
func (c *scriptedChain) applyOperations(source *keypair.Full, operations ...txnbuild.Operation) {
	c.t.Helper()
	sequence := c.closeLedger(c.buildTransaction(source, operations...).ToXDR())
	if transaction := c.listTransactions(c.t, sequence, sequence)[0]; !transaction.Successful() {
		c.t.Fatalf("the transaction of ledger %d failed: %s", sequence, encodeBase64(c.t, transaction.Result.Result))
	}
}

// requireSpreadOverStores fails unless a store lacks some segments, so that its answers depend on the others.
func (n *testNode) requireSpreadOverStores() {
	var status protocol.Status
	n.getJSON("/v1/status", &status)
	if slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Segments == scriptedSegmentCount }) {
		n.t.Fatalf("expected no store with all %d segments, actual %+v", scriptedSegmentCount, status.Stores)
	}
}

func TestTrustLinesAreMergedAcrossStores(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	issuer, holder := keypair.Root(c.passphrase), keypair.Root("holder")
	getAsset := func(number int) txnbuild.CreditAsset {
		return txnbuild.CreditAsset{Code: fmt.Sprint("A", number*400), Issuer: issuer.Address()} // both code lengths
	}
	// Each segment adds a trust line, pays on the oldest, and may remove one that an earlier segment added.
	var held []int
	removeLine := func(index int, balance int) {
		asset := getAsset(held[index])
		c.applyOperations(holder, &txnbuild.Payment{Destination: issuer.Address(), Asset: asset, Amount: fmt.Sprint(balance)}, new(txnbuild.RemoveTrustlineOp(asset.MustToChangeTrustAsset())))
		held = slices.Delete(held, index, index+1)
	}
	balances := map[int]int{}
	for segment := range scriptedSegmentCount {
		if segment == 6 {
			for len(held) > 0 {
				removeLine(0, balances[held[0]])
			}
			c.applyOperations(holder, &txnbuild.AccountMerge{Destination: issuer.Address()})
			c.finishSegment()
			continue
		}
		if segment%7 == 0 {
			c.applyOperations(issuer, &txnbuild.CreateAccount{Destination: holder.Address(), Amount: "1000"})
		}
		number := segment % 7 // the new account has lines with the keys of removed ones
		held, balances[number] = append(held, number), 0
		c.applyOperations(holder, &txnbuild.ChangeTrust{Line: getAsset(number).MustToChangeTrustAsset()})
		for _, paid := range []int{held[0], number} {
			c.applyOperations(issuer, &txnbuild.Payment{Destination: holder.Address(), Asset: getAsset(paid), Amount: fmt.Sprint(segment + 1)})
			balances[paid] += segment + 1
		}
		if len(held) == 4 {
			removeLine(1, balances[held[1]])
		}
		c.finishSegment()
	}
	runOnClusters(t, &c.testChain, c.GetRange().Last, func(t *testing.T, node *testNode) {
		node.requireSpreadOverStores()
		state := ledgerState{}
		for sequence := chain.Sequence(2); sequence <= node.GetRange().Last; sequence++ {
			if changed := state.applyChanges(t, node.listChanges(t, sequence)); len(changed) > 0 || sequence%8 == 7 {
				node.requireAccount(state, holder.Address(), sequence)
			}
		}
	})
}

func TestInnerHashNamesItsFirstUseOnEveryStore(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	root := keypair.Root(c.passphrase)
	// Each segment applies a new transaction, alone or in a fee bump, and every later one wraps it again.
	var applied []*txnbuild.Transaction
	var firstLedgers []chain.Sequence
	wrapAndClose := func(inner *txnbuild.Transaction, segment int) chain.Sequence {
		wrapper, err := txnbuild.NewFeeBumpTransaction(txnbuild.FeeBumpTransactionParams{Inner: inner, FeeAccount: root.Address(), BaseFee: int64(200 + segment)})
		require.NoError(t, err)
		wrapper, err = wrapper.Sign(c.passphrase, root)
		require.NoError(t, err)
		return c.closeLedger(wrapper.ToXDR())
	}
	for segment := range scriptedSegmentCount {
		for _, inner := range applied {
			wrapAndClose(inner, segment)
		}
		inner := c.buildTransaction(root, &txnbuild.BumpSequence{})
		if applied = append(applied, inner); segment%2 == 0 {
			firstLedgers = append(firstLedgers, wrapAndClose(inner, segment))
		} else {
			firstLedgers = append(firstLedgers, c.closeLedger(inner.ToXDR()))
		}
		c.finishSegment()
	}
	runOnClusters(t, &c.testChain, c.GetRange().Last, func(t *testing.T, node *testNode) {
		node.requireSpreadOverStores()
		client := node.newRPCClient()
		requireTransaction := func(hash string, ledger chain.Sequence) {
			expected := newExpectedTransaction(t, node.listTransactions(t, ledger, ledger)[0])
			var actual transactionReply
			node.getJSON("/v1/transactions/"+hash, &actual)
			requireEqual(t, expected, actual)
			reply, err := client.GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: hash})
			require.NoError(t, err)
			requireEqual(t, expected.Envelope, reply.EnvelopeXDR)
		}
		for index, inner := range applied {
			hash, err := inner.HashHex(c.passphrase)
			require.NoError(t, err)
			for range 8 { // each request may reach another store
				requireTransaction(hash, firstLedgers[index])
			}
		}
		for _, transaction := range node.listTransactions(t, 1, node.GetRange().Last) {
			requireTransaction(transaction.Hash.HexString(), chain.Sequence(transaction.Ledger.LedgerSequence()))
		}
	})
}
