package index

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// maxIndexedTopics is the number of leading topics that a getEvents filter can name.
const maxIndexedTopics = ledgerview.IndexedTopicCount

var (
	clawbackTopicKey      = NewSymbolTopicKey("clawback")
	authorizationTopicKey = NewSymbolTopicKey("set_authorized")
)

// NewContractKey returns the key of the ledgers with an event of a contract. For
// an asset's contract that includes the events derived from classic operations and fees.
func NewContractKey(contractID chain.Hash) Key { return newTaggedKey(kindEvent, 'c', contractID[:]) }

func newTopicKey(topic []byte) Key { return newTaggedKey(kindEvent, 't', topic) }

// NewSymbolTopicKey returns the key of the ledgers with a contract call's event that has name among its indexed topics.
func NewSymbolTopicKey(name xdr.ScSymbol) Key {
	topic, _ := xdr.ScVal{Type: xdr.ScValTypeScvSymbol, Sym: &name}.MarshalBinary() // fails only for a long name
	return newTopicKey(topic)
}

// muxedTopicsSuffix marks a search that also needs the topics with a muxed address of its account. It is not stored.
var muxedTopicsSuffix = [2]uint64{1: 1}

// NewAccountTopicKey returns the key of the ledgers with a contract call's event that has account among its indexed topics.
func NewAccountTopicKey(account [32]byte) Key {
	key := newAddressTopicKey(xdr.ScAddress{AccountId: &xdr.AccountId{Ed25519: new(xdr.Uint256(account))}})
	key.Suffix = muxedTopicsSuffix
	return key
}

// NewContractTopicKey is NewAccountTopicKey for the address of a contract.
func NewContractTopicKey(contractID chain.Hash) Key {
	return newAddressTopicKey(xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId(contractID))})
}

func newAddressTopicKey(address xdr.ScAddress) Key {
	topic, _ := xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &address}.MarshalBinary() // every field is set
	return newTopicKey(topic)
}

// ListTopicKeys returns one or two keys whose ledgers together include each one
// with an event that has topic, an SCVal, among its first four topics. Classic
// events are not stored, so they are found under the keys of what caused them.
func ListTopicKeys(networkID chain.Hash, topic xdr.ScVal) ([]Key, error) {
	encoded, err := topic.MarshalBinary()
	if err != nil {
		return nil, err
	}
	keys := []Key{newTopicKey(encoded)}
	newIDKey := func(entryType xdr.LedgerEntryType) Key {
		const idOffset = 8 // after the types of the value and of the address
		return NewEntryKey(append(binary.BigEndian.AppendUint32(nil, uint32(entryType)), encoded[idOffset:]...))
	}
	switch {
	case topic.Sym != nil && (*topic.Sym == "transfer" || *topic.Sym == "mint" || *topic.Sym == "burn" || *topic.Sym == "fee"):
		keys = append(keys, NewContractKey(ledgerview.NativeAsset.ComputeContractID(networkID))) // each ledger with a transaction
	case topic.Str != nil:
		if asset, err := ledgerview.ParseAsset(string(*topic.Str)); err == nil {
			keys = append(keys, NewContractKey(asset.ComputeContractID(networkID)))
		}
	case topic.Address == nil:
	case topic.Address.AccountId != nil:
		keys = append(keys, NewAccountKey(*topic.Address.AccountId.Ed25519))
	case topic.Address.ClaimableBalanceId != nil:
		keys = append(keys, newIDKey(xdr.LedgerEntryTypeClaimableBalance))
	case topic.Address.LiquidityPoolId != nil:
		keys = append(keys, newIDKey(xdr.LedgerEntryTypeLiquidityPool))
	}
	return keys, nil
}
