package generator

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// maxKeyCacheBits limits the key cache to about 250 MB.
const maxKeyCacheBits = 21

// masterKey is the signer index of an account's own key.
const masterKey = 0

type keyPair struct {
	id      uint64
	private ed25519.PrivateKey
	public  xdr.Uint256
}

// keyring derives keys from the network ID and keeps them in a direct-mapped
// cache. It is safe for concurrent use.
type keyring struct {
	networkID chain.Hash
	slots     []atomic.Pointer[keyPair]
}

func newKeyring(networkID chain.Hash, accountCount int) *keyring {
	slotCount := 1 << min(bits.Len(uint(accountCount))+2, maxKeyCacheBits)
	return &keyring{networkID: networkID, slots: make([]atomic.Pointer[keyPair], slotCount)}
}

// getKey returns the master key or an additional signer of an account.
func (k *keyring) getKey(account uint32, signer uint8) *keyPair {
	id := uint64(signer)<<32 | uint64(account)
	// Each kind of key starts in its own quarter, so that popular accounts do not evict each other.
	quarter := uint64(signer) + 3*uint64(account/absentAccount)
	slot := &k.slots[(id+quarter*uint64(len(k.slots)/4))%uint64(len(k.slots))]
	if key := slot.Load(); key != nil && key.id == id {
		return key
	}
	seed := k.networkID // the root account's seed, by Stellar's rule
	if id != rootAccount {
		seed = sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], id))
	}
	key := &keyPair{id: id, private: ed25519.NewKeyFromSeed(seed[:])}
	copy(key.public[:], key.private[ed25519.SeedSize:])
	slot.Store(key)
	return key
}

func (k *keyPair) sign(hash *[sha256.Size]byte) xdr.DecoratedSignature {
	return xdr.DecoratedSignature{
		Hint:      xdr.SignatureHint(k.public[len(k.public)-len(xdr.SignatureHint{}):]),
		Signature: ed25519.Sign(k.private, hash[:]),
	}
}

func (k *keyring) getAccountID(account uint32) xdr.AccountId {
	return xdr.AccountId{Type: xdr.PublicKeyTypePublicKeyTypeEd25519, Ed25519: &k.getKey(account, masterKey).public}
}

func (k *keyring) getMuxedAccount(account uint32) xdr.MuxedAccount {
	return xdr.MuxedAccount{Type: xdr.CryptoKeyTypeKeyTypeEd25519, Ed25519: &k.getKey(account, masterKey).public}
}
