package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"ledgersync/internal/stellar/chain"
)

// Layout of the start of a LedgerHeader, which no protocol can change without breaking the hash chain.
const (
	headerPreviousHashOffset = 4
	headerPrefixBytes        = headerPreviousHashOffset + sha256.Size
)

// UnknownProtocolError reports data that has its expected hash but that the XDR
// definitions of this build cannot decode. If the hash is anchored, no mirror is at fault.
type UnknownProtocolError struct {
	Version uint32 // 0 if the data hides it
	cause   error
}

func (e *UnknownProtocolError) Error() string {
	if e.Version == 0 {
		return fmt.Sprintf("its meta has an XDR version that this version does not know; upgrade ledgersync (%v)", e.cause)
	}
	return fmt.Sprintf("the ledger uses protocol %d, whose format this version does not know; upgrade ledgersync (%v)", e.Version, e.cause)
}

// newestKnownProtocol is the newest protocol of the XDR definitions of this build.
const newestKnownProtocol = 30

// getHashedHeader returns the encoded LedgerHeader of a record that has its stored hash, or nil. It decodes nothing.
func getHashedHeader(record []byte) []byte {
	if len(record) < sha256.Size+headerPrefixBytes+len(emptyExtension) {
		return nil
	}
	header := record[sha256.Size : len(record)-len(emptyExtension)]
	if string(record[sha256.Size+len(header):]) != emptyExtension || sha256.Sum256(header) != chain.Hash(record) {
		return nil
	}
	return header
}

// explainHeaderError returns the error for a header record that cannot be decoded because of cause.
func explainHeaderError(record []byte, cause error) error {
	if header := getHashedHeader(record); header != nil {
		return &UnknownProtocolError{Version: binary.BigEndian.Uint32(header), cause: cause}
	}
	return fmt.Errorf("parse header record: %w", cause)
}

// newOpaqueLedger returns the link in the hash chain of a record that gives an UnknownProtocolError. It has no StateHash.
func newOpaqueLedger(record []byte, sequence chain.Sequence) chain.Ledger {
	return chain.Ledger{Sequence: sequence, Hash: chain.Hash(record), PreviousHash: chain.Hash(record[sha256.Size+headerPreviousHashOffset:]), Header: record}
}
