package rerun

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/ledgermeta"
)

// decodeChanges converts the engine's changes, which are in canonical order.
func decodeChanges(decoded xdr.LedgerEntryChanges) (changes []ledgermeta.Change) {
	for _, change := range decoded {
		converted := ledgermeta.Change{Type: change.Type}
		if change.Removed != nil {
			converted.Key = encode(change.Removed)
		} else {
			converted.Entry = encode(change)[4:]
			converted.Key, _ = bucketlist.AppendKey(nil, converted.Entry) // the entry was just decoded
		}
		changes = append(changes, converted)
	}
	return changes
}

// decodeFeeChanges converts the engine's xdr(LedgerEntryChanges).
func decodeFeeChanges(encoded []byte) ([]ledgermeta.Change, error) {
	var decoded xdr.LedgerEntryChanges
	err := decoded.UnmarshalBinary(encoded)
	return decodeChanges(decoded), err
}

// decodeMeta converts the engine's xdr(TransactionMeta) V2.
func decodeMeta(encoded []byte) (*ledgermeta.Transaction, error) {
	var decoded xdr.TransactionMeta
	if err := decoded.UnmarshalBinary(encoded); err != nil {
		return nil, err
	}
	meta := &ledgermeta.Transaction{Before: decodeChanges(decoded.V2.TxChangesBefore), After: decodeChanges(decoded.V2.TxChangesAfter)}
	for _, operation := range decoded.V2.Operations {
		meta.Operations = append(meta.Operations, decodeChanges(operation.Changes))
	}
	return meta, nil
}

// comparer describes the first difference between recorded and computed changes, or returns "".
type comparer struct {
	// isLegacy is for ledgers before protocol 10. Their meta may omit STATE
	// changes, or have lastModifiedLedgerSeq 0 in them.
	isLegacy bool
}

func isState(change ledgermeta.Change) bool {
	return change.Type == xdr.LedgerEntryChangeTypeLedgerEntryState
}

func (c comparer) compareChanges(subject string, expected, actual []ledgermeta.Change) string {
	if c.isLegacy {
		actual = slices.DeleteFunc(slices.Clone(actual), func(computed ledgermeta.Change) bool {
			return isState(computed) && !slices.ContainsFunc(expected, func(recorded ledgermeta.Change) bool {
				return isState(recorded) && bytes.Equal(recorded.Key, computed.Key)
			})
		})
	}
	for index := range max(len(expected), len(actual)) {
		if index >= min(len(expected), len(actual)) || !c.isEqual(expected[index], actual[index]) {
			return fmt.Sprintf("%s, change %d: expected %s, actual %s", subject, index, formatChange(expected, index), formatChange(actual, index))
		}
	}
	return ""
}

func (c comparer) isEqual(expected, actual ledgermeta.Change) bool {
	if c.isLegacy && isState(expected) && isState(actual) && binary.BigEndian.Uint32(expected.Entry) == 0 {
		return bytes.Equal(expected.Entry[4:], actual.Entry[4:])
	}
	return expected.Type == actual.Type && bytes.Equal(expected.Key, actual.Key) && bytes.Equal(expected.Entry, actual.Entry)
}

// formatChange gives the type of a change and its entry, or the key of a removal, in base64.
func formatChange(changes []ledgermeta.Change, index int) string {
	if index >= len(changes) {
		return "none"
	}
	change := changes[index]
	body := change.Entry
	if body == nil {
		body = change.Key
	}
	return fmt.Sprintf("%s %s (%s)", strings.TrimPrefix(change.Type.String(), "LedgerEntryChangeTypeLedgerEntry"),
		strings.TrimPrefix(getKeyType(change.Key).String(), "LedgerEntryType"), base64.StdEncoding.EncodeToString(body))
}

func (c comparer) compareChangesBefore(expected, actual *ledgermeta.Transaction) string {
	return c.compareChanges("changes before the operations", slices.Concat(expected.FeeBump, expected.Before), slices.Concat(actual.FeeBump, actual.Before))
}

// compareMeta compares everything after the fee.
func (c comparer) compareMeta(expected, actual *ledgermeta.Transaction) string {
	if difference := c.compareChangesBefore(expected, actual); difference != "" {
		return difference
	}
	if len(expected.Operations) != len(actual.Operations) {
		return fmt.Sprintf("expected the changes of %d operations, actual %d", len(expected.Operations), len(actual.Operations))
	}
	for index, changes := range expected.Operations {
		if difference := c.compareChanges(fmt.Sprintf("operation %d", index), changes, actual.Operations[index]); difference != "" {
			return difference
		}
	}
	return c.compareChanges("changes after the operations", expected.After, actual.After)
}
