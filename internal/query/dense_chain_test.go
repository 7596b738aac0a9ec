package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/storage/segment/segmenttest"
)

// denseChain is a chain at protocol 19 whose few accounts change the same entries many times in each ledger.
// The generator spreads its load, and has no revocation of pool shares and no sponsored signer.
type denseChain struct {
	*scriptedChain
	random  *rand.Rand
	issuer  *keypair.Full
	holders []*keypair.Full
	// sources only pay fees, each for one transaction of a ledger.
	sources []*keypair.Full
	assets  []txnbuild.Asset
	poolID  txnbuild.LiquidityPoolId
}

// newDenseChain returns a chain in which each holder has both assets.
func newDenseChain(t *testing.T, seed uint64) *denseChain {
	c := &denseChain{scriptedChain: newScriptedChain(t), random: rand.New(rand.NewPCG(seed, 1)), issuer: keypair.Root("issuer")}
	c.holders = []*keypair.Full{keypair.Root("first holder"), keypair.Root("second holder")}
	for index := range 30 {
		c.sources = append(c.sources, keypair.Root(fmt.Sprint("source ", index)))
	}
	var creations []txnbuild.Operation
	for _, account := range slices.Concat(c.sources, c.holders, []*keypair.Full{c.issuer}) {
		creations = append(creations, &txnbuild.CreateAccount{Destination: account.Address(), Amount: "100000"})
	}
	c.applyOperations(keypair.Root(c.passphrase), creations...)
	c.applyOperations(c.issuer, &txnbuild.SetOptions{SetFlags: []txnbuild.AccountFlag{txnbuild.AuthRevocable, txnbuild.AuthClawbackEnabled}})
	for _, code := range []string{"A", "B"} {
		c.assets = append(c.assets, txnbuild.CreditAsset{Code: code, Issuer: c.issuer.Address()})
	}
	var err error
	c.poolID, err = txnbuild.NewLiquidityPoolId(c.assets[0], c.assets[1])
	require.NoError(t, err)
	for _, holder := range c.holders {
		for _, asset := range c.assets {
			c.applyOperations(holder, &txnbuild.ChangeTrust{Line: asset.MustToChangeTrustAsset()})
			c.applyOperations(c.issuer, &txnbuild.Payment{Destination: holder.Address(), Asset: asset, Amount: "100000"})
		}
	}
	return c
}

func generateDenseChain(t *testing.T, seed uint64) *testChain {
	c := newDenseChain(t, seed)
	for isCheckpoint := false; !isCheckpoint; {
		var proposal replay.Proposal
		for _, source := range c.sources {
			proposal.Transactions = append(proposal.Transactions, c.buildRandomTransaction(source))
		}
		isCheckpoint = c.closeProposal(proposal).IsCheckpoint()
	}
	return &c.testChain
}

func (c *denseChain) buildRandomTransaction(source *keypair.Full) *replay.Transaction {
	holder := pickElement(c.random, c.holders)
	operations := pickElement(c.random, c.listOperations(holder.Address()))
	if sponsor := pickElement(c.random, c.sources[:2]).Address(); c.random.IntN(3) == 0 {
		begin := &txnbuild.BeginSponsoringFutureReserves{SponsoredID: holder.Address(), SourceAccount: sponsor}
		end := &txnbuild.EndSponsoringFutureReserves{SourceAccount: holder.Address()}
		operations = slices.Concat([]txnbuild.Operation{begin}, operations, []txnbuild.Operation{end})
	}
	return c.signWithSources(source, operations)
}

func (c *denseChain) signWithSources(source *keypair.Full, operations []txnbuild.Operation) *replay.Transaction {
	transaction := c.buildTransaction(source, operations...)
	for _, signer := range slices.Concat(c.holders, c.sources[:2], []*keypair.Full{c.issuer}) {
		isSource := func(operation txnbuild.Operation) bool { return operation.GetSourceAccount() == signer.Address() }
		if signer != source && slices.ContainsFunc(operations, isSource) {
			var err error
			transaction, err = transaction.Sign(c.passphrase, signer)
			require.NoError(c.t, err)
		}
	}
	parsed, err := replay.ParseTransaction(c.NetworkID, segmenttest.Encode(c.t, transaction.ToXDR()))
	require.NoError(c.t, err)
	return parsed
}

func (c *denseChain) newShareTrust(holder string) txnbuild.Operation {
	parameters := txnbuild.LiquidityPoolParameters{AssetA: c.assets[0], AssetB: c.assets[1], Fee: txnbuild.LiquidityPoolFeeV18}
	return &txnbuild.ChangeTrust{Line: txnbuild.LiquidityPoolShareChangeTrustAsset{LiquidityPoolParameters: parameters}, SourceAccount: holder}
}

