package meta_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

const (
	changeCreated  = xdr.LedgerEntryChangeTypeLedgerEntryCreated
	changeRemoved  = xdr.LedgerEntryChangeTypeLedgerEntryRemoved
	changeRestored = xdr.LedgerEntryChangeTypeLedgerEntryRestored
	changeState    = xdr.LedgerEntryChangeTypeLedgerEntryState
	changeUpdated  = xdr.LedgerEntryChangeTypeLedgerEntryUpdated
)

// stateForger edits meta with the values of earlier ledgers, so that only the deep levels can refute the result.
type stateForger struct {
	forger
	random *rand.Rand
	// history holds every earlier value. Its entry may be live, outdated, removed, evicted or restored.
	history     []ledgermeta.Change
	valuesByKey map[string][][]byte
	evictedKeys [][]byte
}

func (f *stateForger) recordLedger(ledger *chain.Ledger) {
	if ledger.Meta == nil {
		return
	}
	var parsed ledgermeta.Ledger
	require.NoError(f.t, parsed.Parse(bytes.Clone(ledger.Meta)))
	f.evictedKeys = append(f.evictedKeys, parsed.EvictedKeys...)
	require.NoError(f.t, parsed.VisitChanges(func(changes *[]ledgermeta.Change) error {
		for _, change := range *changes {
			if change.Entry != nil {
				f.history = append(f.history, change)
				f.valuesByKey[string(change.Key)] = append(f.valuesByKey[string(change.Key)], change.Entry)
			}
		}
		return nil
	}))
}

// replaceChange replaces one random change of changeType by the result of replace, and reports whether the ledger has one.
func (f *stateForger) replaceChange(changeType xdr.LedgerEntryChangeType, replace func(ledgermeta.Change) []ledgermeta.Change) bool {
	var edits []func()
	require.NoError(f.t, f.VisitChanges(func(changes *[]ledgermeta.Change) error {
		for index, change := range *changes {
			if change.Type == changeType {
				edits = append(edits, func() { *changes = slices.Concat((*changes)[:index], replace(change), (*changes)[index+1:]) })
			}
		}
		return nil
	}))
	if len(edits) > 0 {
		edits[f.random.IntN(len(edits))]()
	}
	return len(edits) > 0
}

// getEarlierValue returns a value that the key of change has had, or else that of change.
func (f *stateForger) getEarlierValue(change ledgermeta.Change) []byte {
	if values := f.valuesByKey[string(change.Key)]; len(values) > 0 {
		return values[f.random.IntN(len(values))]
	}
	return change.Entry
}

// drawEarlierChange returns an earlier value. Half of them belong to an evicted entry.
func (f *stateForger) drawEarlierChange() ledgermeta.Change {
	drawn := f.history[f.random.IntN(len(f.history))]
	if len(f.evictedKeys) > 0 && f.random.IntN(2) == 0 {
		key := f.evictedKeys[f.random.IntN(len(f.evictedKeys))]
		if values := f.valuesByKey[string(key)]; len(values) > 0 {
			return ledgermeta.Change{Key: key, Entry: values[len(values)-1]}
		}
	}
	return drawn
}

// addEarlierEntry adds changes of the given types, all of one earlier entry, to the first operation.
func (f *stateForger) addEarlierEntry(types ...xdr.LedgerEntryChangeType) bool {
	if len(f.Transactions) == 0 || len(f.Transactions[0].Operations) == 0 {
		return false
	}
	drawn := f.drawEarlierChange()
	for _, drawn.Type = range types {
		if drawn.Type == changeRemoved {
			drawn.Entry = nil
		}
		addChanges(&f.Transactions[0].Operations[0], drawn)
	}
	return true
}

func (f *stateForger) evictEarlierEntry() bool {
	key := f.drawEarlierChange().Key
	keyHash := sha256.Sum256(key)
	f.EvictedKeys = append(f.EvictedKeys, key, append(binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeTtl)), keyHash[:]...))
	return true
}

