package index

import (
	"io"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

func listEvents(t *testing.T, ledger *chain.Ledger, networkID chain.Hash) (events []xdr.ContractEvent) {
	header, err := archive.ParseHeader(ledger.Header)
	require.NoError(t, err)
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	for _, stored := range transactions {
		transaction, err := movement.Parse(&stored, networkID)
		require.NoError(t, err)
		listed, err := transaction.ListEvents(header.Version)
		require.NoError(t, err)
		events = append(events, slices.Concat(listed.Operations...)...)
		for _, fee := range listed.Transaction {
			events = append(events, fee.Event)
		}
	}
	return events
}

// buildLedgerKeys returns a function that reports whether a search for a key finds ledger.
func buildLedgerKeys(t *testing.T, ledger *chain.Ledger, networkID chain.Hash) func(Key) bool {
	builder, keys := NewBuilder(networkID), map[Key]Flags{}
	require.NoError(t, builder.AddLedger(ledger))
	for _, entry := range builder.entries {
		keys[entry.Key] |= entry.Flags
	}
	require.NoError(t, builder.Finish(io.Discard))
	return func(key Key) bool {
		flags, isPresent := keys[key.getStored(KeyRulesVersion)]
		return isPresent && flags&key.getFlags() == key.getFlags()
	}
}

func TestEveryEventOfRealLedgersHasItsKeys(t *testing.T) {
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for _, ledger := range recorded.Ledgers {
				hasKey := buildLedgerKeys(t, &ledger, file.NetworkID)
				for _, event := range listEvents(t, &ledger, file.NetworkID) {
					if event.ContractId != nil && !hasKey(NewContractKey(chain.Hash(*event.ContractId))) {
						t.Fatalf("ledger %d lacks the contract key of event %v", ledger.Sequence, event)
					}
					for _, topic := range event.Body.V0.Topics[:min(maxIndexedTopics, len(event.Body.V0.Topics))] {
						if candidates, err := ListTopicKeys(file.NetworkID, topic); !slices.ContainsFunc(candidates, hasKey) {
							t.Fatalf("ledger %d lacks a key for topic %v of event %v; error %v", ledger.Sequence, topic, event, err)
						}
					}
				}
			}
		}
	})
}
