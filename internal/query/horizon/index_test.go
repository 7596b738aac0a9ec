package horizon

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/vfs/memfs"
)

// listParticipantKeys returns the index keys under which the exact rule needs ledger, and the accounts that it names.
func listParticipantKeys(t *testing.T, ledger *chain.Ledger, networkID chain.Hash) (keys map[index.Key]bool, accounts map[[32]byte]bool) {
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	keys, accounts = map[index.Key]bool{}, map[[32]byte]bool{}
	records := NewLedger(LedgerContent{Sequence: ledger.Sequence, Transactions: transactions}, networkID)
	for i := range transactions {
		parsed, err := records.transactions[i].parse()
		require.NoError(t, err)
		newVisitor := func(role index.Role) accountVisitor {
			return func(account [32]byte) {
				accounts[account] = true
				keys[index.NewParticipantKey(account, role, true)] = true
				keys[index.NewParticipantKey(account, role, !transactions[i].IsSuccessful())] = true
			}
		}
		parsed.visitParticipants(newVisitor(index.RoleTransaction))
		for operationIndex := range parsed.operations {
			visit := func(account [32]byte) {
				if newVisitor(index.RoleOperation)(account); parsed.isPayment(operationIndex) {
					newVisitor(index.RolePayment)(account)
				}
			}
			parsed.visitOperationParticipants(operationIndex, visit)
			parsed.visitEventParticipants(visit)
		}
	}
	return keys, accounts
}

func indexLedgers(t *testing.T, ledgers []chain.Ledger, networkID chain.Hash) *index.Snapshot {
	builder := index.NewBuilder(networkID)
	for i := range ledgers {
		require.NoError(t, builder.AddLedger(&ledgers[i]))
	}
	var run bytes.Buffer
	require.NoError(t, builder.Finish(&run))
	merged, err := index.Open(index.Options{FS: memfs.New(), Directory: "/index"}, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = merged.Close() })
	id := index.SegmentID{Range: chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence}}
	require.NoError(t, merged.Add(id, run.Bytes()))
	snapshot := merged.Acquire()
	t.Cleanup(snapshot.Release)
	return snapshot
}

func TestIndexHasEveryParticipantAndFewOthers(t *testing.T) {
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		var expectedCount, excessCount int
		for _, recorded := range file.Chains {
			snapshot := indexLedgers(t, recorded.Ledgers, file.NetworkID)
			for _, ledger := range recorded.Ledgers {
				expected, accounts := listParticipantKeys(t, &ledger, file.NetworkID)
				expectedCount += len(expected)
				for account := range accounts {
					for variant := range 6 {
						key, hitCount := index.NewParticipantKey(account, index.RoleTransaction<<(variant/2), variant%2 == 0), 0
						for _, err := range snapshot.Search(key, chain.Range{First: ledger.Sequence, Last: ledger.Sequence}, index.Ascending) {
							require.NoError(t, err)
							hitCount++
						}
						if expected[key] && hitCount == 0 {
							t.Fatalf("ledger %d: account %x lacks the flag %06b", ledger.Sequence, account, key.Suffix[1])
						} else if !expected[key] {
							excessCount += hitCount
						}
					}
				}
			}
		}
		if t.Logf("%d expected hits and %d others", expectedCount, excessCount); excessCount > 10+expectedCount/10 {
			t.Error("expected at most a tenth more hits than the exact rule has")
		}
	})
}
