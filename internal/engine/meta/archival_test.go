package meta

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// The expectations of these tests follow from stellar-core's eviction scan and its repair of the hot archive.
// A test states each ledger's batches, and the prover must derive them from meta to arrive at the same header.

func encodeValue(t *testing.T, value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	require.NoError(t, err)
	return encoded
}

func newSettingEntry(ledger chain.Sequence, setting xdr.ConfigSettingEntry) xdr.LedgerEntry {
	return xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeConfigSetting, ConfigSetting: &setting}}
}

// newIteratorEntry returns the eviction iterator at an offset of level 1 curr.
func newIteratorEntry(ledger chain.Sequence, offset int) xdr.LedgerEntry {
	return newSettingEntry(ledger, xdr.ConfigSettingEntry{
		ConfigSettingId:  xdr.ConfigSettingIdConfigSettingEvictionIterator,
		EvictionIterator: &xdr.EvictionIterator{BucketListLevel: 1, IsCurrBucket: true, BucketFileOffset: xdr.Uint64(offset)},
	})
}

// newCodeEntry returns the contract code with number as it was written in ledger.
func newCodeEntry(number byte, ledger chain.Sequence, code string) xdr.LedgerEntry {
	return xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{
		Type: xdr.LedgerEntryTypeContractCode, ContractCode: &xdr.ContractCodeEntry{Hash: xdr.Hash{number}, Code: []byte(code)},
	}}
}

func getKey(t *testing.T, entry xdr.LedgerEntry) xdr.LedgerKey {
	key, err := entry.LedgerKey()
	require.NoError(t, err)
	return key
}

// newTTLEntry returns the TTL of entry, which was written in ledger.
func newTTLEntry(t *testing.T, entry xdr.LedgerEntry, ledger, liveUntil chain.Sequence) xdr.LedgerEntry {
	return xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{
		Type: xdr.LedgerEntryTypeTtl, Ttl: &xdr.TtlEntry{KeyHash: sha256.Sum256(encodeValue(t, getKey(t, entry))), LiveUntilLedgerSeq: xdr.Uint32(liveUntil)},
	}}
}

// evictionLedger is the first ledger after the TTL of the genesis entries. Level 1 curr then holds only ledger 1.
const evictionLedger = 5

// archivalChain builds ledgers from stated batches. It is also their archive and meta source.
type archivalChain struct {
	engine.Source
	engine.MetaSource
	t        *testing.T
	expected state
	prover   *Prover
	ledgers  []chain.Ledger // from ledger 2
	snapshot *chain.Snapshot
}

func newArchivalChain(t *testing.T, version uint32, settings xdr.StateArchivalSettings, codes ...xdr.LedgerEntry) *archivalChain {
	settings.StartingEvictionScanLevel, settings.LiveSorobanStateSizeWindowSamplePeriod = 1, 1000
	entries := [][]byte{
		encodeValue(t, newSettingEntry(1, xdr.ConfigSettingEntry{ConfigSettingId: xdr.ConfigSettingIdConfigSettingStateArchival, StateArchivalSettings: &settings})),
		encodeValue(t, newSettingEntry(1, xdr.ConfigSettingEntry{ConfigSettingId: xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow, LiveSorobanStateSizeWindow: &[]xdr.Uint64{0}})),
		encodeValue(t, newIteratorEntry(1, 0)),
	}
	for _, code := range codes {
		entries = append(entries, encodeValue(t, code), encodeValue(t, newTTLEntry(t, code, 1, evictionLedger-1)))
	}
	prover, err := NewProver(chain.Hash{}, version, entries)
	require.NoError(t, err)
	c := &archivalChain{t: t, prover: prover, expected: prover.Clone().state}
	t.Cleanup(func() {
		c.snapshot.Release()
		c.expected.close()
		c.prover.Close()
	})
	return c
}

