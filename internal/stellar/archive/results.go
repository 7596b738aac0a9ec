package archive

import (
	"encoding/binary"
	"fmt"
	"io"

	"ledgersync/internal/stellar/chain"
)

// Layout of a TransactionHistoryResultEntry: ledgerSeq, the result set, which
// starts with its count, and an empty extension.
const (
	resultSetOffset         = 4
	emptyResultsRecordBytes = resultSetOffset + 4 + len(emptyExtension)
)

// EncodeResultsRecord returns the canonical TransactionHistoryResultEntry of an
// encoded TransactionResultSet, or nil if the set is empty.
func EncodeResultsRecord(sequence chain.Sequence, resultSet []byte) []byte {
	if string(resultSet) == xdrZero {
		return nil
	}
	record := make([]byte, 0, resultSetOffset+len(resultSet)+len(emptyExtension))
	record = binary.BigEndian.AppendUint32(record, uint32(sequence))
	return append(append(record, resultSet...), emptyExtension...)
}

// CountResults returns the number of transactions in a canonical results record, which may be nil.
func CountResults(record []byte) int {
	if len(record) < emptyResultsRecordBytes {
		return 0
	}
	return int(binary.BigEndian.Uint32(record[resultSetOffset:]))
}

// GetFirstResultHash returns the hash of the first transaction in a canonical results record that is not nil.
func GetFirstResultHash(record []byte) (hash chain.Hash) {
	copy(hash[:], record[resultSetOffset+4:])
	return hash
}

// VerifyResultsRecord checks a TransactionHistoryResultEntry, or nil for an
// absent one, against header. It returns record, or nil for a ledger without
// transactions.
func VerifyResultsRecord(header *Header, record []byte) ([]byte, error) {
	if record == nil {
		if header.HasResults() {
			return nil, fmt.Errorf("result set of ledger %d: %w: the record is missing", header.Sequence, ErrHashMismatch)
		}
		return nil, nil
	}
	if err := checkRecordSequence(header, record, emptyResultsRecordBytes); err != nil {
		return nil, err
	}
	extensionOffset := len(record) - len(emptyExtension)
	if string(record[extensionOffset:]) != emptyExtension {
		return nil, fmt.Errorf("results record of ledger %d does not end with an empty extension", header.Sequence)
	}
	actual := ComputeResultSetHash(record[resultSetOffset:extensionOffset])
	if actual == emptyResultSetHash && !header.HasResults() {
		return nil, nil
	}
	if actual != header.ResultSetHash {
		return nil, newMismatchError("result set", header.Sequence, header.ResultSetHash, actual)
	}
	return record, nil
}

// ReadResults is [ReadTransactions] for a results file and the Results field.
func ReadResults(content io.Reader, ledgers []chain.Ledger) error {
	records, err := readVerifiedRecords(content, ledgers, VerifyResultsRecord)
	for index, record := range records {
		ledgers[index].Results = record
	}
	return err
}
