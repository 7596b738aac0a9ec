package statustext

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"ledgersync/internal/wire/protocol"
)

const maxListedLeases = 5

func formatTime(moment time.Time) string { return moment.UTC().Format("2006-01-02 15:04:05 UTC") }

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
}

// formatLimit returns a clause to append, or "" if limit is unknown.
func formatLimit(limit protocol.Limit) string {
	if limit == "" {
		return ""
	}
	return ", limited by the " + strings.ReplaceAll(Sanitize(string(limit)), "_", " ")
}

func formatLag(status *protocol.Status) string {
	lag := "unknown"
	if status.LagLedgers != nil {
		lag = formatCount(*status.LagLedgers) + " ledgers"
	}
	if age := status.TipEvidenceAgeSeconds; age != nil {
		return lag + "; the network answered " + formatSeconds(*age) + " ago"
	}
	return lag + "; the network has not answered"
}

func formatSyncedLedger(status *protocol.Status) string {
	if len(status.UnavailableRanges) > 0 {
		return "none, while ledgers below the watermark have no copy"
	}
	return fmt.Sprint(status.Watermark)
}

func formatSettings(settings protocol.SettingsStatus) string {
	storeTimeout := "by size"
	if settings.StoreTimeoutSeconds > 0 {
		storeTimeout = formatSeconds(settings.StoreTimeoutSeconds)
	}
	return fmt.Sprintf("stores %d, transient_timeout %s, publish_grace %s, store_timeout %s",
		settings.Stores, formatSeconds(settings.TransientTimeoutSeconds), formatSeconds(settings.PublishGraceSeconds), storeTimeout)
}

func formatCaps(mirror protocol.MirrorStatus) string {
	var caps []string
	if mirror.MaxMbitPerSecond > 0 {
		caps = append(caps, fmt.Sprintf("%g Mbit/s", mirror.MaxMbitPerSecond))
	}
	if mirror.MaxConcurrency > 0 {
		caps = append(caps, fmt.Sprintf("%d requests", mirror.MaxConcurrency))
	}
	if mirror.MaxClusterConcurrency > 0 {
		caps = append(caps, fmt.Sprintf("%d requests in all", mirror.MaxClusterConcurrency))
	}
	return cmp.Or(strings.Join(caps, ", "), "-")
}

func (t table) addCoordinators(status *protocol.Status) {
	t.addRow()
	t.addRow("COORDINATOR", "CONDITION", "VERSION")
	for _, coordinator := range status.Coordinators {
		condition := "ok"
		switch {
		case coordinator.Name == status.Leader:
			condition = "leading"
		case !coordinator.Connected:
			condition = "disconnected"
		}
		t.addRow(coordinator.Name, condition, cmp.Or(coordinator.Version, "-"))
	}
}

func (t table) addLostLeases(leases []protocol.LostLease) {
	for _, lease := range leases[max(0, len(leases)-maxListedLeases):] {
		t.addRow(fmt.Sprintf("lost: the %s lease of %s from ledger %d (%s)", lease.Kind, lease.Worker, lease.Range.First, formatTime(lease.Time)))
	}
}