// ledgerPlan is what happens in one ledger.
type ledgerPlan struct {
	newVersion uint32
	// updated holds pairs of a previous and a new value.
	updated  [][2]xdr.LedgerEntry
	restored []xdr.LedgerEntry
	evicted  []xdr.LedgerEntry
	// archived and iteratorOffset are not in the meta.
	archived       []xdr.LedgerEntry
	iteratorOffset int
}

func (c *archivalChain) getNextSequence() chain.Sequence { return c.expected.live.Ledger() + 1 }

// appendLedger appends a ledger without transactions. An upgrade carries its changes.
func (c *archivalChain) appendLedger(plan ledgerPlan) {
	t, sequence := c.t, c.getNextSequence()
	var changes xdr.LedgerEntryChanges
	var evictedKeys []xdr.LedgerKey
	var hotBatch []bucketlist.Change
	liveBatch := []bucketlist.Change{{Kind: bucketlist.Live, Data: encodeValue(t, newIteratorEntry(sequence, plan.iteratorOffset))}}
	for _, pair := range plan.updated {
		changes = append(changes, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: &pair[0]}, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: &pair[1]})
		liveBatch = append(liveBatch, bucketlist.Change{Kind: bucketlist.Live, Data: encodeValue(t, pair[1])})
	}
	for _, code := range plan.restored {
		code.LastModifiedLedgerSeq = xdr.Uint32(sequence)
		for _, entry := range []xdr.LedgerEntry{code, newTTLEntry(t, code, sequence, 1000)} {
			changes = append(changes, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryRestored, Restored: &entry})
			liveBatch = append(liveBatch, bucketlist.Change{Kind: bucketlist.Init, Data: encodeValue(t, entry)})
		}
		hotBatch = append(hotBatch, bucketlist.Change{Kind: bucketlist.Dead, Data: encodeValue(t, getKey(t, code))})
	}
	for _, code := range plan.evicted {
		for _, key := range []xdr.LedgerKey{getKey(t, code), getKey(t, newTTLEntry(t, code, 0, 0))} {
			evictedKeys, liveBatch = append(evictedKeys, key), append(liveBatch, bucketlist.Change{Kind: bucketlist.Dead, Data: encodeValue(t, key)})
		}
	}
	for _, code := range plan.archived {
		hotBatch = append(hotBatch, bucketlist.Change{Kind: bucketlist.Live, Data: encodeValue(t, code)})
	}
	version := max(c.expected.version, plan.newVersion)
	next, err := c.expected.addBatches(nil, &archive.Header{Sequence: c.expected.live.Ledger() + 1, Version: version}, liveBatch, hotBatch)
	require.NoError(t, err)
	c.expected.close()
	c.expected = next

	upgrade := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeBaseFee, NewBaseFee: new(xdr.Uint32(100))}
	if plan.newVersion != 0 {
		upgrade = xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: new(xdr.Uint32(version))}
	}
	header := xdr.LedgerHeader{LedgerVersion: xdr.Uint32(version), LedgerSeq: xdr.Uint32(sequence), BucketListHash: xdr.Hash(next.computeHash()), TxSetResultHash: sha256.Sum256(make([]byte, 4))}
	set := xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{Phases: []xdr.TransactionPhase{{V0Components: &[]xdr.TxSetComponent{}}, {V: 1, ParallelTxsComponent: &xdr.ParallelTxsComponent{}}}}}
	header.ScpValue = xdr.StellarValue{TxSetHash: sha256.Sum256(encodeValue(t, set)), Upgrades: []xdr.UpgradeType{encodeValue(t, upgrade)}}
	ledger, err := ledgermeta.Canonicalize(encodeValue(t, xdr.LedgerCloseMeta{V: 2, V2: &xdr.LedgerCloseMetaV2{
		LedgerHeader: xdr.LedgerHeaderHistoryEntry{Hash: sha256.Sum256(encodeValue(t, header)), Header: header}, TxSet: set,
		UpgradesProcessing: []xdr.UpgradeEntryMeta{{Upgrade: upgrade, Changes: changes}}, EvictedKeys: evictedKeys,
	}}))
	require.NoError(t, err)
	c.ledgers = append(c.ledgers, ledger)
}

