package envelope

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/xdrcursor"
)

// reader decodes XDR strictly. Its methods run inside xdrcursor.Try.
type reader struct {
	xdrcursor.Cursor
	data            []byte // from the start of the envelope
	unsupported     error  // set if that is what ended the reading
	hasMuxedAccount bool
}

func (r *reader) refuseFeature(feature string) {
	r.unsupported = &engine.UnsupportedError{Feature: feature}
	xdrcursor.Reject("%s is not supported", feature)
}

func (r *reader) reject(field string, value uint32) { xdrcursor.Reject("invalid %s %d", field, value) }

func (r *reader) readInt64() int64   { return int64(r.ReadUint64()) }
func (r *reader) readKey() *[32]byte { return (*[32]byte)(r.ReadBytes(32)) }

func (r *reader) expectUint32(expected uint32, field string) {
	if actual := r.ReadUint32(); actual != expected {
		r.reject(field, actual)
	}
}

func (r *reader) readLength(limit uint32) int { return int(r.ReadAtMost(limit, "length")) }

func (r *reader) readAccountID() *AccountID {
	r.expectUint32(uint32(xdr.PublicKeyTypePublicKeyTypeEd25519), "public key type")
	return r.readKey()
}

func (r *reader) readMuxedAccount() *AccountID {
	switch kind := xdr.CryptoKeyType(r.ReadUint32()); kind {
	case xdr.CryptoKeyTypeKeyTypeEd25519:
	case xdr.CryptoKeyTypeKeyTypeMuxedEd25519:
		r.hasMuxedAccount = true
		r.ReadUint64()
	default:
		r.reject("account key type", uint32(kind))
	}
	return r.readKey()
}

func (r *reader) readSignature() Signature {
	return Signature{Hint: r.ReadUint32(), Bytes: r.ReadOpaque(maxSignatureBytes)}
}
