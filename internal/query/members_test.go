package query_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/query"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment/segmenttest"
)

func startBackend(t *testing.T, source *testChain, watermark chain.Sequence) (backend query.Backend) {
	startNode(t, nodeOptions{source: source, watermark: watermark, wrapBackend: func(store query.Backend) query.Backend {
		backend = store
		return store
	}})
	return backend
}

// listOwningLists returns the lists of a decoded entry.
func listOwningLists(data xdr.LedgerEntryData) (lists []index.List) {
	switch data.Type {
	case xdr.LedgerEntryTypeOffer:
		lists = append(lists, index.NewOfferList(*data.Offer.SellerId.Ed25519))
	case xdr.LedgerEntryTypeData:
		lists = append(lists, index.NewDataList(*data.Data.AccountId.Ed25519))
	case xdr.LedgerEntryTypeClaimableBalance:
		for _, claimant := range data.ClaimableBalance.Claimants {
			lists = append(lists, index.NewClaimantList(*claimant.V0.Destination.Ed25519))
		}
		lists = append(lists, index.NewAssetClaimableList(ledgerview.NewAsset(data.ClaimableBalance.Asset)))
	case xdr.LedgerEntryTypeLiquidityPool:
		parameters := data.LiquidityPool.Body.ConstantProduct.Params
		for _, asset := range []xdr.Asset{parameters.AssetA, parameters.AssetB} {
			lists = append(lists, index.NewAssetPoolList(ledgerview.NewAsset(asset)))
		}
	case xdr.LedgerEntryTypeContractData:
		key, _ := data.ContractData.Key.GetVec()
		if key == nil || len(*key) != 2 || (*key)[0].String() != "Balance" || data.ContractData.Val.Map == nil {
			break
		}
		if holder := (*key)[1].Address; holder != nil && holder.ContractId != nil {
			lists = append(lists, index.NewAssetContractBalanceList(chain.Hash(*data.ContractData.Contract.ContractId)),
				index.NewContractBalanceList(chain.Hash(*holder.ContractId)))
		}
	}
	return lists
}

// requireMembers compares every list with the entries that the ledgers up to asOf created, and counts the live entries by list kind.
func requireMembers(t *testing.T, backend query.Backend, source *testChain, asOf chain.Sequence, limit int) map[string]int {
	lists, keysByList, state := map[string]index.List{}, map[string]map[string]bool{}, map[string][]byte{}
	for sequence := chain.Sequence(1); sequence <= asOf; sequence++ {
		for _, change := range source.listChanges(t, sequence) {
			if change.ChangeType != xdr.LedgerEntryChangeTypeLedgerEntryCreated {
				continue
			}
			ledgerKey, err := change.Post.LedgerKey()
			require.NoError(t, err)
			for _, list := range listOwningLists(change.Post.Data) {
				name := fmt.Sprint(list)
				if keysByList[name] == nil {
					lists[name], keysByList[name] = list, map[string]bool{}
				}
				keysByList[name][string(segmenttest.Encode(t, ledgerKey))] = true
			}
		}
		entries, err := ledgerview.GetFinalEntries(source.GetLedger(sequence).Meta, func([]byte) bool { return true })
		require.NoError(t, err)
		maps.Copy(state, entries)
	}
	liveCounts := map[string]int{}
	for name, list := range lists {
		expected, actual := map[string][]byte{}, map[string][]byte{}
		for key := range keysByList[name] {
			if state[key] != nil {
				expected[key] = state[key]
				liveCounts[fmt.Sprint(list.Kind)]++
			}
		}
		var members []uint64
		for after, isFirst := uint64(0), true; isFirst || after != 0; isFirst = false {
			versions, next, err := backend.ReadMembers(t.Context(), list, after, asOf, limit, 4)
			require.NoError(t, err)
			for _, version := range versions {
				actual[string(version.Key)], members = version.Entry, append(members, index.GetEntryMember(version.Key))
			}
			after = next
		}
		if !maps.EqualFunc(actual, expected, bytes.Equal) || len(members) != len(expected) || !slices.IsSorted(members) {
			t.Fatalf("list %s at ledger %d: expected %d entries, actual %d with members %v", name, asOf, len(expected), len(actual), members)
		}
	}
	return liveCounts
}

