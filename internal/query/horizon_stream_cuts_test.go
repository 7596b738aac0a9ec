package query_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stellar/go-stellar-sdk/clients/horizonclient"
	horizonprotocol "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/protocols/horizon/operations"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
)

// cutStream is a stream whose connection is cut, once for each of Offsets. The exported fields are the input of check_stream_cuts.js.
type cutStream struct {
	Path, Query string
	Offsets     []int
	// Records are the expected ones. No offset is in the last of several, so that a loss shows without a timeout.
	Records []streamedRecord

	node *testNode
	// afterOpen, if set, makes the records of a stream from "now" appear.
	afterOpen func()
	mutex     sync.Mutex
	replies   map[string][]byte
}

type streamedRecord struct {
	PagingToken     string `json:"paging_token,omitempty"`
	Value           string `json:"value,omitempty"`
	TransactionHash string `json:"transaction_hash,omitempty"`
}

func (n *testNode) listRecords(path string) []streamedRecord {
	var page struct {
		Embedded struct{ Records []streamedRecord } `json:"_embedded"`
	}
	require.NoError(n.t, json.Unmarshal(n.requireStatus("/horizon"+path, http.StatusOK).body, &page))
	return page.Embedded.Records
}

// listRecordStreams returns a stream of three records for each route of a collection, and a descending one.
func (n *testNode) listRecordStreams() (streams []*cutStream) {
	account := findBusiestRecipient(n.listClassicPayments(n.t, testWatermark))
	var transaction string
	var ledger int64
	payments := n.listRecords("/payments?order=desc&limit=200")
	for index := 2; transaction == ""; index++ {
		id, err := strconv.ParseInt(payments[index].PagingToken, 10, 64)
		require.NoError(n.t, err)
		isInOneTransaction := payments[index].TransactionHash == payments[index-2].TransactionHash
		if ledger = id >> 32; isInOneTransaction && len(n.listRecords(fmt.Sprint("/ledgers/", ledger, "/transactions"))) >= 3 {
			transaction = payments[index].TransactionHash
		}
	}
	paths := []string{"/ledgers", "/transactions/" + transaction + "/operations", "/transactions/" + transaction + "/payments"}
	for _, parent := range []string{"", fmt.Sprint("/ledgers/", ledger), "/accounts/" + account} {
		paths = append(paths, parent+"/transactions", parent+"/operations", parent+"/payments")
	}
	for _, path := range paths {
		streams = append(streams, &cutStream{Path: path, Query: "cursor=0&limit=3"})
	}
	// The limit of 1 also puts "byebye" between the records.
	streams = append(streams, &cutStream{Path: "/payments", Query: "cursor=" + payments[0].PagingToken + "&limit=1&order=desc"})
	for _, stream := range streams {
		stream.node, stream.Records = n, n.listRecords(stream.Path+"?"+strings.Replace(stream.Query, "limit=1", "limit=3", 1))
		require.Len(n.t, stream.Records, 3, stream.Path)
	}
	return streams
}

// getReply returns the node's stream for a request, up to its end or the last expected record. Equal requests share it.
func (s *cutStream) getReply(query url.Values, lastEventID string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := query.Get("cursor") + " " + lastEventID
	if reply, isKnown := s.replies[key]; isKnown {
		return reply, nil
	}
	request, err := http.NewRequestWithContext(s.node.t.Context(), http.MethodGet, s.node.url+"/horizon"+s.Path+"?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {lastEventID}}
	response, err := s.node.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("stream %s: expected status 200, actual %d", request.URL, response.StatusCode)
	}
	if s.afterOpen != nil {
		s.afterOpen()
	}
	var reply []byte
	var record streamedRecord
	last := s.Records[len(s.Records)-1]
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		reply = append(append(reply, lines.Bytes()...), '\n')
		_ = json.Unmarshal(bytes.TrimPrefix(lines.Bytes(), []byte("data: ")), &record) // The other lines leave record unchanged.
		if lines.Text() == "" && record.PagingToken == last.PagingToken && record.Value == last.Value {
			break
		}
	}
	s.replies[key] = reply
	return reply, nil
}

// selectOffsets sets Offsets to every byte up to the end of the first record's event, and to those of the next event that are
// near the end of a line. It returns the reply that they cut.
func (s *cutStream) selectOffsets(t *testing.T, clientName string) []byte {
	const maxFieldBytes = 32
	query, err := url.ParseQuery(s.Query + "&X-Client-Name=" + clientName)
	require.NoError(t, err)
	s.replies = map[string][]byte{}
	reply, err := s.getReply(query, "")
	require.NoError(t, err)
	events := bytes.SplitAfter(reply, []byte("\n\n"))
	firstEnd := len(events[0]) + len(events[1])
	for offset := range firstEnd + len(events[2]) + 1 {
		if offset <= firstEnd || bytes.ContainsRune(reply[offset-maxFieldBytes:min(offset+maxFieldBytes, len(reply))], '\n') {
			s.Offsets = append(s.Offsets, offset)
		}
	}
	return reply
}

