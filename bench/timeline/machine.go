package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
)

// Names of the metrics that the report reads.
const (
	processSeconds = "process_cpu_seconds_total"
	closedLedgers  = "worker_ledgers_closed_total"
	uploadedBytes  = "worker_segment_bytes_total"
	startedChunks  = "worker_snapshot_load_seconds_count"
	storedBytes    = "store_stored_bytes"
)

// interval has the increase of each counter between two samples. Its times are seconds since the start of the sync.
type interval struct {
	start, end float64
	increases  map[string]float64
}

type machine struct {
	header
	intervals []interval
	// restartCount is the number of times that the process's CPU time fell.
	restartCount int
}

func readMachineFile(path string, startTime, syncedSeconds float64) (*machine, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	m, err := readMachine(file, startTime, syncedSeconds)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// readMachine keeps the intervals of the sync. A recording may end in the middle of a line.
func readMachine(input io.Reader, startTime, syncedSeconds float64) (*machine, error) {
	m, decoder := &machine{}, json.NewDecoder(input)
	if err := decoder.Decode(&m.header); err != nil {
		return nil, err
	}
	values, lastTime := map[string]float64{}, math.Inf(-1)
	for {
		var current sample
		if decoder.Decode(&current) != nil || lastTime >= syncedSeconds {
			return m, nil //nolint:nilerr // The intact prefix is the recording.
		}
		next := interval{start: lastTime, end: current.Time - startTime, increases: map[string]float64{}}
		if seconds, isPresent := current.Values[processSeconds]; isPresent && seconds < values[processSeconds] {
			m.restartCount++
		}
		for name, value := range current.Values {
			next.increases[name] = getIncrease(name, values[name], value)
			values[name] = value
		}
		if next.end > 0 && !math.IsInf(lastTime, -1) {
			m.intervals = append(m.intervals, next)
		}
		lastTime = next.end
	}
}

// getIncrease treats a metric that fell as a counter of a restarted process.
func getIncrease(name string, previous, current float64) float64 {
	switch {
	case current >= previous:
		return current - previous
	case name == storedBytes, name == diskSeconds, name == idleSeconds:
		return 0
	}
	return current
}

// sumIncreases covers the intervals that end after from and not after to.
func (m *machine) sumIncreases(name string, from, to float64) (sum float64) {
	for _, current := range m.intervals {
		if current.end > from && current.end <= to {
			sum += current.increases[name]
		}
	}
	return sum
}

// findTimeOfShare returns when the counter first grew to that share of its total, or NaN if it never grew.
func (m *machine) findTimeOfShare(name string, share float64) float64 {
	total, sum := m.sumIncreases(name, 0, math.Inf(1)), 0.0
	for _, current := range m.intervals {
		if sum += current.increases[name]; sum > 0 && sum >= share*total {
			return current.end
		}
	}
	return math.NaN()
}

// Uses of a machine's cores, in the order of the report's columns.
const (
	useProcess = iota
	useOther
	useStolen
	useDisk
	useSnapshot
	useInput
	useLookup
	useOutput
	useIdle
	useCount
)

var useNames = [useCount]string{
	"Computing", "Other processes and interrupts", "Stolen", "Waits for: disk", "snapshot", "input", "lookups", "uploads", "work",
}

// addUses attributes the interval's idle time to the stages of the worker's chunks, in proportion.
func (current interval) addUses(uses *[useCount]float64, coreCount int) {
	increases := current.increases
	busySeconds := increases[userSeconds] + increases[systemSeconds] + increases[networkSeconds]
	uses[useProcess] += increases[processSeconds]
	uses[useOther] += busySeconds - increases[processSeconds]
	uses[useStolen] += increases[stolenSeconds]
	uses[useDisk] += increases[diskSeconds]
	getStageSeconds := func(stage string) float64 { return increases[`worker_stage_seconds_total{stage="`+stage+`"}`] }
	weights := [useCount]float64{
		useSnapshot: getStageSeconds("snapshot"), useInput: getStageSeconds("input"),
		useLookup: getStageSeconds("engine"), useOutput: getStageSeconds("output") + getStageSeconds("memory"),
	}
	var total float64
	for _, weight := range weights {
		total += weight
	}
	// A worker runs one chunk for every two cores, and stages are sampled, so half of an interval counts as a full one.
	weights[useIdle] = max(0, (current.end-current.start)*float64((coreCount+1)/2)/2-total) * 2
	total += weights[useIdle]
	for use, weight := range weights {
		uses[use] += increases[idleSeconds] * weight / total
	}
}
