package checker

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestSummarizeQueriesCoversAnswersOnly(t *testing.T) {
	history := []*Operation{{Kind: kindLedger, Outcome: OutcomeNoReply, Returned: time.Hour}}
	for index := range 100 {
		history = append(history, &Operation{Kind: kindLedger, Outcome: OutcomeOK, Returned: time.Duration(index+1) * time.Millisecond})
	}
	actual := SummarizeQueries(history)[kindLedger]
	if actual.P50Milliseconds != 50 || actual.P99Milliseconds != 99 || actual.MaxMilliseconds != 100 || actual.Outcomes[OutcomeNoReply] != 1 {
		t.Fatalf("expected percentiles 50, 99 and 100 and one request without a reply, actual %+v", actual)
	}
}

func TestSummarizeQueriesCountsReadinessApartFromData(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	c, ctx := newClients([]string{server.URL}, time.Minute, false)[0], t.Context()
	history := []*Operation{c.callGetHealth(ctx), c.getProbe(ctx, "/readyz"), c.getProbe(ctx, "/metrics"), requestStatus(c, ctx), c.getLedger(ctx, 1)}
	actual := map[string]int{}
	for group, stats := range SummarizeQueries(history) {
		actual[group] = stats.Outcomes[OutcomeUnavailable]
	}
	expected := map[string]int{"all": 5, "data": 1, "readiness": 2, "getHealth": 1, "readyz": 1, "probe": 1, "status": 1, "ledger": 1}
	if !maps.Equal(expected, actual) {
		t.Fatalf("unavailable replies: expected %v, actual %v", expected, actual)
	}
}

func TestSummarizeDataQueriesBySecondGroupsByInvocation(t *testing.T) {
	newOperation := func(kind string, outcome Outcome, invokedMilliseconds, latencyMilliseconds int) *Operation {
		return &Operation{Kind: kind, Outcome: outcome, Invoked: time.Duration(invokedMilliseconds) * time.Millisecond, Returned: time.Duration(invokedMilliseconds+latencyMilliseconds) * time.Millisecond}
	}
	history := []*Operation{
		newOperation(kindLedger, OutcomeOK, 12_999, 2600), newOperation(kindLedger, OutcomeUnavailable, 12_000, 1), newOperation(kindLedger, OutcomeNoReply, 12_000, 9000),
		newOperation(kindReadyz, OutcomeUnavailable, 12_000, 1), newOperation(kindStatus, OutcomeOK, 11_000, 1), newOperation(kindAccount, OutcomeNotSynced, 9500, 3),
	}
	for range 99 {
		history = append(history, newOperation(kindTransaction, OutcomeOK, 12_500, 7))
	}
	start := clockStart.Add(10 * time.Second)
	expected := []SecondStats{
		{Second: -1, UnixTime: start.Unix() - 1, Count: 1, P99Milliseconds: 3, MaxMilliseconds: 3},
		{Second: 2, UnixTime: start.Unix() + 2, Count: 102, P99Milliseconds: 7, MaxMilliseconds: 2600, UnavailableCount: 1, NoReplyCount: 1},
	}
	if actual := SummarizeDataQueriesBySecond(history, start); !slices.Equal(expected, actual) {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}

func TestSummarizeDataQueriesGroupsByEndpointAndPeriod(t *testing.T) {
	history := []*Operation{
		{Endpoint: "a", Kind: kindLedger, Outcome: OutcomeOK, Invoked: 9 * time.Second, Returned: 11 * time.Second},
		{Endpoint: "a", Kind: kindLedger, Outcome: OutcomeOK, Invoked: 10 * time.Second, Returned: 11 * time.Second},
		{Endpoint: "b", Kind: kindAccount, Outcome: OutcomeOK, Invoked: 19 * time.Second, Returned: 22 * time.Second},
		{Endpoint: "c", Kind: kindStatus, Outcome: OutcomeOK, Invoked: 30 * time.Second, Returned: 31 * time.Second},
	}
	hasMaximum := func(stats QueryStats, milliseconds float64) bool { return stats.MaxMilliseconds == milliseconds }
	byEndpoint, byPeriod := SummarizeDataQueriesByEndpoint(history), SummarizeDataQueriesByPeriod(history, clockStart, 10)
	if expected := map[string]float64{"a": 2000, "b": 3000}; !maps.EqualFunc(byEndpoint, expected, hasMaximum) {
		t.Errorf("by endpoint: expected maxima %v, actual %+v", expected, byEndpoint)
	}
	if expected := map[int]float64{0: 2000, 10: 3000}; !maps.EqualFunc(byPeriod, expected, hasMaximum) {
		t.Errorf("by period: expected maxima %v, actual %+v", expected, byPeriod)
	}
}
