package inventory

import "ledgersync/internal/stellar/chain"

// EstimateReplicas returns the highest number of copies that a quarter of the segments up to watermark have, or 0
// without such segments. An absent store lowers the count of most segments, and a repair raises that of few.
func (t *Table) EstimateReplicas(watermark chain.Sequence) int {
	segmentCounts, totalCount := make([]int, len(t.stores)+1), 0 // by the number of copies
	for _, segments := range t.ranges {
		// Each aligned range counts once, so that the short segments at the tip do not dominate.
		if len(segments) > 0 && segments[0].Range.Last <= watermark {
			segmentCounts[len(segments[0].holders)]++
			totalCount++
		}
	}
	for copyCount, count := len(t.stores), 0; copyCount > 0 && totalCount > 0; copyCount-- {
		count += segmentCounts[copyCount]
		if 4*count >= totalCount {
			return copyCount
		}
	}
	return 0
}
