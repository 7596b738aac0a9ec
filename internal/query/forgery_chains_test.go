package query_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
)

// This file has the chains for forgeries that neither the generator's chain nor the dense one allows.

// newFundedChain returns a denseChain whose accounts have only lumens.
func newFundedChain(t *testing.T, protocolVersion uint32, seed uint64) *denseChain {
	c := &denseChain{
		scriptedChain: newScriptedChainAtProtocol(t, protocolVersion), random: rand.New(rand.NewPCG(seed, 1)),
		issuer: keypair.Root("issuer"), holders: []*keypair.Full{keypair.Root("first holder"), keypair.Root("second holder")},
	}
	for index := range 5 {
		c.sources = append(c.sources, keypair.Root(fmt.Sprint("source ", index)))
	}
	for _, account := range slices.Concat(c.sources, c.holders, []*keypair.Full{c.issuer}) {
		creation := &txnbuild.CreateAccount{Destination: account.Address(), Amount: "100000"}
		c.closeLedger(convertEnvelope(protocolVersion, c.buildTransaction(keypair.Root(c.passphrase), creation)))
	}
	return c
}

// convertEnvelope returns the form of transaction that protocolVersion supports. The signatures stay valid.
func convertEnvelope(protocolVersion uint32, transaction *txnbuild.Transaction) xdr.TransactionEnvelope {
	if protocolVersion >= 13 {
		return transaction.ToXDR()
	}
	envelope := transaction.ToXDR().V1
	return xdr.TransactionEnvelope{V0: &xdr.TransactionV0Envelope{Signatures: envelope.Signatures, Tx: xdr.TransactionV0{
		SourceAccountEd25519: *envelope.Tx.SourceAccount.Ed25519, Fee: envelope.Tx.Fee, SeqNum: envelope.Tx.SeqNum,
		TimeBounds: envelope.Tx.Cond.TimeBounds, Operations: envelope.Tx.Operations,
	}}}
}

// generateAllowTrustChain returns a chain from before sponsorships. Each transaction has an AllowTrust, so Horizon reads its meta.
func generateAllowTrustChain(t *testing.T, protocolVersion uint32, seed uint64) *testChain {
	c := newFundedChain(t, protocolVersion, seed)
	options := &txnbuild.SetOptions{SetFlags: []txnbuild.AccountFlag{txnbuild.AuthRequired, txnbuild.AuthRevocable}}
	c.closeLedger(convertEnvelope(protocolVersion, c.buildTransaction(c.issuer, options)))
	for isCheckpoint := false; !isCheckpoint; {
		var proposal replay.Proposal
		for _, source := range c.sources {
			signer := pickElement(c.random, c.holders)
			holder, asset := signer.Address(), txnbuild.CreditAsset{Code: fmt.Sprint("A", c.random.IntN(40)), Issuer: c.issuer.Address()}
			transaction, err := c.buildTransaction(source,
				&txnbuild.ChangeTrust{Line: asset.MustToChangeTrustAsset(), SourceAccount: holder},
				//nolint:staticcheck // Its successor needs protocol 17.
				&txnbuild.AllowTrust{Trustor: holder, Type: asset, Authorize: c.random.IntN(2) == 0, SourceAccount: c.issuer.Address()},
				&txnbuild.Payment{Destination: holder, Asset: txnbuild.NativeAsset{}, Amount: "1"},
			).Sign(c.passphrase, signer, c.issuer)
			require.NoError(t, err)
			parsed, err := replay.ParseTransaction(c.NetworkID, segmenttest.Encode(t, convertEnvelope(protocolVersion, transaction)))
			require.NoError(t, err)
			proposal.Transactions = append(proposal.Transactions, parsed)
		}
		isCheckpoint = c.closeProposal(proposal).IsCheckpoint()
	}
	require.True(t, c.listTransactions(t, 63, 63)[0].Successful())
	return &c.testChain
}

