package replay

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrcursor"
)

const hashBytes = len(chain.Hash{})

// consensusValue is a valid xdr(StellarValue).
type consensusValue []byte

func newConsensusValue(setHash chain.Hash, closeTime uint64, upgrades [][]byte) consensusValue {
	value := binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), setHash[:]...), closeTime)
	value = binary.BigEndian.AppendUint32(value, uint32(len(upgrades)))
	for _, upgrade := range upgrades {
		value = append(binary.BigEndian.AppendUint32(value, uint32(len(upgrade))), upgrade...)
		value = append(value, make([]byte, xdrcursor.PadLength(len(upgrade))-len(upgrade))...)
	}
	return binary.BigEndian.AppendUint32(value, uint32(xdr.StellarValueTypeStellarValueBasic))
}

func (v consensusValue) getSetHash() *chain.Hash { return (*chain.Hash)(v) }
func (v consensusValue) getCloseTime() uint64    { return binary.BigEndian.Uint64(v[hashBytes:]) }

func (v consensusValue) listUpgrades() (upgrades [][]byte) {
	cursor := xdrcursor.Cursor(v[hashBytes+8:])
	for range cursor.ReadUint32() {
		length := int(cursor.ReadUint32())
		upgrades = append(upgrades, cursor.ReadBytes(xdrcursor.PadLength(length))[:length])
	}
	return upgrades
}

// header is a LedgerHeader.
type header struct {
	version           uint32
	previousHash      chain.Hash
	value             consensusValue
	resultSetHash     chain.Hash
	stateHash         chain.Hash
	sequence          chain.Sequence
	totalCoins        int64
	feePool           int64
	inflationSequence uint32
	idPool            uint64
	baseFee           uint32
	baseReserve       uint32
	maxTxSetSize      uint32
	skipList          [4]chain.Hash
	extension         []byte // the encoded union
}

// parseHeader reads a LedgerHeaderHistoryEntry. The header aliases record.
func parseHeader(record []byte) (header, error) {
	parsed, err := archive.ParseHeader(record)
	if err != nil {
		return header{}, err
	}
	h := header{
		version: parsed.Version, previousHash: parsed.PreviousHash, value: parsed.ConsensusValue,
		resultSetHash: parsed.ResultSetHash, stateHash: parsed.StateHash, sequence: parsed.Sequence,
		totalCoins: parsed.TotalCoins, feePool: parsed.FeePool, inflationSequence: parsed.InflationSequence, idPool: parsed.IDPool,
		baseFee: parsed.BaseFee, baseReserve: parsed.BaseReserve, maxTxSetSize: parsed.MaxTxSetSize, extension: parsed.Extension,
	}
	for index := range h.skipList {
		h.skipList[index] = chain.Hash(parsed.SkipList[index*hashBytes:])
	}
	return h, nil
}

func (h *header) appendXDR(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, h.version), h.previousHash[:]...)
	buffer = append(append(append(buffer, h.value...), h.resultSetHash[:]...), h.stateHash[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(h.sequence))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.totalCoins))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.feePool))
	buffer = binary.BigEndian.AppendUint32(buffer, h.inflationSequence)
	buffer = binary.BigEndian.AppendUint64(buffer, h.idPool)
	buffer = binary.BigEndian.AppendUint32(buffer, h.baseFee)
	buffer = binary.BigEndian.AppendUint32(buffer, h.baseReserve)
	buffer = binary.BigEndian.AppendUint32(buffer, h.maxTxSetSize)
	for index := range h.skipList {
		buffer = append(buffer, h.skipList[index][:]...)
	}
	return append(buffer, h.extension...)
}

// updateSkipList follows the update of stateHash.
func (h *header) updateSkipList() { UpdateSkipList(&h.skipList, h.sequence, h.stateHash) }

// UpdateSkipList turns the skipList of the previous header into that of the ledger with sequence and stateHash.
func UpdateSkipList[Hash ~[32]byte](skipList *[4]Hash, sequence chain.Sequence, stateHash Hash) {
	intervals := [4]int64{50, 5000, 50000, 500000}
	remainder := int64(sequence)
	if remainder%intervals[0] != 0 {
		return
	}
	shiftCount := 0
	for ; shiftCount < len(intervals)-1; shiftCount++ {
		if remainder -= intervals[shiftCount]; remainder <= 0 || remainder%intervals[shiftCount+1] != 0 {
			break
		}
	}
	copy(skipList[1:], skipList[:shiftCount])
	skipList[0] = stateHash
}

// describeDifferences lists the fields in which actual differs from expected, by their XDR names.
func describeDifferences(expected, actual *header) string {
	var differences []string
	expectedFields, actualFields := expected.formatFields(), actual.formatFields()
	for index, field := range expectedFields {
		if field != actualFields[index] {
			differences = append(differences, fmt.Sprintf("%s: expected %s, actual %s", field.name, field.text, actualFields[index].text))
		}
	}
	return strings.Join(differences, "; ")
}

type formattedField struct{ name, text string }

func (h *header) formatFields() []formattedField {
	return []formattedField{
		{"ledgerVersion", fmt.Sprint(h.version)},
		{"previousLedgerHash", h.previousHash.String()},
		{"scpValue", fmt.Sprintf("%x", h.value)},
		{"txSetResultHash", h.resultSetHash.String()},
		{"bucketListHash", h.stateHash.String()},
		{"ledgerSeq", fmt.Sprint(h.sequence)},
		{"totalCoins", fmt.Sprint(h.totalCoins)},
		{"feePool", fmt.Sprint(h.feePool)},
		{"inflationSeq", fmt.Sprint(h.inflationSequence)},
		{"idPool", fmt.Sprint(h.idPool)},
		{"baseFee", fmt.Sprint(h.baseFee)},
		{"baseReserve", fmt.Sprint(h.baseReserve)},
		{"maxTxSetSize", fmt.Sprint(h.maxTxSetSize)},
		{"skipList", fmt.Sprint(h.skipList)},
		{"ext", fmt.Sprintf("%x", h.extension)},
	}
}
