package store_test

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

var absentHash = chain.Hash{1, 2, 3}

func requireLedger(t testing.TB, s *testStore, source *segmenttest.Chain, sequence chain.Sequence) {
	t.Helper()
	actual, err := s.reader.ReadLedger(t.Context(), sequence)
	require.NoError(t, err)
	digest, err := s.reader.GetContentDigest(t.Context(), actual)
	require.NoError(t, err)
	if !reflect.DeepEqual(actual.Ledger, *source.GetLedger(sequence)) || digest != source.ComputeContentDigest(sequence) {
		t.Fatalf("%s: ledger %d or its content digest differs from the source", s.Name, sequence)
	}
}

func getTransactions(t testing.TB, source *segmenttest.Chain, sequence chain.Sequence) []ledgerview.Transaction {
	transactions, err := ledgerview.GetTransactions(source.GetLedger(sequence), source.NetworkID)
	require.NoError(t, err)
	return transactions
}

func requireTransactions(t testing.TB, s *testStore, source *segmenttest.Chain, sequence chain.Sequence) {
	t.Helper()
	for _, expected := range getTransactions(t, source, sequence) {
		actual, err := s.reader.FindTransaction(t.Context(), expected.Hash)
		require.NoError(t, err)
		if actual.Ledger != sequence || !reflect.DeepEqual(actual.Transaction, expected) {
			t.Fatalf("%s: transaction %s of ledger %d differs from the source", s.Name, expected.Hash, sequence)
		}
	}
}

// findFirstTransaction returns the first transaction at or after sequence.
func findFirstTransaction(t testing.TB, source *segmenttest.Chain, sequence chain.Sequence) ledgerview.Transaction {
	for len(getTransactions(t, source, sequence)) == 0 {
		sequence++
	}
	return getTransactions(t, source, sequence)[0]
}

// findAccountHistory returns the account that participates in the most ledgers, and those ledgers.
func findAccountHistory(t testing.TB, source *segmenttest.Chain) (account [32]byte, ledgers []chain.Sequence) {
	histories := map[[32]byte][]chain.Sequence{}
	for _, ledger := range source.Ledgers {
		for _, transaction := range getTransactions(t, source, ledger.Sequence) {
			require.NoError(t, ledgerview.VisitParticipants(transaction.Envelope, func(participant [32]byte) {
				histories[participant] = slices.Compact(append(histories[participant], ledger.Sequence))
				if len(histories[participant]) > len(histories[account]) {
					account = participant
				}
			}))
		}
	}
	return account, histories[account]
}

func requireAllReads(t *testing.T, s *testStore, source *segmenttest.Chain) {
	t.Helper()
	requireBalances(t, s, source)
	ctx, all := t.Context(), source.GetRange()
	for sequence := all.First; sequence <= all.Last; sequence += 17 {
		requireTransactions(t, s, source, sequence)
		requireLedger(t, s, source, sequence)
	}
	var scanned []chain.Ledger
	for ledger, err := range s.reader.ReadLedgers(ctx, all) {
		require.NoError(t, err)
		scanned = append(scanned, ledger.Ledger)
	}
	if !reflect.DeepEqual(scanned, source.Ledgers) {
		t.Fatalf("a scan of %s gave %d ledgers that differ from the source", all, len(scanned))
	}
	for path, expected := range source.WriteArchive(t) {
		if file, isImmutable := archive.ParsePath(path); isImmutable {
			opened, err := s.reader.OpenArchiveFile(ctx, file, reader.AccessRandom)
			require.NoError(t, err)
			if actual, err := io.ReadAll(opened); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("%s: read %d of %d bytes, error %v", path, len(actual), len(expected), err)
			}
		}
	}
	account, expected := findAccountHistory(t, source)
	for _, order := range []index.Order{index.Ascending, index.Descending} {
		var actual []chain.Sequence
		for sequence, err := range s.reader.SearchLedgers(ctx, index.NewAccountKey(account), all, order, 1) {
			require.NoError(t, err)
			actual = append(actual, sequence)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("account history: expected %v, actual %v", expected, actual)
		}
		slices.Reverse(expected)
	}
	_, err := s.reader.SearchNewest(ctx, []index.KeySet{index.NewTrustLineSet(account)}, all.Last)
	require.NoError(t, err)
	_, err = s.reader.FindTransaction(ctx, absentHash)
	requireError(t, err, reader.ErrNotFound)
	_, err = s.reader.OpenArchiveFile(ctx, archive.File{Category: archive.CategoryBucket, Bucket: absentHash}, reader.AccessRandom)
	requireError(t, err, reader.ErrNotFound)
}

