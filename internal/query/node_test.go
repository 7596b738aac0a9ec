package query_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/engine"
	"ledgersync/internal/query"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

const (
	segmentSize = chain.SegmentSize(64)
	// The store holds ledgers above the watermark, which no reply may reveal.
	storedLedgers = 255
	testWatermark = 200
)

type testChain struct {
	segmenttest.Chain
	passphrase string
}

func generateChain(t testing.TB, ledgerCount chain.Sequence, accountCount int, load ...scenario.LoadPoint) *testChain {
	return generateChainFrom(t, scenario.Chain{Seed: 7, Ledgers: ledgerCount, Accounts: accountCount, Zipf: 1.1, FailedTxFraction: 0.16, Load: load})
}

func generateChainFrom(t testing.TB, parameters scenario.Chain) *testChain {
	stream, err := generator.OpenStream(context.Background(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	generated := &testChain{passphrase: generator.GetPassphrase(parameters)}
	generated.Engine = engine.NameReplay
	generated.NetworkID, generated.Snapshots = archive.ComputeNetworkID(generated.passphrase), map[chain.Sequence]*chain.Snapshot{}
	for range parameters.Ledgers {
		closed, err := stream.CloseLedger(context.Background())
		require.NoError(t, err)
		if generated.Ledgers = append(generated.Ledgers, closed.Ledger); closed.Snapshot != nil {
			generated.Snapshots[closed.Sequence] = closed.Snapshot
		}
	}
	return generated
}

var (
	sharedChain     *testChain
	sharedChainOnce sync.Once
)

func getSharedChain(t testing.TB) *testChain {
	sharedChainOnce.Do(func() {
		sharedChain = generateChain(t, storedLedgers, 150, scenario.LoadPoint{0, 0}, scenario.LoadPoint{0.2, 1}, scenario.LoadPoint{1, 30})
	})
	return sharedChain
}

func (c *testChain) getCloseTime(t testing.TB, sequence chain.Sequence) int64 {
	header, err := archive.ParseHeader(c.GetLedger(sequence).Header)
	require.NoError(t, err)
	return header.CloseTime
}

// testNode is a real store with the query API, under a leader whose replies the test sets.
type testNode struct {
	*testChain
	t           testing.TB
	url         string
	client      *http.Client
	leaderReply atomic.Pointer[protocol.WatermarkReply] // nil without a quorum
	// hasReceipt is true once the store has reported a segment, and so has been admitted.
	hasReceipt atomic.Bool
}

type nodeOptions struct {
	query.Options
	source    *testChain     // the shared chain by default
	watermark chain.Sequence // for a source that is not the default
	isEmpty   bool           // the watermark is 0
	hasNoMeta bool
	// hasExpiredPages ends each page as if its time had passed.
	hasExpiredPages bool
	// missingLedger, if not 0, is in a segment that the store lacks.
	missingLedger chain.Sequence
	// markDelay delays each command that marks segments as stitched.
	markDelay time.Duration
	// wrapBackend, if set, puts a faulty backend between the store and the API.
	wrapBackend func(query.Backend) query.Backend
}

func startNode(t testing.TB, options nodeOptions) *testNode {
	if options.source == nil {
		options.source, options.watermark = getSharedChain(t), testWatermark
	}
	node := &testNode{testChain: options.source, t: t}
	identity := protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: engine.NameReplay, Passphrase: node.passphrase, SegmentSize: segmentSize}
	if options.hasNoMeta {
		node.testChain = new(*node.testChain)
		identity.Engine, node.Engine = engine.NameNone, engine.NameNone
		node.Ledgers = slices.Clone(node.Ledgers)
		for index := range node.Ledgers {
			node.Ledgers[index].Meta = nil
		}
	}
	reply := &protocol.WatermarkReply{State: protocol.StateStarting}
	if !options.isEmpty {
		reply.State, reply.Target = protocol.StateSynced, options.watermark
		reply.Watermark = chain.Watermark{Ledger: options.watermark, CloseTime: node.getCloseTime(t, options.watermark)}
	}
	node.leaderReply.Store(&protocol.WatermarkReply{State: protocol.StateStarting})

	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	leaderListener, storeListener, directory := listenOnLoopback(t), listenOnLoopback(t), t.TempDir()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		_ = transport.Serve(t.Context(), leaderListener, credentials, node.newLeader(identity, options.markDelay))
	})
	member := &stubMember{node: node, record: &protocol.Record{InstanceID: "instance", Identity: identity}}
	readers := make(chan *reader.Reader, 1)
	running.Go(func() {
		defer close(readers)
		err := store.Run(t.Context(), store.Options{
			Name: "store", Directory: directory, Listener: storeListener, Coordinators: []string{leaderListener.Addr().String()}, Credentials: credentials,
			NodeID: "node", NewMember: func(consensus.Options) store.GroupMember { return member },
			ServeQueries: func(_ context.Context, _ net.Listener, backend *reader.Reader, _ http.Handler) error {
				member.reader.Store(backend)
				readers <- backend
				return nil
			},
		})
		if err != nil {
			t.Errorf("store failed: %v", err)
		}
	})
	backend := <-readers
	if backend == nil {
		t.FailNow()
	}
	for _, err := backend.GetIdentity(); err != nil; _, err = backend.GetIdentity() {
		time.Sleep(time.Millisecond)
	}
	uploader := storeclient.New(credentials)
	uploader.StallTimeout = time.Minute
	defer uploader.Close()
	for index := range segmentSize.Index(node.GetRange().Last) + 1 {
		if segmentSize.Range(index).Contains(options.missingLedger) {
			continue
		}
		content := node.WriteSegment(t, segmentSize.Range(index))
		require.NoError(t, uploader.UploadSegment(t.Context(), storeListener.Addr().String(), bytes.NewReader(content), int64(len(content)), nil))
	}
	testutil.WaitUntil(t, "the store reports a segment", node.hasReceipt.Load)
	node.leaderReply.Store(reply) // As in a sync, the watermark follows the uploads.

	var served query.Backend = backend
	if options.wrapBackend != nil {
		served = options.wrapBackend(backend)
	}
	handler := query.NewHandler(served, options.Options)
	if options.hasExpiredPages {
		handler.ExpirePages()
	}
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	node.url, node.client = server.URL, server.Client()
	return node
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func (n *testNode) newLeader(identity protocol.Identity, markDelay time.Duration) *http.ServeMux {
	getWatermark := func(context.Context, *protocol.Empty) (*protocol.WatermarkReply, error) {
		if reply := n.leaderReply.Load(); reply != nil {
			return reply, nil
		}
		return &protocol.WatermarkReply{}, errors.New("no quorum")
	}
	var digests []chain.Hash
	for checkpoint := chain.Sequence(63); checkpoint <= min(n.GetRange().Last, publicWatermark); checkpoint += chain.CheckpointLedgers {
		digests = append(digests, n.ComputeContentDigest(checkpoint))
	}
	mux := http.NewServeMux()
	transport.HandleAwaitLeadership(mux, func(context.Context) error { return nil })
	transport.HandleCall(mux, protocol.GetWatermarkProcedure, getWatermark)
	transport.HandleCall(mux, protocol.GetStatusProcedure, func(ctx context.Context, request *protocol.Empty) (*protocol.Status, error) {
		reply, err := getWatermark(ctx, request)
		return &protocol.Status{State: reply.State, Watermark: reply.Watermark.Ledger, Target: reply.Target}, err
	})
	handleReports(mux, identity, getWatermark)
	transport.HandleSession(mux, protocol.StoreSessionProcedure, func(_ context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
		command := &protocol.StoreCommand{
			Epoch:    1,
			State:    protocol.StoreState{Settings: &protocol.Settings{Identity: identity, Replicas: 1}, Digests: digests},
			Requests: protocol.StoreRequests{Inventory: &protocol.InventoryRequest{ReceiptsFrom: 1}},
		}
		for ; ; command = (&protocol.StoreCommand{Epoch: 1}) { // each report is answered with a heartbeat
			report, err := stream.Receive()
			if err != nil {
				return err
			}
			for _, change := range report.Changes {
				if change.Receipt != nil {
					n.hasReceipt.Store(true)
					command.State.Stitched = append(command.State.Stitched, change.Receipt.GetSegmentID())
				}
			}
			if len(command.State.Stitched) > 0 {
				time.Sleep(markDelay)
			}
			if err := stream.Send(command); err != nil {
				return err
			}
		}
	})
	return mux
}

