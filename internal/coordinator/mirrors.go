package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// maxListedFiles limits the rejected files that status lists for one mirror.
const maxListedFiles = 2 * protocol.MaxRejectedFiles

// listMirrors returns the configured mirrors with the changes made while running.
func (l *leader) listMirrors() []protocol.MirrorConfig {
	mirrors := slices.Clone(l.options.Mirrors)
	for _, url := range l.metadata.RemovedMirrors {
		mirrors = withoutMirror(mirrors, url)
	}
	for _, changed := range l.metadata.SetMirrors {
		mirrors = append(withoutMirror(mirrors, changed.URL), changed)
	}
	return mirrors
}

// withoutMirror returns a copy of mirrors that lacks url, whatever its credentials.
func withoutMirror(mirrors []protocol.MirrorConfig, url string) []protocol.MirrorConfig {
	name := getMirrorName(url)
	return slices.DeleteFunc(slices.Clone(mirrors), func(config protocol.MirrorConfig) bool { return getMirrorName(config.URL) == name })
}

// getMirrorName returns the URL by which statistics name a mirror. It is empty for an invalid URL.
func getMirrorName(url string) string {
	name, _ := mirror.NormalizeURL(url)
	return name
}

func (l *leader) setMirror(config protocol.MirrorConfig) error {
	name, err := mirror.NormalizeURL(config.URL)
	if err != nil {
		return newRefusal("%v", err)
	}
	l.metadata.SetMirrors = append(withoutMirror(l.metadata.SetMirrors, name), config)
	l.metadata.RemovedMirrors = removeName(l.metadata.RemovedMirrors, name)
	return nil
}

func (l *leader) removeMirror(url string) error {
	name, err := mirror.NormalizeURL(url)
	if err != nil {
		return newRefusal("%v", err)
	}
	mirrors := l.listMirrors()
	switch remaining := withoutMirror(mirrors, name); {
	case len(remaining) == len(mirrors) && !slices.Contains(l.metadata.RemovedMirrors, name):
		return newRefusal("%s is not a mirror of this node", name)
	case len(remaining) == 0:
		return newRefusal("%s is the only mirror; add another first", name)
	}
	l.metadata.SetMirrors = withoutMirror(l.metadata.SetMirrors, name)
	l.metadata.RemovedMirrors = addName(l.metadata.RemovedMirrors, name)
	return nil
}

// mirrorUse sums the statistics that processes report. The zero value is empty.
type mirrorUse struct {
	totals map[string]*mirrorTotal // by URL
	last   map[statsKey]protocol.MirrorStats
}

// statsKey holds the name of a process and the URL of a mirror.
type statsKey [2]string

type mirrorTotal struct {
	protocol.MirrorStatus
	measuredBytes uint64 // BytesFetched when BytesPerSecond was last updated
}

func (u *mirrorUse) applyStats(process string, list []protocol.MirrorStats) {
	if u.totals == nil {
		u.totals, u.last = map[string]*mirrorTotal{}, map[statsKey]protocol.MirrorStats{}
	}
	for _, stats := range list {
		key := statsKey{process, stats.URL}
		last := u.last[key]
		if stats.Requests < last.Requests || stats.BytesFetched < last.BytesFetched || stats.FilesVerified < last.FilesVerified ||
			stats.TransientErrors < last.TransientErrors || stats.RejectedCount < last.RejectedCount {
			last = protocol.MirrorStats{} // the process has restarted
		}
		total := u.totals[stats.URL]
		if total == nil {
			total = &mirrorTotal{}
			u.totals[stats.URL] = total
		}
		total.Requests += stats.Requests - last.Requests
		total.BytesFetched += stats.BytesFetched - last.BytesFetched
		total.FilesVerified += stats.FilesVerified - last.FilesVerified
		total.TransientErrors += stats.TransientErrors - last.TransientErrors
		total.RejectedCount += stats.RejectedCount - last.RejectedCount
		if stats.TransientErrors > last.TransientErrors {
			total.LastError = cmp.Or(stats.LastError, total.LastError)
		}
		newCount := min(uint64(len(stats.RejectedFiles)), stats.RejectedCount-last.RejectedCount)
		for _, file := range stats.RejectedFiles[len(stats.RejectedFiles)-int(newCount):] {
			if !slices.Contains(total.RejectedFiles, file) {
				total.RejectedFiles = append(total.RejectedFiles[max(0, len(total.RejectedFiles)+1-maxListedFiles):], file)
			}
		}
		stats.RejectedFiles, stats.LastError = nil, ""
		u.last[key] = stats
	}
}

// applyReport is applyStats for a report. A process without statistics in the first report of a session has just started.
func (u *mirrorUse) applyReport(process string, isFirst bool, list []protocol.MirrorStats) {
	if isFirst && len(list) == 0 {
		u.forgetProcess(process)
	}
	u.applyStats(process, list)
}

func (u *mirrorUse) forgetProcess(process string) {
	maps.DeleteFunc(u.last, func(key statsKey, _ protocol.MirrorStats) bool { return key[0] == process })
}

// copyStats returns the totals by ascending URL, and the last statistics of each process.
func (u *mirrorUse) copyStats() (totals []protocol.MirrorStats, last map[statsKey]protocol.MirrorStats) {
	for _, url := range slices.Sorted(maps.Keys(u.totals)) {
		stats := u.totals[url].MirrorStats
		stats.URL, stats.RejectedFiles = url, slices.Clone(stats.RejectedFiles)
		totals = append(totals, stats)
	}
	return totals, maps.Clone(u.last)
}

// restoreStats is the inverse of copyStats.
func (u *mirrorUse) restoreStats(totals []protocol.MirrorStats, last map[statsKey]protocol.MirrorStats) {
	u.totals, u.last = map[string]*mirrorTotal{}, map[statsKey]protocol.MirrorStats{}
	maps.Copy(u.last, last)
	for _, stats := range totals {
		stats.RejectedFiles = slices.Clone(stats.RejectedFiles)
		u.totals[stats.URL] = &mirrorTotal{MirrorStatus: protocol.MirrorStatus{MirrorStats: stats}, measuredBytes: stats.BytesFetched}
	}
}

func (u *mirrorUse) listStatus(mirrors []protocol.MirrorConfig) []protocol.MirrorStatus {
	list := make([]protocol.MirrorStatus, len(mirrors))
	for i, config := range mirrors {
		name := getMirrorName(config.URL)
		if total := u.totals[name]; total != nil {
			list[i] = total.MirrorStatus
		}
		list[i].URL, list[i].RejectedFiles = name, append([]protocol.RejectedFile{}, list[i].RejectedFiles...)
	}
	return list
}
