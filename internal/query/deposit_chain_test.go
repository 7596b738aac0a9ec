package query_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"
)

// This file builds a chain with every kind of deposit, for each kind of recipient and each way to name a customer.

func newAccountValue(address string) xdr.ScVal {
	value := xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeMuxedAccount}}
	if account := xdr.MustMuxedAddress(address); account.Med25519 != nil {
		value.Address.MuxedAccount = &xdr.MuxedEd25519Account{Id: account.Med25519.Id, Ed25519: account.Med25519.Ed25519}
	} else {
		value.Address = &xdr.ScAddress{AccountId: new(account.ToAccountId())}
	}
	return value
}

func newUnitsValue(units xdr.Uint64) xdr.ScVal { return newAmountValue(0, units*amount.One) }

// newMuxedData returns the data of an event whose to_muxed_id is id.
func newMuxedData(units xdr.Uint64, id xdr.ScVal) xdr.ScVal {
	return newMapValue(newField("amount", newUnitsValue(units)), newField("to_muxed_id", id))
}

func newIDValue(id xdr.Uint64) xdr.ScVal { return xdr.ScVal{Type: xdr.ScValTypeScvU64, U64: &id} }

func newCall(contract xdr.ContractId, function xdr.ScSymbol, arguments ...xdr.ScVal) *xdr.InvokeContractArgs {
	return &xdr.InvokeContractArgs{ContractAddress: *newContractValue(contract).Address, FunctionName: function, Args: arguments}
}

// newEveryDepositChain pays a holder, the issuer of USD and a contract. The root account is the customer.
func newEveryDepositChain(t *testing.T) (c *scriptedChain, holder, issuer *keypair.Full) {
	c = newScriptedChain(t)
	holder, issuer = keypair.Root("holder"), keypair.Root("issuer")
	c.addClassicDeposits(holder, issuer)
	c.addContractDeposits(holder.Address(), issuer.Address())
	return c, holder, issuer
}

func (c *scriptedChain) addClassicDeposits(holder, issuer *keypair.Full) {
	root, lumens := keypair.Root(c.passphrase), txnbuild.NativeAsset{}
	dollars := txnbuild.CreditAsset{Code: "USD", Issuer: issuer.Address()}
	c.memo = txnbuild.MemoID(1)
	c.applyOperations(root, &txnbuild.CreateAccount{Destination: holder.Address(), Amount: "1000"},
		&txnbuild.CreateAccount{Destination: issuer.Address(), Amount: "1001"}, &txnbuild.ChangeTrust{Line: dollars.MustToChangeTrustAsset()})
	c.applyOperations(holder, &txnbuild.ChangeTrust{Line: dollars.MustToChangeTrustAsset()})
	c.applyOperations(issuer, &txnbuild.Payment{Destination: root.Address(), Asset: dollars, Amount: "900"},
		&txnbuild.Payment{Destination: formatMuxedAddress(c.t, holder.Address(), 0), Asset: dollars, Amount: "90"},
		&txnbuild.Payment{Destination: issuer.Address(), Asset: dollars, Amount: "9"},
		&txnbuild.ManageSellOffer{Selling: dollars, Buying: lumens, Amount: "500", Price: xdr.Price{N: 2, D: 1}},
		&txnbuild.ManageSellOffer{Selling: lumens, Buying: dollars, Amount: "100", Price: xdr.Price{N: 2, D: 1}})
	memos := []txnbuild.Memo{txnbuild.MemoText("a&b =\"c\""), txnbuild.MemoHash{0xfb, 0xef, 0xbe}}
	for index, recipient := range []*keypair.Full{holder, issuer} {
		c.memo = memos[index]
		for _, destination := range []string{recipient.Address(), formatMuxedAddress(c.t, recipient.Address(), 1<<64-1)} {
			merged := keypair.Root(destination)
			c.applyOperations(root, &txnbuild.CreateAccount{Destination: merged.Address(), Amount: "500"},
				&txnbuild.Payment{SourceAccount: formatMuxedAddress(c.t, root.Address(), 5), Destination: destination, Asset: lumens, Amount: "2"},
				&txnbuild.Payment{Destination: destination, Asset: dollars, Amount: "3"},
				&txnbuild.PathPaymentStrictReceive{SendAsset: lumens, SendMax: "99", Destination: destination, DestAsset: dollars, DestAmount: "4"},
				&txnbuild.PathPaymentStrictSend{SendAsset: dollars, SendAmount: "10", Destination: destination, DestAsset: lumens, DestMin: "1"})
			c.applyOperations(merged, &txnbuild.AccountMerge{Destination: destination})
		}
		claimants := []txnbuild.Claimant{txnbuild.NewClaimant(recipient.Address(), nil)}
		creation := c.buildTransaction(root, &txnbuild.CreateClaimableBalance{Destinations: claimants, Asset: dollars, Amount: "6"})
		c.closeLedger(creation.ToXDR())
		balanceID, err := creation.ClaimableBalanceID(0)
		require.NoError(c.t, err)
		c.memo = txnbuild.MemoText("no customer")
		c.applyOperations(recipient, &txnbuild.ClaimClaimableBalance{BalanceID: balanceID},
			&txnbuild.Payment{Destination: recipient.Address(), Asset: lumens, Amount: "7"})
	}
}

