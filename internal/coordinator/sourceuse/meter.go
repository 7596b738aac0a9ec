// Package sourceuse sums the processes' use of the mirrors and meta sources, and divides the sources' caps among them.
package sourceuse

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/wire/protocol"
)

const (
	// maxAbsentStats bounds the statistics of workers without a session. A worker's default name changes with each start.
	maxAbsentStats = 2048
	// The name of a process is its role's prefix and its own name.
	WorkerPrefix = "worker "
	StorePrefix  = "store "
)

// maxListedFiles limits the rejected files that status lists for one mirror.
const maxListedFiles = 2 * protocol.MaxRejectedFiles

// outageDelay is how long every mirror fails before status reports that none answers.
const outageDelay = httpclient.StallTimeout * 3 / 10

// minFailingErrors is how many errors without a completed file mark a mirror that still sends bytes.
const minFailingErrors = 3

// Meter sums the statistics that processes report. The zero value is empty.
type Meter struct {
	totals map[string]*mirrorTotal // by URL
	last   map[statsKey]protocol.MirrorStats
	// storeFetchTime is when a store last reported bytes from a mirror.
	storeFetchTime time.Time
	// shareTime is when the caps were last divided.
	shareTime time.Time
}

// statsKey holds the name of a process and the URL of a mirror.
type statsKey = [2]string

type mirrorTotal struct {
	protocol.MirrorStatus
	rates map[string]processRate // by process
	// failingSince is the time of the first transient error after the last success, or zero.
	failingSince time.Time
	// errorCount is the transient errors since the last completed file or piece.
	errorCount uint64
}

// processRate is the part of a mirror's rate that one process fetches. The other fields cover the time since bytesPerSecond was updated.
type processRate struct {
	bytesPerSecond float64
	reportedBytes  uint64
	elapsed        time.Duration
	hasReport      bool
}

func (t *mirrorTotal) addFetchedBytes(process string, sizeBytes uint64) {
	if t.rates == nil {
		t.rates = map[string]processRate{}
	}
	rate := t.rates[process]
	rate.reportedBytes += sizeBytes
	rate.hasReport = true
	t.BytesFetched += sizeBytes
	t.rates[process] = rate
}

// updateCondition applies the difference between two reports of a process. A completed file or piece is a success.
// Received bytes are one only after a few errors, as in a long download, since a mirror may break off every reply.
func (t *mirrorTotal) updateCondition(last, current *protocol.MirrorStats) {
	if count := current.TransientErrors - last.TransientErrors; count > 0 {
		t.LastError = cmp.Or(current.LastError, t.LastError)
		t.failingSince = cmp.Or(t.failingSince, time.Now())
		t.errorCount += count
	}
	if current.FilesVerified > last.FilesVerified || current.PiecesFetched > last.PiecesFetched {
		t.errorCount = 0
		t.failingSince = time.Time{}
	} else if current.BytesFetched > last.BytesFetched && t.errorCount < minFailingErrors {
		t.failingSince = time.Time{}
	}
}

// ApplyStats adds the growth of a process's cumulative statistics to the totals.
func (u *Meter) ApplyStats(process string, list []protocol.MirrorStats) {
	if u.totals == nil {
		u.totals = map[string]*mirrorTotal{}
		u.last = map[statsKey]protocol.MirrorStats{}
	}
	for _, stats := range list {
		key := statsKey{process, stats.URL}
		last := u.last[key]
		if hasRestarted(&last, &stats) {
			last = protocol.MirrorStats{}
		}
		total := u.totals[stats.URL]
		if total == nil {
			total = &mirrorTotal{}
			u.totals[stats.URL] = total
		}
		total.Kind = stats.Kind
		if stats.BytesFetched > last.BytesFetched && strings.HasPrefix(process, StorePrefix) {
			u.storeFetchTime = time.Now()
		}
		total.Requests += stats.Requests - last.Requests
		total.addFetchedBytes(process, stats.BytesFetched-last.BytesFetched)
		total.FilesVerified += stats.FilesVerified - last.FilesVerified
		total.PiecesFetched += stats.PiecesFetched - last.PiecesFetched
		total.TransientErrors += stats.TransientErrors - last.TransientErrors
		total.RejectedCount += stats.RejectedCount - last.RejectedCount
		total.updateCondition(&last, &stats)
		newCount := min(uint64(len(stats.RejectedFiles)), stats.RejectedCount-last.RejectedCount)
		for _, file := range stats.RejectedFiles[len(stats.RejectedFiles)-int(newCount):] {
			// Each process that needs a file reports it.
			if slices.ContainsFunc(total.RejectedFiles, func(listed protocol.RejectedFile) bool { return listed.Path == file.Path }) {
				total.RejectedCount--
			}
			if !slices.Contains(total.RejectedFiles, file) {
				total.RejectedFiles = append(total.RejectedFiles[max(0, len(total.RejectedFiles)+1-maxListedFiles):], file)
			}
		}
		stats.RejectedFiles = nil
		stats.LastError = ""
		u.last[key] = stats
	}
}

