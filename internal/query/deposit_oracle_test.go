package query_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/ingest"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
)

// This file finds deposits by a plain scan of the ledgers, with the SDK alone.

// deposit is an amount that another address has paid to recipient.
type deposit struct {
	recipient, hash, asset, amount string
	// kind is the type of the operation, or the name of the event.
	kind          string
	memo, muxedID string
	isToken       bool
	// isInHorizon is false for what Horizon's payments of the recipient omit.
	isInHorizon bool
}

func (d deposit) getCustomer() string { return cmp.Or(d.muxedID, d.memo) }

// depositScan collects the deposits of one successful transaction after another.
type depositScan struct {
	t           *testing.T
	passphrase  string
	transaction *ingest.LedgerTransaction
	deposits    []deposit
}

func (c *testChain) scanDeposits(t *testing.T, last chain.Sequence) []deposit {
	scan := depositScan{t: t, passphrase: c.passphrase}
	for _, transaction := range c.listTransactions(t, 2, last) {
		if scan.transaction = &transaction; transaction.Successful() {
			for index := range transaction.Envelope.Operations() {
				scan.addOperation(index)
			}
		}
	}
	return scan.deposits
}

func (s *depositScan) getMemo() string {
	switch memo := s.transaction.Envelope.Memo(); {
	case memo.Text != nil:
		return *memo.Text
	case memo.Id != nil:
		return fmt.Sprint(*memo.Id)
	case cmp.Or(memo.Hash, memo.RetHash) != nil:
		return base64.StdEncoding.EncodeToString(cmp.Or(memo.Hash, memo.RetHash)[:])
	}
	return ""
}

func (s *depositScan) addDeposit(sender string, added deposit) {
	if added.hash = s.transaction.Hash.HexString(); sender != added.recipient && parseUnits(s.t, added.amount).Sign() > 0 {
		s.deposits = append(s.deposits, added)
	}
}

func (s *depositScan) addOperation(index int) {
	operation := s.transaction.Envelope.Operations()[index]
	results, _ := s.transaction.Result.OperationResults()
	body, result, lumens := operation.Body, results[index].Tr, xdr.MustNewNativeAsset()
	source := cmp.Or(operation.SourceAccount, new(s.transaction.Envelope.SourceAccount())).ToAccountId().Address()
	addPayment := func(kind string, recipient xdr.MuxedAccount, asset xdr.Asset, stroops xdr.Int64) {
		added := deposit{recipient: recipient.ToAccountId().Address(), asset: formatAsset(asset), amount: amount.String(stroops), kind: kind}
		if added.memo, added.isInHorizon = s.getMemo(), true; recipient.Med25519 != nil {
			added.muxedID = fmt.Sprint(recipient.Med25519.Id)
		}
		s.addDeposit(source, added)
	}
	switch body.Type {
	case xdr.OperationTypeCreateAccount:
		addPayment("create_account", body.CreateAccountOp.Destination.ToMuxedAccount(), lumens, body.CreateAccountOp.StartingBalance)
	case xdr.OperationTypePayment:
		addPayment("payment", body.PaymentOp.Destination, body.PaymentOp.Asset, body.PaymentOp.Amount)
	case xdr.OperationTypePathPaymentStrictReceive:
		payment := body.PathPaymentStrictReceiveOp
		addPayment("strict_receive", payment.Destination, payment.DestAsset, payment.DestAmount)
	case xdr.OperationTypePathPaymentStrictSend:
		payment := body.PathPaymentStrictSendOp
		addPayment("strict_send", payment.Destination, payment.DestAsset, result.PathPaymentStrictSendResult.Success.Last.Amount)
	case xdr.OperationTypeAccountMerge:
		addPayment("account_merge", *body.Destination, lumens, *result.AccountMergeResult.SourceAccountBalance)
	case xdr.OperationTypeClaimClaimableBalance:
		changes, err := s.transaction.GetOperationChanges(uint32(index))
		require.NoError(s.t, err)
		removal := slices.IndexFunc(changes, func(change ingest.Change) bool { return change.Type == xdr.LedgerEntryTypeClaimableBalance })
		balance := changes[removal].Pre.Data.ClaimableBalance
		s.addDeposit("", deposit{recipient: source, asset: formatAsset(balance.Asset), amount: amount.String(balance.Amount), kind: "claim"})
	case xdr.OperationTypeInvokeHostFunction:
		events, err := s.transaction.GetContractEventsForOperation(0)
		require.NoError(s.t, err)
		for _, event := range events {
			s.addEvent(event, body.InvokeHostFunctionOp)
		}
	}
}