func (f *stateForger) listForgeries(sequence chain.Sequence) map[string]func() bool {
	retype := func(from, to xdr.LedgerEntryChangeType) func() bool {
		return func() bool {
			return f.replaceChange(from, func(change ledgermeta.Change) []ledgermeta.Change {
				return []ledgermeta.Change{{Type: to, Key: change.Key, Entry: change.Entry}}
			})
		}
	}
	revalue := func(changeType xdr.LedgerEntryChangeType, getValue func(ledgermeta.Change) []byte) func() bool {
		return func() bool {
			return f.replaceChange(changeType, func(change ledgermeta.Change) []ledgermeta.Change {
				return []ledgermeta.Change{{Type: changeType, Key: change.Key, Entry: getValue(change)}}
			})
		}
	}
	claimRecentWrite := func(change ledgermeta.Change) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(sequence-1)), change.Entry[4:]...)
	}
	return map[string]func() bool{
		"outdated STATE":       revalue(changeState, f.getEarlierValue),
		"STATE of a new write": revalue(changeState, claimRecentWrite),
		"outdated RESTORED":    revalue(changeRestored, f.getEarlierValue),
		"RESTORED as CREATED":  retype(changeRestored, changeCreated),
		"CREATED as RESTORED":  retype(changeCreated, changeRestored),
		"STATE as RESTORED":    retype(changeState, changeRestored),
		"added creation":       func() bool { return f.addEarlierEntry(changeCreated) },
		"added update":         func() bool { return f.addEarlierEntry(changeState, changeUpdated) },
		"added restoration":    func() bool { return f.addEarlierEntry(changeRestored, changeRemoved) },
		"added eviction":       f.evictEarlierEntry,
		"omitted evictions": func() bool {
			hasEvictions := len(f.EvictedKeys) > 0
			f.EvictedKeys = nil
			return hasEvictions
		},
		"false state size": func() bool {
			f.MeanStateSizeBytes += uint64(f.random.IntN(7) - 3)
			return true
		},
	}
}

// judgeMeta returns the canonical meta that a clone of prover makes of ledger, or else the text of its refusal.
func judgeMeta(t *testing.T, prover *meta.Prover, ledger chain.Ledger) (canonical []byte, refusal string) {
	clone := prover.Clone()
	defer clone.Close()
	err := clone.Prove(&ledger)
	if errors.Is(err, bucketlist.ErrDeepUnavailable) {
		t.Fatalf("ledger %d: expected a verdict, actual %v", ledger.Sequence, err)
	}
	if err != nil {
		return nil, err.Error()
	}
	return ledger.Meta, ""
}

// requireEqualVerdicts requires that a shallow state and a whole one give each forged copy of ledgers the same result or error.
func (f *shallowFixture) requireEqualVerdicts(t *testing.T, ledgers chain.Range) {
	const firstMetaCheckpoint = 1343
	forger := &stateForger{forger: forger{t: t}, random: rand.New(rand.NewPCG(1, 1)), valuesByKey: map[string][][]byte{}}
	for checkpoint := chain.Sequence(firstMetaCheckpoint); checkpoint < ledgers.First; checkpoint += chain.CheckpointLedgers {
		for _, ledger := range f.readCheckpoint(t, checkpoint) {
			forger.recordLedger(&ledger)
		}
	}
	wholeSession, _ := f.openSession(t, ledgers.First-1, -1)
	shallowSession, _ := f.openSession(t, ledgers.First-1, 1<<30)
	whole, shallow := meta.GetProver(wholeSession), meta.GetProver(shallowSession)
	refusalCounts := map[string]int{}
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		for _, ledger := range f.readCheckpoint(t, checkpoint) {
			forgeries := forger.listForgeries(ledger.Sequence)
			for _, name := range slices.Sorted(maps.Keys(forgeries)) {
				forger.reset(&ledger)
				if !forgeries[name]() {
					continue
				}
				forged := ledger
				forged.Meta = forger.Encode()
				expectedMeta, expected := judgeMeta(t, whole, forged)
				actualMeta, actual := judgeMeta(t, shallow, forged)
				if actual != expected || !bytes.Equal(actualMeta, expectedMeta) {
					t.Fatalf("%s in ledger %d: expected the refusal %q and equal meta, actual %q", name, ledger.Sequence, expected, actual)
				}
				refusalCounts[name] += min(len(expected), 1)
			}
			forger.recordLedger(&ledger)
			require.NoError(t, whole.Prove(new(ledger)))
			require.NoError(t, shallow.Prove(new(ledger)))
		}
	}
	for name := range forger.listForgeries(0) {
		if refusalCounts[name] == 0 {
			t.Errorf("expected a refusal of the forgery %q in ledgers %s, actual none", name, ledgers)
		}
	}
}
