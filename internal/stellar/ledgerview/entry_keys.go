package ledgerview

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// The LedgerKey of a contract's balance is contractDataPrefix, the asset's contract, balanceKeyInfix, the holder and persistentSuffix.
const (
	contractDataPrefix = "\x00\x00\x00\x06" + "\x00\x00\x00\x01"              // contract data of a contract
	balanceKeyInfix    = "\x00\x00\x00\x10\x00\x00\x00\x01\x00\x00\x00\x02" + // a vector of two values:
		"\x00\x00\x00\x0f\x00\x00\x00\x07Balance\x00" + // a symbol
		"\x00\x00\x00\x12\x00\x00\x00\x01" // and the address of a contract
	persistentSuffix = "\x00\x00\x00\x01"

	contractIDEnd = len(contractDataPrefix) + len(chain.Hash{})
	holderOffset  = contractIDEnd + len(balanceKeyInfix)
)

// GetDataContract returns the contract that the LedgerKey of contract data belongs to.
func GetDataContract(key []byte) (contractID chain.Hash, isContractData bool) {
	if !bytes.HasPrefix(key, []byte(contractDataPrefix)) {
		return contractID, false
	}
	return chain.Hash(key[len(contractDataPrefix):]), true
}

// EncodeInstanceKey returns the LedgerKey of a contract's instance.
func EncodeInstanceKey(contractID chain.Hash) []byte {
	instance := binary.BigEndian.AppendUint32(nil, uint32(xdr.ScValTypeScvLedgerKeyContractInstance))
	return slices.Concat([]byte(contractDataPrefix), contractID[:], instance, []byte(persistentSuffix))
}

// EncodeContractBalanceKey returns the LedgerKey under which an asset's contract keeps the balance of the contract holderID.
func EncodeContractBalanceKey(assetContractID, holderID chain.Hash) []byte {
	return slices.Concat([]byte(contractDataPrefix), assetContractID[:], []byte(balanceKeyInfix), holderID[:], []byte(persistentSuffix))
}

// IsContractBalanceKey reports whether key has the form of EncodeContractBalanceKey. Any contract can write such a key.
func IsContractBalanceKey(key []byte) bool {
	return len(key) == holderOffset+len(chain.Hash{})+len(persistentSuffix) &&
		bytes.HasPrefix(key, []byte(contractDataPrefix)) && bytes.HasSuffix(key, []byte(persistentSuffix)) &&
		bytes.HasPrefix(key[contractIDEnd:], []byte(balanceKeyInfix))
}

// GetBalanceHolder returns the holder in a key for which IsContractBalanceKey holds. The result aliases key.
func GetBalanceHolder(key []byte) *chain.Hash { return (*chain.Hash)(key[holderOffset:]) }

// EncodeClaimableBalanceKey returns the LedgerKey of a claimable balance.
func EncodeClaimableBalanceKey(id [32]byte) []byte {
	key := binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeClaimableBalance))
	return append(binary.BigEndian.AppendUint32(key, uint32(xdr.ClaimableBalanceIdTypeClaimableBalanceIdTypeV0)), id[:]...)
}

// EncodeOfferKey returns the LedgerKey of an offer.
func EncodeOfferKey(seller [32]byte, offerID int64) []byte {
	key := append(make([]byte, ownerOffset, ownerEnd+8), seller[:]...)
	binary.BigEndian.PutUint32(key, uint32(xdr.LedgerEntryTypeOffer))
	return binary.BigEndian.AppendUint64(key, uint64(offerID))
}
