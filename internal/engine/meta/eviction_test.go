package meta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// encodeCode returns a contract code entry with the given number in its hash, and its key.
func encodeCode(t *testing.T, number uint32, ledger chain.Sequence, sizeBytes int) (entry, key []byte) {
	code := &xdr.ContractCodeEntry{Code: make([]byte, sizeBytes)}
	binary.LittleEndian.PutUint32(code.Hash[:], number)
	entry, err := xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeContractCode, ContractCode: code}}.MarshalBinary()
	require.NoError(t, err)
	key, err = bucketlist.AppendKey(nil, entry)
	require.NoError(t, err)
	return entry, key
}

// readBuckets returns the content of each non-empty bucket of list.
func readBuckets(t *testing.T, list *bucketlist.List, contents map[chain.Hash][]byte) map[bucketlist.BucketID][]byte {
	levels, buckets, err := list.GetSnapshot()
	require.NoError(t, err)
	for _, bucket := range buckets {
		var content bytes.Buffer
		_, err := bucket.WriteTo(&content)
		require.NoError(t, err)
		contents[bucket.Hash()] = content.Bytes()
		bucket.Release()
	}
	byID := map[bucketlist.BucketID][]byte{}
	for index, level := range levels {
		byID[bucketlist.BucketID{Level: index, IsCurr: true}], byID[bucketlist.BucketID{Level: index}] = contents[level.Curr], contents[level.Snap]
	}
	return byID
}

// scanByRecord is the scan as stellar-core states it: it decodes one record after another, and
// returns the first record of each of at most MaxEntriesToArchive keys that isExpired selects.
func scanByRecord(t *testing.T, buckets map[bucketlist.BucketID][]byte, previous chain.Sequence, iterator evictionIterator,
	settings *xdr.StateArchivalSettings, isExpired func(key []byte) bool) (evictionIterator, map[string][]byte) {
	firstLevel, evicted := int(settings.StartingEvictionScanLevel), map[string][]byte{}
	if iterator.Level < firstLevel {
		iterator = evictionIterator{BucketID: bucketlist.BucketID{Level: firstLevel, IsCurr: true}}
	}
	spillingLevel := iterator.Level
	if iterator.IsCurr {
		spillingLevel--
	}
	if previous%(2<<(2*spillingLevel)) == 0 {
		iterator.offset = 0
	}
	start, remainingBytes := iterator.BucketID, int(settings.EvictionScanSize)
	for {
		content := buckets[iterator.BucketID]
		for len(content) > int(iterator.offset) && binary.BigEndian.Uint32(content[8:]) >= versionWithSoroban {
			record, _, err := archive.SplitRecord(content[iterator.offset:])
			require.NoError(t, err)
			iterator.offset += int64(archive.RecordMarkBytes + len(record))
			var decoded xdr.BucketEntry
			if require.NoError(t, decoded.UnmarshalBinary(record)); decoded.LiveEntry != nil {
				if key, _ := bucketlist.AppendKey(nil, record[4:]); isExpired(key) && evicted[string(key)] == nil {
					if evicted[string(key)] = record[4:]; len(evicted) == int(settings.MaxEntriesToArchive) {
						return iterator, evicted
					}
				}
			}
			if remainingBytes -= archive.RecordMarkBytes + len(record); remainingBytes <= 0 {
				return iterator, evicted
			}
		}
		if iterator.offset = 0; iterator.IsCurr && iterator.Level < bucketlist.LevelCount-1 {
			iterator.IsCurr = false
		} else if iterator.Level, iterator.IsCurr = iterator.Level+1, true; iterator.Level == bucketlist.LevelCount {
			iterator.Level = firstLevel
		}
		if iterator.BucketID == start {
			return iterator, evicted
		}
	}
}

