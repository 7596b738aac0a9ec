package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// typicalHeaderRecordBytes is the size of a header record with a signed value.
const typicalHeaderRecordBytes = 464

// Header holds the fields of a ledger header. Its byte slices alias the parsed record.
type Header struct {
	Version            uint32
	Sequence           chain.Sequence
	PreviousHash       chain.Hash
	TransactionSetHash chain.Hash
	ResultSetHash      chain.Hash
	StateHash          chain.Hash // bucketListHash
	CloseTime          int64      // Unix seconds
	FeePool            int64      // stroops
	InflationSequence  uint32
	BaseFee            uint32 // stroops
	BaseReserve        uint32 // stroops
	TotalCoins         int64  // stroops
	MaxTxSetSize       uint32
	IDPool             uint64
	// ConsensusValue, SkipList and Extension are the encoded scpValue, skipList and ext.
	ConsensusValue, SkipList, Extension []byte
	// XDR is the encoded LedgerHeader, whose SHA-256 is the ledger hash.
	XDR []byte
}

// ParseHeader reads a LedgerHeaderHistoryEntry, such as [chain.Ledger.Header],
// without allocating or hashing.
func ParseHeader(record []byte) (Header, error) {
	if len(record) < sha256.Size {
		return Header{}, fmt.Errorf("parse header record of %d bytes: %w", len(record), io.ErrUnexpectedEOF)
	}
	fields, err := xdr.LedgerHeaderView(record[sha256.Size:]).Fields()
	if err != nil {
		return Header{}, explainHeaderError(record, err)
	}
	if extension := record[sha256.Size+len(fields.View):]; string(extension) != emptyExtension {
		return Header{}, explainHeaderError(record, fmt.Errorf("%d bytes after the header are not an empty extension", len(extension)))
	}
	return Header{
		Version:            binary.BigEndian.Uint32(fields.LedgerVersion),
		Sequence:           chain.Sequence(binary.BigEndian.Uint32(fields.LedgerSeq)),
		PreviousHash:       chain.Hash(fields.PreviousLedgerHash),
		TransactionSetHash: chain.Hash(fields.ScpValue[:sha256.Size]),
		ResultSetHash:      chain.Hash(fields.TxSetResultHash),
		StateHash:          chain.Hash(fields.BucketListHash),
		CloseTime:          int64(binary.BigEndian.Uint64(fields.ScpValue[sha256.Size:])),
		FeePool:            int64(binary.BigEndian.Uint64(fields.FeePool)),
		InflationSequence:  binary.BigEndian.Uint32(fields.InflationSeq),
		BaseFee:            binary.BigEndian.Uint32(fields.BaseFee),
		BaseReserve:        binary.BigEndian.Uint32(fields.BaseReserve),
		TotalCoins:         int64(binary.BigEndian.Uint64(fields.TotalCoins)),
		MaxTxSetSize:       binary.BigEndian.Uint32(fields.MaxTxSetSize),
		IDPool:             binary.BigEndian.Uint64(fields.IdPool),
		ConsensusValue:     fields.ScpValue,
		SkipList:           fields.SkipList,
		Extension:          fields.Ext,
		XDR:                fields.View,
	}, nil
}

// HasVersionUpgrade reports whether the ledger upgrades the protocol to Version, which it does after its transactions.
func (h *Header) HasVersionUpgrade() bool {
	const upgradesOffset = sha256.Size + 8
	if binary.BigEndian.Uint32(h.ConsensusValue[upgradesOffset:]) == 0 {
		return false
	}
	var value xdr.StellarValue
	return value.UnmarshalBinary(h.ConsensusValue) == nil && slices.ContainsFunc(value.Upgrades, func(encoded xdr.UpgradeType) bool {
		var upgrade xdr.LedgerUpgrade
		return upgrade.UnmarshalBinary(encoded) == nil && upgrade.NewLedgerVersion != nil && uint32(*upgrade.NewLedgerVersion) == h.Version
	})
}

// GetApplyVersion returns the protocol of the ledger's transactions. A protocol upgrade is taken to be by one version.
func (h *Header) GetApplyVersion() uint32 {
	if h.Version > 0 && h.HasVersionUpgrade() {
		return h.Version - 1
	}
	return h.Version
}

