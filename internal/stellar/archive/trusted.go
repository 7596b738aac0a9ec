package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"ledgersync/internal/platform/textfile"
	"ledgersync/internal/stellar/chain"
)

// maxTrustedHashFileBytes allows about 200 million ledgers at one hash per checkpoint.
const maxTrustedHashFileBytes = 256 << 20

// LoadAnchors returns the anchors of a trusted hash file, if path is not
// empty, and of LEDGER:HASH arguments, merged by [MergeAnchors].
func LoadAnchors(path string, arguments []string) ([]chain.Anchor, error) {
	var anchors []chain.Anchor
	if path != "" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read trusted hash file: %w", err)
		}
		defer file.Close()
		if anchors, err = ReadTrustedHashes(file); err != nil {
			return nil, fmt.Errorf("trusted hash file %s: %w", path, err)
		}
	}
	for _, argument := range arguments {
		anchor, err := ParseAnchor(argument)
		if err != nil {
			return nil, err
		}
		anchors = append(anchors, anchor)
	}
	return MergeAnchors(anchors)
}

// ParseAnchor parses LEDGER:HASH, a decimal ledger and 64 hex digits.
func ParseAnchor(text string) (chain.Anchor, error) {
	ledger, hash, found := strings.Cut(strings.TrimSpace(text), ":")
	if !found {
		return chain.Anchor{}, fmt.Errorf("trusted hash %.100q does not have the form LEDGER:HASH", text)
	}
	anchor, err := newAnchor(ledger, hash)
	if err != nil {
		return chain.Anchor{}, fmt.Errorf("trusted hash %.100q: %w", text, err)
	}
	return anchor, nil
}

func newAnchor(ledgerText, hashText string) (chain.Anchor, error) {
	ledger, err := strconv.ParseUint(ledgerText, 10, 32)
	if err != nil || ledger == 0 {
		return chain.Anchor{}, fmt.Errorf("ledger %.40q is not an integer from 1 to 4294967295", ledgerText)
	}
	hash, err := chain.ParseHash(hashText)
	return chain.Anchor{Ledger: chain.Sequence(ledger), Hash: hash}, err
}

// MergeAnchors returns the anchors of all lists in ascending ledger order, once
// each. Two different hashes for one ledger are an error.
func MergeAnchors(lists ...[]chain.Anchor) ([]chain.Anchor, error) {
	anchors := slices.Concat(lists...)
	slices.SortFunc(anchors, func(left, right chain.Anchor) int { return cmp.Compare(left.Ledger, right.Ledger) })
	anchors = slices.Compact(anchors)
	for index := 1; index < len(anchors); index++ {
		if left, right := anchors[index-1], anchors[index]; left.Ledger == right.Ledger {
			return nil, fmt.Errorf("ledger %d has conflicting trusted hashes %s and %s", left.Ledger, left.Hash, right.Hash)
		}
	}
	return anchors, nil
}

// ReadTrustedHashes reads the output of `stellar-core verify-checkpoints`, a
// JSON array of [ledger, "hash"] pairs in any order, with an optional [0, ""]
// sentinel. It returns at least one anchor, in ascending ledger order.
func ReadTrustedHashes(source io.Reader) ([]chain.Anchor, error) {
	data, err := io.ReadAll(io.LimitReader(source, maxTrustedHashFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxTrustedHashFileBytes {
		return nil, fmt.Errorf("%w: more than %d bytes", ErrLimitExceeded, maxTrustedHashFileBytes)
	}
	if data, err = textfile.Decode(data); err != nil {
		return nil, err
	}
	var pairs [][]json.RawMessage
	if err := json.Unmarshal(data, &pairs); err != nil {
		const expected = `expected a JSON array of [ledger, "hash"] pairs`
		if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w; %s", 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), err, expected)
		}
		return nil, fmt.Errorf("content starts with %.40q; %s", data, expected)
	}
	anchors := make([]chain.Anchor, 0, len(pairs))
	for index, pair := range pairs {
		var hash string
		if len(pair) != 2 || json.Unmarshal(pair[1], &hash) != nil {
			return nil, fmt.Errorf(`entry %d is not a [ledger, "hash"] pair`, index+1)
		}
		if string(pair[0]) == "0" && hash == "" {
			continue
		}
		anchor, err := newAnchor(string(pair[0]), hash)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index+1, err)
		}
		anchors = append(anchors, anchor)
	}
	if len(anchors) == 0 {
		return nil, errors.New("the array contains no hashes")
	}
	return MergeAnchors(anchors)
}

// WriteTrustedHashes writes anchors, given in ascending ledger order, as
// `stellar-core verify-checkpoints` does.
func WriteTrustedHashes(destination io.Writer, anchors []chain.Anchor) error {
	writer := bufio.NewWriter(destination)
	fmt.Fprintln(writer, "[")
	for _, anchor := range slices.Backward(anchors) {
		fmt.Fprintf(writer, "[%d, \"%s\"],\n", anchor.Ledger, anchor.Hash)
	}
	fmt.Fprint(writer, "[0, \"\"]\n]\n")
	return writer.Flush()
}
