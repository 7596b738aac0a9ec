package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const sampleInterval = 500 * time.Millisecond

// header is the first line of a recording.
type header struct {
	Name, Role string
	CoreCount  int
}

// sample is a further line. Values has only the counters that changed since the previous line.
type sample struct {
	Time   float64
	Values map[string]float64
}

// Names of the kernel's counters. Those of the processor are in core-seconds.
const (
	userSeconds    = "user"
	systemSeconds  = "system"
	networkSeconds = "interrupts"
	diskSeconds    = "iowait"
	stolenSeconds  = "steal"
	idleSeconds    = "idle"
	sentBytes      = "sent"
	receivedBytes  = "received"
)

func recordSamples(ctx context.Context, output io.Writer, role, metricsURL, device string) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	name, _ := os.Hostname() // The name is only a label.
	encoder := json.NewEncoder(output)
	if err := encoder.Encode(header{Name: name, Role: role, CoreCount: runtime.NumCPU()}); err != nil {
		return err
	}
	previous := map[string]float64{}
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
		current := sample{Time: float64(time.Now().UnixMilli()) / 1000}
		if current.Values, err = readKernelCounters(proc, device); err != nil {
			return err
		}
		addProcessMetrics(ctx, current.Values, metricsURL)
		for key, value := range current.Values {
			if last, isKnown := previous[key]; isKnown && last == value {
				delete(current.Values, key)
			}
			previous[key] = value
		}
		if err := encoder.Encode(current); err != nil {
			return err
		}
	}
	return nil
}

func readKernelCounters(proc procfs.FS, device string) (map[string]float64, error) {
	stat, err := proc.Stat()
	if err != nil {
		return nil, err
	}
	cpu := stat.CPUTotal
	values := map[string]float64{
		userSeconds: cpu.User + cpu.Nice, systemSeconds: cpu.System, networkSeconds: cpu.IRQ + cpu.SoftIRQ,
		diskSeconds: cpu.Iowait, stolenSeconds: cpu.Steal, idleSeconds: cpu.Idle,
	}
	devices, err := proc.NetDev()
	for name, line := range devices {
		if name == device || device == "" && name != "lo" {
			values[sentBytes] += float64(line.TxBytes)
			values[receivedBytes] += float64(line.RxBytes)
		}
	}
	return values, err
}

// addProcessMetrics adds nothing while the process is down.
func addProcessMetrics(ctx context.Context, values map[string]float64, metricsURL string) {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, metricsURL, nil)
	if err != nil {
		return
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(strings.TrimPrefix(lines.Text(), "ledgersync_"), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && isRecorded(name) {
			values[name] = value
		}
	}
}

// isRecorded leaves out the buckets of histograms, and the metrics of the runtime and of the whole node.
func isRecorded(name string) bool {
	isOwn := strings.HasPrefix(name, "worker_") || strings.HasPrefix(name, "store_") || name == processSeconds
	return isOwn && !strings.Contains(name, "_bucket{")
}
