package model

import (
	"ledgersync/internal/stellar/chain"
)

// cloneObjectSecondsPerGB is the elapsed time to fetch, prove and upload one object, beside the rest of a clone.
const cloneObjectSecondsPerGB = 43

// projectClone projects a clone. A worker fetches each segment, proves it, builds its index and uploads it to every
// replica. Segments are independent, so no schedule is simulated: the time is the floor, or that of the
// largest object if it is longer, and a tail. An object is serial work, and starts first.
func projectClone(p *Parameters) Projection {
	storedGB := p.getStoredGB()
	total := p.newSegmentUsage(storedGB*p.CloneSecondsPerGB, 0, storedGB, storedGB)
	projection, c := p.computeFloor(total), newCosts(p)
	var largestBytes float64
	objects := listObjects(chain.Range{First: 1, Last: c.tip}, firstObjectLevel)
	for _, object := range objects {
		largestBytes = max(largestBytes, c.getBucketBytes(getBucket(object)))
	}
	tailSeconds := c.getReplayUsage(c.getLedgerBeforeLastSegment(), c.tip)[storeDisk] / 1e9 / float64(p.getReplicas()) * p.CloneSecondsPerGB
	projection.Seconds = p.StartupSeconds + max(projection.FloorSeconds, largestBytes/1e9*cloneObjectSecondsPerGB) + tailSeconds
	total[sourceRequests] = float64(p.Ledgers/p.SegmentLedgers) + float64(len(objects))
	c.addTotals(&projection, total)
	return projection
}
