package meta_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
)

// shiftExpiry returns a TTL entry that lives for ledgerCount further ledgers.
func shiftExpiry(entry []byte, ledgerCount int32) []byte {
	const liveUntilOffset = 40
	shifted := bytes.Clone(entry)
	binary.BigEndian.PutUint32(shifted[liveUntilOffset:], binary.BigEndian.Uint32(entry[liveUntilOffset:])+uint32(ledgerCount))
	return shifted
}

func addUpdate(list *[]ledgermeta.Change, key string, before, after []byte) {
	addChanges(list, ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, Key: []byte(key), Entry: before},
		ledgermeta.Change{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Key: []byte(key), Entry: after})
}

// Level 0 of an odd ledger has the previous ledger's records, so writing one of them again does not change the state hash.
func TestForgedFinalTTLIsRefused(t *testing.T) {
	t.Parallel()
	forgeryCount := 0
	for _, recorded := range laketest.ReadChains(t, "meta-chains/unit-protocol-26-soroban*.zst") {
		prover, err := meta.NewProver(archive.ComputeNetworkID(recorded.Passphrase), recorded.Genesis.Version, recorded.Genesis.Entries)
		require.NoError(t, err)
		var previous map[string][]byte
		for _, ledger := range recorded.Ledgers {
			if ledger.Sequence == 1 {
				continue
			}
			for key, entry := range previous {
				f := &forger{t: t}
				if f.reset(&ledger); entry == nil || len(f.Transactions) == 0 || len(f.Transactions[0].Operations) == 0 || len(f.listValues([]byte(key))) > 0 {
					continue
				}
				addUpdate(&f.Transactions[0].Operations[0], key, entry, shiftExpiry(entry, -1))
				forged, clone := ledger, prover.Clone()
				forged.Meta = f.Encode()
				invalid, isRefused := errors.AsType[*engine.InvalidMetaError](clone.Prove(&forged))
				if clone.Close(); !isRefused {
					t.Fatalf("a shorter TTL in ledger %d is accepted", ledger.Sequence)
				} else if invalid.StateHash.IsZero() {
					forgeryCount++
				}
			}
			require.NoError(t, prover.Prove(&ledger))
			previous, err = ledgerview.GetFinalEntries(ledger.Meta, func(key []byte) bool { return xdr.LedgerKeyView(key).MustType() == xdr.LedgerEntryTypeTtl })
			require.NoError(t, err)
		}
		prover.Close()
	}
	if forgeryCount == 0 {
		t.Error("no forgery has the true state hash")
	}
}

func TestEvictionsOfThePublicNetworkAreAccepted(t *testing.T) {
	t.Parallel()
	keyCount := 0
	for _, recorded := range laketest.ReadChains(t, "ledger-close-meta/pubnet*") {
		for _, ledger := range recorded.Ledgers {
			var parsed ledgermeta.Ledger
			header, err := archive.ParseHeader(ledger.Header)
			require.NoError(t, errors.Join(err, parsed.Parse(ledger.Meta)))
			require.NoError(t, meta.CheckEvictedKeys(header.Version, parsed.EvictedKeys))
			keyCount += len(parsed.EvictedKeys)
		}
	}
	if keyCount == 0 {
		t.Error("no recorded ledger has an eviction")
	}
}