type testResponse struct {
	statusCode int
	header     http.Header
	body       []byte
}

// sendRequest takes headers as pairs of name and value.
func (n *testNode) sendRequest(method, path, body string, headers ...string) testResponse {
	n.t.Helper()
	request, err := http.NewRequestWithContext(n.t.Context(), method, n.url+path, bytes.NewReader([]byte(body)))
	require.NoError(n.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := n.client.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	result := testResponse{response.StatusCode, response.Header, content}
	checkAgainstDescription(n.t, request, result)
	return result
}

func (n *testNode) getJSON(path string, reply any) {
	n.t.Helper()
	response := n.sendRequest(http.MethodGet, path, "")
	if response.statusCode != http.StatusOK {
		n.t.Fatalf("GET %s: status %d: %s", path, response.statusCode, response.body)
	}
	require.NoError(n.t, json.Unmarshal(response.body, reply))
}

// requireError checks the status and that the body contains expectedText.
func (n *testNode) requireError(path string, expectedStatus int, expectedText string) {
	n.t.Helper()
	response := n.sendRequest(http.MethodGet, path, "")
	if response.statusCode != expectedStatus || !bytes.Contains(response.body, []byte(expectedText)) || response.header.Get("Cache-Control") != "no-store" {
		n.t.Errorf("GET %.200s: expected an uncacheable %d with %q, actual %d %v %.300s", path, expectedStatus, expectedText, response.statusCode, response.header, response.body)
	}
}
