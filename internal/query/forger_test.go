package query_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
)

// entryWrite is the value that one list of changes leaves an entry with. It is nil for a removal.
type entryWrite struct {
	listIndex int
	value     []byte
}

// entryHistory is what a ledger does to one entry.
type entryHistory struct {
	key, initial []byte
	writes       []entryWrite
}

// randomForger makes random edits to the meta of one ledger that keep the state after it. It knows none of the prover's rules.
type randomForger struct {
	t      *testing.T
	random *rand.Rand
	ledger ledgermeta.Ledger
	// lists has every list of changes in order of effect, the empty ones too.
	lists []*[]ledgermeta.Change
	// samples has values from the whole chain, and previous those that the previous ledger has written.
	samples, previous []ledgermeta.Change
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (f *randomForger) parseMeta(meta []byte) {
	f.ledger = ledgermeta.Ledger{} // Earlier keys alias its memory.
	require.NoError(f.t, f.ledger.ParseValid(meta))
	_, err := f.ledger.Verify()
	require.NoError(f.t, err)
	placeholder := []ledgermeta.Change{{}}
	fill := func(list *[]ledgermeta.Change) {
		if len(*list) == 0 {
			*list = placeholder // VisitChanges skips an empty list.
		}
	}
	for index := range f.ledger.Transactions {
		transaction := &f.ledger.Transactions[index]
		fill(&transaction.Before)
		fill(&transaction.After)
		for operationIndex := range transaction.Operations {
			fill(&transaction.Operations[operationIndex])
		}
	}
	for index := range f.ledger.Upgrades {
		fill(&f.ledger.Upgrades[index].Changes)
	}
	f.lists = f.lists[:0]
	require.NoError(f.t, f.ledger.VisitChanges(func(list *[]ledgermeta.Change) error {
		if f.lists = append(f.lists, list); (*list)[0].Key == nil {
			*list = nil
		}
		return nil
	}))
}

// listWrites returns each change that gives an entry a value.
func (f *randomForger) listWrites() (writes []ledgermeta.Change) {
	for _, list := range f.lists {
		for _, change := range *list {
			if change.Entry != nil && change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState {
				writes = append(writes, change)
			}
		}
	}
	return writes
}

// takeHistory removes the changes of key from the ledger. It takes a restoration for an update.
func (f *randomForger) takeHistory(key []byte) *entryHistory {
	history := &entryHistory{key: key}
	for listIndex, list := range f.lists {
		hasKey := func(change ledgermeta.Change) bool { return bytes.Equal(change.Key, key) }
		for _, change := range *list {
			switch {
			case !hasKey(change):
			case change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState:
				history.writes = append(history.writes, entryWrite{listIndex, change.Entry})
			case history.writes == nil:
				history.initial = change.Entry
			}
		}
		*list = slices.DeleteFunc(slices.Clone(*list), hasKey)
	}
	return history
}

// putHistory adds the changes of history to the ledger. Of several writes in one list the last counts.
func (f *randomForger) putHistory(history *entryHistory) {
	slices.SortStableFunc(history.writes, func(a, b entryWrite) int { return a.listIndex - b.listIndex })
	current := history.initial
	for index, write := range history.writes {
		if index+1 < len(history.writes) && history.writes[index+1].listIndex == write.listIndex {
			continue
		}
		list := f.lists[write.listIndex]
		state := ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, Key: history.key, Entry: current}
		change := ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Key: history.key, Entry: write.value}
		switch {
		case current != nil && write.value == nil:
			change.Type = xdr.LedgerEntryChangeTypeLedgerEntryRemoved
			fallthrough
		case current != nil:
			*list = append(*list, state, change)
		case write.value != nil:
			change.Type = xdr.LedgerEntryChangeTypeLedgerEntryCreated
			*list = append(*list, change)
		}
		slices.SortStableFunc(*list, func(a, b ledgermeta.Change) int { return bucketlist.CompareKeys(a.Key, b.Key) })
		current = write.value
	}
}

