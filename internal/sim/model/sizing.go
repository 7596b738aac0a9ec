package model

import (
	"context"
	"fmt"
	"time"
)

// FindLeastHardware returns the projection with the fewest stores, and then the
// fewest workers, that syncs within deadline. It considers at most p.Stores
// stores and p.Workers workers, and keeps the replica count of p.
func FindLeastHardware(ctx context.Context, p Parameters, deadline time.Duration) (Projection, error) {
	best, err := Project(ctx, p)
	if err != nil {
		return Projection{}, err
	}
	if best.Seconds > deadline.Seconds() {
		return Projection{}, fmt.Errorf("%d workers and %d stores need %s, above the deadline of %s; the limit is the %s",
			p.Workers, p.Stores, time.Duration(best.Seconds)*time.Second, deadline, best.Limit)
	}
	p.Replicas = p.getReplicas()
	for _, dimension := range []struct {
		count *int
		low   int
	}{{&p.Stores, p.Replicas}, {&p.Workers, 1}} {
		high := *dimension.count
		for low := dimension.low; low < high; {
			*dimension.count = (low + high) / 2
			projection, err := Project(ctx, p)
			if err != nil {
				return Projection{}, err
			}
			if projection.Seconds <= deadline.Seconds() {
				best, high = projection, *dimension.count
			} else {
				low = *dimension.count + 1
			}
		}
		*dimension.count = high
	}
	return best, nil
}
