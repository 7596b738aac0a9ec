package contractsim

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// Call is a signed Soroban transaction with the effects that replace its execution.
type Call struct {
	Envelope []byte
	// FullHash is the SHA-256 of Envelope. Hash and InnerHash differ only for a fee bump.
	FullHash, Hash, InnerHash chain.Hash
	Source, FeeSource         [32]byte
	Sequence                  int64
	// ResourceFee is declared in Envelope, whose bid also covers the base fee. Refund is the part of it that is returned.
	ResourceFee, Refund int64
	Operation           xdr.OperationType
	Footprint           []Access
	// Traps makes an InvokeHostFunction fail in any state.
	Traps bool
	// ReturnValue is an xdr(SCVal) and Events an xdr(ContractEvent<>). InvocationHash is the SHA-256 of both.
	ReturnValue, Events []byte
	InvocationHash      chain.Hash
}

func (c *Call) isFeeBump() bool { return c.Hash != c.InnerHash }

// Action is what a Call does to an entry of its footprint.
type Action uint8

// The actions. A call traps if it removes a missing entry, or if it makes an amount negative.
const (
	ActionRead Action = iota
	// ActionKeep has write access and leaves the value as it is.
	ActionKeep
	// ActionWrite creates or replaces the entry with Access.Entry.
	ActionWrite
	// ActionAdd adds Access.Amount to the int64 at Access.AmountOffset. It starts from Access.Entry if the entry is missing.
	ActionAdd
	ActionRemove
)

// Access is one key of a footprint and the effect on its entry.
type Access struct {
	Key []byte // xdr(LedgerKey), at most 248 bytes
	// TTLKey is the result of EncodeTTLKey for contract data and code, and otherwise nil.
	TTLKey       []byte
	Action       Action
	Entry        []byte // xdr(LedgerEntry)
	Amount       int64
	AmountOffset int
	// Restores is set if the transaction restores the entry should it have expired. Otherwise that fails the call.
	Restores bool
	// A new entry, and one that has fewer than ExtendBelow ledgers left, gets ExtendTo ledgers.
	ExtendBelow, ExtendTo uint32
}

func (a *Access) changesEntry() bool { return a.Action != ActionRead && a.Action != ActionKeep }

// EncodeTTLKey returns the xdr(LedgerKey) of the TTL of the contract data or code with the given xdr(LedgerKey).
func EncodeTTLKey(key []byte) []byte {
	hash := sha256.Sum256(key)
	return append(appendWords(make([]byte, 0, 4+len(hash)), uint32(xdr.LedgerEntryTypeTtl)), hash[:]...)
}

func getKeyType(key []byte) xdr.LedgerEntryType {
	return xdr.LedgerEntryType(binary.BigEndian.Uint32(key))
}

// isTemporary reports whether key names temporary contract data. The durability is the last field of such a key.
func isTemporary(key []byte) bool {
	durability := xdr.ContractDataDurability(binary.BigEndian.Uint32(key[len(key)-4:]))
	return getKeyType(key) == xdr.LedgerEntryTypeContractData && durability == xdr.ContractDataDurabilityTemporary
}

// appendWords appends XDR lengths, discriminants and uint32 values.
func appendWords(buffer []byte, words ...uint32) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	return buffer
}

func appendInt64(buffer []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}