// No recorded chain has an iterator that moves, so the scan is compared with a second implementation.
func TestEvictionScanAgreesWithAScanByRecord(t *testing.T) {
	t.Parallel()
	const upgradeLedger = 40
	for _, scanSize := range []xdr.Uint32{1, 300, 2000, 1 << 20} {
		random := rand.New(rand.NewPCG(1, uint64(scanSize)))
		settings := &xdr.StateArchivalSettings{MaxEntriesToArchive: 3, EvictionScanSize: scanSize, StartingEvictionScanLevel: 2}
		list, contents, iterator := bucketlist.New(nil), map[chain.Hash][]byte{}, evictionIterator{}
		iterators, limitedCount := map[evictionIterator]bool{}, 0
		for ledger := chain.Sequence(1); ledger < 700; ledger++ {
			version := uint32(19)
			if buckets := readBuckets(t, list, contents); ledger > upgradeLedger {
				version = 23
				isExpired := func(key []byte) bool { return (uint32(key[4])+uint32(ledger))%(2+uint32(ledger)%90) == 0 }
				expected, evicted := scanByRecord(t, buckets, ledger-1, iterator, settings, isExpired)
				scan := evictionScan{list: list, settings: settings, unseen: map[string]bool{}, scannedValues: map[string][]byte{}}
				for key := range evicted {
					scan.unseen[key] = true
				}
				actual, err := scan.run(iterator)
				if err != nil || actual != expected {
					t.Fatalf("scan size %d, ledger %d, from %+v: expected %+v, actual %+v and error %v", scanSize, ledger, iterator, expected, actual, err)
				}
				for key, value := range evicted {
					if !bytes.Equal(scan.scannedValues[key], value) {
						t.Fatalf("scan size %d, ledger %d: the scanned value of key %x differs", scanSize, ledger, key)
					}
				}
				if iterator, iterators[actual] = actual, true; len(evicted) == int(settings.MaxEntriesToArchive) {
					limitedCount++
				}
			}
			entry, key := encodeCode(t, random.Uint32N(100), ledger, random.IntN(100))
			change := bucketlist.Change{Kind: bucketlist.Live, Data: entry}
			if random.IntN(5) == 0 {
				change = bucketlist.Change{Kind: bucketlist.Dead, Data: key}
			}
			require.NoError(t, list.AddBatch(ledger, version, []bucketlist.Change{change}))
		}
		if len(iterators) < 10 || scanSize >= 2000 && limitedCount == 0 {
			t.Errorf("scan size %d: only %d distinct iterators, and %d scans at the eviction limit", scanSize, len(iterators), limitedCount)
		}
		_, absent := encodeCode(t, 1000, 1, 0)
		scan := evictionScan{list: list, settings: settings, unseen: map[string]bool{string(absent): true}, scannedValues: map[string][]byte{}}
		if _, err := scan.run(iterator); !errors.Is(err, errInvalidChange) {
			t.Errorf("an evicted key outside the scan: expected an invalid change, actual %v", err)
		}
		list.Close()
	}
}

func TestArchiveRepairsAreFoundAtTheNextCheckpoint(t *testing.T) {
	t.Parallel()
	for _, upgradeLedger := range []chain.Sequence{320, 371, 383} {
		hotArchive, err := bucketlist.RestoreHotArchive(t.Context(), nil, 10, archive.Levels{}, nil)
		require.NoError(t, err)
		var beforeUpgrade *bucketlist.List
		var expected []bucketlist.Change
		for ledger := chain.Sequence(11); ledger <= upgradeLedger.Checkpoint(); ledger++ {
			entry, _ := encodeCode(t, uint32(ledger), ledger, 8)
			version, changes := uint32(23), []bucketlist.Change{{Kind: bucketlist.Live, Data: entry}}
			if ledger >= upgradeLedger {
				version = 24
			}
			for number := uint32(20); ledger == upgradeLedger && number < 320; number += 99 {
				repaired, _ := encodeCode(t, number, 5, 16)
				expected = append(expected, bucketlist.Change{Kind: bucketlist.Live, Data: repaired})
			}
			if ledger == upgradeLedger {
				beforeUpgrade, changes = hotArchive.Clone(), append(changes, expected...)
			}
			require.NoError(t, hotArchive.AddHotArchiveBatch(ledger, version, changes))
		}
		actual, err := listRewrittenEntries(beforeUpgrade, hotArchive, recentLevelCount)
		require.NoError(t, err)
		for _, change := range actual {
			if len(change.Data) != len(expected[0].Data) {
				t.Errorf("upgrade in ledger %d: entry %x is not a repair", upgradeLedger, change.Data)
			}
		}
		if len(actual) != len(expected) {
			t.Errorf("upgrade in ledger %d: expected %d repairs, actual %d", upgradeLedger, len(expected), len(actual))
		}
		beforeUpgrade.Close()
		hotArchive.Close()
	}
}
