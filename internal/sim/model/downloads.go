package model

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// requestsFromStores is the number of workers that take one bucket from a store, and pass it on.
const requestsFromStores = 2

// bucketID identifies the curr or the snap of a level for as long as it does not change.
type bucketID struct {
	level, period int
	isSnap        bool
}

// download is a bucket on its way from a store to a worker.
type download struct {
	storeIndex     int
	remainingBytes float64
}

// newDownload returns a request for a bucket. A hash chooses the store, so the few
// large buckets load the stores' links unevenly, and a snapshot waits for the busiest.
func (c *costs) newDownload(id bucketID, sizeBytes float64) *download {
	return &download{storeIndex: int(xxhash.Sum64(fmt.Append(nil, id)) % uint64(c.parameters.Stores)), remainingBytes: sizeBytes}
}

// advanceDownloads divides what each store sends in the given time fairly among its downloads.
func (s *simulation) advanceDownloads(seconds float64) {
	remainingBytes := make([][]float64, s.parameters.Stores)
	var leases []*lease
	for _, w := range s.ordered {
		leases = append(leases, w.leases...)
	}
	for _, l := range leases {
		for _, d := range l.downloads {
			remainingBytes[d.storeIndex] = append(remainingBytes[d.storeIndex], d.remainingBytes)
		}
	}
	shareBytes := make([]float64, len(remainingBytes))
	for storeIndex, demands := range remainingBytes {
		slices.Sort(demands)
		shareBytes[storeIndex] = findFairShare(demands, seconds*s.capacity[storeEgress]/float64(s.parameters.Stores))
	}
	for _, l := range leases {
		l.downloads = slices.DeleteFunc(l.downloads, func(d *download) bool {
			d.remainingBytes -= shareBytes[d.storeIndex]
			return d.remainingBytes <= 0
		})
	}
}
