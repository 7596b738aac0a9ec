package query_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/storage/segment/segmenttest"
)

// requireStatementProperties checks the statement of account against its filtered forms and the account's history, and returns it.
func (n *testNode) requireStatementProperties(account string) []statementRow {
	n.t.Helper()
	whole, balances := n.readStatementCSV(account, ""), map[string]xdr.Int64{}
	for _, row := range whole {
		balance := amount.MustParse(row["balance"])
		if balance < 0 || (row["amount"] != "" && balance != balances[row["asset"]]+amount.MustParse(row["amount"])) {
			n.t.Errorf("account %s: the balance is negative or does not follow %d stroops: %v", account, balances[row["asset"]], row)
		}
		balances[row["asset"]] = balance
	}
	n.requireFiltersSelectRows(account, whole)
	n.requireHistoryHasRows(account, whole)
	return whole
}

func (n *testNode) requireFiltersSelectRows(account string, whole []statementRow) {
	for _, column := range []string{"asset", "memo", "muxed_id"} {
		rowsByValue := map[string][]statementRow{}
		for _, row := range whole {
			rowsByValue[row[column]] = append(rowsByValue[row[column]], row)
		}
		delete(rowsByValue, "")
		for value, expected := range rowsByValue {
			address, parameters := account, column+"="+url.QueryEscape(value)
			if id, _ := strconv.ParseUint(value, 10, 64); column == "muxed_id" {
				muxed, err := xdr.MuxedAccountFromAccountId(account, id)
				require.NoError(n.t, err)
				address, parameters = muxed.Address(), ""
			}
			actual := n.readStatementPages(address, fmt.Sprint(parameters, "&limit=", 1+len(expected)/3))
			if actual = n.removeIssuerRows(account, actual, column, value); !reflect.DeepEqual(actual, expected) {
				n.t.Errorf("account %s, %s: expected %d rows, actual %d, or they differ", address, parameters, len(expected), len(actual))
			}
		}
	}
}

// matchesFilter reports whether a statement with value as its filter of column has row.
func (row statementRow) matchesFilter(column, value string) bool {
	return row[column] == value || (column == "memo" && row["muxed_id"] == value)
}

// removeIssuerRows returns the rows of a search that the whole statement has too.
// It compares the others with the issuer's statement of their asset, within the range of parameters.
func (n *testNode) removeIssuerRows(account string, rows []statementRow, column, value string, parameters ...string) []statementRow {
	rowsByAsset := map[string][]statementRow{}
	rows = slices.DeleteFunc(rows, func(row statementRow) bool {
		isOwn := strings.HasSuffix(row["asset"], ":"+account)
		if isOwn {
			rowsByAsset[row["asset"]] = append(rowsByAsset[row["asset"]], row)
		}
		return isOwn
	})
	for asset, actual := range rowsByAsset {
		all := n.readStatementCSV(account, strings.Join(append(parameters, "asset="+asset), "&"))
		requireEqual(n.t, slices.DeleteFunc(all, func(row statementRow) bool { return !row.matchesFilter(column, value) }), actual)
	}
	return rows
}

func (n *testNode) requireHistoryHasRows(account string, whole []statementRow) {
	type accountMovement struct{ Type, Asset, Amount, Counterparty string }
	expected := map[string][]accountMovement{}
	for _, row := range whole {
		hash := row["transaction_hash"]
		expected[hash] = append(expected[hash], accountMovement{row["type"], row["asset"], row["amount"], row["counterparty"]})
	}
	delete(expected, "")
	for cursor := new(string); cursor != nil; {
		var page struct {
			Transactions []struct {
				Hash      string
				Movements []accountMovement
			}
			NextCursor *string `json:"next_cursor"`
		}
		n.getJSON("/v1/accounts/"+account+"/transactions?movements=true&cursor="+*cursor, &page)
		for _, listed := range page.Transactions {
			if !slices.Equal(listed.Movements, expected[listed.Hash]) {
				n.t.Errorf("account %s, transaction %s: expected movements %v, actual %v", account, listed.Hash, expected[listed.Hash], listed.Movements)
			}
			delete(expected, listed.Hash)
		}
		cursor = page.NextCursor
	}
	if len(expected) > 0 {
		n.t.Errorf("account %s: the history omits transactions of the statement: %v", account, expected)
	}
}

// randomTraffic generates operations among a few accounts, with amounts near their balances, so
// that payments to oneself, circular paths, offsetting trades and merges of used accounts are frequent.
type randomTraffic struct {
	*scriptedChain
	random          *rand.Rand
	protocolVersion uint32
	accounts        []*keypair.Full // the first issues the assets
}

