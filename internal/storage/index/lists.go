package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// listKind is the low bits of the prefix of a List.
type listKind uint8

const (
	listOffers listKind = iota
	listData
	listClaimant
	listAssetClaimable
	listAssetPools
	listAssetContractBalances
	listContractBalances
	// The members of the following kinds are addresses, not entries.
	listTokenHolders
	listHeldTokens

	listKindMask = 0xf
)

// The flags of the entries of a List whose members are ledger entries.
const (
	flagCreated Flags = 1 << iota
	flagRemoved
	// flagRepeated marks a ledger with several creations, or several removals, of one member.
	flagRepeated
)

// List is the ledger entries, or the addresses, that belong to one owner. Its keys share a prefix and have a member
// as their suffix: an offer's ID, or else 32 bits of a digest plus one. Several entries or addresses can share a member.
type List struct {
	_     struct{} `cbor:",toarray"`
	Kind  listKind
	Owner []byte // an account, a contract ID or an Asset
}

// NewOfferList returns the offers of account, whose members are their IDs.
func NewOfferList(account [32]byte) List { return List{Kind: listOffers, Owner: account[:]} }

// NewDataList returns the data entries of account.
func NewDataList(account [32]byte) List { return List{Kind: listData, Owner: account[:]} }

// NewClaimantList returns the claimable balances that have account among their claimants.
func NewClaimantList(account [32]byte) List { return List{Kind: listClaimant, Owner: account[:]} }

// NewAssetClaimableList returns the claimable balances of asset.
func NewAssetClaimableList(asset ledgerview.Asset) List {
	return List{Kind: listAssetClaimable, Owner: []byte(asset)}
}

// NewAssetPoolList returns the liquidity pools with a reserve of asset.
func NewAssetPoolList(asset ledgerview.Asset) List {
	return List{Kind: listAssetPools, Owner: []byte(asset)}
}

// NewAssetContractBalanceList returns the entries in which an asset's contract keeps the balances of contracts.
func NewAssetContractBalanceList(assetContractID chain.Hash) List {
	return List{Kind: listAssetContractBalances, Owner: assetContractID[:]}
}

// NewContractBalanceList returns the entries in which asset contracts keep the balances of the contract holderID.
// Any contract can write an entry of that form, so the caller confirms that its contract is an asset's.
func NewContractBalanceList(holderID chain.Hash) List {
	return List{Kind: listContractBalances, Owner: holderID[:]}
}

// NewTokenHolderList returns the addresses in the transfer, mint, burn and clawback events of a contract that is not an asset's.
func NewTokenHolderList(tokenID chain.Hash) List {
	return List{Kind: listTokenHolders, Owner: tokenID[:]}
}

// NewHeldTokenList returns the tokens whose NewTokenHolderList has holder, an account's key or a contract ID.
func NewHeldTokenList(holder [32]byte) List { return List{Kind: listHeldTokens, Owner: holder[:]} }

// ComputeMember returns the member of an address, which is an account's key or a contract ID, in a list of tokens or their holders.
func ComputeMember(address [32]byte) uint64 { return computeDigestMember(address[:]) }

func computeDigestMember(identifier []byte) uint64 {
	digest := sha256.Sum256(identifier)
	return uint64(binary.BigEndian.Uint32(digest[:])) + 1
}

// GetEntryMember returns the member of the entry with ledgerKey in any List that has it.
func GetEntryMember(ledgerKey []byte) uint64 {
	if xdr.LedgerEntryType(binary.BigEndian.Uint32(ledgerKey)) == xdr.LedgerEntryTypeOffer {
		return max(binary.BigEndian.Uint64(ledgerKey[len(ledgerKey)-8:]), 1)
	}
	return computeDigestMember(ledgerKey)
}

// GetKey returns the key of the ledgers that create or remove the entries of member, which is at least 1.
// In a list of tokens or their holders, it has each ledger with an event of that token that names that holder.
func (l List) GetKey(member uint64) Key {
	return newListKey(l.Kind, newKey(kindBucket, sha256.Sum256(l.Owner)).Prefix, member)
}

// newListKey takes the prefix, of any kind, of the SHA-256 of the list's owner.
func newListKey(kind listKind, ownerPrefix, member uint64) Key {
	prefix := uint64(kindBucket)<<kindShift | ownerPrefix&(1<<kindShift-1)&^listKindMask | uint64(kind)&listKindMask
	return Key{Prefix: prefix, Suffix: [2]uint64{member}}
}

// HasAddresses reports whether the members of l are addresses, not ledger entries.
func (l List) HasAddresses() bool { return l.Kind >= listTokenHolders }

// GetSelection returns a selection that has each transaction which changes an entry of l. There is none for the lists of lumens.
func (l List) GetSelection() (selection ledgerview.Selection, isSelective bool) {
	if len(l.Owner) < len(chain.Hash{}) {
		return selection, false
	}
	// Each entry names the owner of its list, or the issuer with which an asset ends.
	owner := new([32]byte(l.Owner[len(l.Owner)-len(chain.Hash{}):]))
	return ledgerview.Selection{Account: owner, MetaScope: ledgerview.MetaOfAll}, true
}

