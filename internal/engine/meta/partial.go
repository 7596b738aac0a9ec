package meta

import (
	"bytes"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/movement"
)

// PartialChecker checks consecutive ledgers for which there is no snapshot: each
// STATE must equal the last value that any of them has given the entry, and
// effects.Check must pass. That proves no header hash.
type PartialChecker struct {
	NetworkID chain.Hash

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

// checkEffects is effects.Check for a ledger whose previous header is unknown.
func checkEffects(ledger *chain.Ledger, parsed *ledgermeta.Ledger, networkID chain.Hash) error {
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return err
	}
	amended := *ledger
	amended.Meta = parsed.Encode()
	options := effects.Options{Version: header.GetApplyVersion(), HasUpgrades: len(parsed.Upgrades) > 0}
	return effects.Check(&amended, movement.NewParser(networkID), options)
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
		c.changes.begin(ledger.Sequence, header.GetApplyVersion())
		c.changes.live, c.changes.isPartial = c.entries, true
		err = c.changes.applyMeta(&c.parsed)
	}
	if err == nil {
		err = checkEffects(ledger, &c.parsed, c.NetworkID)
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
			c.entries[string(entry.key)] = bytes.Clone(entry.value) // It would keep the whole meta in memory.
		}
	}
	for _, key := range c.parsed.EvictedKeys {
		delete(c.entries, string(key))
	}
	return nil
}
