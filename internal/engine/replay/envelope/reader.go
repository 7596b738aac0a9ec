package envelope

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// zeroBytes is returned by reads after a failure. No field is longer.
var zeroBytes [64]byte

// reader decodes XDR strictly. It keeps the first error; later reads return zeros.
type reader struct {
	data            []byte
	offset          int
	err             error
	hasMuxedAccount bool
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
		r.data = r.data[:r.offset]
	}
}

func (r *reader) reject(field string, value uint32) {
	r.fail(newMalformedError(r.offset, "invalid %s %d", field, value))
}

func (r *reader) readBytes(count int) []byte {
	end := r.offset + count
	if end > len(r.data) {
		return r.failTruncated(count)
	}
	field := r.data[r.offset:end:end]
	r.offset = end
	return field
}

func (r *reader) failTruncated(count int) []byte {
	if r.err == nil {
		r.fail(newMalformedError(r.offset, "expected %d more bytes, actual %d", count, len(r.data)-r.offset))
	}
	return zeroBytes[:count]
}

func (r *reader) readUint32() uint32 { return binary.BigEndian.Uint32(r.readBytes(4)) }
func (r *reader) readUint64() uint64 { return binary.BigEndian.Uint64(r.readBytes(8)) }
func (r *reader) readInt64() int64   { return int64(r.readUint64()) }
func (r *reader) readKey() *[32]byte { return (*[32]byte)(r.readBytes(32)) }

func (r *reader) expectUint32(expected uint32, field string) {
	if actual := r.readUint32(); actual != expected {
		r.reject(field, actual)
	}
}

func (r *reader) readBool() bool {
	value := r.readUint32()
	if value > 1 {
		r.reject("boolean", value)
	}
	return value == 1
}

func (r *reader) readLength(limit uint32) int {
	length := r.readUint32()
	if length > limit {
		r.reject("length", length)
		return 0
	}
	return int(length)
}

// readOpaque returns a non-nil variable-length field without its padding.
func (r *reader) readOpaque(limit uint32) []byte {
	length := r.readLength(limit)
	padded := r.readBytes(PadLength(length))
	for _, padding := range padded[length:] {
		if padding != 0 {
			r.reject("padding byte", uint32(padding))
		}
	}
	return padded[:length]
}

func (r *reader) readAccountID() *AccountID {
	r.expectUint32(uint32(xdr.PublicKeyTypePublicKeyTypeEd25519), "public key type")
	return r.readKey()
}

func (r *reader) readMuxedAccount() *AccountID {
	switch kind := xdr.CryptoKeyType(r.readUint32()); kind {
	case xdr.CryptoKeyTypeKeyTypeEd25519:
	case xdr.CryptoKeyTypeKeyTypeMuxedEd25519:
		r.hasMuxedAccount = true
		r.readUint64()
	default:
		r.reject("account key type", uint32(kind))
	}
	return r.readKey()
}

func (r *reader) readSignature() Signature {
	return Signature{Hint: r.readUint32(), Bytes: r.readOpaque(maxSignatureBytes)}
}

// PadLength returns the encoded size of length opaque bytes.
func PadLength(length int) int { return (length + 3) &^ 3 }
