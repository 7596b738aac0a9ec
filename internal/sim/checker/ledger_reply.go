package checker

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"slices"

	"github.com/segmentio/asm/base64"

	"ledgersync/internal/stellar/chain"
)

// ledgerReply is a reply of /v1/ledgers. Its byte fields are valid until it is decoded again.
type ledgerReply struct {
	Sequence      chain.Sequence `json:"sequence"`
	Hash          chain.Hash     `json:"hash"`
	ContentDigest chain.Hash     `json:"content_digest"`
	Header        []byte         `json:"header_xdr"`
	Transactions  []byte         `json:"transactions_xdr"`
	Results       []byte         `json:"results_xdr"`
	Meta          []byte         `json:"meta_xdr"`

	buffer []byte // backs the last three fields
}

// fieldPlaceholder is a value that no reply contains.
var fieldPlaceholder = []byte(rand.Text())

// decode has the result of json.Unmarshal into an empty reply.
func (r *ledgerReply) decode(body []byte) error {
	if r.decodeLargeFieldsInPlace(body) {
		return nil
	}
	*r = ledgerReply{buffer: r.buffer}
	return json.Unmarshal(body, r)
}

// decodeLargeFieldsInPlace keeps the three large strings from encoding/json, which would take most of a check's time on them.
// It replaces each with a placeholder, so that encoding/json validates the rest and confirms which field the string
// belongs to. It returns false for a body that is invalid, or that has null, escapes, spaces or another order of those fields.
func (r *ledgerReply) decodeLargeFieldsInPlace(body []byte) bool {
	*r = ledgerReply{buffer: slices.Grow(r.buffer[:0], len(body))}
	fields := []struct {
		prefix  string
		target  *[]byte
		decoded []byte
	}{{prefix: `"transactions_xdr":"`, target: &r.Transactions}, {prefix: `"results_xdr":"`, target: &r.Results}, {prefix: `"meta_xdr":"`, target: &r.Meta}}
	getPlaceholder := func(index int) []byte { return append([]byte{byte(index)}, fieldPlaceholder...) }
	var shortened []byte
	free := r.buffer[:len(body)]
	for index := range fields {
		before, after, isFound := bytes.Cut(body, []byte(fields[index].prefix))
		length := bytes.IndexByte(after, '"')
		if !isFound || length < 0 {
			return false
		}
		// The decoder skips line breaks, which a JSON string must not contain.
		sizeBytes, err := base64.StdEncoding.Decode(free, after[:length])
		if err != nil || base64.StdEncoding.EncodedLen(sizeBytes) != length {
			return false
		}
		shortened = append(append(append(shortened, before...), fields[index].prefix...), base64.StdEncoding.EncodeToString(getPlaceholder(index))...)
		fields[index].decoded, free, body = free[:sizeBytes:sizeBytes], free[sizeBytes:], after[length:]
	}
	if json.Unmarshal(append(shortened, body...), r) != nil {
		return false
	}
	for index, field := range fields {
		if !bytes.Equal(*field.target, getPlaceholder(index)) {
			return false
		}
		*field.target = field.decoded
	}
	return true
}
