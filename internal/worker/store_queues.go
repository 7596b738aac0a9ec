package worker

import (
	"sync"
	"time"

	"ledgersync/internal/platform/httpclient"
)

// queueSampleTimeout is how long the queue time of a store is trusted without a further answer.
const queueSampleTimeout = httpclient.StallTimeout

// storeQueues holds how long this worker's recent lookups have waited for the cores of each store. The zero value is empty.
type storeQueues struct {
	mutex    sync.Mutex
	averages map[string]queueAverage // by address
}

type queueAverage struct {
	queueTime  time.Duration
	sampleTime time.Time
}

func (q *storeQueues) recordQueueTime(address string, queueTime time.Duration) {
	const sampleDivisor = 4
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.averages == nil {
		q.averages = map[string]queueAverage{}
	}
	previous := q.getQueueTime(address)
	q.averages[address] = queueAverage{previous + (queueTime-previous)/sampleDivisor, time.Now()}
}

// hasShorterQueue reports whether lookups wait under half as long at the store at address as at current, or have not been sent to it.
func (q *storeQueues) hasShorterQueue(address, current string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return 2*q.getQueueTime(address) < q.getQueueTime(current)
}

// getQueueTime requires q.mutex.
func (q *storeQueues) getQueueTime(address string) time.Duration {
	if average := q.averages[address]; time.Since(average.sampleTime) < queueSampleTimeout {
		return average.queueTime
	}
	return 0
}
