package checker

import (
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
)

// The results name the owners of taken offers independently of the meta, from which the checker finds them.
func TestOwnerOfATakenOfferIsAParticipant(t *testing.T) {
	parameters := generatortest.NewPublicParameters(200, 4)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	tradeCount := 0
	for range parameters.Ledgers {
		ledger, err := stream.CloseLedger(t.Context())
		var meta xdr.LedgerCloseMeta
		if ledger.Snapshot.Release(); err == nil {
			err = xdr.SafeUnmarshal(ledger.Meta, &meta)
		}
		if err != nil {
			t.Fatal(err)
		}
		histories, err := groupByParticipant(&meta, generator.GetPassphrase(parameters))
		if err != nil {
			t.Fatal(err)
		}
		for _, processing := range meta.V0.TxProcessing {
			results, _ := processing.Result.OperationResults()
			if !processing.Result.Successful() || results[0].Tr.ManageSellOfferResult == nil {
				continue
			}
			for _, trade := range results[0].Tr.ManageSellOfferResult.Success.OffersClaimed {
				seller, hash := trade.SellerId(), chain.Hash(processing.Result.TransactionHash)
				if tradeCount++; trade.AmountSold() > 0 && !slices.Contains(histories[seller.Address()], hash) {
					t.Errorf("ledger %d: the history of %s lacks transaction %s", ledger.Sequence, seller.Address(), hash)
				}
			}
		}
	}
	if tradeCount == 0 {
		t.Error("the chain has no trade")
	}
}

// A failed call changes no balance, so only its envelope names its accounts.
func TestAccountInAContractCallIsAParticipant(t *testing.T) {
	source, recipient, signer := keypair.Root("source").Address(), keypair.Root("recipient").Address(), keypair.Root("signer").Address()
	muxed := &xdr.MuxedEd25519Account{Id: 1, Ed25519: *xdr.MustAddress(recipient).Ed25519}
	nested := &xdr.ScVec{{Type: xdr.ScValTypeScvAddress, Address: &xdr.ScAddress{MuxedAccount: muxed}}}
	call := &xdr.InvokeHostFunctionOp{
		HostFunction: xdr.HostFunction{InvokeContract: &xdr.InvokeContractArgs{Args: []xdr.ScVal{{Type: xdr.ScValTypeScvVec, Vec: &nested}}}},
		Auth: []xdr.SorobanAuthorizationEntry{{Credentials: xdr.SorobanCredentials{
			Address: &xdr.SorobanAddressCredentials{Address: xdr.ScAddress{AccountId: xdr.MustAddressPtr(signer)}},
		}}},
	}
	actual := listNamedAccounts(&xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{
		Tx: xdr.Transaction{
			SourceAccount: xdr.MustMuxedAddress(source),
			Operations:    []xdr.Operation{{Body: xdr.OperationBody{Type: xdr.OperationTypeInvokeHostFunction, InvokeHostFunctionOp: call}}},
		},
	}})
	if expected := []string{source, recipient, signer}; !slices.Equal(slices.Compact(actual), expected) {
		t.Errorf("accounts: expected %v, actual %v", expected, actual)
	}
}
