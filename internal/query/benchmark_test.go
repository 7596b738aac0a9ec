package query_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgersync/internal/chain"
	"ledgersync/internal/ledgerview"
	"ledgersync/internal/sim/scenario"
)

const (
	benchmarkLedgerCount       = 2047
	benchmarkRequestsPerSecond = 5000
)

// benchmarkRequest is one request and text that its reply must contain.
type benchmarkRequest struct {
	kind, method, path, body string
	expectedText             []byte
}

func (n *testNode) buildBenchmarkRequests(b *testing.B, count int) (requests []benchmarkRequest) {
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.1, 1, benchmarkLedgerCount-40)
	for len(requests) < count {
		ledger := n.GetLedger(chain.Sequence(benchmarkLedgerCount - 30 - zipf.Uint64()))
		transactions, err := ledgerview.GetTransactions(ledger, n.NetworkID)
		requireNoError(b, err)
		if len(transactions) == 0 {
			continue
		}
		request := benchmarkRequest{method: http.MethodPost, path: "/rpc"}
		const pageFormat = `{"startLedger":%d,"pagination":{"limit":%d}}`
		switch draw := random.IntN(101); {
		case draw < 75:
			transaction := transactions[random.IntN(len(transactions))]
			request.kind, request.body, request.expectedText = "getTransaction", fmt.Sprintf(`{"hash":"%s"}`, transaction.Hash), base64.StdEncoding.AppendEncode(nil, transaction.Meta)
		case draw < 94:
			request.kind, request.body, request.expectedText = "getTransactions", fmt.Sprintf(pageFormat, ledger.Sequence, 200), base64.StdEncoding.AppendEncode(nil, transactions[0].Meta)
		case draw < 100:
			request.kind, request.body, request.expectedText = "getLedgers", fmt.Sprintf(pageFormat, ledger.Sequence, 10), base64.StdEncoding.AppendEncode(nil, ledger.Header)
		default:
			path := fmt.Sprintf("/v1/accounts/%s?ledger=%d", n.getRootAddress(), ledger.Sequence)
			request = benchmarkRequest{kind: "balance", method: http.MethodGet, path: path, expectedText: []byte(`"native"`)}
		}
		if request.method == http.MethodPost {
			request.body = formatRPCRequest(request.kind, request.body)
		}
		requests = append(requests, request)
	}
	return requests
}

// BenchmarkRequestMix sends requests on a fixed schedule to one store, and
// reports the p99 latency from each request's scheduled time.
func BenchmarkRequestMix(b *testing.B) {
	for _, load := range []float64{20, 260} {
		b.Run(fmt.Sprint("transactions_per_ledger=", load), func(b *testing.B) {
			node := startNode(b, nodeOptions{source: generateChain(b, benchmarkLedgerCount, 20_000, scenario.LoadPoint{0, load}), watermark: benchmarkLedgerCount})
			node.client.Transport.(*http.Transport).MaxIdleConnsPerHost = 4096
			requests := node.buildBenchmarkRequests(b, 5*benchmarkRequestsPerSecond)
			var mutex sync.Mutex
			latencies := map[string][]time.Duration{}
			for b.Loop() {
				var pending sync.WaitGroup
				start := time.Now()
				for position, request := range requests {
					scheduled := start.Add(time.Duration(position) * time.Second / benchmarkRequestsPerSecond)
					time.Sleep(time.Until(scheduled))
					pending.Go(func() {
						if err := node.sendBenchmarkRequest(request); err != nil {
							b.Error(err)
						}
						latency := time.Since(scheduled)
						mutex.Lock()
						defer mutex.Unlock()
						latencies[request.kind] = append(latencies[request.kind], latency)
					})
				}
				pending.Wait()
			}
			for kind, samples := range latencies {
				slices.Sort(samples)
				b.ReportMetric(samples[len(samples)*99/100].Seconds()*1000, kind+"-p99-ms")
			}
		})
	}
}

var replyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (n *testNode) sendBenchmarkRequest(request benchmarkRequest) error {
	httpRequest, err := http.NewRequest(request.method, n.url+request.path, strings.NewReader(request.body))
	if err != nil {
		return err
	}
	response, err := n.client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := replyBuffers.Get().(*bytes.Buffer)
	defer replyBuffers.Put(body)
	body.Reset()
	if _, err = body.ReadFrom(response.Body); err == nil && !bytes.Contains(body.Bytes(), request.expectedText) {
		err = fmt.Errorf("%s %s: unexpected reply %.200s", request.path, request.body, body)
	}
	return err
}
