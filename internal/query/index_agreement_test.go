package query_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/query/horizon"
	"ledgersync/internal/query/statement"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/vfs/memfs"
)

// agreementChecker applies the readers' rules to whole ledgers, and requires that the keys which they search name each selected ledger.
type agreementChecker struct {
	t         *testing.T
	networkID chain.Hash
	snapshot  *index.Snapshot
	ledger    *chain.Ledger
	// checksHorizon adds Horizon's collections. That encodes every record, so package horizon checks the recorded ledgers without records.
	checksHorizon bool
	// ruleCounts has the number of selections by each rule.
	ruleCounts map[string]int
}

func (c *agreementChecker) checkLedgers(ledgers []chain.Ledger) {
	builder := index.NewBuilder(c.networkID)
	for i := range ledgers {
		require.NoError(c.t, builder.AddLedger(&ledgers[i]))
	}
	var run bytes.Buffer
	require.NoError(c.t, builder.Finish(&run))
	merged, err := index.Open(index.Options{FS: memfs.New(), Directory: "/index"}, nil)
	require.NoError(c.t, err)
	defer merged.Close()
	id := index.SegmentID{Range: chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence}}
	require.NoError(c.t, merged.Add(id, run.Bytes()))
	c.snapshot = merged.Acquire()
	defer c.snapshot.Release()
	for i := range ledgers {
		c.ledger = &ledgers[i]
		header, err := archive.ParseHeader(c.ledger.Header)
		require.NoError(c.t, err)
		transactions, err := ledgerview.GetTransactions(c.ledger, c.networkID)
		require.NoError(c.t, err)
		for transactionIndex := range transactions {
			c.checkTransaction(transactions[transactionIndex:transactionIndex+1], header.GetApplyVersion())
		}
	}
}

// requireAnyKey requires that one of keys names the ledger, which rule selects for subject.
func (c *agreementChecker) requireAnyKey(rule string, subject any, keys ...index.Key) {
	c.ruleCounts[rule]++
	for _, key := range keys {
		for _, err := range c.snapshot.Search(key, chain.Range{First: c.ledger.Sequence, Last: c.ledger.Sequence}, index.Ascending) {
			require.NoError(c.t, err)
			return
		}
	}
	c.t.Fatalf("the index lacks ledger %d in the %s of %v", c.ledger.Sequence, rule, subject)
}

// checkTransaction takes a slice of one transaction.
func (c *agreementChecker) checkTransaction(stored []ledgerview.Transaction, version uint32) {
	parsed, err := movement.Parse(&stored[0], c.networkID)
	require.NoError(c.t, err)
	listed, err := parsed.ListEvents(version)
	require.NoError(c.t, err)
	events := slices.Concat(listed.Operations...)
	for _, fee := range listed.Transaction {
		events = append(events, fee.Event)
	}
	c.requireAnyKey("transactions", "all accounts", index.NewContractKey(ledgerview.NativeAsset.ComputeContractID(c.networkID)))
	c.checkEvents(events)
	records := horizon.NewLedger(horizon.LedgerContent{Sequence: c.ledger.Sequence, Transactions: stored}, c.networkID)
	for holder := range c.listCandidates(parsed, events) {
		isInHistory, err := statement.IsInHistory(holder, &stored[0], c.networkID)
		if require.NoError(c.t, err); isInHistory {
			c.requireAnyKey("history", holder, query.ListHistoryKeys(holder)...)
		}
		if !holder.IsContract() && c.checksHorizon {
			c.checkCollections(records, holder)
		}
	}
	c.checkMovements(parsed)
}

// listCandidates returns each account and contract in the transaction, wherever a rule could find it.
func (c *agreementChecker) listCandidates(parsed *movement.Transaction, events []xdr.ContractEvent) map[movement.Address]bool {
	candidates := map[movement.Address]bool{}
	addAccount := func(account [32]byte) { candidates[movement.NewAccountAddress(account)] = true }
	addKey := func(key []byte) {
		if owner, hasOwner := ledgerview.GetOwner(key); hasOwner {
			addAccount(owner)
		} else if contractID, isContractData := ledgerview.GetDataContract(key); isContractData {
			candidates[movement.NewContractAddress(contractID)] = true
		}
	}
	require.NoError(c.t, ledgerview.VisitParticipants(parsed.Stored.Envelope, addAccount))
	require.NoError(c.t, ledgerview.VisitWritableKeys(parsed.Stored.Envelope, addKey))
	for _, change := range parsed.Changes {
		if addKey(change.Key); change.After != nil && ledgerview.GetSponsor(change.After) != nil {
			addAccount([32]byte(ledgerview.GetSponsor(change.After)))
		}
	}
	for _, current := range parsed.Movements {
		for _, side := range []movement.Address{current.From, current.To} {
			if side.Kind == strkey.VersionByteAccountID || side.IsContract() {
				candidates[side.Unmux()] = true
			}
		}
	}
	if call := parsed.Envelope.Operations()[0].Body.InvokeHostFunctionOp; call != nil && call.HostFunction.InvokeContract != nil {
		events = append(events, xdr.ContractEvent{ContractId: call.HostFunction.InvokeContract.ContractAddress.ContractId})
	}
	for _, event := range events {
		if event.ContractId != nil {
			candidates[movement.NewContractAddress(chain.Hash(*event.ContractId))] = true
		}
	}
	return candidates
}

