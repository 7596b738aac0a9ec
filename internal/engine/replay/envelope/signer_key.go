package envelope

import (
	"bytes"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

const (
	plainSignerKeyBytes = 4 + 32
	maxPayloadBytes     = 64
)

// SignerKey is a valid xdr(SignerKey).
type SignerKey []byte

// SliceSignerKey returns the key at the start of data, which is valid XDR.
func SliceSignerKey(data []byte) SignerKey {
	if SignerKey(data).Type() != xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload {
		return data[:plainSignerKeyBytes]
	}
	return data[:plainSignerKeyBytes+4+xdrcursor.PadLength(len(SignerKey(data).Payload()))]
}

// Type returns the union discriminant.
func (k SignerKey) Type() xdr.SignerKeyType { return xdr.SignerKeyType(binary.BigEndian.Uint32(k)) }

// Key returns the public key or the hash.
func (k SignerKey) Key() *[32]byte { return (*[32]byte)(k[4:]) }

// Payload returns the payload of a signed payload key, and nil for other types.
func (k SignerKey) Payload() []byte {
	if k.Type() != xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload {
		return nil
	}
	return k[plainSignerKeyBytes+4:][:binary.BigEndian.Uint32(k[plainSignerKeyBytes:])]
}

// HasEmptyPayload reports whether k is a signed payload key without a payload.
func (k SignerKey) HasEmptyPayload() bool {
	return k.Type() == xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload && len(k.Payload()) == 0
}

// Compare orders keys by type, key and payload, as an account stores them.
func (k SignerKey) Compare(other SignerKey) int {
	if order := bytes.Compare(k[:plainSignerKeyBytes], other[:plainSignerKeyBytes]); order != 0 {
		return order
	}
	return bytes.Compare(k.Payload(), other.Payload())
}

func (r *reader) readSignerKey() SignerKey {
	start := r.Cursor
	kind := r.ReadUint32()
	if kind > uint32(xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload) {
		r.reject("signer key type", kind)
	}
	r.readKey()
	if kind == uint32(xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload) {
		r.ReadOpaque(maxPayloadBytes)
	}
	return r.GetConsumed(start)
}
