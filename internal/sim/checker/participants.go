package checker

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

const (
	// checkedParticipantCount is the number of account histories that are read for each checkpoint.
	checkedParticipantCount = 3
	historyPageSize         = 200
)

// listNamedAccounts returns the addresses that an envelope names as a source, as a counterparty or in a contract call.
func listNamedAccounts(envelope *xdr.TransactionEnvelope) (addresses []string) {
	add := func(account xdr.AccountId) { addresses = append(addresses, account.Address()) }
	add(envelope.SourceAccount().ToAccountId())
	add(envelope.FeeAccount().ToAccountId())
	for _, operation := range envelope.Operations() {
		if operation.SourceAccount != nil {
			add(operation.SourceAccount.ToAccountId())
		}
		switch body := operation.Body; body.Type {
		case xdr.OperationTypeCreateAccount:
			add(body.CreateAccountOp.Destination)
		case xdr.OperationTypePayment:
			add(body.PaymentOp.Destination.ToAccountId())
		case xdr.OperationTypePathPaymentStrictReceive:
			add(body.PathPaymentStrictReceiveOp.Destination.ToAccountId())
		case xdr.OperationTypePathPaymentStrictSend:
			add(body.PathPaymentStrictSendOp.Destination.ToAccountId())
		case xdr.OperationTypeAllowTrust:
			add(body.AllowTrustOp.Trustor)
		case xdr.OperationTypeAccountMerge:
			add(body.Destination.ToAccountId())
		case xdr.OperationTypeBeginSponsoringFutureReserves:
			add(body.BeginSponsoringFutureReservesOp.SponsoredId)
		case xdr.OperationTypeClawback:
			add(body.ClawbackOp.From.ToAccountId())
		case xdr.OperationTypeSetTrustLineFlags:
			add(body.SetTrustLineFlagsOp.Trustor)
		case xdr.OperationTypeRevokeSponsorship: // A generated chain revokes only trust lines.
			if key := body.RevokeSponsorshipOp.LedgerKey; key != nil && key.TrustLine != nil {
				add(key.TrustLine.AccountId)
			}
		case xdr.OperationTypeInvokeHostFunction: // The signatures of a generated chain contain no address.
			addresses = appendAccountAddresses(addresses, reflect.ValueOf(body.InvokeHostFunctionOp))
		case xdr.OperationTypeCreateClaimableBalance:
			for _, claimant := range body.CreateClaimableBalanceOp.Claimants {
				add(claimant.V0.Destination)
			}
		}
	}
	return addresses
}

// appendAccountAddresses appends the account of each xdr.ScAddress within value, at any depth.
func appendAccountAddresses(addresses []string, value reflect.Value) []string {
	if address, isAddress := value.Interface().(xdr.ScAddress); isAddress {
		if muxed := address.MuxedAccount; muxed != nil {
			address.AccountId = &xdr.AccountId{Ed25519: &muxed.Ed25519}
		}
		if address.AccountId != nil {
			addresses = append(addresses, address.AccountId.Address())
		}
		return addresses
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		return appendAccountAddresses(addresses, value.Elem())
	case kind == reflect.Struct:
		for index := range value.NumField() {
			addresses = appendAccountAddresses(addresses, value.Field(index))
		}
	case kind == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			addresses = appendAccountAddresses(addresses, value.Index(index))
		}
	}
	return addresses
}

// listChangedAccounts returns the addresses whose balance of any asset differs after changes.
func listChangedAccounts(changes xdr.LedgerEntryChanges) (addresses []string) {
	type holding struct{ address, asset string }
	differences := map[holding]xdr.Int64{}
	for _, change := range changes {
		entry, isPresent := change.GetLedgerEntry()
		sign := xdr.Int64(1)
		if change.State != nil {
			sign = -1
		}
		if account := entry.Data.Account; isPresent && account != nil {
			differences[holding{account.AccountId.Address(), ""}] += sign * account.Balance
		} else if line := entry.Data.TrustLine; isPresent && line != nil {
			differences[holding{line.AccountId.Address(), string(encodeXDR(&line.Asset))}] += sign * line.Balance
		}
	}
	for changed, difference := range differences {
		if difference != 0 {
			addresses = append(addresses, changed.address)
		}
	}
	return addresses
}

// listOperationChanges returns the changes of each operation.
func listOperationChanges(meta xdr.TransactionMeta) (lists []xdr.LedgerEntryChanges) {
	var operations []xdr.OperationMeta
	switch {
	case meta.V2 != nil:
		operations = meta.V2.Operations
	case meta.V3 != nil:
		operations = meta.V3.Operations
	case meta.V4 != nil:
		for _, operation := range meta.V4.Operations {
			lists = append(lists, operation.Changes)
		}
	}
	for _, operation := range operations {
		lists = append(lists, operation.Changes)
	}
	return lists
}

// groupByParticipant returns the transactions of a ledger in the history of each address, in apply order.
func groupByParticipant(meta *xdr.LedgerCloseMeta, passphrase string) (map[string][]chain.Hash, error) {
	named := map[xdr.Hash][]string{}
	for _, envelope := range meta.TransactionEnvelopes() {
		hash, err := network.HashTransactionInEnvelope(envelope, passphrase)
		if err != nil {
			return nil, err
		}
		named[hash] = listNamedAccounts(&envelope)
	}
	histories := map[string][]chain.Hash{}
	for index := range meta.CountTransactions() {
		hash := meta.TransactionHash(index)
		addresses := named[hash]
		for _, changes := range listOperationChanges(meta.TxApplyProcessing(index)) {
			addresses = append(addresses, listChangedAccounts(changes)...)
		}
		slices.Sort(addresses)
		for _, address := range slices.Compact(addresses) {
			histories[address] = append(histories[address], chain.Hash(hash))
		}
	}
	return histories, nil
}

// checkParticipants compares the histories of some accounts in one ledger with its envelopes and meta.
// It prefers the accounts with the most transactions, which include the owners of the offers that were taken.
func (c *checkpointCheck) checkParticipants(ctx context.Context) error {
	if len(c.lastMeta) == 0 {
		return nil
	}
	var meta xdr.LedgerCloseMeta
	if _, err := xdr.NewBytesDecoder().DecodeBytes(&meta, c.lastMeta); err != nil {
		return fmt.Errorf("decode the validated meta of checkpoint %d: %w", c.checkpoint, err)
	}
	histories, err := groupByParticipant(&meta, c.Reference.Passphrase)
	if err != nil {
		return err
	}
	addresses := slices.Sorted(maps.Keys(histories))
	slices.SortStableFunc(addresses, func(a, b string) int { return len(histories[b]) - len(histories[a]) })
	sequence := chain.Sequence(meta.LedgerSequence())
	for index := 0; index < len(addresses); index += 1 + len(addresses)/checkedParticipantCount {
		address := addresses[index]
		var reply struct {
			Transactions []struct{ Hash chain.Hash }
		}
		path := fmt.Sprintf("/v1/accounts/%s/transactions?from=%d&to=%[2]d&limit=%d", address, sequence, historyPageSize)
		operation, err := c.request(ctx, func(c client, ctx context.Context) *Operation {
			return c.sendJSON(ctx, kindAccountHistory, path, nil, &reply)
		})
		if err != nil {
			return err
		}
		var actual []chain.Hash
		for _, transaction := range reply.Transactions {
			actual = append(actual, transaction.Hash)
		}
		if expected := histories[address][:min(len(histories[address]), historyPageSize)]; !slices.Equal(expected, actual) {
			c.violations.add(ViolationGap, "%s: transactions: expected %v, actual %v", operation, expected, actual)
		}
	}
	return nil
}