// appendEmptyLedgers appends ledgers until next is the next one.
func (c *archivalChain) appendEmptyLedgers(next chain.Sequence) {
	for c.getNextSequence() < next {
		c.appendLedger(ledgerPlan{})
	}
}

// proveLedgers proves every ledger as a session does.
func (c *archivalChain) proveLedgers() (err error) {
	c.snapshot, err = c.expected.getSnapshot("")
	require.NoError(c.t, err)
	options := Options{Source: c, Meta: c}
	if c.snapshot != nil {
		options.GetCheckpointHeaders = c.getCheckpointHeaders
	}
	s := &session{Engine: New(options), prover: *c.prover.Clone()}
	defer s.Close()
	for _, ledger := range c.ledgers {
		if err := s.proveWithRepairs(c.t.Context(), &ledger, false); err != nil {
			return err
		}
	}
	return nil
}

// getCheckpointHeaders yields another chain, and a fork in the last ledger, before the true headers.
func (c *archivalChain) getCheckpointHeaders(_ context.Context, ledger chain.Sequence) iter.Seq2[[]chain.Ledger, error] {
	other, fork := slices.Clone(c.ledgers), slices.Clone(c.ledgers)
	other[ledger-2].Hash[0] ^= 1
	fork[len(fork)-1].StateHash[0] ^= 1
	return func(yield func([]chain.Ledger, error) bool) {
		_ = yield(other, nil) && yield(fork, nil) && yield(c.ledgers, nil)
	}
}

func (c *archivalChain) GetState(context.Context, *chain.Ledger) ([]byte, error) {
	return c.snapshot.State, nil
}

func (c *archivalChain) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	var content bytes.Buffer
	_, err := c.snapshot.NewBuckets[slices.IndexFunc(c.snapshot.NewBuckets, func(bucket chain.Bucket) bool { return bucket.Hash() == hash })].WriteTo(&content)
	return errors.Join(err, consume(&content))
}

// ListCopies has a source without meta before the complete one.
func (c *archivalChain) ListCopies(_ context.Context, ledgers []chain.Ledger) []engine.MetaCopy {
	return []engine.MetaCopy{{Ledgers: make([]chain.Ledger, len(ledgers))}, {Ledgers: ledgers}}
}

// wholeScan makes each scan return to its start, which is level 1 curr at offset 0.
var wholeScan = xdr.StateArchivalSettings{MaxEntriesToArchive: 100, EvictionScanSize: 1 << 20}

// The scan meets the value of ledger 1 in level 1, while the newest is in level 0.
func TestArchivedValueFollowsTheProtocolBeforeTheLedger(t *testing.T) {
	t.Parallel()
	scanned, newest := newCodeEntry(1, 1, "scanned"), newCodeEntry(1, evictionLedger-1, "newest")
	for _, test := range []struct {
		version, newVersion uint32
		expected, refused   xdr.LedgerEntry
	}{{23, 0, scanned, newest}, {23, 24, scanned, newest}, {24, 0, newest, scanned}, {24, 25, newest, scanned}} {
		for _, archived := range []*xdr.LedgerEntry{&test.expected, &test.refused} {
			c := newArchivalChain(t, test.version, wholeScan, scanned)
			c.appendEmptyLedgers(evictionLedger - 1)
			c.appendLedger(ledgerPlan{updated: [][2]xdr.LedgerEntry{{scanned, newest}}})
			c.appendLedger(ledgerPlan{newVersion: test.newVersion, evicted: []xdr.LedgerEntry{newest}, archived: []xdr.LedgerEntry{*archived}})
			if err := c.proveLedgers(); (err == nil) != (archived == &test.expected) {
				t.Errorf("protocol %d with upgrade to %d, archiving the %s value: actual error %v", test.version, test.newVersion, archived.Data.ContractCode.Code, err)
			}
		}
	}
}

