package model

import (
	"ledgersync/internal/stellar/chain"
)

const (
	// cloneObjectSecondsPerGB is the elapsed time to fetch, prove and upload one object, beside the rest of a clone.
	cloneObjectSecondsPerGB = 43
	// firstObjectLevel is the first level whose snaps a node stores.
	firstObjectLevel = 5
)

// projectClone projects a clone. A worker fetches each segment, proves it, builds its index and uploads it to every
// replica. Segments are independent, so no schedule is simulated: the time is the floor, or that of the
// largest object if it is longer, and a tail. An object is serial work, and starts first.
func projectClone(p *Parameters) Projection {
	storedGB, replicas := p.getStoredGB(), float64(p.getReplicas())
	workerSeconds, storeSeconds := storedGB*p.CloneSecondsPerGB, storedGB*replicas*p.StoreSecondsPerGB
	projection := p.computeFloor(usage{
		workerCPU: workerSeconds, workerNetwork: storedGB * replicas * 1e9, sourceBytes: storedGB * 1e9,
		storeNetwork: storedGB * replicas * 1e9, storeDisk: storedGB * replicas * 1e9, storeCPU: storeSeconds, hostCPU: workerSeconds + storeSeconds,
	})
	c := newCosts(p)
	var largestBytes float64
	for _, object := range listObjects(chain.Range{First: 1, Last: chain.Sequence(p.Ledgers)}, firstObjectLevel) {
		largestBytes = max(largestBytes, c.getBucketBytes(object))
	}
	tailSeconds := workerSeconds * c.getLastSegmentShare()
	projection.Seconds = p.StartupSeconds + max(projection.FloorSeconds, largestBytes/1e9*cloneObjectSecondsPerGB) + tailSeconds
	projection.SourceBytes, projection.CoreSeconds = storedGB*1e9, workerSeconds+storeSeconds
	return projection
}
