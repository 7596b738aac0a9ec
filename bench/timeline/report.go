package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	windowSeconds = 10
	lastCount     = 6
)

type report struct {
	strings.Builder
	byRole        map[string][]*machine
	syncedSeconds float64
}

func reportFiles(output io.Writer, paths []string, startTime, syncedSeconds float64) error {
	var machines []*machine
	for _, path := range paths {
		m, err := readMachineFile(path, startTime, syncedSeconds)
		if err != nil {
			return err
		}
		machines = append(machines, m)
	}
	return writeReport(output, machines, syncedSeconds)
}

func writeReport(output io.Writer, machines []*machine, syncedSeconds float64) error {
	r := &report{byRole: map[string][]*machine{}, syncedSeconds: syncedSeconds}
	for _, m := range machines {
		r.byRole[m.Role] = append(r.byRole[m.Role], m)
	}
	finishTimes := listTimesOfShare(r.byRole["worker"], uploadedBytes, 1)
	if len(finishTimes) == 0 {
		return errors.New("no worker uploaded a segment between --start-time and --synced-seconds")
	}
	r.writePhases()
	r.writeUses(getQuantile(finishTimes, 0.9))
	r.writeLastWorkers()
	r.writeFloors()
	_, err := io.WriteString(output, r.String())
	return err
}

func (r *report) writeRow(cells ...any) {
	for _, cell := range cells {
		if number, isNumber := cell.(float64); isNumber {
			cell = fmt.Sprintf("%.1f", number)
		}
		fmt.Fprintf(r, "| %v ", cell)
	}
	r.WriteString("|\n")
}

func (r *report) startTable(titles ...string) {
	fmt.Fprintf(r, "\n| %s |\n|%s\n", strings.Join(titles, " | "), strings.Repeat("---|", len(titles)))
}

// listTimesOfShare is sorted, and leaves out the machines on which the counter never grew.
func listTimesOfShare(machines []*machine, name string, share float64) (times []float64) {
	for _, m := range machines {
		times = append(times, m.findTimeOfShare(name, share))
	}
	return slices.Sorted(slices.Values(slices.DeleteFunc(times, math.IsNaN)))
}

func getQuantile(sorted []float64, quantile float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return sorted[int(math.Ceil(quantile*float64(len(sorted))))-1]
}

func (r *report) writePhases() {
	r.startTable("Seconds until", "Half of the machines", "90%", "The last")
	for _, phase := range []struct {
		title, role, name string
		share             float64
	}{
		{"A worker has closed a ledger", "worker", closedLedgers, 0},
		{"A worker has uploaded 5% of its bytes", "worker", uploadedBytes, 0.05},
		{"A worker has uploaded its last segment", "worker", uploadedBytes, 1},
		{"A store has 99% of its bytes", "store", storedBytes, 0.99},
	} {
		times := listTimesOfShare(r.byRole[phase.role], phase.name, phase.share)
		r.writeRow(phase.title, getQuantile(times, 0.5), getQuantile(times, 0.9), getQuantile(times, 1))
	}
	r.writeRow("Synced", "", "", r.syncedSeconds)
}

func (r *report) writeUses(endSeconds float64) {
	titles := append(append([]string{"% of the cores"}, useNames[:]...), "MB/s sent", "received")
	r.startTable(titles...)
	for _, role := range slices.Sorted(maps.Keys(r.byRole)) {
		r.writeUseRow(fmt.Sprintf("%d %ss, to %.0f s", len(r.byRole[role]), role, endSeconds), r.byRole[role], 0, endSeconds)
	}
	for _, role := range []string{"worker", "store"} {
		for from := 0.0; from < r.syncedSeconds; from += windowSeconds {
			to := min(from+windowSeconds, r.syncedSeconds)
			r.writeUseRow(fmt.Sprintf("%ss, %.0f to %.0f s", role, from, to), r.byRole[role], from, to)
		}
	}
}

func (r *report) writeUseRow(title string, machines []*machine, from, to float64) {
	var uses [useCount]float64
	var total, sent, received float64
	for _, m := range machines {
		for _, current := range m.intervals {
			if current.end > from && current.end <= to {
				current.addUses(&uses, m.CoreCount)
			}
		}
		sent += m.sumIncreases(sentBytes, from, to)
		received += m.sumIncreases(receivedBytes, from, to)
	}
	for _, seconds := range uses {
		total += seconds
	}
	cells := []any{title}
	for _, seconds := range uses {
		cells = append(cells, int(math.Round(100*seconds/max(total, 1e-9))))
	}
	divisor := 1e6 * (to - from) * float64(max(1, len(machines)))
	r.writeRow(append(cells, sent/divisor, received/divisor)...)
}

func (r *report) writeLastWorkers() {
	workers := slices.Clone(r.byRole["worker"])
	slices.SortFunc(workers, func(a, b *machine) int {
		return cmp.Compare(b.findTimeOfShare(uploadedBytes, 1), a.findTimeOfShare(uploadedBytes, 1))
	})
	r.startTable("Worker", "Last upload, s", "MB uploaded", "Core-s", "Stolen, s", "Chunks", "Restarts", "Core-s in its last 10 s")
	median := workers[len(workers)/2]
	for index, m := range append(workers[:min(lastCount, len(workers))], median) {
		title, end := fmt.Sprint("Last but ", index), m.findTimeOfShare(uploadedBytes, 1)
		if m == median {
			title = "Median"
		}
		getSum := func(name string) float64 { return m.sumIncreases(name, 0, end) }
		r.writeRow(title, end, getSum(uploadedBytes)/1e6, getSum(processSeconds), getSum(stolenSeconds), int(getSum(startedChunks)),
			m.restartCount, m.sumIncreases(processSeconds, end-windowSeconds, end))
	}
}

// writeFloors prints how long each role would take if its machines were never idle, and shared the same work evenly.
func (r *report) writeFloors() {
	r.startTable("Role", "Core-s of the processes", "Seconds if never idle", "GB sent", "GB received", "Busiest machine, % busy")
	for _, role := range slices.Sorted(maps.Keys(r.byRole)) {
		sums, coreCount, maxBusyShare := map[string]float64{}, 0.0, 0.0
		for _, m := range r.byRole[role] {
			var busySeconds float64
			for _, name := range []string{userSeconds, systemSeconds, networkSeconds, stolenSeconds} {
				busySeconds += m.sumIncreases(name, 0, r.syncedSeconds)
			}
			for _, name := range []string{processSeconds, sentBytes, receivedBytes} {
				sums[name] += m.sumIncreases(name, 0, r.syncedSeconds)
			}
			sums[userSeconds] += busySeconds
			coreCount += float64(m.CoreCount)
			maxBusyShare = max(maxBusyShare, busySeconds/float64(m.CoreCount)/r.syncedSeconds)
		}
		r.writeRow(role, int(sums[processSeconds]), sums[userSeconds]/coreCount, sums[sentBytes]/1e9, sums[receivedBytes]/1e9,
			int(100*maxBusyShare))
	}
}
