package query_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// readCountingBackend counts the reads of ledgers.
type readCountingBackend struct {
	query.Backend
	readCount atomic.Int64
}

func (b *readCountingBackend) ReadLedger(ctx context.Context, sequence chain.Sequence) (*reader.Ledger, error) {
	b.readCount.Add(1)
	return b.Backend.ReadLedger(ctx, sequence)
}

func (b *readCountingBackend) ReadExcerpt(ctx context.Context, sequence chain.Sequence, part ledgerview.Selection,
) (*reader.Excerpt, error) {
	b.readCount.Add(1)
	return b.Backend.ReadExcerpt(ctx, sequence, part)
}

// followingNode is a node whose watermark the test raises.
type followingNode struct {
	*testNode
	backend *readCountingBackend
}

func startFollowingNode(t testing.TB, source *testChain, watermark chain.Sequence) followingNode {
	backend := new(readCountingBackend)
	node := startNode(t, nodeOptions{source: source, watermark: watermark, wrapBackend: func(stored query.Backend) query.Backend {
		backend.Backend = stored
		return backend
	}})
	return followingNode{node, backend}
}

func (n followingNode) raiseWatermark(sequence chain.Sequence) {
	reply := *n.leaderReply.Load()
	reply.Watermark, reply.Target = chain.Watermark{Ledger: sequence, CloseTime: n.getCloseTime(n.t, sequence)}, sequence
	n.leaderReply.Store(&reply)
	n.backend.Backend.(*reader.Reader).RaiseReportedLedger(sequence)
}

type eventReader struct {
	t     testing.TB
	lines *bufio.Reader
}

// openStream returns once the node has accepted the stream.
func (n *testNode) openStream(path string, headers ...string) eventReader {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, n.url+"/horizon"+path, nil)
	require.NoError(n.t, err)
	request.Header.Set("Accept", "text/event-stream")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := n.client.Do(request) //nolint:bodyclose // The end of the test's context closes it.
	require.NoError(n.t, err)
	events := eventReader{n.t, bufio.NewReader(response.Body)}
	if response.StatusCode != http.StatusOK || events.readField("data") != `"hello"` {
		n.t.Fatalf("%s: expected a stream, actual status %d", path, response.StatusCode)
	}
	return events
}

// readField returns the next value of a field, or "" at the end of the stream.
func (r eventReader) readField(name string) string {
	for {
		line, err := r.lines.ReadString('\n')
		if err == io.EOF {
			return ""
		}
		require.NoError(r.t, err)
		if value, isField := strings.CutPrefix(line, name+": "); isField {
			return strings.TrimSpace(value)
		}
	}
}

func (r eventReader) requireIDs(expected []string) {
	r.t.Helper()
	for _, id := range expected {
		if actual := r.readField("id"); actual != id {
			r.t.Fatalf("expected the event %s of %v, actual %q", id, expected, actual)
		}
	}
}

func TestOneReadOfALedgerServesAllStreams(t *testing.T) {
	t.Parallel()
	const start, end = 200, 204
	node := startFollowingNode(t, getSharedChain(t), start)
	old, payments := node.listClassicPayments(t, start), node.listClassicPayments(t, end)
	streams := map[string]eventReader{"": node.openStream("/payments?cursor=now&limit=200&join=transactions")}
	for _, payment := range old {
		if account := payment.accounts[1]; streams[account].t == nil && len(streams) < 100 {
			streams[account] = node.openStream("/accounts/" + account + "/payments?cursor=now&limit=200")
		}
	}
	ledgers := node.openStream("/ledgers?cursor=now")
	node.backend.readCount.Store(0)
	for sequence := chain.Sequence(start + 1); sequence <= end; sequence++ {
		node.raiseWatermark(sequence)
		ledgers.requireIDs([]string{fmt.Sprint(int64(sequence) << 32)})
	}
	eventCount := 0
	for account, stream := range streams {
		expected := selectPaymentIDs(payments, account, start+1)
		stream.requireIDs(expected[:min(len(expected), 200)])
		eventCount += len(expected)
	}
	if actual := node.backend.readCount.Load(); actual != end-start || eventCount < 50 {
		t.Errorf("expected %d reads for at least 50 events, actual %d for %d", end-start, actual, eventCount)
	}
}

func TestStreamsGetEachPaymentOnceWhateverTheStepsOfTheWatermark(t *testing.T) {
	t.Parallel()
	node := startFollowingNode(t, getSharedChain(t), 120)
	payments := node.listClassicPayments(t, storedLedgers)
	account := findBusiestRecipient(payments[:50])
	expected := selectPaymentIDs(payments, account, 0)
	// Last-Event-ID overrides the cursor.
	stream := node.openStream("/accounts/"+account+"/payments?cursor=now&limit=200", "Last-Event-ID", expected[0])
	ledgers := node.openStream("/ledgers?limit=200&cursor=now")
	previous := chain.Sequence(120)
	for _, watermark := range []chain.Sequence{121, 122, 130, 180, 181, 197, 214, 215, storedLedgers} {
		node.raiseWatermark(watermark)
		for ; previous < watermark; previous++ {
			ledgers.requireIDs([]string{fmt.Sprint(int64(previous+1) << 32)})
		}
	}
	stream.requireIDs(expected[1:min(len(expected), 201)])
}

