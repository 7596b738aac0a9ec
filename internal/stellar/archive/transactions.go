package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrcursor"
)

// Layout of a TransactionHistoryEntry: ledgerSeq, previousLedgerHash, the
// envelope count and the envelopes of the legacy set, then the extension. A
// generalized set is in extension 1, after an empty legacy set.
const (
	previousHashOffset   = 4
	envelopeCountOffset  = previousHashOffset + sha256.Size
	envelopesOffset      = envelopeCountOffset + 4
	generalizedSetOffset = envelopesOffset + 4
)

// EncodeLegacyRecord returns the canonical TransactionHistoryEntry of a ledger
// before protocol 20 and its set hash. envelopes may be in any order. The
// record is nil if there are none.
func EncodeLegacyRecord(sequence chain.Sequence, previousLedgerHash chain.Hash, envelopes [][]byte) ([]byte, chain.Hash) {
	type hashedEnvelope struct {
		hash chain.Hash
		data []byte
	}
	sorted := make([]hashedEnvelope, len(envelopes))
	for index, envelope := range envelopes {
		sorted[index] = hashedEnvelope{sha256.Sum256(envelope), envelope}
	}
	slices.SortFunc(sorted, func(left, right hashedEnvelope) int { return compareHashes(left.hash, right.hash) })
	ordered := make([][]byte, len(sorted))
	for index := range sorted {
		ordered[index] = sorted[index].data
	}
	return EncodeSortedLegacyRecord(sequence, previousLedgerHash, ordered)
}

// EncodeSortedLegacyRecord is EncodeLegacyRecord for envelopes that are in the order of their SHA-256.
func EncodeSortedLegacyRecord(sequence chain.Sequence, previousLedgerHash chain.Hash, envelopes [][]byte) ([]byte, chain.Hash) {
	if len(envelopes) == 0 {
		return nil, ComputeLegacySetHash(previousLedgerHash)
	}
	size := envelopesOffset + len(emptyExtension)
	for _, envelope := range envelopes {
		size += len(envelope)
	}
	record := binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(sequence))
	record = binary.BigEndian.AppendUint32(append(record, previousLedgerHash[:]...), uint32(len(envelopes)))
	for _, envelope := range envelopes {
		record = append(record, envelope...)
	}
	return append(record, emptyExtension...), ComputeLegacySetHash(previousLedgerHash, record[envelopesOffset:])
}

// EncodeGeneralizedRecord returns the canonical TransactionHistoryEntry of an
// encoded GeneralizedTransactionSet.
func EncodeGeneralizedRecord(sequence chain.Sequence, set []byte) []byte {
	record := make([]byte, envelopesOffset, generalizedSetOffset+len(set))
	binary.BigEndian.PutUint32(record, uint32(sequence))
	return append(append(record, xdrOne...), set...)
}

// AppendEnvelopes appends the envelopes of a TransactionHistoryEntry of either
// format, in stored order, which is not apply order. They alias record. A nil
// record has none.
func AppendEnvelopes(envelopes [][]byte, record []byte) ([][]byte, error) {
	if record == nil {
		return envelopes, nil
	}
	if len(record) < generalizedSetOffset {
		return nil, fmt.Errorf("parse transactions record of %d bytes: %w", len(record), io.ErrUnexpectedEOF)
	}
	err := xdrcursor.Try(func() {
		cursor := xdrcursor.Cursor(record[previousHashOffset:])
		visit := func(envelope []byte) { envelopes = append(envelopes, envelope) }
		if cursor.ReadTransactionSet(false, visit); cursor.ReadAtMost(1, "extension version") == 1 {
			cursor.ReadTransactionSet(true, visit)
		}
		if len(cursor) > 0 {
			xdrcursor.Reject("%d trailing bytes", len(cursor))
		}
	})
	if err != nil {
		return nil, fmt.Errorf("parse transactions record of ledger %d: %w", binary.BigEndian.Uint32(record), err)
	}
	return envelopes, nil
}

// VerifyTransactionsRecord checks a TransactionHistoryEntry, or nil for an
// absent one, against header. It returns the canonical record, which may alias
// record and is nil for a ledger without transactions.
func VerifyTransactionsRecord(header *Header, record []byte) ([]byte, error) {
	if record == nil {
		if header.HasTransactions() {
			return nil, fmt.Errorf("transaction set of ledger %d: %w: the record is missing", header.Sequence, ErrHashMismatch)
		}
		return nil, nil
	}
	if err := checkRecordSequence(header, record, generalizedSetOffset); err != nil {
		return nil, err
	}
	verify := verifyLegacySet
	if string(record[envelopeCountOffset:generalizedSetOffset]) == xdrZero+xdrOne {
		verify = verifyGeneralizedSet
	}
	record, err := verify(header, record)
	if err != nil || !header.HasTransactions() {
		return nil, err
	}
	return record, nil
}

func verifyGeneralizedSet(header *Header, record []byte) ([]byte, error) {
	set := record[generalizedSetOffset:]
	if actual := chain.Hash(sha256.Sum256(set)); actual != header.TransactionSetHash {
		return nil, newMismatchError("transaction set", header.Sequence, header.TransactionSetHash, actual)
	}
	// The preimage of a legacy hash also matches, but it starts with the previous hash.
	if bytes.HasPrefix(set, header.PreviousHash[:]) {
		return nil, fmt.Errorf("transaction set of ledger %d is a legacy set in a generalized record", header.Sequence)
	}
	if _, err := AppendEnvelopes(nil, record); err != nil {
		return nil, &UnknownProtocolError{Version: header.Version, cause: err}
	}
	if !chain.Hash(record[previousHashOffset:]).IsZero() {
		return EncodeGeneralizedRecord(header.Sequence, set), nil
	}
	return record, nil
}