// IsWrittenBy reports whether change gives an entry a value that belongs to l. It uses the Must accessors of views.
func (l List) IsWrittenBy(change *ledgerview.Change) (isWritten bool) {
	if change.After != nil {
		visitLists(change, func(_ *ledgerview.Change, kind listKind, owner []byte) {
			isWritten = isWritten || (kind == l.Kind && bytes.Equal(owner, l.Owner))
		})
	}
	return isWritten
}

// netChanges holds the net change of each entry that may enter or leave a list in one ledger: its value before the
// first change and after the last. The state proves both. No hash covers the values between, so no list may depend on them.
type netChanges struct {
	indexes map[string]int
	changes []ledgerview.Change
}

// addChange takes the changes in stored order. That is their order of effect, since only operations and upgrades change such entries.
func (n *netChanges) addChange(change *ledgerview.Change) {
	switch change.GetEntryType() {
	case xdr.LedgerEntryTypeOffer, xdr.LedgerEntryTypeData:
		if !change.IsCreation && change.After != nil {
			return // The key determines their lists.
		}
	case xdr.LedgerEntryTypeClaimableBalance, xdr.LedgerEntryTypeLiquidityPool:
	default:
		if change.Stage == ledgerview.StageEviction || !ledgerview.IsContractBalanceKey(change.Key) {
			return // An evicted entry stays in its lists.
		}
	}
	if index, isKnown := n.indexes[string(change.Key)]; isKnown {
		n.changes[index].After = change.After
		return
	}
	if n.indexes == nil {
		n.indexes = map[string]int{}
	}
	n.indexes[string(change.Key)], n.changes = len(n.changes), append(n.changes, *change)
}

// flush visits each list that has an entry which the ledger creates or removes, and then forgets the ledger.
func (n *netChanges) flush(visit func(change *ledgerview.Change, kind listKind, owner []byte)) error {
	err := xdr.TryVoid(func() {
		for index := range n.changes {
			if change := &n.changes[index]; change.IsCreation == (change.After != nil) {
				visitLists(change, visit)
			}
		}
	})
	clear(n.indexes)
	clear(n.changes)
	n.changes = n.changes[:0]
	return err
}

// visitLists visits each list that has the value after change, or else the value that it removes.
func visitLists(change *ledgerview.Change, visit func(change *ledgerview.Change, kind listKind, owner []byte)) {
	entry := xdr.LedgerEntryView(change.After)
	if entry == nil {
		entry = change.Before
	}
	const ownerOffset, ownerEnd = 8, 8 + 32
	switch entryType := change.GetEntryType(); {
	case entryType == xdr.LedgerEntryTypeOffer:
		visit(change, listOffers, change.Key[ownerOffset:ownerEnd])
	case entryType == xdr.LedgerEntryTypeData:
		visit(change, listData, change.Key[ownerOffset:ownerEnd])
	case entry == nil:
	case entryType == xdr.LedgerEntryTypeClaimableBalance:
		for claimant := range entry.MustData().MustClaimableBalance().MustClaimants().MustIter() {
			visit(change, listClaimant, claimant.MustV0().MustDestination().MustEd25519().MustRaw())
		}
		change.VisitAssets(func(asset []byte) { visit(change, listAssetClaimable, asset) })
	case entryType == xdr.LedgerEntryTypeLiquidityPool:
		change.VisitAssets(func(asset []byte) { visit(change, listAssetPools, asset) })
	case ledgerview.IsContractBalanceKey(change.Key) && entry.MustData().MustContractData().MustVal().MustType() == xdr.ScValTypeScvMap:
		visit(change, listAssetContractBalances, change.Key[ownerOffset:ownerEnd])
		visit(change, listContractBalances, ledgerview.GetBalanceHolder(change.Key)[:])
	}
}

func (b *Builder) addMember(change *ledgerview.Change, kind listKind, owner []byte) {
	entry := Entry{Ledger: b.sequence, Flags: flagRemoved}
	if change.IsCreation {
		entry.Flags = flagCreated
	}
	if member := GetEntryMember(change.Key); len(owner) == 32 {
		entry.Key = newListKey(kind, b.findAccount([32]byte(owner)).prefix, member)
	} else {
		entry.Key = List{Kind: kind, Owner: owner}.GetKey(member)
	}
	b.entries = append(b.entries, entry)
}

func (b *Builder) addTokenHolder(tokenID, holder [32]byte) {
	b.addKey(newListKey(listTokenHolders, b.findAccount(tokenID).prefix, ComputeMember(holder)))
	b.addKey(newListKey(listHeldTokens, b.findAccount(holder).prefix, ComputeMember(tokenID)))
}

// markRepeatedMembers sets flagRepeated in sorted entries, since a run keeps one of those with an equal key and ledger.
func markRepeatedMembers(entries []Entry) {
	var union Flags // of the equal entries before the current one
	for i := range entries {
		entry := &entries[i]
		if keyKind(entry.Key.Prefix>>kindShift) != kindBucket {
			continue
		}
		if i == 0 || entries[i-1].isLess(entry) {
			union = 0
		}
		if union&entry.Flags != 0 {
			entry.Flags |= flagRepeated
		}
		union |= entry.Flags
	}
}

// LastMember is at least every member.
const LastMember = math.MaxUint64