// forgeEntry edits the history of one entry, and returns its key. The ledger must have a write.
func (f *randomForger) forgeEntry() []byte {
	writes := f.listWrites()
	isUpdate := func(write ledgermeta.Change) bool { return write.Type == xdr.LedgerEntryChangeTypeLedgerEntryUpdated }
	if creations := slices.DeleteFunc(slices.Clone(writes), isUpdate); len(creations) > 0 && f.random.IntN(3) == 0 {
		writes = creations // Lists start with them.
	}
	selected := pickElement(f.random, writes)
	source := f.random.IntN(10)
	if source == 0 {
		selected = pickElement(f.random, f.samples)
	} else if source == 1 && len(f.previous) > 0 {
		selected = pickElement(f.random, f.previous)
	}
	history := f.takeHistory(selected.Key)
	if history.writes == nil {
		first := f.random.IntN(len(f.lists))
		if history.writes = []entryWrite{{first, selected.Entry}}; source == 1 {
			history.initial = selected.Entry // an update without effect
		} else {
			history.writes = append(history.writes, entryWrite{f.pickList(first, len(f.lists)-1), nil})
		}
	}
	for range 1 + f.random.IntN(3) {
		f.editHistory(history, selected.Entry)
	}
	f.putHistory(history)
	return history.key
}

// listAbsentKeys returns the keys that the calls of ledger can write, and that f.ledger does not write.
func (f *randomForger) listAbsentKeys(ledger *chain.Ledger, networkID chain.Hash) (keys [][]byte) {
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(f.t, err)
	writes := f.listWrites()
	for _, transaction := range transactions {
		require.NoError(f.t, ledgerview.VisitWritableKeys(transaction.Envelope, func(key []byte) {
			isWritten := slices.ContainsFunc(writes, func(write ledgermeta.Change) bool { return bytes.Equal(write.Key, key) })
			if transaction.IsSuccessful() && !isWritten {
				keys = append(keys, key)
			}
		}))
	}
	return keys
}

// forgeTransientEntry has one list create an empty entry with key, and a later one remove it.
func (f *randomForger) forgeTransientEntry(key []byte) {
	var decoded xdr.LedgerKey
	require.NoError(f.t, decoded.UnmarshalBinary(key))
	data := xdr.LedgerEntryData{Type: decoded.Type}
	switch account, line, stored := decoded.Account, decoded.TrustLine, decoded.ContractData; {
	case account != nil:
		data.Account = &xdr.AccountEntry{AccountId: account.AccountId}
	case line != nil:
		data.TrustLine = &xdr.TrustLineEntry{AccountId: line.AccountId, Asset: line.Asset, Limit: 1}
	case stored != nil:
		data.ContractData = &xdr.ContractDataEntry{
			Contract: stored.Contract, Key: stored.Key, Durability: stored.Durability, Val: xdr.ScVal{Type: xdr.ScValTypeScvVoid},
		}
	default:
		data.ContractCode = &xdr.ContractCodeEntry{Hash: decoded.ContractCode.Hash}
	}
	history, first := f.takeHistory(key), f.random.IntN(len(f.lists))
	history.writes = []entryWrite{{first, segmenttest.Encode(f.t, xdr.LedgerEntry{Data: data})}, {f.pickList(first, len(f.lists)-1), nil}}
	f.putHistory(history)
}

// pickList returns an index from first to last, or near first.
func (f *randomForger) pickList(first, last int) int {
	return first + f.random.IntN(min(last-first, pickElement(f.random, []int{3, len(f.lists)}))+1)
}

// editHistory keeps the order of the writes and the last value. sample is any value of the entry.
func (f *randomForger) editHistory(history *entryHistory, sample []byte) {
	writes := history.writes
	index := f.random.IntN(len(writes))
	earliest, latest, previous := 0, len(f.lists)-1, history.initial
	if index > 0 {
		earliest, previous = writes[index-1].listIndex, writes[index-1].value
	}
	isLast := index == len(writes)-1
	if !isLast {
		latest = writes[index+1].listIndex
	}
	switch edit := f.newValueEdit(); f.random.IntN(6) {
	case 0: // Another list has the write.
		writes[index].listIndex = f.pickList(earliest, latest)
	case 1: // The next write includes this one.
		if !isLast {
			history.writes = slices.Delete(writes, index, index+1)
		}
	case 2: // Another value, or none, precedes the write.
		inserted := pickElement(f.random, [][]byte{nil, previous, edit(previous), edit(sample)})
		history.writes = slices.Insert(writes, index, entryWrite{f.pickList(earliest, writes[index].listIndex), inserted})
	case 3: // A false field lasts for several writes.
		for end := index + f.random.IntN(len(writes)-index); index < end; index++ {
			writes[index].value = edit(writes[index].value)
		}
	default: // A later list corrects the write, or repeats it.
		correction := entryWrite{f.pickList(writes[index].listIndex, latest), writes[index].value}
		writes[index].value = pickElement(f.random, [][]byte{correction.value, edit(correction.value), edit(correction.value), previous})
		history.writes = slices.Insert(writes, index+1, correction)
	}
}