func TestEveryReadSurvivesTheLossOfOneStore(t *testing.T) {
	t.Parallel()
	source := newChain(t, 7)
	for name, injectFault := range map[string]func(*testStore){
		"healthy": func(*testStore) {},
		"killed":  (*testStore).stop,
		"paused":  func(s *testStore) { s.host.setPaused(true) },
	} {
		runSubtest(t, name, func(t *testing.T) {
			_, stores := startReplicatedCluster(t, source)
			// Store 0 has cached the coverage of its peers before the fault, and store 2 has not.
			_, err := stores[0].reader.FindTransaction(t.Context(), absentHash)
			requireError(t, err, reader.ErrNotFound)
			injectFault(stores[1])
			requireAllReads(t, stores[0], source)
			requireAllReads(t, stores[2], source)
		})
	}
}

func TestFindLedgerByTime(t *testing.T) {
	runInBubble(t, testFindLedgerByTime)
}

func testFindLedgerByTime(t *testing.T) {
	source := newChain(t, 5)
	_, stores := startReplicatedCluster(t, source)
	var closeTimes []int64
	for _, ledger := range source.Ledgers {
		header, err := archive.ParseHeader(ledger.Header)
		require.NoError(t, err)
		closeTimes = append(closeTimes, header.CloseTime)
	}
	for _, sequence := range []int{1, 2, 63, 64, 100, 127, 128, 256, 319} {
		for _, last := range []chain.Sequence{0, 90, 319} {
			for unixSeconds := closeTimes[sequence-1] - 1; unixSeconds <= closeTimes[sequence-1]+1; unixSeconds++ {
				closedCount, _ := slices.BinarySearch(closeTimes[:last], unixSeconds+1)
				if actual, err := stores[0].reader.FindLedgerByTime(t.Context(), unixSeconds, last); err != nil || int(actual) != closedCount {
					t.Fatalf("time %d, last %d: expected %d, actual %d, %v", unixSeconds, last, closedCount, actual, err)
				}
			}
		}
	}
}

func TestMissingRangeIsUnavailableAndNeverNotFound(t *testing.T) {
	runInBubble(t, testMissingRangeIsUnavailableAndNeverNotFound)
}

func testMissingRangeIsUnavailableAndNeverNotFound(t *testing.T) {
	source := newChain(t, 6)
	_, stores := startReplicatedCluster(t, source)
	stores[1].stop()
	stores[2].stop() // segments 1 and 4 have no copy
	r, ctx := stores[0].reader, t.Context()
	_, err := r.ReadLedger(ctx, 100)
	requireError(t, err, reader.ErrUnavailable)
	for _, hash := range []chain.Hash{absentHash, findFirstTransaction(t, source, 100).Hash} {
		_, err = r.FindTransaction(ctx, hash)
		requireError(t, err, reader.ErrUnavailable)
	}
	_, err = r.OpenArchiveFile(ctx, archive.File{Category: archive.CategoryBucket, Bucket: absentHash}, reader.AccessRandom)
	requireError(t, err, reader.ErrUnavailable)
	account, history := findAccountHistory(t, source)
	_, err = r.SearchNewest(ctx, []index.KeySet{index.NewTrustLineSet(account)}, 200)
	requireError(t, err, reader.ErrUnavailable)
	var sequence chain.Sequence
	for sequence, err = range r.SearchLedgers(ctx, index.NewAccountKey(account), source.GetRange(), index.Ascending, 1) {
		if err != nil {
			break
		}
		if sequence != history[0] || sequence > 63 {
			t.Fatalf("the search yielded ledger %d, expected %d or an error", sequence, history[0])
		}
		history = history[1:]
	}
	requireError(t, err, reader.ErrUnavailable)
	requireTransactions(t, stores[0], source, 130)
	_, err = r.FindTransactionUpTo(ctx, absentHash, 63)
	requireError(t, err, reader.ErrNotFound)
}