// NewLedger returns the ledger of a LedgerHeaderHistoryEntry, with only the
// header fields set. It retains record, and rejects it if its stored hash
// differs from the recomputed one.
func NewLedger(record []byte) (chain.Ledger, error) {
	header, err := ParseHeader(record)
	if err != nil {
		return chain.Ledger{}, err
	}
	hash := chain.Hash(sha256.Sum256(header.XDR))
	if stored := chain.Hash(record); stored != hash {
		return chain.Ledger{}, newMismatchError("header", header.Sequence, stored, hash)
	}
	return chain.Ledger{
		Sequence: header.Sequence, Hash: hash, PreviousHash: header.PreviousHash, StateHash: header.StateHash, Header: record,
	}, nil
}

// EncodeHeaderRecord returns the LedgerHeaderHistoryEntry of an encoded LedgerHeader.
func EncodeHeaderRecord(header []byte) []byte {
	hash := sha256.Sum256(header)
	record := make([]byte, 0, len(hash)+len(header)+len(emptyExtension))
	return append(append(append(record, hash[:]...), header...), emptyExtension...)
}

// AnchorMismatchError reports a self-consistent header file that contradicts its anchor. It matches [ErrHashMismatch].
type AnchorMismatchError struct {
	Actual chain.Hash // of the anchor's ledger in the file
	cause  error
}

func (e *AnchorMismatchError) Error() string { return e.cause.Error() }
func (e *AnchorMismatchError) Unwrap() error { return e.cause }

// ReadHeaders reads the uncompressed header file of a checkpoint and checks
// that it is complete and forms a hash chain.
//
// With an anchor, which may be at any ledger of the checkpoint, the result
// ends at the anchor and is proven. With a nil anchor it holds the whole
// checkpoint and is only self-consistent. A header of an unknown format is still
// a link of the chain, so that earlier ledgers can be proven; decoding it gives an [*UnknownProtocolError].
func ReadHeaders(content io.Reader, checkpoint chain.Sequence, anchor *chain.Anchor) ([]chain.Ledger, error) {
	expected := checkpoint.CheckpointRange()
	if anchor != nil && !expected.Contains(anchor.Ledger) {
		return nil, fmt.Errorf("anchor at ledger %d is outside checkpoint %s", anchor.Ledger, expected)
	}
	reader := NewRecordReader(content, MaxHeaderRecordBytes)
	ledgers := make([]chain.Ledger, 0, expected.Count())
	buffer := make([]byte, 0, expected.Count()*typicalHeaderRecordBytes)
	for {
		record, err := reader.AppendNext(buffer)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		buffer = record[len(record):]
		if len(ledgers) == expected.Count() {
			return nil, fmt.Errorf("header file has a record after ledger %d", expected.Last)
		}
		record, sequence := record[:len(record):len(record)], expected.First+chain.Sequence(len(ledgers))
		ledger, err := NewLedger(record)
		if _, isUnknown := errors.AsType[*UnknownProtocolError](err); isUnknown {
			ledger = newOpaqueLedger(record, sequence)
		} else if err != nil {
			return nil, err
		}
		if ledger.Sequence != sequence {
			return nil, fmt.Errorf("header file has ledger %d, expected %d", ledger.Sequence, sequence)
		}
		if count := len(ledgers); count > 0 && ledger.PreviousHash != ledgers[count-1].Hash {
			return nil, newMismatchError("header", ledger.Sequence-1, ledger.PreviousHash, ledgers[count-1].Hash)
		}
		ledgers = append(ledgers, ledger)
	}
	if len(ledgers) != expected.Count() {
		return nil, fmt.Errorf("header file has %d records, expected %d", len(ledgers), expected.Count())
	}
	if anchor == nil {
		return ledgers, nil
	}
	ledgers = ledgers[:anchor.Ledger-expected.First+1]
	if actual := ledgers[len(ledgers)-1].Hash; actual != anchor.Hash {
		return nil, &AnchorMismatchError{Actual: actual, cause: newMismatchError("anchored header", anchor.Ledger, anchor.Hash, actual)}
	}
	return ledgers, nil
}
