package runner

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const livePollInterval = 2 * time.Millisecond

// LiveLatency is the time from the close of live ledgers to their arrival in the node.
type LiveLatency struct {
	// Durable covers the ledgers that closed after the follower had loaded its snapshot and before
	// the node synced. It ends when the status shows the upload, up to two report intervals late.
	Durable LatencyStats `json:"durable"`
	// Queryable covers the ledgers that closed after the node synced. It ends with the first reply that holds the ledger.
	Queryable LatencyStats `json:"queryable"`
}

// LatencyStats summarizes a set of durations.
type LatencyStats struct {
	Count           int     `json:"count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
}

func (s LatencyStats) String() string {
	return fmt.Sprintf("p50 %.0f ms, p99 %.0f ms (%d ledgers)", s.P50Milliseconds, s.P99Milliseconds, s.Count)
}

func summarizeLatencies(latencies []time.Duration) LatencyStats {
	if len(latencies) == 0 {
		return LatencyStats{}
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 {
		return float64(latencies[(len(latencies)*percent+99)/100-1].Microseconds()) / 1000
	}
	return LatencyStats{len(latencies), getPercentile(50), getPercentile(99), getPercentile(100)}
}

// liveMeter measures a LiveLatency. Its methods belong to one goroutine.
type liveMeter struct {
	ctx     context.Context
	network *network.Network
	// uploaded is the last ledger that is measured or exempt, or 0 until the follower has loaded its snapshot.
	uploaded  chain.Sequence
	durable   []time.Duration
	queryable chan []time.Duration // nil until the node has synced
}

// applyStatus records the follower's uploads, and starts to poll endpoints once the node is synced. A nil m is allowed.
func (m *liveMeter) applyStatus(status *protocol.Status, isSynced bool, endpoints []string) {
	if m == nil || m.queryable != nil {
		return
	}
	if isSynced && len(endpoints) > 0 {
		m.queryable = make(chan []time.Duration, 1)
		go func() { m.queryable <- m.pollLedgers(endpoints[0]) }()
		return
	}
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			if lease.Kind != protocol.LeaseFollow || lease.Loading {
				continue
			}
			if m.uploaded == 0 {
				m.uploaded = m.network.GetTip().Sequence
			}
			for ; m.uploaded < lease.Uploaded; m.uploaded++ {
				closed, _ := m.network.GetClose(m.uploaded + 1)
				m.durable = append(m.durable, time.Since(closed.ClosedAt))
			}
		}
	}
}

// pollLedgers requests each ledger from its close until endpoint returns it, and ends with m.ctx.
func (m *liveMeter) pollLedgers(endpoint string) (latencies []time.Duration) {
	client := &http.Client{Transport: httpclient.NewTransport()}
	defer client.CloseIdleConnections()
	for next := m.network.GetTip().Sequence + 1; m.ctx.Err() == nil; time.Sleep(livePollInterval) {
		if closed, isClosed := m.network.GetClose(next); isClosed && isServed(m.ctx, client, fmt.Sprintf("%s/v1/ledgers/%d", endpoint, next)) {
			latencies, next = append(latencies, time.Since(closed.ClosedAt)), next+1
		}
	}
	return latencies
}

func isServed(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

// finish returns the result. m.ctx must have ended.
func (m *liveMeter) finish() *LiveLatency {
	result := &LiveLatency{Durable: summarizeLatencies(m.durable)}
	if m.queryable != nil {
		result.Queryable = summarizeLatencies(<-m.queryable)
	}
	return result
}