func TestUnstitchedDataIsRefusedUntilItIsCommitted(t *testing.T) {
	runInBubble(t, testUnstitchedDataIsRefusedUntilItIsCommitted)
}

func testUnstitchedDataIsRefusedUntilItIsCommitted(t *testing.T) {
	source, c := newChain(t, 2), newCluster(t)
	s := c.startStore(newMemoryOptions("store"))
	s.uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
	s.applyState(protocol.StoreState{Digests: computeDigests(source)})
	// A record that is saved may never be committed, and a restart must not serve it either.
	uncommitted := *c.record.Load()
	uncommitted.Watermark = newWatermark(source, 127)
	s.waitForRecord()
	require.NoError(t, s.member.options.Save(consensus.State{Record: uncommitted}))
	s.stop()
	s = c.startStore(s.options)
	c.watermark.Store(70)
	ctx, hash := t.Context(), findFirstTransaction(t, source, 71).Hash
	bucket := archive.File{Category: archive.CategoryBucket, Bucket: source.Snapshots[127].NewBuckets[0].Hash()}
	_, err := s.reader.ReadLedger(ctx, 71)
	requireError(t, err, reader.ErrNotSynced)
	_, err = s.reader.ReadLedger(ctx, 0)
	requireError(t, err, reader.ErrNotFound)
	_, err = s.reader.OpenArchiveFile(ctx, archive.File{Category: archive.CategoryLedger, Checkpoint: 127}, reader.AccessRandom)
	requireError(t, err, reader.ErrNotSynced)
	_, err = s.reader.OpenArchiveFile(ctx, bucket, reader.AccessRandom)
	requireError(t, err, reader.ErrNotFound)
	_, err = s.reader.FindTransaction(ctx, hash)
	requireError(t, err, reader.ErrNotFound)

	c.watermark.Store(127) // the store is not told
	_, err = s.reader.FindTransaction(ctx, hash)
	require.NoError(t, err)
	requireAllReads(t, s, source)
}

func TestRestartedStoreServesDataButNoWatermarkWithoutAQuorum(t *testing.T) {
	runInBubble(t, testRestartedStoreServesDataButNoWatermarkWithoutAQuorum)
}

func testRestartedStoreServesDataButNoWatermarkWithoutAQuorum(t *testing.T) {
	source := newChain(t, 3)
	c, stores := startReplicatedCluster(t, source)
	stores[0].stop()
	c.hasNoQuorum.Store(true)
	s := c.launchStore(stores[0].options)
	for sequence := chain.Sequence(1); sequence < 192; sequence += 20 {
		requireLedger(t, s, source, sequence)
		requireTransactions(t, s, source, sequence)
	}
	errs := make([]error, 4)
	var group sync.WaitGroup
	group.Go(func() { _, errs[0] = s.reader.GetWatermark(t.Context()) })
	group.Go(func() { _, errs[1] = s.reader.GetStatus(t.Context()) })
	group.Go(func() { _, errs[2] = s.reader.ReadLedger(t.Context(), 192) })
	group.Go(func() { _, errs[3] = s.reader.FindTransaction(t.Context(), absentHash) })
	group.Wait()
	for _, err := range errs {
		requireError(t, err, reader.ErrUnavailable)
	}
}

func TestCallersOfTheLeaderNeverShareACallInFlight(t *testing.T) {
	runInBubble(t, testCallersOfTheLeaderNeverShareACallInFlight)
}