// generateAbsentKeysChain returns a chain whose calls can write an account, a trust line, and a contract's instance and balance.
// None of these exists.
func generateAbsentKeysChain(t *testing.T, seed uint64) *testChain {
	c := newFundedChain(t, 19, seed)
	closer, err := contractsim.New(contractsim.Options{Passphrase: c.passphrase, Archival: xdr.StateArchivalSettings{
		MaxEntryTtl: 1000, MinTemporaryTtl: 16, MinPersistentTtl: 100, MaxEntriesToArchive: 100, EvictionScanSize: 4096,
		StartingEvictionScanLevel: 1, LiveSorobanStateSizeWindowSampleSize: 30, LiveSorobanStateSizeWindowSamplePeriod: 64,
	}}, &c.Ledgers[len(c.Ledgers)-1], c.producer.CloneList())
	require.NoError(t, err)
	defer closer.Close()
	asset, contractID := ledgerview.NewAsset(xdr.MustNewCreditAsset("A", c.issuer.Address())), chain.Hash{1}
	keys := [][]byte{
		encodeAccountKey(t, keypair.Root("absent").Address()),
		ledgerview.EncodeBalanceKey(*xdr.MustAddress(c.holders[0].Address()).Ed25519, asset),
		ledgerview.EncodeInstanceKey(contractID),
		ledgerview.EncodeContractBalanceKey(ledgerview.NativeAsset.ComputeContractID(c.NetworkID), contractID),
	}
	for callCount := int64(0); !c.GetRange().Last.IsCheckpoint(); callCount++ {
		var calls []*contractsim.Call
		for index := 0; index < len(c.sources) && callCount > 0; index++ { // The first ledger is the upgrade.
			calls = append(calls, c.buildIdleCall(c.sources[index], callCount, keys))
		}
		_, meta, snapshot, err := closer.CloseLedger(t.Context(), contractsim.Proposal{
			CloseTime: 5 * uint64(len(c.Ledgers)), Version: 20, Calls: contractsim.ArrangeCalls(calls, 20),
		})
		require.NoError(t, err)
		snapshot.Release()
		ledger, err := ledgermeta.Canonicalize(meta.Encode())
		require.NoError(t, err)
		c.Ledgers = append(c.Ledgers, ledger)
	}
	return &c.testChain
}

// buildIdleCall returns the call with callNumber, from 1, of source. It succeeds and writes none of writableKeys.
func (c *denseChain) buildIdleCall(source *keypair.Full, callNumber int64, writableKeys [][]byte) *contractsim.Call {
	const resourceFee = 1000
	data := &xdr.SorobanTransactionData{ResourceFee: resourceFee}
	for _, encoded := range writableKeys {
		var key xdr.LedgerKey
		require.NoError(c.t, key.UnmarshalBinary(encoded))
		data.Resources.Footprint.ReadWrite = append(data.Resources.Footprint.ReadWrite, key)
	}
	contract := xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &xdr.ContractId{2}}
	envelope := c.buildTransaction(source, &txnbuild.InvokeHostFunction{
		HostFunction: xdr.HostFunction{InvokeContract: &xdr.InvokeContractArgs{ContractAddress: contract, FunctionName: "run"}},
		Ext:          xdr.TransactionExt{V: 1, SorobanData: data},
	}).ToXDR()
	envelope.V1.Tx.SeqNum += xdr.SequenceNumber(callNumber - 1)
	hash, err := network.HashTransactionInEnvelope(envelope, c.passphrase)
	require.NoError(c.t, err)
	account := *xdr.MustAddress(source.Address()).Ed25519
	call := &contractsim.Call{
		Envelope: segmenttest.Encode(c.t, envelope), Hash: hash, InnerHash: hash, Source: account, FeeSource: account,
		Sequence: envelope.SeqNum(), ResourceFee: resourceFee, Operation: xdr.OperationTypeInvokeHostFunction,
		ReturnValue: segmenttest.Encode(c.t, xdr.ScVal{Type: xdr.ScValTypeScvVoid}), Events: make([]byte, 4),
	}
	call.FullHash, call.InvocationHash = sha256.Sum256(call.Envelope), sha256.Sum256(slices.Concat(call.ReturnValue, call.Events))
	return call
}
