package coordinator

import "ledgersync/internal/protocol"

const (
	// saturatedUploadCount is the mean number of uploads in progress from which the stores are the limit of a sync.
	saturatedUploadCount = 12
	// congestedUploadFactor is how many times the mean of the other stores' uploads
	// a congested store has in progress, besides saturatedUploadCount.
	congestedUploadFactor = 1.5
)

// markCongestedStores marks the stores at which far more uploads queue than at the others.
// Each worker's uploads would otherwise soon all wait for the slowest store.
func (l *leader) markCongestedStores(storeList []protocol.StoreInfo) {
	storeCount, uploadCount := l.countUploads(storeList)
	for i, store := range storeList {
		if store.Writable && storeCount > l.options.Replicas {
			ownCount := l.stores[store.Name].uploadCount
			othersMean := float64(uploadCount-ownCount) / float64(storeCount-1)
			storeList[i].Congested = float64(ownCount) > congestedUploadFactor*othersMean+saturatedUploadCount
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
