package query_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
)

// This file has the forgeries that need several matching edits, which the random forger rarely makes.

// firstOperationList is the index of the first operation's changes in a ledger with one transaction.
const firstOperationList = 2

func (c *denseChain) closeOperations(operations ...txnbuild.Operation) {
	sequence := c.closeProposal(replay.Proposal{Transactions: []*replay.Transaction{c.signWithSources(c.sources[9], operations)}})
	require.True(c.t, c.listTransactions(c.t, sequence, sequence)[0].Successful())
}

// requireRefusal requires that the prover refuses the last ledger after forge, with an error that contains expected, and accepts it before.
func (c *denseChain) requireRefusal(expected string, forge func(*randomForger)) {
	prover, last := newGenesisProver(c.t, &c.testChain), c.Ledgers[len(c.Ledgers)-1]
	for _, ledger := range c.Ledgers[1 : len(c.Ledgers)-1] {
		require.NoError(c.t, prover.Prove(&ledger))
	}
	forger, forged := &randomForger{t: c.t}, last
	forger.parseMeta(last.Meta)
	forge(forger)
	forged.Meta = forger.ledger.Encode()
	require.ErrorContains(c.t, prover.Prove(&forged), expected)
	require.NoError(c.t, prover.Prove(&last))
}

func (c *denseChain) getPoolKey() []byte {
	return segmenttest.Encode(c.t, xdr.LedgerKey{
		Type: xdr.LedgerEntryTypeLiquidityPool, LiquidityPool: &xdr.LedgerKeyLiquidityPool{LiquidityPoolId: xdr.PoolId(c.poolID)},
	})
}

func TestSwappedAssetsOfAPoolAreRefused(t *testing.T) {
	t.Parallel()
	c := newDenseChain(t, 0)
	holder := c.holders[0].Address()
	c.closeOperations(c.newShareTrust(holder), c.newDeposit(holder))
	c.closeOperations(&txnbuild.BumpSequence{}, c.newWithdrawal(holder), &txnbuild.BumpSequence{})
	c.requireRefusal("other parameters than its ID", func(f *randomForger) {
		swapAssets := func(value []byte) []byte {
			entry := f.decodeEntry(value)
			editEntryData(entry.Data, xdr.MustAddress(holder), 2)
			return segmenttest.Encode(t, entry)
		}
		history := f.takeHistory(c.getPoolKey())
		final := history.writes[0].value
		history.writes = []entryWrite{
			{firstOperationList, swapAssets(history.initial)}, {firstOperationList + 1, swapAssets(final)}, {firstOperationList + 2, final},
		}
		f.putHistory(history)
	})
}

func TestRedemptionByALaterRevocationIsRefused(t *testing.T) {
	t.Parallel()
	c := newDenseChain(t, 0)
	holder, authorized := c.holders[0].Address(), []txnbuild.TrustLineFlag{txnbuild.TrustLineAuthorized}
	revocation := txnbuild.SetTrustLineFlags{Trustor: holder, Asset: c.assets[0], SourceAccount: c.issuer.Address()}
	authorization := revocation
	revocation.ClearFlags, authorization.SetFlags = authorized, authorized
	c.closeOperations(c.newShareTrust(holder))
	c.closeOperations(&revocation, &authorization, &revocation)
	lineKey := ledgerview.EncodeBalanceKey(*xdr.MustAddress(holder).Ed25519, ledgerview.NewPoolShareAsset(c.poolID))
	for delay, expected := range map[int]string{1: "none of whose assets it revokes", 2: "which an earlier revocation removes"} {
		c.requireRefusal(expected, func(f *randomForger) {
			for _, key := range [][]byte{lineKey, c.getPoolKey()} {
				history := f.takeHistory(key)
				history.writes[0].listIndex += delay
				f.putHistory(history)
			}
		})
	}
}

// A signer that exists before its operation would hide the sponsor of that operation.
func TestEarlyAdditionOfASignerIsRefused(t *testing.T) {
	t.Parallel()
	c := newDenseChain(t, 0)
	holder := c.holders[0].Address()
	c.closeOperations(&txnbuild.BeginSponsoringFutureReserves{SponsoredID: holder},
		&txnbuild.SetOptions{Signer: &txnbuild.Signer{Address: c.issuer.Address(), Weight: 1}, SourceAccount: holder},
		&txnbuild.EndSponsoringFutureReserves{SourceAccount: holder})
	for _, listIndex := range []int{firstOperationList - 1, firstOperationList} {
		c.requireRefusal("other signers than its envelope", func(f *randomForger) {
			history := f.takeHistory(encodeAccountKey(t, holder))
			history.writes = slices.Insert(history.writes, 0, entryWrite{listIndex, history.writes[0].value})
			f.putHistory(history)
		})
	}
}

