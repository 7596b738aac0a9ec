package tip

import "sync"

// A page size is probed after growthDelay full pages. Each failed probe doubles that number.
const (
	initialGrowthDelay = 4
	maxGrowthDelay     = 256
)

// pageSizer selects the limit of getLedgers for one endpoint. Any failure halves it. After some
// full pages, one request probes twice the size, which is kept if it succeeds. It is safe for concurrent use.
type pageSizer struct {
	mutex                     sync.Mutex
	size                      int
	maxSize                   int // as the endpoint has stated it
	successCount, growthDelay int
}

// pageAttempt is the limit of one request.
type pageAttempt struct {
	limit   int
	isProbe bool
}

func (s *pageSizer) startAttempt(maxLimit int) pageAttempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if larger := min(maxLimit, 2*s.size, s.maxSize); larger > s.size && s.successCount >= s.growthDelay {
		s.successCount = 0
		return pageAttempt{limit: larger, isProbe: true}
	}
	return pageAttempt{limit: min(maxLimit, s.size)}
}

func (s *pageSizer) recordSuccess(attempt pageAttempt, ledgerCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case attempt.isProbe && ledgerCount > s.size:
		s.size, s.successCount, s.growthDelay = ledgerCount, 0, 0
	case ledgerCount >= s.size:
		s.successCount++
	}
}

// recordFailure takes the limit that the endpoint's error states, or 0.
func (s *pageSizer) recordFailure(attempt pageAttempt, statedLimit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case statedLimit > 0 && statedLimit < attempt.limit:
		s.size, s.maxSize = statedLimit, statedLimit
	case attempt.isProbe:
		s.successCount, s.growthDelay = 0, min(max(2*s.growthDelay, initialGrowthDelay), maxGrowthDelay)
	case attempt.limit > 1:
		s.size, s.successCount, s.growthDelay = min(s.size, attempt.limit/2), 0, initialGrowthDelay
	}
}