func TestListsHaveTheLiveEntriesOfGeneratedLedgers(t *testing.T) {
	t.Parallel()
	source := getPublicChain(t)
	backend := startBackend(t, source, publicWatermark)
	requireMembers(t, backend, source, 600, 200)
	if counts := requireMembers(t, backend, source, publicWatermark, 3); len(counts) != 5 {
		t.Errorf("expected live entries in the 5 kinds of classic lists, actual counts %v", counts)
	}
}

// createContractBalance turns the first update of a contract's balance in meta into its creation, and returns the entry.
func createContractBalance(meta *xdr.LedgerCloseMetaV2) *xdr.LedgerEntry {
	for _, transaction := range meta.TxProcessing {
		for i, operation := range transaction.TxApplyProcessing.V4.Operations {
			for j, change := range operation.Changes {
				if entry := change.Updated; entry != nil && entry.Data.ContractData != nil && listOwningLists(entry.Data) != nil {
					created := xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryCreated, Created: entry}
					transaction.TxApplyProcessing.V4.Operations[i].Changes = slices.Replace(operation.Changes, j-1, j+1, created)
					return entry
				}
			}
		}
	}
	return nil
}

func TestContractBalanceStaysInItsListsAfterEviction(t *testing.T) {
	t.Parallel()
	file := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-26.xdr.zst")
	source := &testChain{passphrase: file.Passphrase, Chain: segmenttest.Chain{Engine: engine.NameReplay, NetworkID: file.NetworkID}}
	var meta xdr.LedgerCloseMeta
	var entry *xdr.LedgerEntry
	for i := 0; entry == nil; i++ {
		meta = xdr.LedgerCloseMeta{}
		require.NoError(t, meta.UnmarshalBinary(file.Chains[i].Ledgers[0].Meta))
		entry = createContractBalance(meta.V2)
	}
	source.appendLinkedLedger(t, meta.V2)
	ledgerKey, err := entry.LedgerKey()
	require.NoError(t, err)
	meta.V2.TxProcessing, meta.V2.TxSet.V1TxSet.Phases, meta.V2.EvictedKeys = nil, nil, []xdr.LedgerKey{ledgerKey}
	meta.V2.LedgerHeader.Header.TxSetResultHash = sha256.Sum256(make([]byte, 4))
	source.appendLinkedLedger(t, meta.V2)
	source.appendEmptyLedgers(t, meta.V2)
	backend := startBackend(t, source, 3)
	if counts := requireMembers(t, backend, source, 1, 200); counts[fmt.Sprint(index.NewContractBalanceList(chain.Hash{}).Kind)] == 0 {
		t.Fatalf("expected a balance of a contract, actual counts %v", counts)
	}
	for _, list := range listOwningLists(entry.Data) {
		live, _, liveError := backend.ReadMembers(t.Context(), list, 0, 1, 10, 4)
		evicted, _, evictedError := backend.ReadMembers(t.Context(), list, 0, 3, 10, 4)
		require.NoError(t, errors.Join(liveError, evictedError))
		if len(live) != 1 || len(evicted) != 1 || live[0].IsEvicted || !evicted[0].IsEvicted || !bytes.Equal(evicted[0].Entry, live[0].Entry) {
			t.Errorf("list %v: expected one entry before and after its eviction, actual %v and %v", list, live, evicted)
		}
	}
}

