// Package horizon turns ledgers into the resources of Horizon's API, with the response types of Stellar's SDK, and
// reads the parameters of its requests. It does no I/O. docs/horizon.md is its reference.
package horizon

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"

	"github.com/segmentio/asm/base64"
	"github.com/stellar/go-stellar-sdk/support/render/hal"

	"ledgersync/internal/stellar/chain"
)

// FirstLedger starts Horizon's history, which lacks the genesis ledger.
const FirstLedger chain.Sequence = 2

// ID is a paging token: 32 bits of ledger, 20 of the transaction's position from 1, and 12 of the operation's from 1.
type ID int64

const (
	ledgerShift      = 32
	transactionShift = 12
	operationMask    = 1<<transactionShift - 1
	// MaxID follows every record.
	MaxID ID = math.MaxInt64
)

// NewLedgerID returns the ID of a ledger, which precedes those of its transactions.
func NewLedgerID(sequence chain.Sequence) ID { return ID(min(sequence, math.MaxInt32)) << ledgerShift }

// NewLedgerEndID returns the ID that follows all records of a ledger.
func NewLedgerEndID(sequence chain.Sequence) ID { return NewLedgerID(sequence) | math.MaxUint32 }

// NewTransactionID returns the ID of the transaction with the zero-based index in apply order.
func NewTransactionID(sequence chain.Sequence, index int) ID {
	return NewLedgerID(sequence) | ID(index+1)<<transactionShift
}

// GetLedger returns the ledger that id lies in.
func (id ID) GetLedger() chain.Sequence { return chain.Sequence(id >> ledgerShift) }

// IDRange is the IDs from First to Last.
type IDRange struct{ First, Last ID }

// NewTransactionRange returns the IDs of a transaction and its operations.
func NewTransactionRange(sequence chain.Sequence, index int) IDRange {
	id := NewTransactionID(sequence, index)
	return IDRange{id, id | operationMask}
}

// Intersect returns the IDs that are in both ranges.
func (r IDRange) Intersect(other IDRange) IDRange {
	return IDRange{max(r.First, other.First), min(r.Last, other.Last)}
}

// IsEmpty reports whether r has no ID.
func (r IDRange) IsEmpty() bool { return r.First > r.Last }

func (r IDRange) contains(id ID) bool { return r.First <= id && id <= r.Last }

// Record is an encoded ledger, transaction or operation. It is immutable, does not depend on the request's host,
// and does not retain its ledger.
type Record struct {
	ID ID
	// skeleton is the JSON with relative links, and with emptyXDRFields in place of xdr.
	skeleton []byte
	xdr      *transactionXDR // nil if the record has no transaction
}

type transactionXDR struct{ envelope, result, meta, feeChanges []byte }

// Neither marker can occur within a JSON string, where a quote is escaped. So no memo or name can imitate one.
const (
	linkMarker     = `"href":"`
	emptyXDRFields = `"envelope_xdr":"","result_xdr":"","fee_meta_xdr":""`
)

func newRecord(id ID, resource any, xdr *transactionXDR) (*Record, error) {
	skeleton, err := json.Marshal(resource)
	return &Record{ID: id, skeleton: skeleton, xdr: xdr}, err
}

// GetMemoryBytes returns the memory that r adds to that of previous, which may be nil. The operations of a transaction share its XDR.
func (r *Record) GetMemoryBytes(previous *Record) int {
	if r.xdr == nil || (previous != nil && previous.xdr == r.xdr) {
		return len(r.skeleton)
	}
	return len(r.skeleton) + len(r.xdr.envelope) + len(r.xdr.result) + len(r.xdr.meta) + len(r.xdr.feeChanges)
}

// AppendJSON appends the record as one line, with links that start with base.
func (r *Record) AppendJSON(buffer []byte, base BaseURL) []byte {
	rest := r.skeleton
	for {
		before, after, hasLink := bytes.Cut(rest, []byte(linkMarker))
		if !hasLink {
			break
		}
		buffer = append(append(append(buffer, before...), linkMarker...), base...)
		rest = after
	}
	if r.xdr == nil {
		return append(buffer, rest...)
	}
	before, after, _ := bytes.Cut(rest, []byte(emptyXDRFields))
	buffer = appendBase64(append(buffer, before...), `"envelope_xdr":"`, r.xdr.envelope)
	buffer = appendBase64(buffer, `","result_xdr":"`, r.xdr.result)
	buffer = appendBase64(buffer, `","result_meta_xdr":"`, r.xdr.meta)
	buffer = appendBase64(buffer, `","fee_meta_xdr":"`, r.xdr.feeChanges)
	return append(append(buffer, '"'), after...)
}

func appendBase64(buffer []byte, prefix string, content []byte) []byte {
	sizeBytes := base64.StdEncoding.EncodedLen(len(content))
	buffer = slices.Grow(append(buffer, prefix...), sizeBytes)
	base64.StdEncoding.Encode(buffer[len(buffer):len(buffer)+sizeBytes], content)
	return buffer[:len(buffer)+sizeBytes]
}

func newPagedLink(href string) hal.Link { return hal.NewLink(href + hal.StandardPagingOptions) }
