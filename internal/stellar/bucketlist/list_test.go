package bucketlist

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
)

// stateModel is the ledger state as a map, with a generator of valid changes.
type stateModel struct {
	random   *rand.Rand
	keyCount int
	entries  map[string][]byte // nil for a removed entry
}

func (m *stateModel) generateChanges(t failer, ledger chain.Sequence, maxCount int) []Change {
	var changes []Change
	changed := map[string]bool{}
	for range max(0, m.random.IntN(2*maxCount)-maxCount/2) {
		number := m.random.IntN(m.keyCount)
		entry := newAccountEntry(number, ledger)
		if number%2 == 0 { // long runs of keys with one prefix and names of several lengths
			entry = newDataEntry(number%3, fmt.Sprint(number), ledger)
		}
		ledgerKey := string(getEntryKey(t, entry))
		switch {
		case changed[ledgerKey]:
			continue
		case m.entries[ledgerKey] == nil:
			changes = append(changes, Change{Init, entry})
		case m.random.IntN(4) == 0:
			changes, entry = append(changes, Change{Dead, []byte(ledgerKey)}), nil
		default:
			changes = append(changes, Change{Live, entry})
		}
		changed[ledgerKey], m.entries[ledgerKey] = true, entry
	}
	return changes
}

// A list that is restored, rolled back and kept in files must equal the model
// and a list that is replayed from genesis in memory.
func TestListMatchesModel(t *testing.T) {
	path := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		model := stateModel{
			random:   rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			keyCount: rapid.IntRange(1, 1500).Draw(t, "keyCount"),
			entries:  map[string][]byte{},
		}
		versions := rapid.SampledFrom([][2]uint32{{1, 10}, {10, 11}, {11, 12}, {19, 19}, {19, 23}}).Draw(t, "versions")
		upgradeLedger := chain.Sequence(rapid.IntRange(1, 200).Draw(t, "upgradeLedger"))
		directory, err := OpenDirectory(path, DirectoryOptions{MaxMemoryBucketBytes: rapid.IntRange(4<<10, 128<<10).Draw(t, "memoryBytes"), ArenaBytes: rapid.IntRange(0, 1<<20).Draw(t, "arenaBytes"), MaxUnreferencedBytes: 1})
		require.NoError(t, err)
		var server bucketServer
		expected, actual := New(nil), New(directory)
		defer func() { expected.Close(); actual.Close() }()

		for ledger := chain.Sequence(1); ledger <= 319; ledger++ {
			version := versions[0]
			if ledger >= upgradeLedger {
				version = versions[1]
			}
			changes := model.generateChanges(t, ledger, 8)
			if model.random.IntN(20) == 0 {
				actual.SetHorizon(ledger + chain.Sequence(model.random.IntN(200)))
				savepoint := actual.Clone()
				require.NoError(t, actual.AddBatch(ledger, version, nil))
				require.NoError(t, actual.AddBatch(ledger+1, version, nil))
				actual.Close()
				actual = savepoint
			}
			require.NoError(t, expected.AddBatch(ledger, version, changes))
			require.NoError(t, actual.AddBatch(ledger, version, changes))
			if expected.Hash() != actual.Hash() {
				t.Fatalf("ledger %d: hash: expected %s, actual %s", ledger, expected.Hash(), actual.Hash())
			}
			if !ledger.IsCheckpoint() {
				continue
			}
			expectedLevels, expectedHashes := server.publishSnapshot(t, expected)
			actualLevels, actualHashes := server.publishSnapshot(t, actual)
			if expectedLevels != actualLevels || !slices.Equal(expectedHashes, actualHashes) {
				t.Fatalf("ledger %d: snapshot: expected %v %v, actual %v %v", ledger, expectedLevels, expectedHashes, actualLevels, actualHashes)
			}
			for ledgerKey, entry := range model.entries {
				requireEntry(t, actual, []byte(ledgerKey), entry)
			}
			if model.random.IntN(3) == 0 {
				actual.Close()
				actual, err = Restore(t.Context(), directory, ledger, actualLevels, server.fetchBucket)
				require.NoError(t, err)
			}
		}
	})
}

// A merge of two empty buckets takes version 11 from its shadows, so its output must be published.
func TestRestoreAfterUpgradeOfEmptyList(t *testing.T) {
	var server bucketServer
	expected := New(nil)
	for ledger := chain.Sequence(1); ledger <= 191; ledger++ {
		require.NoError(t, expected.AddBatch(ledger, 10+uint32(min(ledger/64, 1)), nil))
		if ledger.IsCheckpoint() {
			server.publishSnapshot(t, expected)
		}
	}
	levels, _ := server.publishSnapshot(t, expected)
	actual, err := Restore(t.Context(), nil, 191, levels, server.fetchBucket)
	require.NoError(t, err)
	for ledger := chain.Sequence(192); ledger <= 256; ledger++ {
		require.NoError(t, errors.Join(expected.AddBatch(ledger, 11, nil), actual.AddBatch(ledger, 11, nil)))
	}
	if expected.Hash() != actual.Hash() {
		t.Fatalf("hash: expected %s, actual %s", expected.Hash(), actual.Hash())
	}
}