// ApplyReport is ApplyStats for a report. A process without statistics in the first report of a session has just started.
func (u *Meter) ApplyReport(process string, isFirst bool, list []protocol.MirrorStats) {
	if isFirst && len(list) == 0 {
		u.ForgetProcess(process)
	}
	u.ApplyStats(process, list)
}

// ForgetProcess makes the next statistics of process count from zero.
func (u *Meter) ForgetProcess(process string) {
	maps.DeleteFunc(u.last, func(key statsKey, _ protocol.MirrorStats) bool { return key[0] == process })
}

// CopyStats returns the totals by ascending URL, and the last statistics of each process.
func (u *Meter) CopyStats() (totals []protocol.MirrorStats, last map[statsKey]protocol.MirrorStats) {
	for _, url := range slices.Sorted(maps.Keys(u.totals)) {
		stats := u.totals[url].MirrorStats
		stats.URL, stats.RejectedFiles = url, slices.Clone(stats.RejectedFiles)
		totals = append(totals, stats)
	}
	return totals, maps.Clone(u.last)
}

// RestoreStats is the inverse of CopyStats.
func (u *Meter) RestoreStats(totals []protocol.MirrorStats, last map[statsKey]protocol.MirrorStats) {
	u.totals = map[string]*mirrorTotal{}
	u.last = map[statsKey]protocol.MirrorStats{}
	maps.Copy(u.last, last)
	for _, stats := range totals {
		stats.RejectedFiles = slices.Clone(stats.RejectedFiles)
		u.totals[stats.URL] = &mirrorTotal{MirrorStatus: protocol.MirrorStatus{MirrorStats: stats}}
	}
}

// ListStatus returns the totals and the caps of each of mirrors.
func (u *Meter) ListStatus(mirrors []protocol.MirrorConfig) []protocol.MirrorStatus {
	isListed := map[string]bool{}
	mirrors = slices.DeleteFunc(slices.Clone(mirrors), func(config protocol.MirrorConfig) (isDuplicate bool) {
		name := nodesettings.GetMirrorName(config.URL) // Sources of one name share their statistics, and the labels of their metrics.
		isDuplicate = isListed[name]
		isListed[name] = true
		return isDuplicate
	})
	list := make([]protocol.MirrorStatus, len(mirrors))
	for i, config := range mirrors {
		name := nodesettings.GetMirrorName(config.URL)
		if total := u.totals[name]; total != nil {
			list[i] = total.MirrorStatus
			list[i].FailingSince = total.failingSince
		}
		list[i].MaxConcurrency = config.MaxConcurrency
		list[i].MaxMbitPerSecond = config.MaxMbitPerSecond
		list[i].MaxClusterConcurrency = config.MaxClusterConcurrency
		list[i].URL = name
		list[i].RejectedFiles = append([]protocol.RejectedFile{}, list[i].RejectedFiles...)
	}
	return list
}