func (f *randomForger) decodeEntry(value []byte) (entry xdr.LedgerEntry) {
	require.NoError(f.t, entry.UnmarshalBinary(value))
	return entry
}

// newValueEdit returns a function that makes one random edit, which keeps the key, to any value. nil stays nil.
func (f *randomForger) newValueEdit() func([]byte) []byte {
	account, variant := xdr.AccountId{Ed25519: &xdr.Uint256{1}}, f.random.IntN(4)
	if sample := f.decodeEntry(pickElement(f.random, f.samples).Entry); sample.Data.Account != nil {
		account = sample.Data.Account.AccountId
	}
	return func(value []byte) []byte {
		if value == nil {
			return nil
		}
		entry := f.decodeEntry(value)
		switch {
		case variant > 0:
			editEntryData(entry.Data, account, variant)
		case entry.SponsoringID() != nil && account.Ed25519[0]%2 == 0:
			entry.Ext = xdr.LedgerEntryExt{}
		default:
			entry.Ext = xdr.LedgerEntryExt{V: 1, V1: &xdr.LedgerEntryExtensionV1{SponsoringId: &account}}
		}
		return segmenttest.Encode(f.t, entry)
	}
}

// editEntryData makes the edit with a variant from 1 to 3, which may name account.
func editEntryData(data xdr.LedgerEntryData, account xdr.AccountId, variant int) {
	asset := xdr.MustNewCreditAsset("FAKE", account.Address())
	var edits []func()
	switch data.Type {
	case xdr.LedgerEntryTypeAccount:
		edits = []func(){
			func() { data.Account.Balance++ }, func() { data.Account.Signers = nil }, func() { editSigners(data.Account, account) },
		}
	case xdr.LedgerEntryTypeTrustline:
		edits = []func(){func() { data.TrustLine.Balance++ }, func() { data.TrustLine.Flags ^= 1 }, func() { data.TrustLine.Limit-- }}
	case xdr.LedgerEntryTypeOffer:
		edits = []func(){func() { data.Offer.Amount++ }, func() { data.Offer.Selling = asset }}
	case xdr.LedgerEntryTypeData:
		edits = []func(){func() { data.Data.DataValue = []byte("false") }}
	case xdr.LedgerEntryTypeClaimableBalance:
		balance := data.ClaimableBalance
		edits = []func(){
			func() { balance.Claimants = []xdr.Claimant{{V0: &xdr.ClaimantV0{Destination: account}}} },
			func() { balance.Asset = asset }, func() { balance.Amount = 0 },
		}
	case xdr.LedgerEntryTypeLiquidityPool:
		pool := data.LiquidityPool.Body.ConstantProduct
		edits = []func(){func() { pool.ReserveA++ }, func() { pool.Params.AssetB = asset }, func() {
			pool.Params.AssetA, pool.Params.AssetB = pool.Params.AssetB, pool.Params.AssetA
			pool.ReserveA, pool.ReserveB = pool.ReserveB, pool.ReserveA
		}}
	case xdr.LedgerEntryTypeContractData:
		edits = []func(){func() { data.ContractData.Val = xdr.ScVal{Type: xdr.ScValTypeScvVoid} }}
	case xdr.LedgerEntryTypeTtl:
		edits = []func(){func() { data.Ttl.LiveUntilLedgerSeq-- }}
	default:
		return
	}
	edits[variant%len(edits)]()
}

// editSigners gives each signer of entry another sponsor, or adds sponsor as the first signer.
func editSigners(entry *xdr.AccountEntry, sponsor xdr.AccountId) {
	if entry.Ext.V1 == nil || entry.Ext.V1.Ext.V2 == nil || len(entry.Signers) == 0 {
		entry.Signers = append(entry.Signers, xdr.Signer{Key: xdr.SignerKey{Ed25519: sponsor.Ed25519}, Weight: 1})
		return
	}
	entry.Ext.V1.Ext.V2.SignerSponsoringIDs = slices.Repeat([]xdr.SponsorshipDescriptor{&sponsor}, len(entry.Signers))
}