func buildTestBucket(t failer, changes ...Change) *bucket {
	t.Helper()
	fresh, err := buildFreshBucket(19, changes)
	require.NoError(t, err)
	return fresh.seal()
}

func TestMergeOfEqualKeys(t *testing.T) {
	const omitted, invalid = Kind(-2), Kind(-3)
	newBucket := func(kind Kind, ledger chain.Sequence) *bucket {
		switch entry := newAccountEntry(1, ledger); kind {
		case omitted:
			return buildTestBucket(t)
		case Dead:
			return buildTestBucket(t, Change{Dead, getEntryKey(t, entry)})
		default:
			return buildTestBucket(t, Change{kind, entry})
		}
	}
	for _, test := range []struct {
		older, newer, expected Kind
		dropDead               bool
	}{
		{Init, Init, invalid, false}, {Init, Live, Init, false}, {Init, Dead, omitted, false},
		{Live, Init, invalid, false}, {Live, Live, Live, false}, {Live, Dead, Dead, false},
		{Dead, Init, Live, false}, {Dead, Live, Live, false}, {Dead, Dead, Dead, false},
		{Live, Dead, omitted, true}, {omitted, Dead, omitted, true}, {Init, Live, Init, true},
	} {
		description := merge{older: newBucket(test.older, 1), newer: newBucket(test.newer, 2), dropDead: test.dropDead}
		actual, err := description.run(nil, nil)
		if test.expected == invalid {
			if err == nil {
				t.Errorf("%+v: expected an error", test)
			}
		} else if expected := newBucket(test.expected, 2); err != nil || !bytes.Equal(actual.data, expected.data) {
			t.Errorf("%+v: expected bucket %s, actual %s, error %v", test, expected.Hash(), actual.Hash(), err)
		}
	}
}

func TestMergeInFileEqualsMergeInMemory(t *testing.T) {
	var older, newer []Change
	for number := range 30_000 {
		if older = append(older, Change{Init, newAccountEntry(number, 1)}); number%7 == 0 {
			newer = append(newer, Change{Live, newAccountEntry(number, 2)}, Change{Init, newDataEntry(number, "name", 2)})
		}
	}
	description := merge{older: buildTestBucket(t, older...), newer: buildTestBucket(t, newer...)}
	expected, err := description.run(nil, nil)
	require.NoError(t, err)
	actual, err := description.run(openTestDirectory(t, DirectoryOptions{MaxMemoryBucketBytes: 1}), nil)
	require.NoError(t, err)
	defer actual.Release()
	if actual.file == nil || actual.hash != expected.hash || !bytes.Equal(actual.data, expected.data) || !slices.Equal(actual.slots, expected.slots) {
		t.Fatalf("bucket in file %s differs from bucket in memory %s", actual.hash, expected.hash)
	}
	require.NoError(t, actual.file.verify())
}

func TestAddBatchRejectsInvalidInput(t *testing.T) {
	entry := newAccountEntry(1, 1)
	for _, test := range []struct {
		ledger   chain.Sequence
		changes  []Change
		expected string
	}{
		{2, nil, "expected ledger 1"},
		{1, []Change{{Init, entry}, {Dead, getEntryKey(t, entry)}}, "same key"},
		{1, []Change{{Init, entry[:20]}}, "has 12 bytes, expected 36"},
		{1, []Change{{Init, entry[:len(entry)-1]}}, "multiple of 4"},
		{1, []Change{{Dead, entry}}, "change 0"},
		{1, []Change{{Kind(7), entry}}, "type is 7"},
	} {
		if err := New(nil).AddBatch(test.ledger, 19, test.changes); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("expected an error with %q, actual %v", test.expected, err)
		}
	}
}

func FuzzScanRecords(f *testing.F) {
	entry := newDataEntry(1, "name", 1)
	f.Add(buildTestBucket(f, Change{Init, newAccountEntry(1, 1)}, Change{Live, entry}).data)
	f.Add(buildTestBucket(f, Change{Dead, getEntryKey(f, entry)}).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		scanned := bucket{data: data}
		if scanRecords(data, func(current slot) { scanned.slots = append(scanned.slots, current) }) != nil {
			return
		}
		for recordIndex := 1; recordIndex < scanned.getRecordCount(); recordIndex++ {
			first, second := scanned.getRecord(recordIndex-1).getKey(), scanned.getRecord(recordIndex).getKey()
			if first.compare(second) != -second.compare(first) {
				t.Fatalf("order of %x and %x is not antisymmetric", first.fields, second.fields)
			}
		}
	})
}