// getEventAsset returns an empty name for the event of a token.
func (s *depositScan) getEventAsset(event xdr.ContractEvent) (name, issuer string) {
	topics := event.Body.V0.Topics
	assets, err := xdr.BuildAssets(topics[len(topics)-1].String())
	if err != nil || len(assets) != 1 {
		return "", ""
	}
	if contractID, err := assets[0].ContractID(s.passphrase); err != nil || contractID != *event.ContractId {
		return "", ""
	}
	return formatAsset(assets[0]), assets[0].GetIssuer()
}

func (s *depositScan) addEvent(event xdr.ContractEvent, operation *xdr.InvokeHostFunctionOp) {
	topics, data, fields := event.Body.V0.Topics, event.Body.V0.Data, (*xdr.ScMap)(nil)
	if data.Map != nil {
		fields, data = *data.Map, getMapValue(*data.Map, "amount")
	}
	if len(topics) < 2 || data.I128 == nil {
		return
	}
	asset, issuer := s.getEventAsset(event)
	added, sender := deposit{kind: topics[0].String(), asset: asset, amount: amount.String128(*data.I128)}, topics[1].String()
	switch {
	case added.kind == "transfer":
		added.recipient = topics[2].String()
	case added.kind == "mint" && fields == nil && len(topics) > 2 && topics[2].Address != nil:
		sender, added.recipient = issuer, topics[2].String()
	case added.kind == "mint":
		sender, added.recipient = issuer, topics[1].String()
	case added.kind == "burn" && issuer != "":
		added.recipient, added.muxedID = issuer, getTransferMuxedID(operation.HostFunction.InvokeContract, *event.ContractId)
	default:
		return
	}
	added.isInHorizon = asset != "" && added.kind != "burn" && strings.HasPrefix(added.recipient, "G")
	if asset == "" {
		added.asset, added.amount, added.isToken = formatContract(*event.ContractId), amount.String128Raw(*data.I128), true
	}
	s.setCallCustomer(&added, getMapValue(fields, "to_muxed_id"), operation)
	s.addDeposit(sender, added)
}

// getTransferMuxedID returns the muxed ID of the recipient, if call is a transfer of contract.
func getTransferMuxedID(call *xdr.InvokeContractArgs, contract xdr.ContractId) string {
	if call.FunctionName != "transfer" || *call.ContractAddress.ContractId != contract || call.Args[1].Address.MuxedAccount == nil {
		return ""
	}
	return fmt.Sprint(call.Args[1].Address.MuxedAccount.Id)
}

func (s *depositScan) setCallCustomer(added *deposit, eventID xdr.ScVal, operation *xdr.InvokeHostFunctionOp) {
	account, err := xdr.AddressToAccountId(added.recipient)
	isContract := err != nil
	if isContract || account.Equals(s.transaction.Envelope.SourceAccount().ToAccountId()) ||
		bytes.Contains(segmenttest.Encode(s.t, operation), account.Ed25519[:]) {
		added.memo = s.getMemo()
	}
	switch {
	case eventID.U64 != nil:
		added.muxedID = fmt.Sprint(*eventID.U64)
	case eventID.Str != nil:
		added.memo = string(*eventID.Str)
	case eventID.Bytes != nil:
		added.memo = base64.StdEncoding.EncodeToString(*eventID.Bytes)
	}
}
