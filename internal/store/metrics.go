package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/storeclient"
)

const metricPrefix = "ledgersync_store_"

// Values of the origin label.
const (
	originUpload = "upload"
	originCopy   = "copy"
)

type metrics struct {
	puts          *prometheus.CounterVec
	putBytes      prometheus.Counter
	putDuration   prometheus.Histogram
	scrubPasses   prometheus.Counter
	bucketQueries prometheus.Counter
	readWaits     *prometheus.HistogramVec
	waits         waitMeter
}

func newMetrics() *metrics {
	return &metrics{
		puts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "segments_received_total", Help: "Segments received from workers and from other stores.",
		}, []string{"origin", "result"}),
		putBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "received_bytes_total", Help: "Bytes of accepted segments."}),
		putDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "receive_duration_seconds", Help: "Time from the first byte of a segment until it is durable and searchable.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}),
		readWaits: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "read_wait_seconds", Help: "Time for which reads wait for the voters, another store or a retry.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}, []string{"for"}),
		bucketQueries: prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "bucket_queries_total", Help: "Batches of lookups in deep buckets that workers have sent."}),
		scrubPasses:   prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "scrub_passes_total", Help: "Passes of the background scrub."}),
	}
}

func registerMetrics(s *server) error {
	if s.options.Registerer == nil {
		return nil
	}
	m := s.metrics
	newGauge := func(name, help string, getValue func(*segmentstore.Store) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			if segments := s.segments.GetStore(); segments != nil {
				return getValue(segments)
			}
			return 0
		})
	}
	for _, collector := range []prometheus.Collector{
		m.puts, m.putBytes, m.putDuration, m.scrubPasses, m.bucketQueries, m.readWaits,
		newGauge("bucket_cache_bytes", "Bytes of the buckets that the store holds for workers.", func(*segmentstore.Store) float64 {
			return float64(s.buckets.Cache.GetSizeBytes())
		}),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + "disk_problems_total", Help: "Damaged files and failed writes on the local disk."},
			func() float64 { return float64(s.problems.totalCount.Load()) }),
		newGauge("reported_ledger", "Highest ledger that the store knows to be stitched.", func(*segmentstore.Store) float64 {
			return float64(s.reader.GetReportedLedger())
		}),
		newGauge("segments", "Segments on the store.", func(segments *segmentstore.Store) float64 {
			segmentCount, _ := segments.GetUsage()
			return float64(segmentCount)
		}),
		newGauge("stored_bytes", "Bytes of the segments on the store.", func(segments *segmentstore.Store) float64 {
			_, storedBytes := segments.GetUsage()
			return float64(storedBytes)
		}),
		newGauge("unconverted_segments", "Segments that may still have an earlier format version, or no checksum file.", func(segments *segmentstore.Store) float64 {
			return float64(s.converter.CountUnconverted())
		}),
		newGauge("unindexed_segments", "Segments whose index run is still to be rebuilt.", func(segments *segmentstore.Store) float64 {
			return float64(segments.CountUnindexed())
		}),
		newGauge("free_bytes", "Free bytes on the store's disk.", func(segments *segmentstore.Store) float64 {
			return float64(segments.Disk.GetSpace().FreeBytes)
		}),
		newGauge("disk_full", "1 while the store refuses uploads for lack of space.", func(segments *segmentstore.Store) float64 {
			if errors.Is(segments.Disk.GetSpace().FullError, storeclient.ErrDiskFull) {
				return 1
			}
			return 0
		}),
	} {
		if err := s.options.Registerer.Register(collector); err != nil {
			return fmt.Errorf("register metrics: %w", err)
		}
	}
	return nil
}

func (m *metrics) recordPut(origin string, sizeBytes int64, duration time.Duration, err error) {
	result := "failed"
	switch {
	case err == nil:
		result = "stored"
		m.putBytes.Add(float64(max(sizeBytes, 0)))
		m.putDuration.Observe(duration.Seconds())
	case errors.Is(err, storeclient.ErrDiskFull):
		result = "disk_full"
	case errors.Is(err, storeclient.ErrConflict):
		result = "conflict"
	}
	m.puts.WithLabelValues(origin, result).Inc()
}
