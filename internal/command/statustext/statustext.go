// Package statustext renders a node's status for a terminal.
package statustext

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const maxListedFiles = 5

// Sanitize replaces the characters of outside text that a terminal would interpret.
func Sanitize(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, text)
}

func formatCount[T ~int | ~uint32 | ~uint64](count T) string { return humanize.Comma(int64(count)) }

// GetProgress returns the progress of a sync.
func GetProgress(status *protocol.Status) progress.State {
	detail := "watermark " + formatCount(status.Watermark)
	if status.State != protocol.StateSyncing {
		detail += ", " + Sanitize(string(status.State))
	}
	if status.Clone != nil {
		detail += ", cloning " + formatClone(status.Clone)
	}
	if anchored := status.Progress.LedgersAnchored; anchored < status.Target.LastCheckpoint() {
		detail += ", " + formatCount(anchored) + " anchored"
	}
	if count := status.Progress.SegmentsUnderReplicated; count > 0 && status.State == protocol.StateSynced {
		detail += ", " + formatCount(count) + " segments under-replicated"
	}
	return progress.State{
		Done: status.Progress.LedgersCommitted, Total: uint64(status.Target), Fraction: status.Progress.Fraction, Detail: detail + formatLimit(status.Progress.Limit),
		Estimate: &progress.Estimate{PerSecond: status.Progress.LedgersPerSecond, SecondsLeft: status.Progress.SecondsLeft},
	}
}

// formatProvenance returns the name and the ranges of each way in which ledgers were obtained.
func formatProvenance(runs []chain.Provenance) (lines [][2]string) {
	const maxListedRanges = 8
	var names []string
	ranges := map[string][]string{}
	for _, run := range runs {
		name := strings.ReplaceAll(string(run.Method), "_", " ")
		if run.ClonedFrom != "" {
			name += ", cloned"
		}
		if run.MetaProvenBy == chain.ProofTrustedFromSource {
			name += ", meta not proven"
		}
		if ranges[name] = append(ranges[name], run.Range.String()); len(ranges[name]) == 1 {
			names = append(names, name)
		}
	}
	for _, name := range names {
		listed := ranges[name]
		if len(listed) > maxListedRanges {
			listed = append(listed[:maxListedRanges], fmt.Sprintf("and %d more", len(listed)-maxListedRanges))
		}
		lines = append(lines, [2]string{name, strings.Join(listed, ", ")})
	}
	return lines
}

// FormatProblem returns one line that names the responsible party.
func FormatProblem(problem protocol.Problem) string {
	origin := string(problem.Party)
	if problem.Source != "" {
		origin += " at " + problem.Source
	}
	if problem.Range != nil {
		origin += ", ledgers " + problem.Range.String()
	}
	return Sanitize(origin + ": " + problem.Message)
}

// FormatHalt returns lines that give the cause of a halt, each mirror's reason and the remedy.
func FormatHalt(halt *protocol.Halt) string {
	text := fmt.Sprintf("halted at ledger %d: %s", halt.Boundary, Sanitize(halt.Message))
	if file := halt.File; file != nil {
		text += "\n  file " + Sanitize(file.Path)
		if file.Range != (chain.Range{}) {
			text += ", ledgers " + file.Range.String()
		}
		for _, answer := range file.Answers {
			text += "\n  " + Sanitize(fmt.Sprintf("%s: %s: %s", answer.URL, answer.Kind, answer.Reason))
		}
	}
	if halt.Cause == protocol.OutcomeOtherDigest {
		text += "\n  Restart with the watermark and content_digest of an audit report, or without --content-digest."
	}
	if halt.Cause == protocol.OutcomeNoGoodCopy {
		text += "\n  The sync resumes once a mirror has a good copy: repair one, or add one with --mirror or 'ledgersync mirror add'."
	}
	return text
}

// table aligns the cells of consecutive rows.
type table struct{ *tabwriter.Writer }