func (r *randomTraffic) newOperation(operationType xdr.OperationType, value any) xdr.Operation {
	body, err := xdr.NewOperationBody(operationType, value)
	require.NoError(r.t, err)
	return xdr.Operation{Body: body}
}

func (r *randomTraffic) getAsset(index int) xdr.Asset {
	if index == 0 {
		return xdr.MustNewNativeAsset()
	}
	return xdr.MustNewCreditAsset(fmt.Sprint("A", index), r.accounts[0].Address())
}

func (r *randomTraffic) generateOperation(source *keypair.Full) xdr.Operation {
	order, stroops := r.random.Perm(3), xdr.Int64(1+r.random.IntN(15))*100*amount.One
	first, second, third := r.getAsset(order[0]), r.getAsset(order[1]), r.getAsset(order[2])
	other := r.accounts[r.random.IntN(len(r.accounts))]
	destination, _ := xdr.MuxedAccountFromAccountId([]*keypair.Full{source, other, other}[r.random.IntN(3)].Address(), 7)
	if r.protocolVersion < 13 || r.random.IntN(2) == 0 {
		destination = new(destination.ToAccountId()).ToMuxedAccount()
	}
	path := []xdr.Asset{first, second, third, first}[:1+r.random.IntN(4)]
	received, intermediate := path[len(path)-1], path[1:max(len(path)-1, 1)]
	switch choice := r.random.IntN(40); {
	case choice == 0 && source != r.accounts[0]:
		return r.newOperation(xdr.OperationTypeAccountMerge, destination)
	case choice < 6 && source != r.accounts[0]:
		return r.newOperation(xdr.OperationTypeChangeTrust, xdr.ChangeTrustOp{Line: r.getAsset(1 + r.random.IntN(2)).ToChangeTrustAsset(), Limit: xdr.Int64(min(choice-1, 1)) * 1e15})
	case choice < 16:
		return r.newOperation(xdr.OperationTypePayment, xdr.PaymentOp{Destination: destination, Asset: first, Amount: stroops})
	case choice < 27:
		return r.newOperation(xdr.OperationTypeCreatePassiveSellOffer, xdr.CreatePassiveSellOfferOp{Selling: first, Buying: second, Amount: stroops, Price: xdr.Price{N: 1, D: 1}})
	case choice < 31 && r.protocolVersion >= 12:
		return r.newOperation(xdr.OperationTypePathPaymentStrictSend,
			xdr.PathPaymentStrictSendOp{SendAsset: first, SendAmount: stroops, Destination: destination, DestAsset: received, DestMin: 1, Path: intermediate})
	default:
		return r.newOperation(xdr.OperationTypePathPaymentStrictReceive,
			xdr.PathPaymentStrictReceiveOp{SendAsset: first, SendMax: stroops, Destination: destination, DestAsset: received, DestAmount: stroops, Path: intermediate})
	}
}

// findAccount returns nil if the account does not exist.
func (r *randomTraffic) findAccount(account *keypair.Full) *xdr.AccountEntry {
	encoded, err := r.producer.GetEntry(encodeAccountKey(r.t, account.Address()))
	var entry xdr.LedgerEntry
	if require.NoError(r.t, err); encoded != nil {
		require.NoError(r.t, xdr.SafeUnmarshal(encoded, &entry))
	}
	return entry.Data.Account
}

func (r *randomTraffic) generateTransaction(source *keypair.Full, operations ...xdr.Operation) *replay.Transaction {
	account, memo, fee := r.findAccount(source), xdr.MemoID(r.random.Uint64N(2)), xdr.Uint32(100*len(operations))
	envelope := xdr.TransactionEnvelope{V0: &xdr.TransactionV0Envelope{Tx: xdr.TransactionV0{
		SourceAccountEd25519: *account.AccountId.Ed25519, Fee: fee, SeqNum: account.SeqNum + 1, Memo: memo, Operations: operations,
	}}}
	signatures := &envelope.V0.Signatures
	if r.protocolVersion >= 13 {
		envelope = xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{
			SourceAccount: account.AccountId.ToMuxedAccount(), Fee: fee, SeqNum: account.SeqNum + 1, Memo: memo, Operations: operations,
		}}}
		signatures = &envelope.V1.Signatures
	}
	hash, err := network.HashTransactionInEnvelope(envelope, r.passphrase)
	require.NoError(r.t, err)
	signature, err := source.SignDecorated(hash[:])
	require.NoError(r.t, err)
	*signatures = append(*signatures, signature)
	transaction, err := replay.ParseTransaction(r.NetworkID, segmenttest.Encode(r.t, envelope))
	require.NoError(r.t, err)
	return transaction
}