func (c *agreementChecker) checkEvents(events []xdr.ContractEvent) {
	for _, event := range events {
		if event.ContractId != nil {
			c.requireAnyKey("events", event.ContractId, index.NewContractKey(chain.Hash(*event.ContractId)))
		}
		topics := event.Body.V0.Topics
		for _, topic := range topics[:min(len(topics), ledgerview.IndexedTopicCount)] {
			keys, err := index.ListTopicKeys(c.networkID, topic)
			require.NoError(c.t, err)
			c.requireAnyKey("events with the topic", topic, keys...)
		}
	}
}

func (c *agreementChecker) checkCollections(records *horizon.Ledger, account movement.Address) {
	for collection, role := range map[horizon.Collection]index.Role{
		horizon.Transactions: index.RoleTransaction, horizon.Operations: index.RoleOperation, horizon.Payments: index.RolePayment,
	} {
		for _, includesFailed := range []bool{false, true} {
			selection := horizon.NewSelection(collection)
			selection.Account, selection.IncludesFailed = &account.Key, includesFailed
			for _, err := range records.ListRecords(selection) {
				require.NoError(c.t, err)
				c.requireAnyKey(fmt.Sprint("Horizon collection ", collection), account, index.NewParticipantKey(account.Key, role, includesFailed))
			}
		}
	}
}

// checkMovements checks the keys of statements, and the lists of tokens.
func (c *agreementChecker) checkMovements(parsed *movement.Transaction) {
	for _, current := range parsed.Movements {
		for side, isSkipped := range map[*movement.Address]bool{&current.From: current.SkipsDebit, &current.To: current.SkipsCredit} {
			if isSkipped || current.Amount == 0 || side.Kind != strkey.VersionByteAccountID || current.Asset.IsIssuedBy(side.Key) {
				continue
			}
			c.requireAnyKey("statement", side, index.NewAccountKey(side.Key), index.NewAccountTopicKey(side.Key))
			if side.IsMuxed {
				c.requireAnyKey("statement of the muxed address", side, index.NewMuxedKey(side.Key, side.MuxedID))
			}
		}
	}
	tokenMovements, err := movement.ListTokenMovements(parsed.Stored, nil, c.networkID)
	require.NoError(c.t, err)
	for _, current := range tokenMovements {
		for _, side := range []movement.Address{current.From, current.To} {
			if side.Kind != 0 {
				c.requireAnyKey("tokens", side, index.NewHeldTokenList(side.Key).GetKey(index.ComputeMember(current.Token)))
				c.requireAnyKey("token holders", current.Token, index.NewTokenHolderList(current.Token).GetKey(index.ComputeMember(side.Key)))
			}
		}
	}
}

func TestIndexNamesEveryLedgerThatAReaderSelectsOnGeneratedChains(t *testing.T) {
	t.Parallel()
	ruleCounts := map[string]int{}
	for _, source := range []*testChain{
		generateChainFrom(t, generatortest.NewPublicParameters(255, 10)), generateChainFrom(t, generatortest.NewContractParameters(255, 10)),
		generateDenseChain(t, 0),
	} {
		source, _ = proveChain(t, source, 0, 0)
		(&agreementChecker{t: t, networkID: source.NetworkID, checksHorizon: true, ruleCounts: ruleCounts}).checkLedgers(source.Ledgers)
	}
	require.Len(t, ruleCounts, 11, "rules that selected a ledger")
}

func TestIndexNamesEveryLedgerThatAReaderSelectsOnRecordedChains(t *testing.T) {
	t.Parallel()
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		checker := &agreementChecker{t: t, networkID: file.NetworkID, ruleCounts: map[string]int{}}
		for _, recorded := range file.Chains {
			checker.checkLedgers(recorded.Ledgers)
		}
	})
}
