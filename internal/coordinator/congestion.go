package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

const (
	// saturatedUploadCount is the mean number of uploads in progress from which the stores are the limit of a sync.
	saturatedUploadCount = 12
	// A congested store has more uploads in progress than congestedUploadFactor times
	// the mean of the other stores, plus congestedUploadMargin.
	congestedUploadFactor = 1.1
	congestedUploadMargin = 2
	// congestionInterval bounds the rate at which the marks change, since each change is sent to every process.
	congestionInterval = 100 * time.Millisecond
)

// updateCongestion sets Congested in storeList, to its previous value within congestionInterval.
func (l *leader) updateCongestion(now time.Time, storeList []protocol.StoreInfo) {
	if now.Sub(l.congestionTime) >= congestionInterval {
		l.congestionTime = now
		l.markCongestedStores(storeList)
		return
	}
	for i, store := range storeList {
		storeList[i].Congested = slices.ContainsFunc(l.storeList, func(previous protocol.StoreInfo) bool { return previous.Name == store.Name && previous.Congested })
	}
}

// markCongestedStores marks the stores at which more uploads queue than at the others. The
// workers' uploads would otherwise collect at a few stores while the links of others are idle.
func (l *leader) markCongestedStores(storeList []protocol.StoreInfo) {
	storeCount, uploadCount := l.countUploads(storeList)
	for i, store := range storeList {
		if store.Writable && storeCount > l.options.Replicas {
			ownCount := l.stores[store.Name].uploadCount
			othersMean := float64(uploadCount-ownCount) / float64(storeCount-1)
			storeList[i].Congested = float64(ownCount) > congestedUploadFactor*othersMean+congestedUploadMargin
		}
	}
}

// countUploads returns the number of writable stores and of their uploads in progress.
func (l *leader) countUploads(storeList []protocol.StoreInfo) (storeCount, uploadCount int) {
	for _, store := range storeList {
		if store.Writable {
			storeCount, uploadCount = storeCount+1, uploadCount+l.stores[store.Name].uploadCount
		}
	}
	return storeCount, uploadCount
}

// updateStoreLoad tells the scheduler how many chunks the stores can serve.
func (l *leader) updateStoreLoad() {
	storeCount, uploadCount := l.countUploads(l.storeList)
	l.scheduler.SetWritableStoreCount(storeCount)
	if l.options.ReadThrough {
		l.scheduler.SetStoreLoad(max(storeCount, l.options.Stores), uploadCount >= saturatedUploadCount*storeCount)
	}
}