func verifyLegacySet(header *Header, record []byte) ([]byte, error) {
	if actual := chain.Hash(record[previousHashOffset:]); actual != header.PreviousHash {
		return nil, newMismatchError("previous hash in the transaction set", header.Sequence, header.PreviousHash, actual)
	}
	// The envelope count is not hashed, so the envelopes must be traversed.
	remaining := xdrcursor.Cursor(record[previousHashOffset:])
	if err := xdrcursor.Try(func() { remaining.ReadTransactionSet(false, nil) }); err != nil {
		return nil, fmt.Errorf("parse transactions record of ledger %d: %w", header.Sequence, err)
	}
	if string(remaining) != emptyExtension {
		return nil, fmt.Errorf("transactions record of ledger %d does not end with an empty extension", header.Sequence)
	}
	if ComputeLegacySetHash(header.PreviousHash, record[envelopesOffset:len(record)-len(remaining)]) == header.TransactionSetHash {
		return record, nil
	}
	// The stored order is not hashed either.
	envelopes, err := AppendEnvelopes(nil, record)
	if err != nil {
		return nil, err
	}
	record, actual := EncodeLegacyRecord(header.Sequence, header.PreviousHash, envelopes)
	if actual != header.TransactionSetHash {
		return nil, newMismatchError("transaction set", header.Sequence, header.TransactionSetHash, actual)
	}
	return record, nil
}

// ReadTransactions reads an uncompressed transactions file and sets
// Transactions in ledgers, which are consecutive ledgers of its checkpoint.
// Records of the checkpoint's other ledgers are ignored. On error, ledgers is unchanged.
func ReadTransactions(content io.Reader, ledgers []chain.Ledger) error {
	records, err := readVerifiedRecords(content, ledgers, VerifyTransactionsRecord)
	for index, record := range records {
		ledgers[index].Transactions = record
	}
	return err
}

// readVerifiedRecords returns the canonical record of each ledger. It verifies
// each record as it arrives, so a bad file is abandoned at its first bad record.
func readVerifiedRecords(content io.Reader, ledgers []chain.Ledger, verify func(*Header, []byte) ([]byte, error)) ([][]byte, error) {
	if len(ledgers) == 0 {
		return nil, errors.New("read checkpoint file: no ledgers to verify")
	}
	stream := sequencedReader{
		reader:     RecordReader{source: content, maxBytes: MaxLedgerBytes},
		checkpoint: ledgers[0].Sequence.CheckpointRange(),
	}
	records := make([][]byte, len(ledgers))
	var header Header
	for index := range ledgers {
		record, err := stream.findRecord(ledgers[index].Sequence)
		if err != nil {
			return nil, err
		}
		if header, err = ParseHeader(ledgers[index].Header); err != nil {
			return nil, err
		}
		if records[index], err = verify(&header, record); err != nil {
			if unknown, isUnknown := errors.AsType[*UnknownProtocolError](err); isUnknown {
				err = &UnreadableLedgerError{Ledger: header.Sequence, Cause: unknown}
			}
			return nil, err
		}
	}
	for !stream.isExhausted {
		if err := stream.readRecord(); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// sequencedReader reads records that start with strictly ascending ledger
// sequences of one checkpoint.
type sequencedReader struct {
	reader      RecordReader
	checkpoint  chain.Range
	record      []byte
	sequence    chain.Sequence // of record
	isOversized bool           // record then holds only its sequence
	isExhausted bool
}

// findRecord skips to the record of sequence. It returns nil if there is none.
func (s *sequencedReader) findRecord(sequence chain.Sequence) ([]byte, error) {
	for !s.isExhausted && s.sequence < sequence {
		if err := s.readRecord(); err != nil {
			return nil, err
		}
	}
	if s.sequence != sequence {
		return nil, nil
	}
	if s.isOversized {
		return nil, &UnreadableLedgerError{Ledger: sequence, Cause: ErrLedgerTooLarge}
	}
	return s.record, nil
}

func (s *sequencedReader) readRecord() error {
	record, err := s.reader.AppendNext(nil)
	s.isOversized = false
	if errors.Is(err, ErrLimitExceeded) {
		if firstWord, skipErr := s.reader.skipOversized(); skipErr == nil {
			record, err = firstWord, nil
			s.isOversized = true
		}
	}
	if errors.Is(err, io.EOF) {
		s.isExhausted = true
		return nil
	}
	if err != nil {
		return err
	}
	sequence := chain.Sequence(binary.BigEndian.Uint32(record))
	if !s.checkpoint.Contains(sequence) {
		return fmt.Errorf("record of ledger %d is outside checkpoint %s", sequence, s.checkpoint)
	}
	if sequence <= s.sequence {
		return fmt.Errorf("record of ledger %d follows the record of ledger %d", sequence, s.sequence)
	}
	s.record, s.sequence = record, sequence
	return nil
}

func checkRecordSequence(header *Header, record []byte, minimumBytes int) error {
	if len(record) < minimumBytes {
		return fmt.Errorf("record of ledger %d has %d bytes, expected at least %d", header.Sequence, len(record), minimumBytes)
	}
	if actual := chain.Sequence(binary.BigEndian.Uint32(record)); actual != header.Sequence {
		return fmt.Errorf("record has ledger %d, expected %d", actual, header.Sequence)
	}
	return nil
}
