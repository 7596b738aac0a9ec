package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgersync/internal/wire/nodemetrics"
	"ledgersync/internal/wire/protocol"
)

type metrics struct {
	leaderships prometheus.Counter
	elections   prometheus.Counter
	stepSeconds prometheus.Histogram
}

// newMetrics registers the metrics of s, unless its Registerer is nil. Only a
// leader that is ready exports those of the node.
func newMetrics(s *server) metrics {
	const prefix = "ledgersync_coordinator_"
	factory := promauto.With(s.options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "is_leader", Help: "1 while this coordinator leads."}, func() float64 {
		if l, _ := s.getLeader(); l != nil {
			return 1
		}
		return 0
	})
	if s.options.Registerer != nil {
		s.options.Registerer.MustRegister(nodemetrics.NewCollector(func() *protocol.Status {
			l, _ := s.getLeader()
			if l == nil {
				return nil
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if !l.isReportable || l.record.IsWatermarkWithheld() {
				return nil
			}
			return l.buildStatus()
		}))
	}
	return metrics{
		leaderships: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "leaderships_total", Help: "Leaderships that this process has begun."}),
		elections: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "elections_total", Help: "Elections among the voters, cold starts included, that this process has seen.",
		}),
		stepSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "step_duration_seconds", Help: "Time of one pass of stitching, repair and scheduling.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
		}),
	}
}
