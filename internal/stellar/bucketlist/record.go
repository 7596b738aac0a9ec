package bucketlist

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"ledgersync/internal/stellar/archive"
)

// Kind is the BucketEntryType of a record.
type Kind int32

// The kinds of change to a ledger entry.
const (
	Live Kind = 0 // modified
	Dead Kind = 1 // removed
	Init Kind = 2 // created

	kindMetadata Kind = -1
)

// The first protocol versions with each change to the bucket format.
const (
	versionWithMetadata   = 11 // also the first with Init records
	versionWithoutShadows = 12
	versionWithListType   = 23
)

const (
	recordHeaderSizeBytes = 8 // record mark and kind
	maxMetadataSizeBytes  = recordHeaderSizeBytes + 12
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// record is one BucketEntry with its record mark.
type record []byte

func (r record) getKind() Kind { return Kind(binary.BigEndian.Uint32(r[4:])) }

// getPayload returns the LedgerKey of a Dead record, or else the LedgerEntry.
func (r record) getPayload() []byte { return r[recordHeaderSizeBytes:] }

func parsePayloadKey(kind Kind, payload []byte) (key, error) {
	switch kind {
	case Live, Init:
		return parseEntryKey(payload)
	case Dead:
		return parseKey(payload)
	}
	return key{}, fmt.Errorf("bucket entry type is %d, expected LIVE, DEAD or INIT", kind)
}

// getKey returns the key of an indexed record, which has been parsed before.
func (r record) getKey() key {
	parsed, err := parsePayloadKey(r.getKind(), r.getPayload())
	if err != nil {
		panic(fmt.Errorf("indexed bucket record is malformed: %w", err))
	}
	return parsed
}

// readRecord returns the record at the start of data.
func readRecord(data []byte) (record, error) {
	_, rest, err := archive.SplitRecord(data)
	if err != nil {
		return nil, err
	}
	return data[:len(data)-len(rest)], nil
}

func appendRecordHeader(destination []byte, kind Kind, payloadSize int) []byte {
	destination = archive.AppendRecordMark(destination, 4+payloadSize)
	return binary.BigEndian.AppendUint32(destination, uint32(kind))
}

// appendMetadata appends the METAENTRY of a bucket, if its version has one.
func appendMetadata(destination []byte, version uint32) []byte {
	if version < versionWithMetadata {
		return destination
	}
	extension := []byte{0, 0, 0, 0}
	if version >= versionWithListType {
		extension = []byte{0, 0, 0, 1, 0, 0, 0, byte(version / hotArchiveFlag)} // version 1 and the list type
	}
	destination = appendRecordHeader(destination, kindMetadata, 4+len(extension))
	return append(binary.BigEndian.AppendUint32(destination, version&^hotArchiveFlag), extension...)
}

// parseMetadata returns the version of a bucket and the size of its METAENTRY, which may be absent.
func parseMetadata(data []byte) (version uint32, sizeBytes int) {
	first, err := readRecord(data)
	if err != nil || first.getKind() != kindMetadata || len(first.getPayload()) < 4 {
		return 0, 0
	}
	if payload := first.getPayload(); len(payload) == 12 && payload[11] == 1 {
		version = hotArchiveFlag
	}
	return version | binary.BigEndian.Uint32(first.getPayload()), len(first)
}
