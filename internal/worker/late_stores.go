package worker

import (
	"slices"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// lateStoreTimeout is how long a store that was late is asked last. Finding out again then costs a twentieth of the time.
const lateStoreTimeout = 20 * maxLateTime

// lateStores holds the stores that have exceeded maxLateTime for any bucket, so that not every bucket waits as long.
// The zero value is empty. It is safe for concurrent use.
type lateStores struct {
	times sync.Map // time.Time by address
}

func (s *lateStores) addStore(address string) { s.times.Store(address, time.Now()) }

func (s *lateStores) isLate(address string) bool {
	lateTime, isKnown := s.times.Load(address)
	return isKnown && time.Since(lateTime.(time.Time)) < lateStoreTimeout
}

// listRoutes is storeclient.ListBucketRoutes with the late stores last. The routes that precede one do not depend on it.
func (s *lateStores) listRoutes(stores []protocol.StoreInfo, key uint64) []storeclient.BucketRoute {
	var routes, late []storeclient.BucketRoute
	for _, route := range storeclient.ListBucketRoutes(stores, key) {
		if s.isLate(route.Address) {
			late = append(late, storeclient.BucketRoute{Address: route.Address})
			continue
		}
		if len(late) > 0 {
			route.AvoidedAddress = late[0].Address
		}
		if s.isLate(route.PeerAddress) {
			route.PeerAddress = ""
		}
		routes = append(routes, route)
	}
	return slices.Concat(routes, late)
}