// addContractDeposits completes the segment. Its calls change no account, so adjustments cancel their rows.
func (c *scriptedChain) addContractDeposits(holderAddress, issuerAddress string) {
	contractID, err := xdr.MustNewCreditAsset("USD", issuerAddress).ContractID(c.passphrase)
	require.NoError(c.t, err)
	dollars, name := xdr.ContractId(contractID), newStringValue("USD:"+issuerAddress)
	router, token := xdr.ContractId{1}, xdr.ContractId{2}
	customer, wallet, vault := newAccountValue(c.getRootAddress()), newContractValue(xdr.ContractId{3}), newContractValue(xdr.ContractId{4})
	holder, issuer := newAccountValue(holderAddress), newAccountValue(issuerAddress)
	newMuxedValue := func(address string, id uint64) xdr.ScVal {
		return newAccountValue(formatMuxedAddress(c.t, address, id))
	}
	addCall := func(call *xdr.InvokeContractArgs, events ...xdr.ContractEvent) *xdr.LedgerCloseMetaV2 {
		return c.appendInvocation(call, events, true)
	}
	addTransfer := func(from, to xdr.ScVal, units xdr.Uint64, eventName string, data xdr.ScVal, topics ...xdr.ScVal) {
		addCall(newCall(dollars, "transfer", from, to, newUnitsValue(units)), newContractEvent(dollars, eventName, data, append(topics, name)...))
	}

	c.memo = txnbuild.MemoID(4242) // The events have the form of protocol 22.
	balance := newMapValue(newField("amount", newUnitsValue(11)), newField("authorized", xdr.ScVal{B: new(true)}))
	balanceKey := xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{newSymbolValue("Balance"), vault})}
	c.callChanges = xdr.LedgerEntryChanges{
		{Created: newInstanceEntry(dollars, "USD:"+issuerAddress)}, {Created: newContractDataEntry(dollars, balanceKey, balance)},
	}
	addTransfer(customer, vault, 11, "transfer", newUnitsValue(11), customer, vault)
	c.callChanges = nil
	addTransfer(customer, holder, 12, "transfer", newUnitsValue(12), customer, holder)
	addTransfer(customer, issuer, 13, "transfer", newUnitsValue(13), customer, issuer)
	addCall(newCall(dollars, "mint", holder, newUnitsValue(14)), newContractEvent(dollars, "mint", newUnitsValue(14), issuer, holder, name))
	addCall(newCall(token, "transfer", customer, vault), newContractEvent(token, "transfer", newUnitsValue(15), customer, vault))

	c.memo = nil
	addTransfer(customer, newMuxedValue(holderAddress, 777), 16, "transfer", newMuxedData(16, newIDValue(777)), customer, holder)
	addTransfer(issuer, newMuxedValue(holderAddress, 777), 17, "mint", newMuxedData(17, newIDValue(777)), holder)
	addTransfer(customer, newMuxedValue(issuerAddress, 777), 18, "burn", newUnitsValue(18), customer)
	addCall(newCall(router, "redeem"), newContractEvent(dollars, "burn", newUnitsValue(19), customer, name))
	addCall(newCall(router, "transfer", customer, newMuxedValue(issuerAddress, 778), newMuxedValue(issuerAddress, 779)),
		newContractEvent(dollars, "burn", newUnitsValue(20), customer, name))
	addCall(newCall(dollars, "clawback", holder), newContractEvent(dollars, "clawback", newUnitsValue(21), holder, name))
	c.appendInvocation(newCall(router, "pay", holder, newMuxedValue(holderAddress, 778), newMuxedValue(holderAddress, 779),
		newMuxedValue(holderAddress, 778)), nil, false)

	hash := xdr.ScVal{Type: xdr.ScValTypeScvBytes, Bytes: new(xdr.ScBytes(bytes.Repeat([]byte{0xfb}, 32)))}
	var events []xdr.ContractEvent
	for index, id := range []xdr.ScVal{newIDValue(777), newStringValue("invoice 7"), newStringValue(strings.Repeat("ab", 32)), hash} {
		for _, recipient := range []xdr.ScVal{holder, vault} {
			data := newMuxedData(xdr.Uint64(22+index), id)
			events = append(events, newContractEvent(token, "transfer", data, wallet, recipient),
				newContractEvent(token, "mint", data, recipient, issuer))
		}
	}
	c.appendEmptyLedgers(c.t, addCall(newCall(router, "settle"), events...))
}