func (c *denseChain) newDeposit(holder string) txnbuild.Operation {
	return &txnbuild.LiquidityPoolDeposit{
		LiquidityPoolID: c.poolID, MaxAmountA: "10", MaxAmountB: "20", SourceAccount: holder,
		MinPrice: xdr.Price{N: 1, D: 100}, MaxPrice: xdr.Price{N: 100, D: 1},
	}
}

func (c *denseChain) newWithdrawal(holder string) txnbuild.Operation {
	return &txnbuild.LiquidityPoolWithdraw{LiquidityPoolID: c.poolID, Amount: "1", MinAmountA: "0", MinAmountB: "0", SourceAccount: holder}
}

// listOperations returns the alternatives for one transaction. Any of them may fail.
func (c *denseChain) listOperations(holder string) [][]txnbuild.Operation {
	assetIndex, other := c.random.IntN(2), pickElement(c.random, c.holders).Address()
	asset, issuer := c.assets[assetIndex], c.issuer.Address()
	setFlags := func(asset txnbuild.Asset, set, cleared []txnbuild.TrustLineFlag) txnbuild.Operation {
		return &txnbuild.SetTrustLineFlags{Trustor: holder, Asset: asset, SetFlags: set, ClearFlags: cleared, SourceAccount: issuer}
	}
	authorized, trustShares := []txnbuild.TrustLineFlag{txnbuild.TrustLineAuthorized}, c.newShareTrust(holder)
	shareLine := txnbuild.TrustLineID{Account: holder, Asset: txnbuild.LiquidityPoolShareTrustLineAsset{LiquidityPoolID: c.poolID}}
	revocation := &txnbuild.RevokeSponsorship{
		SponsorshipType: txnbuild.RevokeSponsorshipTypeTrustLine, TrustLine: &shareLine,
		SourceAccount: pickElement(c.random, []string{holder, c.sources[0].Address(), c.sources[1].Address()}),
	}
	unusedAsset := txnbuild.CreditAsset{Code: "C", Issuer: issuer}
	trustUnusedAsset := func(limit string) txnbuild.Operation {
		return &txnbuild.ChangeTrust{Line: unusedAsset.MustToChangeTrustAsset(), Limit: limit, SourceAccount: holder}
	}
	required, clawback := []txnbuild.AccountFlag{txnbuild.AuthRequired}, []txnbuild.TrustLineFlag{txnbuild.TrustLineClawbackEnabled}
	issuerOptions := pickElement(c.random, []txnbuild.SetOptions{{SetFlags: required}, {ClearFlags: required}})
	issuerOptions.SourceAccount = issuer
	signer := &txnbuild.Signer{Address: c.sources[2+assetIndex].Address(), Weight: txnbuild.Threshold(c.random.IntN(3))}
	claimants := []txnbuild.Claimant{txnbuild.NewClaimant(other, nil)}
	return [][]txnbuild.Operation{
		{setFlags(c.assets[0], authorized, nil), setFlags(c.assets[1], authorized, nil)},
		{setFlags(c.assets[0], authorized, nil), setFlags(c.assets[1], authorized, nil), trustShares},
		{setFlags(asset, nil, authorized)},
		{setFlags(asset, nil, clawback), &issuerOptions},
		{trustUnusedAsset("5"), setFlags(unusedAsset, nil, clawback), trustUnusedAsset("0")},
		{trustShares, c.newDeposit(holder)},
		{c.newWithdrawal(holder)},
		{unvalidatedOperation{revocation}},
		{trustUnusedAsset(pickElement(c.random, []string{"0", "5"}))},
		{&txnbuild.ManageData{Name: "name", Value: pickElement(c.random, [][]byte{nil, {1}}), SourceAccount: holder}},
		{&txnbuild.SetOptions{Signer: signer, SourceAccount: holder}},
		{&txnbuild.Payment{Destination: other, Asset: asset, Amount: "1", SourceAccount: holder}},
		{&txnbuild.ManageSellOffer{
			Selling: asset, Buying: c.assets[1-assetIndex], Amount: "1", Price: xdr.Price{N: 1, D: 1}, SourceAccount: holder,
		}},
		{&txnbuild.CreateClaimableBalance{Asset: asset, Amount: "1", Destinations: claimants, SourceAccount: holder}},
	}
}

// unvalidatedOperation skips the SDK's validation, which refuses the revocation of a sponsored line of shares.
type unvalidatedOperation struct{ txnbuild.Operation }

func (unvalidatedOperation) Validate() error { return nil }
