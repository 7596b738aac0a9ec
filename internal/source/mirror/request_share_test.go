package mirror_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func TestFetchWithoutAShareWaitsAndIsNotStalled(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		config := newConfig(startServer(t, newTestBucket(t, 100).serve))
		config.TransientTimeout = time.Second
		config.Mirrors[0].MaxClusterConcurrency = 4
		config.Mirrors[0].WithheldRequestCount = 4
		pool := newPool(t, config)
		var activityCount atomic.Int64
		result := make(chan error, 1)
		go func() {
			result <- fetchState(activity.WithObserver(t.Context(), func() { activityCount.Add(1) }), pool, 63)
		}()

		time.Sleep(time.Minute)
		stats := pool.GetStats()[0]
		if expected := (protocol.RequestUse{Demand: 1}); stats.Requests != 0 || stats.RequestUse != expected || activityCount.Load() < 60 {
			t.Fatalf("expected no request, %+v and activity each second, actual %+v and %d", expected, stats, activityCount.Load())
		}
		config.Mirrors[0].WithheldRequestCount = 3
		require.NoError(t, pool.Configure(config))
		require.NoError(t, <-result)
	})
}
