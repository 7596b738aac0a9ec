package runner

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/sim/checker"
)

// listedSecondCount is how many of the slowest seconds the text lists. The JSON report has every second.
const listedSecondCount = 5

// A run is listed in at most maxPeriodCount periods, whose length is a multiple of periodStepSeconds.
const (
	maxPeriodCount    = 30
	periodStepSeconds = 10
)

// QueryReport describes the clients' requests.
type QueryReport struct {
	Queries             map[string]checker.QueryStats `json:"queries"`
	DataQueriesBySecond []checker.SecondStats         `json:"data_queries_by_second"`
	// DataQueriesByEndpoint is by the base URL of the store.
	DataQueriesByEndpoint map[string]checker.QueryStats `json:"data_queries_by_endpoint"`
}

func newQueryReport(history []*checker.Operation, start time.Time) QueryReport {
	return QueryReport{
		Queries: checker.SummarizeQueries(history), DataQueriesBySecond: checker.SummarizeDataQueriesBySecond(history, start),
		DataQueriesByEndpoint: checker.SummarizeDataQueriesByEndpoint(history),
	}
}

// writeRows writes rows of a name and a value, separated by a tab.
func (r *QueryReport) writeRows(table io.Writer) {
	for _, group := range []string{checker.GroupData, checker.GroupReadiness} {
		if stats, ok := r.Queries[group]; ok {
			fmt.Fprintf(table, "%s queries\t%s, p50 %.1f ms, p99 %.1f ms, maximum %.1f ms\n",
				group, strings.TrimPrefix(fmt.Sprint(stats.Outcomes), "map"), stats.P50Milliseconds, stats.P99Milliseconds, stats.MaxMilliseconds)
		}
	}
	slowest := slices.SortedStableFunc(slices.Values(r.DataQueriesBySecond), func(a, b checker.SecondStats) int { return cmp.Compare(b.P99Milliseconds, a.P99Milliseconds) })
	var descriptions []string
	for _, stats := range slowest[:min(len(slowest), listedSecondCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%.1f ms at %ds", stats.P99Milliseconds, stats.Second))
	}
	if len(descriptions) > 0 {
		fmt.Fprintf(table, "slowest seconds\tp99 %s\n", strings.Join(descriptions, ", "))
	}
}

// writeLatencyTables writes the latency by kind of request, and that of the data queries by store and by period.
func (r *QueryReport) writeLatencyTables(table io.Writer, history []*checker.Operation, start time.Time) {
	writeLatencyTable(table, "kind or group", r.Queries)
	if len(r.DataQueriesBySecond) == 0 {
		return
	}
	writeLatencyTable(table, "data queries to", r.DataQueriesByEndpoint)
	runSeconds := r.DataQueriesBySecond[len(r.DataQueriesBySecond)-1].Second - r.DataQueriesBySecond[0].Second
	periodSeconds := (runSeconds/(maxPeriodCount*periodStepSeconds) + 1) * periodStepSeconds
	writeLatencyTable(table, "data queries from second", checker.SummarizeDataQueriesByPeriod(history, start, periodSeconds))
}

func writeLatencyTable[Key cmp.Ordered](table io.Writer, keyName string, rows map[Key]checker.QueryStats) {
	fmt.Fprintf(table, "\n%s\trequests\tunavailable\tno reply\tp50 ms\tp99 ms\tmaximum ms\n", keyName)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		stats := rows[key]
		fmt.Fprintf(table, "%v\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\n", key, stats.CountRequests(), stats.Outcomes[checker.OutcomeUnavailable],
			stats.Outcomes[checker.OutcomeNoReply], stats.P50Milliseconds, stats.P99Milliseconds, stats.MaxMilliseconds)
	}
}
