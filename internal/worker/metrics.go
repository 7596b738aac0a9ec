package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	ledgers         prometheus.Counter
	segments        prometheus.Counter
	segmentBytes    prometheus.Counter
	uploadFailures  prometheus.Counter
	snapshotSeconds prometheus.Histogram
	runningLeases   prometheus.Gauge
	endedLeases     *prometheus.CounterVec
}

// newMetrics registers the worker's metrics, unless registerer is nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "ledgersync_worker_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		ledgers:        newCounter("ledgers_closed_total", "Ledgers that the engine has closed."),
		segments:       newCounter("segments_uploaded_total", "Segments that at least one store has acknowledged."),
		segmentBytes:   newCounter("segment_bytes_total", "Size of the uploaded segments, each counted once."),
		uploadFailures: newCounter("upload_failures_total", "Failed attempts to upload a segment to one store."),
		snapshotSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "snapshot_load_seconds", Help: "Time to load a start snapshot.", Buckets: prometheus.ExponentialBuckets(0.01, 4, 10),
		}),
		runningLeases: factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "leases_running", Help: "Leases that the worker holds."}),
		endedLeases: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "leases_ended_total", Help: "Leases that ended with a result.",
		}, []string{"kind", "outcome"}),
	}
}