// Level 0 merges an even ledger with the next, so the repeated value gives the same bucket.
func TestRepeatedWriteOfThePreviousLedgerIsRefused(t *testing.T) {
	t.Parallel()
	c := newDenseChain(t, 0)
	if len(c.Ledgers)%2 == 0 {
		c.closeProposal(replay.Proposal{})
	}
	c.closeOperations(c.newShareTrust(c.holders[0].Address()))
	pool, err := c.producer.GetEntry(c.getPoolKey())
	require.NoError(t, err)
	c.closeOperations(&txnbuild.BumpSequence{})
	c.requireRefusal("keeps its value", func(f *randomForger) {
		f.putHistory(&entryHistory{c.getPoolKey(), pool, []entryWrite{{firstOperationList, pool}}})
	})
}

// The prover refuses these forgeries, but an earlier version may have stitched them, and a contract's balance allows the same.
func TestListsFollowTheNetChangeOfAnEntry(t *testing.T) {
	t.Parallel()
	c := newDenseChain(t, 0)
	holder, other := c.holders[0].Address(), c.holders[1].Address()
	offer := txnbuild.ManageSellOffer{
		Selling: c.assets[0], Buying: c.assets[1], Amount: "1", Price: xdr.Price{N: 1, D: 1}, SourceAccount: holder,
	}
	c.closeOperations(&offer)
	offer.OfferID, offer.Amount = 1, "2"
	claimants := []txnbuild.Claimant{txnbuild.NewClaimant(holder, nil)}
	c.closeOperations(&txnbuild.CreateClaimableBalance{Asset: txnbuild.NativeAsset{}, Amount: "1", Destinations: claimants}, &offer)
	forger, ledger := &randomForger{t: t}, &c.Ledgers[len(c.Ledgers)-1]
	forger.parseMeta(ledger.Meta)
	for _, write := range forger.listWrites() {
		switch entry := forger.decodeEntry(write.Entry); {
		case entry.Data.Offer != nil:
			history := forger.takeHistory(write.Key)
			history.writes = slices.Insert(history.writes, 0, entryWrite{firstOperationList, nil})
			forger.putHistory(history)
		case entry.Data.ClaimableBalance != nil:
			history := forger.takeHistory(write.Key)
			entry.Data.ClaimableBalance.Claimants[0].V0.Destination = xdr.MustAddress(other)
			history.writes = []entryWrite{{firstOperationList, segmenttest.Encode(t, entry)}, {firstOperationList + 1, write.Entry}}
			forger.putHistory(history)
		}
	}
	ledger.Meta = forger.ledger.Encode()
	c.finishSegment()
	node := startNode(t, nodeOptions{source: &c.testChain, watermark: c.GetRange().Last})
	for account, expectedCount := range map[string]int{holder: 1, other: 0} {
		for _, list := range []string{"offers", "claimable_balances"} {
			var reply map[string]any
			node.getJSON("/v1/accounts/"+account+"/"+list, &reply)
			require.Len(t, reply[list], expectedCount, "%s of %s", list, account)
		}
	}
}

// A source can omit a pool that one ledger creates and removes.
func TestPoolThatExistsOnlyWithinALedgerIsAbsent(t *testing.T) {
	t.Parallel()
	c := newDenseChain(t, 0)
	creation := c.newShareTrust(c.holders[0].Address())
	removal := *creation.(*txnbuild.ChangeTrust)
	removal.Limit = "0"
	c.closeOperations(creation, &removal)
	c.finishSegment()
	node := startNode(t, nodeOptions{source: &c.testChain, watermark: c.GetRange().Last})
	reply := node.readPages(fmt.Sprintf("/v1/assets/%x/holders?ledger=2", c.poolID[:]), "")[0]
	require.Contains(t, reply, "does not exist at or before the watermark")
}

// Other meta would give the clone another content digest than its source has.
func TestExecutionBeforeProtocol8KeepsDigestedMeta(t *testing.T) {
	t.Parallel()
	source := generateAllowTrustChain(t, 4, 0)
	forged, accepted := proveChain(t, source, 0, 20)
	require.NotEmpty(t, accepted)
	for index := range forged.Ledgers {
		forged.Ledgers[index].HasDigestedMeta = true
	}
	verified, warnings := verifyChain(t, forged, source.passphrase)
	require.Empty(t, warnings)
	for index := 1; index < len(source.Ledgers); index++ {
		require.Equal(t, forged.Ledgers[index].Meta, verified.Ledgers[index].Meta)
	}
}

// A meta source remains the remedy for a defect of execution. With another passphrase no signature is valid.
func TestFailedExecutionBeforeProtocol8KeepsTheMetaOfTheSource(t *testing.T) {
	t.Parallel()
	source := generateAllowTrustChain(t, 4, 0)
	_, warnings := verifyChain(t, source, source.passphrase)
	require.Empty(t, warnings)
	verified, warnings := verifyChain(t, source, "another network")
	require.ErrorContains(t, errors.Join(warnings...), "ledger 63 keeps the meta of its source, because execution failed")
	for index := 1; index < len(source.Ledgers); index++ {
		require.Equal(t, source.Ledgers[index].Meta, verified.Ledgers[index].Meta)
	}
}
