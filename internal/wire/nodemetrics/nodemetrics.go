// Package nodemetrics exports a node's status as Prometheus metrics. The leading
// coordinator and every query port export the same series.
package nodemetrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"ledgersync/internal/wire/protocol"
)

type collector struct{ getStatus func() *protocol.Status }

// NewCollector returns a collector that calls getStatus for each scrape. While
// that returns nil, it exports nothing.
func NewCollector(getStatus func() *protocol.Status) prometheus.Collector {
	return collector{getStatus}
}

// Describe sends no descriptor, which registers the collector as unchecked.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	if status := c.getStatus(); status != nil {
		s := sink{metrics: metrics}
		s.addProgress(status)
		s.addRanges(status)
		s.addWorkers(status)
		s.addStores(status)
		s.addZones(status)
		s.addMirrors(status)
	}
}

// sink sends metrics that share their labels.
type sink struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (s sink) withLabel(name, value string) sink {
	return sink{s.metrics, prometheus.Labels{name: strings.ToValidUTF8(value, "\uFFFD")}}
}

// addMetric sends a counter if name ends with _total, and otherwise a gauge.
func (s sink) addMetric(name, help string, value float64) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgersync_node_"+name, help, nil, s.labels), valueType, value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (s sink) addProgress(status *protocol.Status) {
	for _, state := range []protocol.NodeState{protocol.StateStarting, protocol.StateSyncing, protocol.StateSynced, protocol.StateRepairing, protocol.StateHalted} {
		s.withLabel("state", string(state)).addMetric("state", "1 for the state of the node.", convertBool(state == status.State))
	}
	errorCounts := map[protocol.Party]int{protocol.PartyMirror: 0, protocol.PartyLocalDisk: 0, protocol.PartyReplay: 0, protocol.PartyTrust: 0, protocol.PartyCloneSource: 0, protocol.PartyCluster: 0}
	for _, problem := range status.Errors {
		errorCounts[problem.Party]++
	}
	for party, count := range errorCounts {
		s.withLabel("party", string(party)).addMetric("errors", "Errors that the status lists, by responsible party.", float64(count))
	}
	progress := &status.Progress
	s.addMetric("watermark_ledger", "Last ledger of the stitched prefix.", float64(status.Watermark))
	s.addMetric("target_ledger", "Ledger that the node syncs to: the network's tip, or the highest trusted ledger.", float64(status.Target))
	s.addMetric("tip_age_seconds", "Time since the watermark ledger closed.", status.TipAgeSeconds)
	s.addMetric("following", "1 if the node follows a network endpoint.", convertBool(status.Following))
	s.addMetric("epoch", "Number of the present leadership.", float64(status.Epoch))
	s.addMetric("progress_ratio", "Estimated share of the work up to the target that is committed.", progress.Fraction)
	s.addMetric("remaining_seconds", "Estimated time until the node is synced; 0 if unknown.", progress.SecondsLeft)
	s.addMetric("committed_ledgers", "Ledgers in committed segments, stitched or not.", float64(progress.LedgersCommitted))
	s.addMetric("anchored_ledgers", "Ledgers in checkpoints that are proven from a source of trust.", float64(progress.LedgersAnchored))
	s.addMetric("stitched_transactions", "Transactions in the stitched prefix.", float64(progress.Transactions))
	s.addMetric("leases_total", "Leases granted in this leadership.", float64(progress.Leases))
	s.addMetric("lease_splits_total", "Running chunks that were split.", float64(progress.Splits))
	s.addMetric("leases_lost_total", "Leases lost to dead, stalled or failing workers.", float64(progress.LeasesLost))
	s.addMetric("segments_redone_total", "Segments that were in flight when their lease was lost.", float64(progress.SegmentsRedone))
	s.addMetric("under_replicated_segments", "Segments with fewer connected copies than replicas.", float64(progress.SegmentsUnderReplicated))
}

func (s sink) addRanges(status *protocol.Status) {
	ledgerCounts := map[protocol.RangeState]int{
		protocol.RangeStitched: 0, protocol.RangeCommitted: 0, protocol.RangeRunning: 0, protocol.RangeWaiting: 0, protocol.RangeBlocked: 0,
	}
	for _, ledgers := range status.Ranges {
		ledgerCounts[ledgers.State] += ledgers.Count()
	}
	for state, count := range ledgerCounts {
		s.withLabel("state", string(state)).addMetric("ledgers", "Ledgers up to the target, by stage.", float64(count))
	}
	unavailableCount := 0
	for _, ledgers := range status.UnavailableRanges {
		unavailableCount += ledgers.Count()
	}
	s.addMetric("unavailable_ledgers", "Stitched ledgers that no connected store holds.", float64(unavailableCount))
}

func (s sink) addWorkers(status *protocol.Status) {
	workerCounts := map[string]int{"idle": 0, "loading": 0, "running": 0}
	for _, worker := range status.Workers {
		activity := "idle"
		for _, lease := range worker.Leases {
			if !lease.Loading {
				activity = "running"
				break
			}
			activity = "loading"
		}
		workerCounts[activity]++
	}
	for activity, count := range workerCounts {
		s.withLabel("activity", activity).addMetric("workers", "Connected workers, by activity.", float64(count))
	}
}

func (s sink) addStores(status *protocol.Status) {
	for _, store := range status.Stores {
		labeled := s.withLabel("store", store.Name)
		labeled.addMetric("store_connected", "1 while the store has a session with the leader.", convertBool(store.Connected))
		labeled.addMetric("store_draining", "1 while the store is drained.", convertBool(store.Draining))
		labeled.addMetric("store_disk_full", "1 while the store refuses uploads for lack of space.", convertBool(store.DiskFull))
		labeled.addMetric("store_segments", "Segments on the store.", float64(store.Segments))
		labeled.addMetric("store_stored_bytes", "Bytes of the segments on the store.", float64(store.StoredBytes))
		labeled.addMetric("store_free_bytes", "Free bytes on the store's disk.", float64(store.FreeBytes))
	}
}

func (s sink) addZones(status *protocol.Status) {
	placement := status.Placement
	s.addMetric("misplaced_segments", "Stitched segments whose holders are not one replica group.", float64(placement.SegmentsMisplaced))
	s.addMetric("zone_sharing_segments", "Stitched segments with two copies in one zone.", float64(placement.SegmentsSharingZone))
	for _, zone := range status.Zones {
		labeled := s.withLabel("zone", zone.Name)
		labeled.addMetric("survives_zone_loss", "1 if queries and the watermark would go on without the zone.", convertBool(zone.SurvivesLoss))
	}
}

func (s sink) addMirrors(status *protocol.Status) {
	for _, mirror := range status.Mirrors {
		labeled := s.withLabel("mirror", mirror.URL)
		labeled.addMetric("mirror_requests_total", "Requests to the mirror from all processes.", float64(mirror.Requests))
		labeled.addMetric("mirror_fetched_bytes_total", "Bytes fetched from the mirror.", float64(mirror.BytesFetched))
		labeled.addMetric("mirror_verified_files_total", "Files from the mirror that passed verification.", float64(mirror.FilesVerified))
		labeled.addMetric("mirror_rejected_files_total", "Files that the mirror lacked or served with wrong content.", float64(mirror.RejectedCount))
		labeled.addMetric("mirror_transient_errors_total", "Requests to the mirror that failed without a definite answer.", float64(mirror.TransientErrors))
	}
}
