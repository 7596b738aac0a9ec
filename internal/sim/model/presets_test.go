package model

import (
	"bytes"
	"compress/gzip"
	"math"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/ledgercodec"
)

// expectNear fails unless actual is within the relative tolerance of expected.
func expectNear(t *testing.T, name string, expected, actual, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance*math.Abs(expected)) {
		t.Errorf("%s: expected %.4g within %v%%, actual %.4g", name, expected, 100*tolerance, actual)
	}
}

func measureGzip(t *testing.T, content []byte) float64 {
	t.Helper()
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, err := writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return float64(output.Len())
}

// encodeNetChanges returns a bucket with the changes of ledgers.
func encodeNetChanges(t *testing.T, ledgers []chain.Ledger) []byte {
	t.Helper()
	set := bucketlist.NewChangeSet()
	visitor := ledgerview.MetaVisitor{VisitChange: func(change *ledgerview.Change) {
		switch {
		case change.IsCreation:
			set.Add(change.Key, bucketlist.Change{Kind: bucketlist.Init, Data: change.After})
		case change.After == nil:
			set.Add(change.Key, bucketlist.Change{Kind: bucketlist.Dead, Data: change.Key})
		default:
			set.Add(change.Key, bucketlist.Change{Kind: bucketlist.Live, Data: change.After})
		}
	}}
	for _, ledger := range ledgers {
		require.NoError(t, ledgerview.VisitLedgerMeta(ledger.Meta, visitor))
	}
	content, err := set.EncodeBucket(23)
	require.NoError(t, err)
	return content
}

// eraSample sums the bytes of recorded chains.
type eraSample struct {
	Era
	transactionCount float64
	// referenceCount is transactionCount, with each chain weighted by the repetition of changes at its length.
	referenceCount float64
}

func (s *eraSample) addChain(t *testing.T, recorded recording.Chain, networkID chain.Hash, exponent float64) {
	t.Helper()
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	var transactionsFile []byte
	var transactionCount float64
	for i, ledger := range recorded.Ledgers {
		transactionCount += float64(archive.CountResults(ledger.Results))
		transactionsFile = append(transactionsFile, ledger.Transactions...)
		s.MetaSourceBytes += float64(len(encoder.EncodeAll(recorded.RecordedMeta[i], nil)))
	}
	block, err := ledgercodec.AppendBlock(nil, networkID, recorded.Ledgers, nil)
	require.NoError(t, err)
	s.BlockBytes += float64(len(block))
	s.TransactionBytes += measureGzip(t, transactionsFile)
	s.ChangedBytes += measureGzip(t, encodeNetChanges(t, recorded.Ledgers))
	s.transactionCount += transactionCount
	s.referenceCount += referenceTransactions * math.Pow(transactionCount/referenceTransactions, exponent)
}

func TestRecordedErasMatchTheRecordedLedgers(t *testing.T) {
	t.Parallel()
	// mergedIndexRatio is the merged index over the runs of single segments, on generated chains.
	const mergedIndexRatio = 0.67
	p := NewMainnetParameters(MainnetLedgers)
	exponent := newBucketSizes(&p, newHistory(&p)).exponent
	for eraIndex, protocols := range [][]string{{"11", "17", "19"}, {"20", "22"}, {"23", "24", "25", "26", "28", "29", "30"}} {
		var sample eraSample
		for _, protocol := range protocols {
			file := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-"+protocol+".xdr.zst")
			builder := index.NewBuilder(file.NetworkID)
			for _, recorded := range file.Chains {
				sample.addChain(t, recorded, file.NetworkID, exponent)
				for i := range recorded.Ledgers {
					require.NoError(t, builder.AddLedger(&recorded.Ledgers[i]))
				}
			}
			var run bytes.Buffer
			require.NoError(t, builder.Finish(&run))
			sample.IndexBytes += mergedIndexRatio * float64(run.Len())
		}
		era, name := recordedEras[eraIndex], "era of protocol "+protocols[0]+": "
		expectNear(t, name+"TransactionBytes", sample.TransactionBytes/sample.transactionCount, era.TransactionBytes, 0.05)
		expectNear(t, name+"MetaSourceBytes", sample.MetaSourceBytes/sample.transactionCount, era.MetaSourceBytes, 0.05)
		expectNear(t, name+"BlockBytes", sample.BlockBytes/sample.transactionCount, era.BlockBytes, 0.05)
		expectNear(t, name+"IndexBytes", sample.IndexBytes/sample.transactionCount, era.IndexBytes, 0.05)
		expectNear(t, name+"ChangedBytes", sample.ChangedBytes/sample.referenceCount, era.ChangedBytes, 0.05)
	}
}

func TestMainnetHasThePublishedCounts(t *testing.T) {
	p := NewMainnetParameters(MainnetLedgers)
	c := newCosts(&p)
	if c.lastExecuted != 50_457_423 {
		t.Errorf("last executed ledger: expected 50457423, actual %d", c.lastExecuted)
	}
	expectNear(t, "classic transactions", 6.4e9, c.countThrough(c.lastExecuted), 0.01)
	expectNear(t, "later transactions", 4.6e9, c.countBetween(c.lastExecuted, c.tip), 0.01)
}

// The sizes of buckets are fitted only to a few ledgers and to the whole state. This checks those in between.
func TestMainnetBucketsHaveTheShareOfARealArchive(t *testing.T) {
	t.Parallel()
	p := NewMainnetParameters(MainnetLedgers)
	sizes := newBucketSizes(&p, newHistory(&p))
	var totalBytes float64
	var previous [bucketlist.LevelCount][2]bucket
	for checkpoint := chain.Sequence(63); checkpoint <= sizes.tip; checkpoint += chain.CheckpointLedgers {
		for level := range previous {
			present := [2]bucket{getCurr(checkpoint, level), getSnap(checkpoint, level)}
			for _, b := range present {
				if b != previous[level][0] && b != previous[level][1] && (level == 0 || b != previous[level-1][1]) {
					totalBytes += sizes.getBucketBytes(b)
				}
			}
			previous[level] = present
		}
	}
	expectNear(t, "buckets over transactions files", 59.0/28, totalBytes/1e9/p.TransactionGB, 0.15)
}

// The expected sizes were measured on a chain with the shape of scenarios/public-cluster.json.
func TestGeneratedSizesMatchAMeasuredSync(t *testing.T) {
	p := loadScenarioParameters(t, "public-cluster")
	sizes := newBucketSizes(&p, newHistory(&p))
	expectNear(t, "GB of a replica", 57.7, p.getStoredGB(), 0.05)
	expectNear(t, "snap of level 7", 343e6, sizes.getBucketBytes(getSnap(1_998_848, 7))/compressionRatio, 0.3)
	expectNear(t, "snap of level 8", 1186e6, sizes.getBucketBytes(getSnap(1_966_080, 8))/compressionRatio, 0.3)
	expectNear(t, "snap of level 9", 3207e6, sizes.getBucketBytes(getSnap(2_097_152, 9))/compressionRatio, 0.3)
}

func loadScenarioParameters(t *testing.T, name string) Parameters {
	t.Helper()
	description, err := scenario.ReadFile("../../../scenarios/" + name + ".json")
	require.NoError(t, err)
	return NewScenarioParameters(description, 0)
}
