package checker

import (
	"maps"
	"math"
	"slices"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
)

// Keys of SummarizeQueries, beside the kinds of operation.
const (
	GroupAll = "all"
	// GroupData is every request for chain data. Status and the probes are not.
	GroupData = "data"
	// GroupReadiness is getHealth and /readyz, which are unavailable by design until the node is synced.
	GroupReadiness = "readiness"
)

// listGroups returns the keys of SummarizeQueries under which the operation counts.
func (o *Operation) listGroups() []string {
	switch o.Kind {
	case kindLeaderStatus:
		return nil
	case kindPaymentStream: // Its duration is no latency.
		return []string{o.Kind}
	case kindWatermark, kindHorizonHealth, kindHorizonLedger, kindHorizonTransaction, kindHorizonAccount, kindHorizonPage,
		kindStatement, kindHolders, kindSupply, kindTokens: // They may wait for a ledger or scan a range, so each is listed by itself.
		return []string{o.Kind}
	case kindStatus, kindProbe:
		return []string{o.Kind, GroupAll}
	case kindReadyz, rpc.GetHealthMethodName:
		return []string{o.Kind, GroupAll, GroupReadiness}
	default:
		return []string{o.Kind, GroupAll, GroupData}
	}
}

// QueryStats summarizes operations. The percentiles cover
// answers, which are the outcomes ok, not_found and not_synced.
type QueryStats struct {
	Outcomes        map[Outcome]int `json:"outcomes"`
	P50Milliseconds float64         `json:"p50_ms"`
	P99Milliseconds float64         `json:"p99_ms"`
	MaxMilliseconds float64         `json:"max_ms"`
}

func computeQueryStats(operations []*Operation) QueryStats {
	stats := QueryStats{Outcomes: map[Outcome]int{}}
	var latencies []time.Duration
	for _, operation := range operations {
		if stats.Outcomes[operation.Outcome]++; operation.isAnswered() {
			latencies = append(latencies, operation.Returned-operation.Invoked)
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		getPercentile := func(percent int) float64 {
			return float64(latencies[(len(latencies)*percent+99)/100-1].Microseconds()) / 1000
		}
		stats.P50Milliseconds, stats.P99Milliseconds, stats.MaxMilliseconds = getPercentile(50), getPercentile(99), getPercentile(100)
	}
	return stats
}

// summarizeByKey returns the statistics of the operations for which listKeys returns each key.
func summarizeByKey[Key comparable](history []*Operation, listKeys func(*Operation) []Key) map[Key]QueryStats {
	byKey := map[Key][]*Operation{}
	for _, operation := range history {
		for _, key := range listKeys(operation) {
			byKey[key] = append(byKey[key], operation)
		}
	}
	summary := map[Key]QueryStats{}
	for key, operations := range byKey {
		summary[key] = computeQueryStats(operations)
	}
	return summary
}

// SummarizeQueries returns the statistics of each kind of operation and of each group.
func SummarizeQueries(history []*Operation) map[string]QueryStats {
	return summarizeByKey(history, (*Operation).listGroups)
}

func summarizeDataQueries[Key comparable](history []*Operation, getKey func(*Operation) Key) map[Key]QueryStats {
	return summarizeByKey(history, func(operation *Operation) []Key {
		if !slices.Contains(operation.listGroups(), GroupData) {
			return nil
		}
		return []Key{getKey(operation)}
	})
}

// SummarizeDataQueriesByEndpoint returns the statistics of the data queries by the base URL that they were sent to.
func SummarizeDataQueriesByEndpoint(history []*Operation) map[string]QueryStats {
	return summarizeDataQueries(history, func(operation *Operation) string { return operation.Endpoint })
}

// SummarizeDataQueriesByPeriod returns the statistics of the data queries that were sent in
// each period of periodSeconds. The key is the period's first second, counted from start.
func SummarizeDataQueriesByPeriod(history []*Operation, start time.Time, periodSeconds int) map[int]QueryStats {
	return summarizeDataQueries(history, func(operation *Operation) int {
		return periodSeconds * int(math.Floor((operation.Invoked-start.Sub(clockStart)).Seconds()/float64(periodSeconds)))
	})
}

// CountRequests returns the number of operations, with or without an answer.
func (s QueryStats) CountRequests() (count int) {
	for _, outcomeCount := range s.Outcomes {
		count += outcomeCount
	}
	return count
}

// SecondStats summarizes the data queries that were sent in one second of a run. The latencies cover answers.
type SecondStats struct {
	Second           int     `json:"second"`    // negative before the start
	UnixTime         int64   `json:"unix_time"` // at which the second began
	Count            int     `json:"count"`
	P99Milliseconds  float64 `json:"p99_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
	UnavailableCount int     `json:"unavailable"`
	NoReplyCount     int     `json:"no_reply"`
}

// SummarizeDataQueriesBySecond returns one element for each second, counted from start, in which a data query was sent.
func SummarizeDataQueriesBySecond(history []*Operation, start time.Time) []SecondStats {
	bySecond := SummarizeDataQueriesByPeriod(history, start, 1)
	summary := []SecondStats{}
	for _, second := range slices.Sorted(maps.Keys(bySecond)) {
		stats := bySecond[second]
		summary = append(summary, SecondStats{
			Second: second, UnixTime: start.Unix() + int64(second), Count: stats.CountRequests(),
			P99Milliseconds: stats.P99Milliseconds, MaxMilliseconds: stats.MaxMilliseconds,
			UnavailableCount: stats.Outcomes[OutcomeUnavailable], NoReplyCount: stats.Outcomes[OutcomeNoReply],
		})
	}
	return summary
}