func TestEvictionIteratorHoldsTheOffsetAfterTheLastRecordRead(t *testing.T) {
	t.Parallel()
	first, second := newCodeEntry(1, 1, "first"), newCodeEntry(2, 1, "second, and longer")
	// A bucket of protocol 23 starts with a METAENTRY of four words. A record has a mark and a type.
	const metaEntryEnd, recordOverhead = archive.RecordMarkBytes + 16, archive.RecordMarkBytes + 4
	firstEnd := metaEntryEnd + recordOverhead + len(encodeValue(t, first))
	secondEnd := firstEnd + recordOverhead + len(encodeValue(t, second))
	evict := func(code xdr.LedgerEntry, offset int) ledgerPlan {
		return ledgerPlan{evicted: []xdr.LedgerEntry{code}, archived: []xdr.LedgerEntry{code}, iteratorOffset: offset}
	}
	// Level 1 curr is replaced by ledgers 4 and 6, so the scans of ledgers 5 and 7 start at offset 0.
	for name, test := range map[string]struct {
		settings xdr.StateArchivalSettings
		plans    []ledgerPlan
	}{
		"one record a ledger": {xdr.StateArchivalSettings{MaxEntriesToArchive: 100, EvictionScanSize: 1},
			[]ledgerPlan{{iteratorOffset: metaEntryEnd}, evict(first, firstEnd), {iteratorOffset: metaEntryEnd}}},
		"a scan that ends with a record": {xdr.StateArchivalSettings{MaxEntriesToArchive: 100, EvictionScanSize: xdr.Uint32(firstEnd)},
			[]ledgerPlan{evict(first, firstEnd)}},
		"a scan that ends within a record": {xdr.StateArchivalSettings{MaxEntriesToArchive: 100, EvictionScanSize: metaEntryEnd + 1},
			[]ledgerPlan{evict(first, firstEnd), evict(second, secondEnd), {iteratorOffset: firstEnd}}},
		"the limit on evictions": {xdr.StateArchivalSettings{MaxEntriesToArchive: 1, EvictionScanSize: 1 << 20},
			[]ledgerPlan{evict(first, firstEnd), evict(second, secondEnd), {}}},
	} {
		c := newArchivalChain(t, 23, test.settings, first, second)
		c.appendEmptyLedgers(evictionLedger)
		for _, plan := range test.plans {
			c.appendLedger(plan)
		}
		if err := c.proveLedgers(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Protocol 23 archives three entries with an outdated value, and the upgrade to 24 archives their newest values.
func TestUpgradeTo24RepairsEntriesThatItsCheckpointRestores(t *testing.T) {
	t.Parallel()
	outdated := []xdr.LedgerEntry{newCodeEntry(1, 1, "old"), newCodeEntry(2, 1, "old"), newCodeEntry(3, 1, "unchanged")}
	newest := []xdr.LedgerEntry{newCodeEntry(1, 4, "newer"), newCodeEntry(2, 4, "new"), newCodeEntry(3, 4, "unchanged")}
	intact := newCodeEntry(4, 1, "intact")
	for name, restored := range map[string][]xdr.LedgerEntry{
		"none": nil, "one repaired": newest[:1], "two repaired": newest[:2], "repaired in lastModifiedLedgerSeq only": newest[2:],
		"not repaired": {intact}, "all": append([]xdr.LedgerEntry{intact}, newest...),
	} {
		for _, ledgers := range [][2]chain.Sequence{{6, 7}, {6, 63}, {8, 9}, {31, 32}, {32, 40}, {51, 55}, {62, 63}} {
			t.Run(fmt.Sprintf("%s, upgrade in %d, restored in %d", name, ledgers[0], ledgers[1]), func(t *testing.T) {
				c := newArchivalChain(t, 23, wholeScan, append(slices.Clone(outdated), intact)...)
				c.appendEmptyLedgers(evictionLedger - 1)
				c.appendLedger(ledgerPlan{updated: [][2]xdr.LedgerEntry{{outdated[0], newest[0]}, {outdated[1], newest[1]}, {outdated[2], newest[2]}}})
				c.appendLedger(ledgerPlan{evicted: append(slices.Clone(newest), intact), archived: append(slices.Clone(outdated), intact)})
				c.appendEmptyLedgers(ledgers[0])
				c.appendLedger(ledgerPlan{newVersion: 24, archived: newest})
				c.appendEmptyLedgers(ledgers[1])
				c.appendLedger(ledgerPlan{restored: restored})
				c.appendEmptyLedgers(chain.CheckpointLedgers)
				require.NoError(t, c.proveLedgers())
			})
		}
	}
}

// Either would let a source take a change of balance out of the transaction that made it.
func TestNeitherAnEvictionNorAnUpgradeChangesABalance(t *testing.T) {
	t.Parallel()
	newAccount := func(balance xdr.Int64) xdr.LedgerEntry {
		return xdr.LedgerEntry{Data: xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: xdr.AccountId{Ed25519: &xdr.Uint256{1}}, Balance: balance}}}
	}
	for expected, plan := range map[string]ledgerPlan{
		"cannot be evicted":   {evicted: []xdr.LedgerEntry{newAccount(1)}},
		"changes its balance": {updated: [][2]xdr.LedgerEntry{{newAccount(1), newAccount(2)}}},
	} {
		c := newArchivalChain(t, 23, wholeScan, newAccount(1))
		c.appendEmptyLedgers(evictionLedger)
		c.appendLedger(plan)
		if err := c.proveLedgers(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestDeletionIsNotAcceptedAsAnEviction(t *testing.T) {
	t.Parallel()
	code := newCodeEntry(1, 1, "code")
	c := newArchivalChain(t, 22, wholeScan, code)
	c.appendEmptyLedgers(evictionLedger)
	c.appendLedger(ledgerPlan{evicted: []xdr.LedgerEntry{code}})
	if err := c.proveLedgers(); err == nil || !strings.Contains(err.Error(), "cannot be evicted at protocol 22") {
		t.Errorf("a persistent entry at protocol 22: expected a refusal, actual %v", err)
	}
	for _, entry := range []xdr.LedgerEntry{code, newTTLEntry(t, code, 1, 1)} {
		if err := (&changeSet{version: 23}).checkEvictedKeys([][]byte{encodeValue(t, getKey(t, entry))}); !errors.Is(err, errInvalidChange) {
			t.Errorf("%s alone: expected a refusal, actual %v", entry.Data.Type, err)
		}
	}
}

func TestArchivedEntryIsCreatedOnlyAfterItsRestoration(t *testing.T) {
	t.Parallel()
	code := newCodeEntry(1, evictionLedger, "code")
	key, value := encodeValue(t, getKey(t, code)), encodeValue(t, code)
	changes := changeSet{live: partialState{}, hotArchive: partialState{string(key): value}}
	applyChanges := func(types ...xdr.LedgerEntryChangeType) error {
		list := []ledgermeta.Change{{Type: types[0], Key: key, Entry: value}}
		for _, later := range types[1:] {
			list = append(list, ledgermeta.Change{Type: later, Key: key})
		}
		_, err := changes.applyKeyChanges(list, true)
		return err
	}
	changes.begin(evictionLedger, 23)
	if err := applyChanges(xdr.LedgerEntryChangeTypeLedgerEntryCreated); !errors.Is(err, errInvalidChange) {
		t.Errorf("expected an invalid change, actual %v", err)
	}
	changes.begin(evictionLedger, 23)
	require.NoError(t, applyChanges(xdr.LedgerEntryChangeTypeLedgerEntryRestored, xdr.LedgerEntryChangeTypeLedgerEntryRemoved))
	require.NoError(t, applyChanges(xdr.LedgerEntryChangeTypeLedgerEntryCreated))
}
