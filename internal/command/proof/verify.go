// Package proof writes and checks portable evidence that one transaction and its
// result are in a chain. docs/format.md specifies the file.
package proof

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

const (
	magic = "ledgersync proof 1\n"
)

// Report is what a proof establishes. It has nothing from meta, which no hash covers.
type Report struct {
	// ProvenBy is the highest trusted hash that the proof's headers lead to, as LEDGER:HASH.
	ProvenBy string `json:"proven_by"`
	// Passphrase is proven too, since the transaction's hash covers it.
	Passphrase       string         `json:"network_passphrase"`
	Hash             chain.Hash     `json:"hash"`
	InnerHash        chain.Hash     `json:"inner_hash,omitzero"`
	Ledger           chain.Sequence `json:"ledger"`
	ClosedAt         string         `json:"closed_at"`
	ApplicationOrder int            `json:"application_order"`
	Successful       bool           `json:"successful"`
	// Warning is set if the result did not consume the sequence number.
	Warning string `json:"warning,omitempty"`
	*decoded.Transaction
	Envelope []byte `json:"envelope_xdr"`
	Result   []byte `json:"result_xdr"`
}

// WriteJSON writes r for a terminal, with every character that is not printable escaped.
func (r *Report) WriteJSON(output io.Writer) error {
	encoded, err := jsonreply.MarshalIndented(r)
	if err != nil {
		return err
	}
	var text []byte
	for _, character := range string(encoded) {
		if character == '\n' || unicode.IsPrint(character) {
			text = utf8.AppendRune(text, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			text = fmt.Appendf(text, `\u%04x`, unit)
		}
	}
	_, err = output.Write(append(text, '\n'))
	return err
}

// subject is the part of a proof before the headers of later ledgers.
type subject struct {
	passphrase string
	hash       chain.Hash
	ledger     chain.Ledger // without meta
}

func (s *subject) encode() []byte {
	encoded := []byte(magic)
	passphrase, _ := xdr.ScString(s.passphrase).MarshalBinary() // an XDR string without a limit
	for _, record := range [][]byte{passphrase, s.hash[:], s.ledger.Header, s.ledger.Transactions, s.ledger.Results} {
		encoded = archive.AppendRecord(encoded, record)
	}
	return encoded
}

func readSubject(source io.Reader) (*subject, error) {
	var records [5][]byte
	reader := archive.NewRecordReader(source, archive.MaxLedgerBytes)
	for index := range records {
		var err error
		if records[index], err = reader.AppendNext(nil); err != nil {
			return nil, fmt.Errorf("the file is truncated or damaged in record %d: %w", index+1, err)
		}
	}
	if len(records[1]) != len(chain.Hash{}) {
		return nil, fmt.Errorf("the transaction hash has %d bytes, expected %d", len(records[1]), len(chain.Hash{}))
	}
	var passphrase xdr.ScString
	if err := xdr.SafeUnmarshal(records[0], &passphrase); err != nil {
		return nil, fmt.Errorf("the network passphrase is damaged: %w", err)
	}
	ledger, err := archive.NewLedger(records[2])
	ledger.Transactions, ledger.Results = records[3], records[4]
	return &subject{string(passphrase), chain.Hash(records[1]), ledger}, err
}

// describe checks the transaction set and the results against the header, and finds the transaction in them.
func (s *subject) describe() (*Report, error) {
	header, err := archive.ParseHeader(s.ledger.Header)
	if err != nil {
		return nil, err
	}
	transactions, err := archive.VerifyTransactionsRecord(&header, s.ledger.Transactions)
	if err != nil {
		return nil, err
	} else if !bytes.Equal(transactions, s.ledger.Transactions) {
		return nil, fmt.Errorf("the transaction set of ledger %d is not in canonical form", header.Sequence)
	}
	if _, err := archive.VerifyResultsRecord(&header, s.ledger.Results); err != nil {
		return nil, err
	}
	networkID := archive.ComputeNetworkID(s.passphrase)
	transaction, isFound, err := ledgerview.FindTransaction(&s.ledger, networkID, s.hash)
	if err != nil {
		return nil, err
	} else if !isFound {
		return nil, fmt.Errorf("ledger %d does not contain transaction %s", header.Sequence, s.hash)
	}
	described, err := decoded.DecodeTransaction(&transaction, networkID)
	var warning string
	if !transaction.HasConsumedSequence() {
		warning = "the transaction was rejected before it was applied; this proof does not exclude that another ledger applied it"
	}
	return &Report{
		Passphrase: s.passphrase, Hash: transaction.Hash, InnerHash: transaction.InnerHash, Ledger: header.Sequence,
		ClosedAt: time.Unix(header.CloseTime, 0).UTC().Format(time.RFC3339), ApplicationOrder: transaction.Index + 1,
		Successful: transaction.IsSuccessful(), Warning: warning, Transaction: described, Envelope: transaction.Envelope, Result: transaction.Result,
	}, err
}

// checkLink returns the anchor of next, which must follow previous.
func checkLink(previous chain.Anchor, next *chain.Ledger) (chain.Anchor, error) {
	if next.Sequence != previous.Ledger+1 || next.PreviousHash != previous.Hash {
		return previous, fmt.Errorf("the header of ledger %d does not follow ledger %d with hash %s", next.Sequence, previous.Ledger, previous.Hash)
	}
	return chain.Anchor{Ledger: next.Sequence, Hash: next.Hash}, nil
}

// Verify reads a proof as a stream. It succeeds if at least one of trusted, which
// is in ascending order, is at a ledger of the proof, and each that is has that ledger's hash.
func Verify(ctx context.Context, source io.Reader, trusted []chain.Anchor) (*Report, error) {
	buffered := bufio.NewReaderSize(source, 256<<10)
	if start, err := buffered.Peek(len(magic)); string(start) != magic {
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		return nil, fmt.Errorf("the file starts with %q, expected %q; a proof is binary, so it must be copied unchanged", start, magic)
	}
	_, _ = buffered.Discard(len(magic)) // Peek has buffered these bytes
	claimed, err := readSubject(buffered)
	if err != nil {
		return nil, err
	}
	report, err := claimed.describe()
	if err != nil {
		return nil, err
	}
	reader := archive.NewRecordReader(buffered, archive.MaxHeaderRecordBytes)
	current := chain.Anchor{Ledger: report.Ledger - 1, Hash: claimed.ledger.PreviousHash}
	for record := claimed.ledger.Header; ctx.Err() == nil; {
		for ; len(trusted) > 0 && trusted[0].Ledger <= current.Ledger; trusted = trusted[1:] {
			if trusted[0].Ledger == current.Ledger && trusted[0].Hash != current.Hash {
				return nil, fmt.Errorf("ledger %d has hash %s in the proof, but the trusted hash is %s", current.Ledger, current.Hash, trusted[0].Hash)
			} else if trusted[0] == current && current.Ledger >= report.Ledger {
				report.ProvenBy = fmt.Sprintf("%d:%s", current.Ledger, current.Hash)
			}
		}
		if errors.Is(err, io.EOF) {
			return checkAnchored(report, current.Ledger, trusted)
		}
		var next chain.Ledger
		if err == nil {
			next, err = archive.NewLedger(record)
		}
		if err == nil {
			current, err = checkLink(current, &next)
		}
		if err != nil {
			return nil, fmt.Errorf("the file is truncated or damaged after ledger %d: %w", current.Ledger, err)
		}
		record, err = reader.AppendNext(record[:0])
	}
	return nil, ctx.Err()
}

func checkAnchored(report *Report, last chain.Sequence, later []chain.Anchor) (*Report, error) {
	switch {
	case report.ProvenBy != "":
		return report, nil
	case len(later) > 0:
		return nil, fmt.Errorf("the proof ends at ledger %d, below the trusted hash of ledger %d; create it with --anchor %[2]d", last, later[0].Ledger)
	default:
		return nil, fmt.Errorf("a trusted hash below the transaction proves nothing; give one of a ledger from %d to %d", report.Ledger, last)
	}
}
