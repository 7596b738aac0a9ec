package runner

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/sim/checker"
)

// listedSecondCount is how many of the slowest seconds the text lists. The JSON report has every second.
const listedSecondCount = 5

// QueryReport describes the clients' requests.
type QueryReport struct {
	Queries             map[string]checker.QueryStats `json:"queries"`
	DataQueriesBySecond []checker.SecondStats         `json:"data_queries_by_second"`
}

func newQueryReport(history []*checker.Operation, start time.Time) QueryReport {
	return QueryReport{Queries: checker.SummarizeQueries(history), DataQueriesBySecond: checker.SummarizeDataQueriesBySecond(history, start)}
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
