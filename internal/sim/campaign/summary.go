package campaign

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// WriteSummary writes the recovery times of all runs and returns the names of those that failed.
// Times count only for a fault of one process that no other fault overlapped, and a failover only with three coordinators.
func WriteSummary(output io.Writer, results []Result) (failedNames []string, err error) {
	samples := map[string][]float64{}
	var faultCount, lateCount, redoneCount, queryCount, failedQueryCount int
	for _, result := range results {
		if result.Err != nil {
			failedNames = append(failedNames, result.Name)
		}
		if result.Report == nil {
			continue
		}
		redoneCount += result.Report.SegmentsRedone
		for _, fault := range result.Report.FaultsFired {
			if fault.ProcessFaultResult == nil {
				continue
			}
			faultCount, queryCount, failedQueryCount = faultCount+1, queryCount+fault.DataQueries, failedQueryCount+fault.FailedDataQueries
			if fault.Late {
				lateCount++
			}
			times := map[string]float64{"reassignment": fault.ReassignmentSeconds, "blame": fault.BlameSeconds}
			if result.Report.Cluster.Coordinators > 1 {
				times["failover"] = fault.FailoverSeconds
			}
			for name, seconds := range times {
				if key := name + " after " + fault.Action; seconds > 0 && fault.Count == 1 && !fault.Overlapped {
					samples[key] = append(samples[key], seconds)
				}
			}
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nseconds\tcount\tmedian\tmaximum")
	for _, key := range slices.Sorted(maps.Keys(samples)) {
		sorted := slices.Sorted(slices.Values(samples[key]))
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\n", key, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	fmt.Fprintf(table, "\n%d of %d scenarios passed, with %d process faults (%d of them late) and %d segments redone. %d of %d data queries failed while one store was down.\n",
		len(results)-len(failedNames), len(results), faultCount, lateCount, redoneCount, failedQueryCount, queryCount)
	return failedNames, table.Flush()
}
