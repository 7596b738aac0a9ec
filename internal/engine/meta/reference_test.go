package meta_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

func TestRecordedChainsAreProven(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pattern                     string
		provenCount, unchangedCount int
	}{
		{"meta-chains/*.zst", 9543, 9543},
		{"horizon-chains/*/*.zst", 1156, 706},
		{"horizon-scenarios/*", 135, 135},
		{"ledger-close-meta/*", 0, 2475},
		{"pubnet-ledger-close-meta/*", 0, 1},
	} {
		provenCount, unchangedCount := 0, 0
		for index, recorded := range laketest.ReadChains(t, test.pattern) {
			result, err := recorded.ProveMeta(recorded.Passphrase, recorded.Genesis)
			if err != nil || len(result.Mismatches) > 0 {
				t.Errorf("chain %d, of %s: %v, mismatches %v", index, recorded.Path, err, result.Mismatches)
				continue
			}
			for index, ledger := range result.Checked {
				if result.HasCompleteState {
					provenCount++
				}
				if bytes.Equal(ledger.Meta, recorded.Ledgers[index].Meta) {
					unchangedCount++
				}
			}
		}
		if provenCount != test.provenCount || unchangedCount != test.unchangedCount {
			t.Errorf("%s: expected %d proven ledgers and %d whose meta needs no amendment, actual %d and %d",
				test.pattern, test.provenCount, test.unchangedCount, provenCount, unchangedCount)
		}
	}
}

// listChanges returns the changes of canonical meta in order of effect.
func listChanges(t *testing.T, canonical []byte) (all []ledgermeta.Change) {
	var parsed ledgermeta.Ledger
	require.NoError(t, parsed.Parse(canonical))
	require.NoError(t, parsed.VisitChanges(func(changes *[]ledgermeta.Change) error {
		all = append(all, *changes...)
		return nil
	}))
	return all
}

// isIntermediate reports whether the one change in which actual differs from expected has a value that no hash
// covers, because the ledger overwrites it without a STATE. Old producers omit STATE, and parallel TTL extensions compete.
func isIntermediate(t *testing.T, expected, actual []byte) bool {
	expectedChanges, actualChanges := listChanges(t, expected), listChanges(t, actual)
	for index, change := range expectedChanges {
		if other := actualChanges[index]; other.Type != change.Type || !bytes.Equal(other.Entry, change.Entry) {
			hasKey := func(other ledgermeta.Change) bool { return bytes.Equal(other.Key, change.Key) }
			later := expectedChanges[index+1:]
			next := slices.IndexFunc(later, hasKey)
			if xdr.LedgerKeyView(change.Key).MustType() == xdr.LedgerEntryTypeTtl {
				return next >= 0 || slices.ContainsFunc(expectedChanges[:index], hasKey)
			}
			return next >= 0 && change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState && later[next].Type != xdr.LedgerEntryChangeTypeLedgerEntryState
		}
	}
	return false
}

// TestChangeToAnyValueIsCaught flips one bit in each word of recorded meta. The copy must be refused, or give
// the same canonical meta. LEDGERSYNC_EXHAUSTIVE=1 covers every chain and word instead of a sample.
func TestChangeToAnyValueIsCaught(t *testing.T) {
	t.Parallel()
	chainStep, maxMutations := 37, 150
	if os.Getenv("LEDGERSYNC_EXHAUSTIVE") != "" {
		chainStep, maxMutations = 1, 4000
	}
	chains := slices.Concat(laketest.ReadChains(t, "meta-chains/*.zst"), laketest.ReadChains(t, "horizon-chains/*/*.zst"))
	for group := range slices.Chunk(chains, chainStep) {
		t.Run(group[0].Path, func(t *testing.T) {
			t.Parallel()
			mutateChain(t, group[0], maxMutations)
		})
	}
}

func mutateChain(t *testing.T, recorded *laketest.Chain, maxMutations int) {
	prover, err := meta.NewProver(archive.ComputeNetworkID(recorded.Passphrase), recorded.Genesis.Version, recorded.Genesis.Entries)
	require.NoError(t, err)
	defer func() { prover.Close() }()
	var refusedCount, equalCount, intermediateCount int
	for index, expected := range recorded.Ledgers {
		if expected.Sequence == 1 {
			continue
		}
		next := prover.Clone()
		require.NoError(t, next.Prove(&expected))
		record := recorded.RecordedMeta[index]
		for offset := 3; offset < len(record); offset += 4 * (len(record)/4/maxMutations + 1) {
			record[offset] ^= 1
			switch actual, isAccepted := tryMeta(prover, record, expected.Hash); {
			case !isAccepted:
				refusedCount++
			case bytes.Equal(actual, expected.Meta):
				equalCount++
			case isIntermediate(t, recorded.Ledgers[index].Meta, record):
				intermediateCount++
			default:
				t.Errorf("ledger %d: a change to byte %d of %d is accepted", expected.Sequence, offset, len(record))
			}
			record[offset] ^= 1
		}
		prover.Close()
		prover = next
	}
	t.Logf("refused %d, same canonical meta %d, intermediate %d", refusedCount, equalCount, intermediateCount)
}

// tryMeta returns the canonical form of record if it proves the ledger with the given hash. prover is unchanged.
func tryMeta(prover *meta.Prover, record []byte, hash chain.Hash) (canonical []byte, isAccepted bool) {
	ledger, err := ledgermeta.Canonicalize(record)
	if err != nil || ledger.Hash != hash {
		return nil, false
	}
	clone := prover.Clone()
	defer clone.Close()
	err = clone.Prove(&ledger)
	return ledger.Meta, err == nil
}
