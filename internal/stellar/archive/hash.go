package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// XDR encodings of small integers, used as union discriminants and array lengths.
const (
	xdrZero = "\x00\x00\x00\x00"
	xdrOne  = "\x00\x00\x00\x01"
	xdrTwo  = "\x00\x00\x00\x02"

	emptyExtension = xdrZero
)

// The phases of an omitted generalized transaction set.
const (
	emptyPhasesProtocol20 = xdrTwo + xdrZero + xdrZero + xdrZero + xdrZero
	emptyPhasesProtocol23 = xdrTwo + xdrZero + xdrZero + xdrOne + xdrZero + xdrZero
)

// emptyResultSetHash is the result set hash of a ledger without transactions.
var emptyResultSetHash = ComputeResultSetHash([]byte(xdrZero))

// ComputeNetworkID returns the identifier of the network with the given passphrase.
func ComputeNetworkID(passphrase string) chain.Hash { return sha256.Sum256([]byte(passphrase)) }

// ComputeLegacySetHash returns the hash of a transaction set before protocol
// 20. envelopes are in ascending order of their own SHA-256; an element may be
// the concatenation of several.
func ComputeLegacySetHash(previousLedgerHash chain.Hash, envelopes ...[]byte) (hash chain.Hash) {
	hasher := sha256.New()
	hasher.Write(previousLedgerHash[:])
	for _, envelope := range envelopes {
		hasher.Write(envelope)
	}
	hasher.Sum(hash[:0])
	return hash
}

// ComputeResultSetHash returns the hash of an encoded TransactionResultSet.
func ComputeResultSetHash(resultSet []byte) chain.Hash { return sha256.Sum256(resultSet) }

// ComputeTransactionHash returns the hash that the signatures of envelope sign
// and that its result names. For a fee bump it is the outer hash.
func ComputeTransactionHash(networkID chain.Hash, envelope []byte) (hash chain.Hash, err error) {
	if len(envelope) < 4 {
		return hash, fmt.Errorf("hash transaction: envelope has %d bytes", len(envelope))
	}
	prefix, body := envelope[:4], envelope[4:]
	switch envelopeType := xdr.EnvelopeType(binary.BigEndian.Uint32(prefix)); envelopeType {
	case xdr.EnvelopeTypeEnvelopeTypeTxV0:
		// The V1 equivalent differs only by the key type before the source account.
		prefix = []byte(xdrTwo + xdrZero)
		body, err = xdr.TransactionV0View(body).Raw()
	case xdr.EnvelopeTypeEnvelopeTypeTx:
		body, err = xdr.TransactionView(body).Raw()
	case xdr.EnvelopeTypeEnvelopeTypeTxFeeBump:
		body, err = xdr.FeeBumpTransactionView(body).Raw()
	default:
		err = fmt.Errorf("unknown envelope type %d", int32(envelopeType))
	}
	if err != nil {
		return hash, fmt.Errorf("hash transaction: %w", err)
	}
	hasher := sha256.New()
	hasher.Write(networkID[:])
	hasher.Write(prefix)
	hasher.Write(body)
	hasher.Sum(hash[:0])
	return hash, nil
}

// HasTransactions reports whether the archive has a transactions record for
// the ledger, that is, whether its set hash is not that of an omitted set.
// Comparing with every form makes the previous header's version unnecessary.
func (h *Header) HasTransactions() bool {
	if h.TransactionSetHash.IsZero() || h.TransactionSetHash == ComputeLegacySetHash(h.PreviousHash) {
		return false
	}
	for _, phases := range [...]string{emptyPhasesProtocol20, emptyPhasesProtocol23} {
		set := append(append(append(make([]byte, 0, 64), xdrOne...), h.PreviousHash[:]...), phases...)
		if h.TransactionSetHash == sha256.Sum256(set) {
			return false
		}
	}
	return true
}

// HasResults reports whether the archive has a results record for the ledger.
func (h *Header) HasResults() bool { return h.Sequence != 1 && h.ResultSetHash != emptyResultSetHash }

func hashPair(left, right chain.Hash) chain.Hash {
	var input [2 * sha256.Size]byte
	copy(input[:], left[:])
	copy(input[sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}

func newMismatchError(subject string, ledger chain.Sequence, expected, actual chain.Hash) error {
	return fmt.Errorf("%s of ledger %d: %w: expected %s, actual %s", subject, ledger, ErrHashMismatch, expected, actual)
}
