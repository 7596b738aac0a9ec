package mirror

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// limiterBurstBytes is the largest read from a mirror with a bandwidth cap.
	limiterBurstBytes = 32 << 10
	// Under a low cap, a read is the bytes of limiterBurstSeconds. Every transfer of every process is one read ahead of the cap.
	limiterBurstSeconds  = 0.05
	minLimiterBurstBytes = 256
	// demandWindow is the time constant of the rate from which a demand follows.
	demandWindow = minHedgeDelay
	// demandHeadroom is the demand of a process that is below its cap, over its rate.
	demandHeadroom = 1.1
	bytesPerMbit   = 1e6 / 8
)

// bandwidthCap is this process's share of a mirror's max_mbit_s. It is safe for concurrent use.
type bandwidthCap struct {
	*rate.Limiter

	mutex sync.Mutex
	// recentBytes decays with demandWindow, as of updateTime.
	recentBytes float64
	updateTime  time.Time
}

func (c *bandwidthCap) configure(mbitPerSecond float64) {
	limit := rate.Inf
	if mbitPerSecond > 0 {
		limit = rate.Limit(mbitPerSecond * bytesPerMbit)
	}
	c.SetLimit(limit)
	c.SetBurst(int(min(max(float64(limit)*limiterBurstSeconds, minLimiterBurstBytes), limiterBurstBytes)))
}

// addBytes returns the recent bytes a second.
func (c *bandwidthCap) addBytes(sizeBytes int) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.recentBytes = c.recentBytes*math.Exp(-now.Sub(c.updateTime).Seconds()/demandWindow.Seconds()) + float64(sizeBytes)
	c.updateTime = now
	return c.recentBytes / demandWindow.Seconds()
}

// getDemand returns protocol.MirrorStats.DemandMbitPerSecond.
func (c *bandwidthCap) getDemand() float64 {
	if c.Limit() == rate.Inf {
		return 0
	}
	if c.Tokens() < 0 { // A transfer waits.
		return math.MaxFloat32
	}
	const precision = 1000 // The demand of an idle process reaches 0, and is then no longer reported.
	return math.Floor(demandHeadroom*c.addBytes(0)/bytesPerMbit*precision) / precision
}

// waitForBandwidth delays t for sizeBytes that it has read. It reserves a burst at a time, since the share may change meanwhile.
func (t *transfer) waitForBandwidth(sizeBytes int) {
	for limiter := &t.mirror.bandwidth; sizeBytes > 0; {
		count := min(sizeBytes, limiter.Burst())
		reservation := limiter.ReserveN(time.Now(), count)
		if !reservation.OK() { // The burst has just been lowered.
			continue
		}
		if !t.waitForReservation(reservation.Delay()) {
			return
		}
		limiter.addBytes(count)
		sizeBytes -= count
	}
}

// waitForReservation waits for a delay that was computed at the present share, and ends sooner if the share
// grows. One read at the share of an idle process can take seconds. It reports whether t is still active.
func (t *transfer) waitForReservation(delay time.Duration) bool {
	limiter := &t.mirror.bandwidth
	for appliedLimit := limiter.Limit(); ; {
		step := min(delay, toDuration(limiterBurstSeconds))
		isActive := t.throttle(step)
		delay -= step
		if limit := limiter.Limit(); limit > appliedLimit {
			delay = time.Duration(float64(delay) * float64(appliedLimit/limit))
			appliedLimit = limit
		}
		if !isActive || delay <= 0 {
			return isActive
		}
	}
}