// UpdateRates advances each mirror's rate by elapsed. The bytes of a report count for the time since the previous one of its process.
func (u *Meter) UpdateRates(elapsed time.Duration) {
	for _, total := range u.totals {
		total.BytesPerSecond = 0
		for process, rate := range total.rates {
			rate.elapsed += elapsed
			if rate.hasReport || rate.elapsed >= timers.RateWindow {
				weight := min(1, rate.elapsed.Seconds()/timers.RateWindow.Seconds())
				rate = processRate{bytesPerSecond: (1-weight)*rate.bytesPerSecond + weight*float64(rate.reportedBytes)/rate.elapsed.Seconds()}
			}
			total.BytesPerSecond += rate.bytesPerSecond
			total.rates[process] = rate
			if rate.bytesPerSecond == 0 {
				delete(total.rates, process)
			}
		}
	}
}

// SumBytes returns the bytes fetched from all sources.
func (u *Meter) SumBytes() (sizeBytes uint64) {
	for _, total := range u.totals {
		sizeBytes += total.BytesFetched
	}
	return sizeBytes
}

// SumMirrorBytes is SumBytes without the meta sources.
func (u *Meter) SumMirrorBytes() (sizeBytes uint64) {
	for _, total := range u.totals {
		if total.Kind != protocol.KindMetaSource {
			sizeBytes += total.BytesFetched
		}
	}
	return sizeBytes
}

// IsFetchedByStores reports whether the stores are fetching snapshots from the mirrors.
func (u *Meter) IsFetchedByStores(now time.Time) bool {
	return now.Sub(u.storeFetchTime) < timers.RateWindow
}

// FindOutage returns a problem if every mirror has done nothing but fail for outageDelay.
func (u *Meter) FindOutage(now time.Time, mirrors []protocol.MirrorConfig) *protocol.Problem {
	var latest *mirrorTotal
	for _, config := range mirrors {
		total := u.totals[nodesettings.GetMirrorName(config.URL)]
		if total == nil || total.failingSince.IsZero() || now.Sub(total.failingSince) < outageDelay {
			return nil
		}
		if latest == nil || total.failingSince.After(latest.failingSince) {
			latest = total
		}
	}
	if latest == nil {
		return nil
	}
	return &protocol.Problem{
		Party: protocol.PartyMirror, Time: latest.failingSince,
		Message: fmt.Sprintf("no mirror answers: all %d fail; check them and the network path to them. The sync resumes by itself", len(mirrors)),
	}
}

// ListNames returns the name of each source with statistics, in ascending order.
func (u *Meter) ListNames() []string { return slices.Sorted(maps.Keys(u.totals)) }

// ListMetaStatus returns the use of the meta sources, which status lists after the mirrors.
func (u *Meter) ListMetaStatus(settings *protocol.NodeSettings) []protocol.MirrorStatus {
	sources := slices.Clone(settings.MetaSources)
	for index := range sources {
		sources[index].URL = datalake.GetName(sources[index].URL)
	}
	list := u.ListStatus(sources)
	for index := range list {
		list[index].Kind = protocol.KindMetaSource
	}
	return list
}

// PruneAbsentWorkers forgets the last statistics of the workers without a session, if they
// exceed maxAbsentStats. The totals stay, and count such a worker again if it reconnects.
func (u *Meter) PruneAbsentWorkers(isConnected func(name string) bool) {
	present := maps.Clone(u.last)
	maps.DeleteFunc(present, func(key statsKey, _ protocol.MirrorStats) bool {
		name, isWorker := strings.CutPrefix(key[0], WorkerPrefix)
		return isWorker && !isConnected(name)
	})
	if len(u.last)-len(present) > maxAbsentStats {
		u.last = present
	}
}

// hasRestarted reports whether a counter of a process has fallen from last to current.
func hasRestarted(last, current *protocol.MirrorStats) bool {
	listCounters := func(s *protocol.MirrorStats) [6]uint64 {
		return [...]uint64{s.Requests, s.BytesFetched, s.FilesVerified, s.PiecesFetched, s.TransientErrors, s.RejectedCount}
	}
	previous := listCounters(last)
	for index, count := range listCounters(current) {
		if count < previous[index] {
			return true
		}
	}
	return false
}
