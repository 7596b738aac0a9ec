package worker

import (
	"time"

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
	stageSeconds    *prometheus.CounterVec
	lookupSeconds   *prometheus.SummaryVec
	lookupBytes     *prometheus.CounterVec
	lookupRetries   prometheus.Counter
	fallbacks       prometheus.Counter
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
		stageSeconds: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "stage_seconds_total", Help: "Time that chunks have spent in each stage, sampled at each report.",
		}, []string{"stage"}),
		lookupSeconds: factory.NewSummaryVec(prometheus.SummaryOpts{
			Name: prefix + "lookup_seconds", Help: "Time of each round of requests to the deep buckets. The engine waits for a miss.",
		}, []string{"kind"}),
		lookupBytes:   factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "lookup_bytes_total", Help: "Bytes of those requests and their answers."}, []string{"direction"}),
		lookupRetries: newCounter("lookup_retries_total", "Requests to a deep bucket that failed, or were redirected to another store."),
		fallbacks:     newCounter("whole_snapshot_fallbacks_total", "Chunks that started again from a whole snapshot."),
		runningLeases: factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "leases_running", Help: "Leases that the worker holds."}),
		endedLeases: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "leases_ended_total", Help: "Leases that ended with a result.",
		}, []string{"kind", "outcome"}),
	}
}

// recordLookup counts a round of requests that began at startTime.
func (m *metrics) recordLookup(startTime time.Time, isMiss bool) {
	kind := "prefetch"
	if isMiss {
		kind = "miss"
	}
	m.lookupSeconds.WithLabelValues(kind).Observe(time.Since(startTime).Seconds())
}

func (m *metrics) recordAnswer(queryBytes int, answerBytes int64) {
	m.lookupBytes.WithLabelValues("sent").Add(float64(queryBytes))
	m.lookupBytes.WithLabelValues("received").Add(float64(answerBytes))
}