func (r *randomTraffic) closeRandomLedger() {
	var proposal replay.Proposal
	var creations []xdr.Operation
	for _, account := range r.accounts {
		if r.findAccount(account) == nil {
			creations = append(creations, r.newOperation(xdr.OperationTypeCreateAccount, xdr.CreateAccountOp{Destination: xdr.MustAddress(account.Address()), StartingBalance: 1000 * amount.One}))
			continue
		}
		operations := []xdr.Operation{r.generateOperation(account)}
		for r.random.IntN(4) == 0 {
			operations = append(operations, r.generateOperation(account))
		}
		proposal.Transactions = append(proposal.Transactions, r.generateTransaction(account, operations...))
	}
	if creations != nil {
		proposal.Transactions = append(proposal.Transactions, r.generateTransaction(keypair.Root(r.passphrase), creations...))
	}
	r.closeProposal(proposal)
}

func TestStatementPropertiesOnRandomChains(t *testing.T) {
	t.Parallel()
	for _, protocolVersion := range []uint32{2, 4, 9, 19} {
		t.Run(fmt.Sprint("protocol ", protocolVersion), func(t *testing.T) {
			t.Parallel()
			traffic := &randomTraffic{scriptedChain: newScriptedChainAtProtocol(t, protocolVersion), random: rand.New(rand.NewPCG(1, uint64(protocolVersion))), protocolVersion: protocolVersion}
			for index := range 5 {
				traffic.accounts = append(traffic.accounts, keypair.Root(fmt.Sprint("account ", index)))
			}
			traffic.closeRandomLedger()
			// Before protocol 5 the second merge transfers the balance again.
			merge := traffic.newOperation(xdr.OperationTypeAccountMerge, xdr.MustMuxedAddress(traffic.accounts[0].Address()))
			traffic.closeProposal(replay.Proposal{Transactions: []*replay.Transaction{traffic.generateTransaction(traffic.accounts[1], merge, merge)}})
			for traffic.GetRange().Last < 127 {
				traffic.closeRandomLedger()
			}
			node, rowCounts := startNode(t, nodeOptions{source: &traffic.testChain, watermark: 127}), map[string]int{}
			for _, account := range traffic.accounts {
				for _, row := range node.requireStatementProperties(account.Address()) {
					rowCounts[row["type"]]++
				}
			}
			if protocolVersion >= 10 { // Earlier protocols have bugs that change the supply, and meta without previous states.
				node.requireIssuerStatementsAddUp(t, 127)
			}
			if rowCounts["trade"] == 0 || (rowCounts["adjustment"] > 0) != (protocolVersion < 8) {
				t.Errorf("expected trades, and adjustments exactly before protocol 8; actual types %v", slices.Sorted(maps.Keys(rowCounts)))
			}
		})
	}
}

func TestContractTransfersWithoutNetChangeAreListed(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	root, holder := keypair.Root(c.passphrase), keypair.Root("holder")
	traffic := &randomTraffic{scriptedChain: c, random: rand.New(rand.NewPCG(1, 1)), protocolVersion: 19, accounts: []*keypair.Full{root}}
	applyOperation := func(source *keypair.Full, operationType xdr.OperationType, value any) {
		c.closeProposal(replay.Proposal{Transactions: []*replay.Transaction{traffic.generateTransaction(source, traffic.newOperation(operationType, value))}})
	}
	applyOperation(root, xdr.OperationTypeCreateAccount, xdr.CreateAccountOp{Destination: xdr.MustAddress(holder.Address()), StartingBalance: 1000 * amount.One})
	applyOperation(holder, xdr.OperationTypeChangeTrust, xdr.ChangeTrustOp{Line: traffic.getAsset(1).ToChangeTrustAsset(), Limit: 1e15})
	// Only the events of the call name the holder.
	account, contract := xdr.ScAddress{AccountId: xdr.MustAddressPtr(holder.Address())}, xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId(sha256.Sum256(nil)))}
	var events []xdr.ContractEvent
	for index := range 2 {
		events = append(events, c.newTransferEvent(traffic.getAsset(index), contract, account), c.newTransferEvent(traffic.getAsset(index), account, contract))
	}
	c.finishWithContractCall(contract, events)
	rows := startNode(t, nodeOptions{source: &c.testChain, watermark: 63}).requireStatementProperties(holder.Address())
	requireEqual(t, len(events), len(slices.DeleteFunc(rows, func(row statementRow) bool { return row["type"] != "contract_transfer" })))
}
