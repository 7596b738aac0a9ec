package query_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// handleReports serves the leader's part of the reports, with one item per page.
func handleReports(mux *http.ServeMux, identity protocol.Identity, getWatermark func(context.Context, *protocol.Empty) (*protocol.WatermarkReply, error)) {
	transport.HandleCall(mux, protocol.GetTimelineProcedure, func(context.Context, *protocol.Empty) (*protocol.Timeline, error) {
		return &protocol.Timeline{Samples: []protocol.TimelineSample{{Time: time.Now()}}}, nil
	})
	transport.HandleCall(mux, protocol.GetAuditProcedure, func(ctx context.Context, request *protocol.Empty) (*protocol.Audit, error) {
		reply, err := getWatermark(ctx, request)
		return &protocol.Audit{
			Identity: identity, State: reply.State, Watermark: reply.Watermark.Ledger, BoundariesThrough: reply.Watermark.Ledger,
			Ranges: []protocol.RangeStatus{}, UnavailableRanges: []chain.Range{}, Mirrors: []protocol.MirrorStats{}, Errors: []protocol.Problem{},
		}, err
	})
	transport.HandleCall(mux, protocol.ListTrustedHashesProcedure, func(_ context.Context, within *chain.Range) (*protocol.Page[chain.Anchor], error) {
		page := new(protocol.Page[chain.Anchor])
		if checkpoint := within.First.Checkpoint(); checkpoint <= storedLedgers {
			page.Items = []chain.Anchor{{Ledger: checkpoint}}
		}
		return page, nil
	})
	transport.HandleCall(mux, protocol.ListBoundariesProcedure, func(_ context.Context, within *chain.Range) (*protocol.Page[protocol.SegmentBoundaries], error) {
		page := new(protocol.Page[protocol.SegmentBoundaries])
		if aligned := segmentSize.Range(segmentSize.Index(within.First)); within.Covers(aligned) {
			page.Items = []protocol.SegmentBoundaries{{Range: aligned}}
		}
		return page, nil
	})
}

func TestAuditReportJoinsPagesAndEndsAtTheWatermark(t *testing.T) {
	t.Parallel()
	var report struct {
		TrustedHashes []chain.Anchor               `json:"trusted_hashes"`
		Segments      []protocol.SegmentBoundaries `json:"segments"`
	}
	startNode(t, nodeOptions{}).getJSON("/v1/audit", &report)
	var ranges []string
	for _, segment := range report.Segments {
		ranges = append(ranges, segment.Range.String())
	}
	if expected, actual := "1..63 64..127 128..191 192..200", strings.Join(ranges, " "); actual != expected || len(report.TrustedHashes) != 4 {
		t.Errorf("expected segments %s and 4 trusted hashes, actual %s and %v", expected, actual, report.TrustedHashes)
	}
}

func TestMetricsAreAbsentWithoutAQuorum(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	if body := string(node.sendRequest(http.MethodGet, "/metrics", "").body); !strings.Contains(body, "ledgersync_node_watermark_ledger 200\n") {
		t.Errorf("expected the watermark in the metrics, actual:\n%s", body)
	}
	node.leaderReply.Store(nil)
	if body := string(node.sendRequest(http.MethodGet, "/metrics", "").body); !strings.Contains(body, "has_quorum 0\n") || strings.Contains(body, "ledgersync_node_") {
		t.Errorf("expected only has_quorum 0, actual:\n%s", body)
	}
}
