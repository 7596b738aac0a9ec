package meta

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// PartialChecker checks consecutive ledgers for which there is no snapshot: each
// STATE must equal the last value that any of them has given the entry. That
// proves no header hash. The zero value is ready to use.
type PartialChecker struct {
	entries partialState
	parsed  ledgermeta.Ledger
	changes changeSet
}

// partialState holds the known LedgerEntry values by LedgerKey.
type partialState map[string][]byte

func (s partialState) Get(destination, key []byte) ([]byte, bool, error) {
	entry, found := s[string(key)]
	return append(destination, entry...), found, nil
}

// Check checks the next ledger, which ledgermeta.Canonicalize has returned. The error is an *engine.InvalidMetaError.
func (c *PartialChecker) Check(ledger *chain.Ledger) error {
	if c.entries == nil {
		c.entries = partialState{}
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err == nil {
		err = c.parsed.ParseValid(ledger.Meta)
	}
	if err == nil {
		c.changes.begin(ledger.Sequence, header.Version)
		c.changes.live, c.changes.isPartial = c.entries, true
		err = c.changes.applyMeta(&c.parsed)
	}
	if err != nil {
		c.entries = nil
		return &engine.InvalidMetaError{Ledger: ledger.Sequence, Detail: err.Error()}
	}
	for _, entry := range c.changes.entries {
		// Meta omits some writes to config settings.
		if entry.value == nil || getKeyType(entry.key) == xdr.LedgerEntryTypeConfigSetting {
			delete(c.entries, string(entry.key))
		} else if entry.isWritten {
			c.entries[string(entry.key)] = entry.value
		}
	}
	for _, key := range c.parsed.EvictedKeys {
		delete(c.entries, string(key))
	}
	return nil
}