func newTable(output io.Writer) table { return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = Sanitize(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// WriteSummary writes the hashes at the watermark, the work done and the use of each mirror.
func WriteSummary(output io.Writer, status *protocol.Status) error {
	t := newTable(output)
	t.addSummary(status)
	return t.Flush()
}

// WriteStatus writes the state, the summary, the stores, the workers and the errors.
func WriteStatus(output io.Writer, status *protocol.Status) error {
	t := newTable(output)
	t.addRow("state", status.State)
	if status.State != protocol.StateSynced {
		text := fmt.Sprintf("%.1f%%, %s ledgers committed", 100*status.Progress.Fraction, formatCount(status.Progress.LedgersCommitted))
		if rate := status.Progress.LedgersPerSecond; rate > 0 {
			text += ", " + formatCount(int(rate)) + "/s"
		}
		if seconds := status.Progress.SecondsLeft; seconds > 0 {
			text += fmt.Sprintf(", %v left", time.Duration(seconds+0.5)*time.Second)
		}
		t.addRow("progress", text+formatLimit(status.Progress.Limit))
	}
	if status.Clone != nil {
		t.addRow("cloning", formatClone(status.Clone))
	}
	if status.Following {
		t.addRow("lag", formatLag(status))
	}
	t.addRow("network", status.Identity.Passphrase)
	t.addRow("cluster", fmt.Sprintf("engine %s, %d replicas, leader %s in epoch %d", status.Identity.Engine, status.Replicas, status.Leader, status.Epoch))
	t.addRow("voters", formatVoters(status.Voters))
	t.addRow("placement", formatPlacement(status.Placement))
	t.addRow("settings", formatSettings(status.Settings))
	for _, difference := range status.SettingsDifferences {
		t.addRow("difference", difference)
	}
	if len(status.UnavailableRanges) > 0 {
		t.addRow("unavailable", status.UnavailableRanges)
	}
	t.addSummary(status)
	t.addCoordinators(status)
	t.addStores(status.Stores)
	t.addZones(status)
	t.addWorkers(status.Workers)
	if len(status.Errors)+len(status.LostLeases) > 0 {
		t.addRow()
	}
	t.addLostLeases(status.LostLeases)
	for _, problem := range status.Errors {
		t.addRow("error: " + FormatProblem(problem) + " (" + formatTime(problem.Time) + ")")
	}
	if status.Halt != nil {
		fmt.Fprintf(t, "\n%s\n", FormatHalt(status.Halt))
	}
	return t.Flush()
}

func (t table) addSummary(status *protocol.Status) {
	t.addRow("watermark", fmt.Sprintf("%d of %d, %s transactions", status.Watermark, status.Target, formatCount(status.Progress.Transactions)))
	t.addRow("synced ledger", formatSyncedLedger(status))
	t.addRow("header hash", status.HeaderHash)
	t.addRow("state hash", status.StateHash)
	t.addRow("content digest", status.ContentDigest)
	for _, line := range formatProvenance(status.Provenance) {
		t.addRow(line[0], line[1])
	}
	t.addRow("leases", fmt.Sprintf("%d granted, %d split, %d lost, %d segments redone",
		status.Progress.Leases, status.Progress.Splits, status.Progress.LeasesLost, status.Progress.SegmentsRedone))
	t.addRow()
	t.addRow("MIRROR", "FETCHED", "SPEED", "CAPS", "REQUESTS", "TRANSIENT ERRORS", "REJECTED FILES")
	for _, mirror := range status.Mirrors {
		t.addRow(mirror.URL, humanize.Bytes(mirror.BytesFetched), humanize.Bytes(uint64(mirror.BytesPerSecond))+"/s", formatCaps(mirror),
			formatCount(mirror.Requests), formatCount(mirror.TransientErrors), formatCount(mirror.RejectedCount))
	}
	for _, mirror := range status.Mirrors {
		if !mirror.FailingSince.IsZero() {
			t.addRow(fmt.Sprintf("failing %s since %s: %s", mirror.URL, formatTime(mirror.FailingSince), mirror.LastError))
		}
		for _, file := range mirror.RejectedFiles[max(0, len(mirror.RejectedFiles)-maxListedFiles):] {
			t.addRow(fmt.Sprintf("rejected %s/%s: %s", strings.TrimSuffix(mirror.URL, "/"), file.Path, file.Reason))
		}
	}
}

func (t table) addStores(stores []protocol.StoreStatus) {
	t.addRow()
	t.addRow("STORE", "ADDRESS", "CONDITION", "SEGMENTS", "STORED", "FREE", "VERSION")
	for _, store := range stores {
		condition := "ok"
		switch {
		case !store.Connected:
			condition = "disconnected"
		case store.Waiting:
			condition = "not a member"
		case store.Draining:
			condition = "draining"
		case store.DiskBlocked:
			condition = "disk blocked"
		case store.DiskFull:
			condition = "disk full"
		case store.UnindexedSegments > 0:
			condition = fmt.Sprintf("indexing %s segments", formatCount(store.UnindexedSegments))
		}
		t.addRow(store.Name, store.Address, condition, formatCount(store.Segments), humanize.Bytes(store.StoredBytes), humanize.Bytes(store.FreeBytes), cmp.Or(store.Version, "-"))
	}
}

func (t table) addWorkers(workers []protocol.WorkerStatus) {
	t.addRow()
	t.addRow("WORKER", "LEASE", "LEDGERS", "POSITION", "VERSION")
	for _, worker := range workers {
		if len(worker.Leases) == 0 {
			t.addRow(worker.Name, "idle", "-", "-", worker.Version)
		}
		for _, lease := range worker.Leases {
			ledgers, stage := lease.Range.String(), fmt.Sprint(lease.Replayed)
			if lease.Kind.IsOpenEnded() {
				ledgers = fmt.Sprintf("%d..tip", lease.Range.First)
			}
			if lease.Loading {
				stage = "loading the snapshot"
			}
			t.addRow(worker.Name, lease.Kind, ledgers, stage, worker.Version)
		}
	}
}