func testCallersOfTheLeaderNeverShareACallInFlight(t *testing.T) {
	c := newCluster(t)
	s := c.startStore(newMemoryOptions("store"))
	inFlight, release := make(chan struct{}), make(chan struct{})
	c.beforeWatermarkReply.Store(new(func() {
		close(inFlight)
		<-release
	}))
	var group sync.WaitGroup
	group.Go(func() { _, _ = s.reader.GetCondition(t.Context()) })
	<-inFlight
	c.watermark.Store(500)
	const callerCount = 200
	for range callerCount {
		group.Go(func() {
			if reply, err := s.reader.GetCondition(t.Context()); err != nil || reply.Watermark.Ledger != 500 {
				t.Errorf("watermark: expected 500, actual %d, %v", reply.Watermark.Ledger, err)
			}
		})
	}
	time.Sleep(50 * time.Millisecond) // lets the callers arrive; the result must be the same if they have not
	close(release)
	group.Wait()
	if callCount := c.watermarkCallCount.Load(); callCount > callerCount/2 {
		t.Fatalf("%d callers made %d calls", callerCount, callCount)
	}
}

// Its readers never wait, so virtual time would not advance.
func TestReadsContinueWhileSegmentsAreSuperseded(t *testing.T) {
	t.Parallel()
	source, c := newChain(t, 1), newCluster(t)
	options := newMemoryOptions("store")
	options.CacheBytes = 1
	s := c.startStore(options)
	full, shorts := []chain.Range{segmentSize.Range(0)}, []chain.Range{{First: 1, Last: 20}, {First: 21, Last: 40}, {First: 41, Last: 63}}
	s.uploadRanges(source, shorts...)
	c.watermark.Store(63)
	hash := findFirstTransaction(t, source, 30).Hash
	done := make(chan struct{})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(done)
	for range 2 {
		group.Go(func() {
			for sequence := chain.Sequence(0); ; sequence++ {
				_, ledgerError := s.reader.ReadLedger(t.Context(), 1+sequence%63)
				if _, err := s.reader.FindTransaction(t.Context(), hash); err != nil || ledgerError != nil {
					t.Errorf("a read failed: %v, %v", ledgerError, err)
					return
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for range 20 {
		s.uploadRanges(source, full...)
		s.send(newDeleteCommand(t, source, shorts...))
		s.waitForSegments(full...)
		full, shorts = shorts, full
	}
	if problems := s.getView().lastReport.Problems; len(problems) > 0 {
		t.Fatalf("deletions were taken for damage: %v", problems)
	}
}

func TestArchiveFileFailsOverInTheMiddleOfARead(t *testing.T) {
	runInBubble(t, testArchiveFileFailsOverInTheMiddleOfARead)
}

func testArchiveFileFailsOverInTheMiddleOfARead(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20}) // a smaller one is read whole when it is opened
	for faultyIndex := range 2 {
		_, stores := startReplicatedCluster(t, source)
		path, expected := findLargestFile(source.WriteArchive(t))
		file, _ := archive.ParsePath(path)
		opened, err := stores[2].reader.OpenArchiveFile(t.Context(), file, reader.AccessRandom)
		require.NoError(t, err)
		const offset = 300_000
		_, err = opened.Seek(offset, io.SeekStart)
		require.NoError(t, err)
		prefix := make([]byte, 1000)
		_, err = io.ReadFull(opened, prefix)
		require.NoError(t, err)
		stores[faultyIndex].stop()
		if rest, err := io.ReadAll(opened); err != nil || !bytes.Equal(append(prefix, rest...), expected[offset:]) {
			t.Fatalf("read %d of %d bytes, error %v", offset+len(prefix)+len(rest), len(expected), err)
		}
	}
}

func findLargestFile(files map[string][]byte) (largestPath string, largest []byte) {
	for path, content := range files {
		if len(content) > len(largest) {
			largestPath, largest = path, content
		}
	}
	return largestPath, largest
}