// findCollidingNames returns two names of data entries of account that share a member.
func findCollidingNames(t *testing.T, account string) (first, second string) {
	ledgerKey := segmenttest.Encode(t, xdr.LedgerKey{
		Type: xdr.LedgerEntryTypeData, Data: &xdr.LedgerKeyData{AccountId: xdr.MustAddress(account), DataName: "12345678"},
	})
	names := map[uint64]string{}
	for number := 0; first == ""; number++ {
		second = fmt.Sprintf("%08d", number)
		copy(ledgerKey[len(ledgerKey)-len(second):], second)
		member := index.GetEntryMember(ledgerKey)
		first, names[member] = names[member], second
	}
	return first, second
}

func TestEntriesThatShareAMemberAreAllListed(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	root := keypair.Root(c.passphrase)
	first, second := findCollidingNames(t, root.Address())
	setData := func(name string) txnbuild.Operation { return &txnbuild.ManageData{Name: name, Value: []byte("value")} }
	removeData := func(name string) txnbuild.Operation { return &txnbuild.ManageData{Name: name} }
	for _, operations := range [][]txnbuild.Operation{
		{setData(first)}, {setData(second)}, {removeData(second)}, {removeData(first), setData(second)}, {removeData(second)},
		{setData(first), setData(second)}, {removeData(first)}, {removeData(second), setData(second), removeData(second)}, {setData(first)},
	} {
		c.applyOperations(root, operations...)
	}
	last := c.GetRange().Last
	c.finishSegment()
	backend := startBackend(t, &c.testChain, last)
	for asOf := chain.Sequence(2); asOf <= last; asOf++ {
		requireMembers(t, backend, &c.testChain, asOf, 1)
	}
}

func TestTokenAndContractKeysFindTheirEvents(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	token, wallet, root := chain.Hash{1}, chain.Hash{2}, xdr.MustAddress(c.getRootAddress())
	getAddress := func(id chain.Hash) xdr.ScAddress {
		return xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId(id))}
	}
	lumenEvent := c.newTransferEvent(xdr.MustNewNativeAsset(), xdr.ScAddress{AccountId: &root}, getAddress(wallet))
	tokenEvent := lumenEvent // It names an asset whose contract did not emit it.
	tokenEvent.ContractId = new(xdr.ContractId(token))
	sequence := c.GetRange().Last + 1
	c.finishWithContractCall(getAddress(chain.Hash{3}), []xdr.ContractEvent{lumenEvent, tokenEvent})
	backend := startBackend(t, &c.testChain, sequence)
	keys := []index.Key{index.NewContractAccountKey(chain.Hash{3}), index.NewContractTopicKey(wallet)}
	for _, test := range []struct {
		list     index.List
		asOf     chain.Sequence
		expected []chain.Hash
	}{
		{index.NewTokenHolderList(token), sequence, []chain.Hash{wallet, chain.Hash(*root.Ed25519)}},
		{index.NewTokenHolderList(token), sequence - 1, nil},
		{index.NewTokenHolderList(chain.Hash(*lumenEvent.ContractId)), sequence, nil},
		{index.NewHeldTokenList(wallet), sequence, []chain.Hash{token}},
	} {
		candidates, next, err := backend.SearchMembers(t.Context(), test.list, 0, test.asOf, 10)
		if err != nil || next != 0 || len(candidates) != len(test.expected) {
			t.Fatalf("list %v: expected %v, actual %v, next %d, error %v", test.list, test.expected, candidates, next, err)
		}
		for _, address := range test.expected {
			keys = append(keys, test.list.GetKey(index.ComputeMember(address)))
		}
	}
	for _, key := range keys {
		var actual []chain.Sequence
		for ledger, err := range backend.SearchLedgers(t.Context(), key, chain.Range{First: 1, Last: sequence}, index.Ascending, 1) {
			require.NoError(t, err)
			actual = append(actual, ledger)
		}
		if !slices.Equal(actual, []chain.Sequence{sequence}) {
			t.Errorf("key %x: expected ledger %d, actual %v", key, sequence, actual)
		}
	}
}