// checkJavaScriptSDK runs one client of the SDK for each offset.
func (s *cutStream) checkJavaScriptSDK(t *testing.T) {
	directory, err := os.MkdirTemp("", "cuts") // The path of t.TempDir may be too long for a socket.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	listener, err := net.Listen("unix", filepath.Join(directory, "socket"))
	require.NoError(t, err)
	var cutOffsets sync.Map
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		offset, _ := strconv.Atoi(strings.Split(request.URL.Path, "/")[1])
		_, isResumed := cutOffsets.LoadOrStore(offset, true)
		query, lastEventID := request.URL.Query(), request.Header.Get("Last-Event-ID")
		reply, err := s.getReply(query, lastEventID)
		if isNowRepeated := isResumed && query.Get("cursor") == "now" && lastEventID == ""; isNowRepeated || err != nil {
			http.Error(writer, "", http.StatusBadRequest)
			return
		}
		if !isResumed {
			reply = reply[:offset]
		}
		_, _ = writer.Write(reply)
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	input, err := json.Marshal(s)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), testutil.FindTool(t, "node"), "testdata/javascript/check_stream_cuts.js",
		listener.Addr().String())
	command.Stdin = bytes.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s?%s: %.2000s", s.Path, s.Query, output)
}

func TestJavaScriptSDKGetsEachRecordOnceWhereverAStreamIsCut(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("testdata/javascript/node_modules"); err != nil {
		testutil.SkipWithoutTool(t, "the JavaScript SDK is not in testdata/javascript/node_modules")
	}
	node := startFollowingNode(t, getSharedChain(t), testWatermark)
	streams := node.listRecordStreams()
	dataNode, accountPath := startNodeWithDataEntries(t, "name")
	for _, path := range []string{accountPath, accountPath + "/data/name"} {
		var resource streamedRecord
		require.NoError(t, json.Unmarshal(dataNode.requireStatus("/horizon"+path, http.StatusOK).body, &resource))
		streams = append(streams, &cutStream{node: dataNode, Path: path, Records: []streamedRecord{resource}})
	}
	for _, stream := range streams {
		stream.selectOffsets(t, "js-stellar-sdk")
		stream.checkJavaScriptSDK(t)
	}

	fromNow := &cutStream{node: node.testNode, Path: "/ledgers", Query: "cursor=now"}
	fromNow.afterOpen = func() { node.raiseWatermark(testWatermark + 3) }
	for sequence := range int64(3) {
		fromNow.Records = append(fromNow.Records, streamedRecord{PagingToken: fmt.Sprint((testWatermark + 1 + sequence) << 32)})
	}
	reply := fromNow.selectOffsets(t, "js-stellar-sdk")
	fromNow.Offsets = fromNow.Offsets[bytes.IndexByte(reply, '\n')+1:] // Before the first line, the stream has not started.
	fromNow.checkJavaScriptSDK(t)
}

// cuttingTransport serves a cutStream in memory, and ends the first reply after offset bytes with cutError.
type cuttingTransport struct {
	stream   *cutStream
	offset   int
	cutError error
}

func (c *cuttingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := c.stream.getReply(request.URL.Query(), "")
	body := io.Reader(bytes.NewReader(reply))
	if c.cutError != nil {
		body, c.cutError = io.MultiReader(bytes.NewReader(reply[:c.offset]), iotest.ErrReader(c.cutError)), nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, err
}

// readWithGoSDK follows the manual: it saves each token, and connects again with it after an error. The transport selects the route.
func (s *cutStream) readWithGoSDK(t *testing.T, transport *cuttingTransport) (tokens []string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	query, err := url.ParseQuery(s.Query)
	require.NoError(t, err)
	cursor, order := query.Get("cursor"), horizonclient.Order(query.Get("order"))
	limit, err := strconv.ParseUint(query.Get("limit"), 10, 8)
	require.NoError(t, err)
	saveToken := func(token string) {
		if cursor, tokens = token, append(tokens, token); token == s.Records[len(s.Records)-1].PagingToken {
			cancel()
		}
	}
	client := &horizonclient.Client{HorizonURL: "http://node", HTTP: &http.Client{Transport: transport}}
	for range 2 {
		switch filepath.Base(s.Path) {
		case "ledgers":
			err = client.StreamLedgers(ctx, horizonclient.LedgerRequest{Cursor: cursor, Order: order, Limit: uint(limit)},
				func(ledger horizonprotocol.Ledger) { saveToken(ledger.PT) })
		case "transactions":
			err = client.StreamTransactions(ctx, horizonclient.TransactionRequest{Cursor: cursor, Order: order, Limit: uint(limit)},
				func(transaction horizonprotocol.Transaction) { saveToken(transaction.PT) })
		default:
			err = client.StreamOperations(ctx, horizonclient.OperationRequest{Cursor: cursor, Order: order, Limit: uint(limit)},
				func(operation operations.Operation) { saveToken(operation.PagingToken()) })
		}
	}
	require.NoError(t, err)
	return tokens
}

// The SDK has no stream of an account's state.
func TestGoSDKGetsEachRecordOnceWhereverAStreamIsCut(t *testing.T) {
	t.Parallel()
	for _, stream := range startNode(t, nodeOptions{}).listRecordStreams() {
		stream.selectOffsets(t, "go-stellar-sdk")
		var expected []string
		for _, record := range stream.Records {
			expected = append(expected, record.PagingToken)
		}
		// The SDK decodes the unfinished event after the first error. It discards it after the second, so fewer offsets suffice.
		for cutError, step := range map[error]int{io.ErrUnexpectedEOF: 1, net.ErrClosed: 7} {
			for offsets := range slices.Chunk(stream.Offsets, step) {
				actual := stream.readWithGoSDK(t, &cuttingTransport{stream, offsets[0], cutError})
				require.Equal(t, expected, actual, "%s?%s, cut at offset %d with %v", stream.Path, stream.Query, offsets[0], cutError)
			}
		}
	}
}