func TestStreamOfAnAccountSendsEachChange(t *testing.T) {
	t.Parallel()
	node := startFollowingNode(t, getSharedChain(t), 200)
	payments := node.listClassicPayments(t, storedLedgers)
	next := payments[len(node.listClassicPayments(t, 201))]
	path := "/accounts/" + next.accounts[0]
	stream := node.openStream(path)
	for _, watermark := range []chain.Sequence{200, next.ledger} {
		node.raiseWatermark(watermark)
		expected := strings.TrimSpace(string(node.requireStatus("/horizon"+path, http.StatusOK).body))
		if actual := stream.readField("data"); actual != expected {
			t.Errorf("at ledger %d: expected %s, actual %s", watermark, expected, actual)
		}
	}
}

func TestStreamEndsWhenItsStoreLosesTheQuorum(t *testing.T) {
	t.Parallel()
	node := startFollowingNode(t, getSharedChain(t), 200)
	resumable, fromNow := node.openStream(fmt.Sprint("/ledgers?cursor=", 200<<32)), node.openStream("/ledgers?cursor=now")
	reply := node.leaderReply.Swap(nil)
	if actual := resumable.readField("data"); actual != `"byebye"` {
		t.Errorf("expected the end of the stream, actual %q", actual)
	}
	// The client of the other stream has no cursor to resume from, so that one stays open.
	node.leaderReply.Store(reply)
	node.raiseWatermark(201)
	fromNow.requireIDs([]string{fmt.Sprint(201 << 32)})
}

func TestHaltedNodeEndsAndRefusesStreamsThatHaveAllRecords(t *testing.T) {
	t.Parallel()
	node := startFollowingNode(t, getSharedChain(t), 200)
	atEnd := fmt.Sprint("/ledgers?cursor=", 200<<32)
	node.changeLeaderReply(func(reply *protocol.WatermarkReply) { reply.State, reply.Target = protocol.StateSyncing, 1000 })
	stream := node.openStream(atEnd)
	node.changeLeaderReply(func(reply *protocol.WatermarkReply) { reply.State = protocol.StateHalted })
	require.Equal(t, `"byebye"`, stream.readField("data"))
	node.requireStatus("/horizon"+atEnd, http.StatusServiceUnavailable, "Accept", "text/event-stream")
	node.openStream(fmt.Sprint("/ledgers?cursor=", 199<<32)).requireIDs([]string{fmt.Sprint(200 << 32)})
}

// After "byebye" the JavaScript SDK would forget the ID, and send "now" again.
func TestResumedStreamFromNowEndsWithoutByebyeBeforeItsFirstRecord(t *testing.T) {
	t.Parallel()
	node := startFollowingNode(t, getSharedChain(t), 200)
	stream := node.openStream("/ledgers?cursor=now", "Last-Event-ID", fmt.Sprint(201<<32-1))
	node.leaderReply.Store(nil)
	require.Empty(t, stream.readField("data"))
}

// arrivingBackend calls arrive before FindHistoryEnd, as if that had waited for a ledger.
type arrivingBackend struct {
	query.Backend
	arrive atomic.Pointer[func()]
}

func (b *arrivingBackend) FindHistoryEnd(ctx context.Context) (reader.HistoryEnd, error) {
	if arrive := b.arrive.Swap(nil); arrive != nil {
		(*arrive)()
	}
	return b.Backend.FindHistoryEnd(ctx)
}

func TestStreamFromNowHasTheLedgerThatArrivesWhileItOpens(t *testing.T) {
	t.Parallel()
	backend := new(arrivingBackend)
	node := startNode(t, nodeOptions{wrapBackend: func(stored query.Backend) query.Backend {
		backend.Backend = stored
		return backend
	}})
	raiseWatermark := func(sequence chain.Sequence) {
		node.changeLeaderReply(func(reply *protocol.WatermarkReply) { reply.Watermark.Ledger, reply.Target = sequence, sequence })
	}
	backend.arrive.Store(new(func() { raiseWatermark(testWatermark + 1) }))
	stream := node.openStream("/ledgers?cursor=now")
	raiseWatermark(testWatermark + 2)
	stream.requireIDs([]string{fmt.Sprint((testWatermark + 1) << 32)})
}

// BenchmarkPaymentTo5000Streams measures the time from a ledger's watermark until the last of 5,000 clients, which
// run in the same process, has read the first payment of that ledger.
func BenchmarkPaymentTo5000Streams(b *testing.B) {
	const start, streamCount = 20, 5000
	source := generateChain(b, 127, 5000, scenario.LoadPoint{0, 300}, scenario.LoadPoint{1, 300})
	node, payments := startFollowingNode(b, source, start), source.listClassicPayments(b, 127)
	account := findBusiestRecipient(payments)
	var slowest time.Duration
	for sequence := chain.Sequence(start + 1); b.Loop(); sequence++ {
		b.StopTimer()
		var received sync.WaitGroup
		expected := selectPaymentIDs(payments, account, sequence)[0]
		for range streamCount {
			stream := node.openStream("/accounts/" + account + "/payments?cursor=now&limit=1")
			received.Go(func() { stream.requireIDs([]string{expected, ""}) })
		}
		id, _ := strconv.ParseInt(expected, 10, 64)
		sequence = chain.Sequence(id >> 32)
		b.StartTimer()
		raisedAt := time.Now()
		node.raiseWatermark(sequence)
		received.Wait()
		slowest = max(slowest, time.Since(raisedAt))
	}
	b.ReportMetric(float64(slowest.Milliseconds()), "max-ms")
}
