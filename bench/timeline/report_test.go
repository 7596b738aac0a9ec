package main

import (
	"strings"
	"testing"
)

func TestReportAttributesIdleTimeAndSurvivesARestart(t *testing.T) {
	const recording = `{"Name":"a","Role":"worker","CoreCount":1}
{"Time":100,"Values":{"user":50,"idle":70}}
{"Time":101,"Values":{"idle":71,"worker_stage_seconds_total{stage=\"snapshot\"}":1}}
{"Time":103,"Values":{"user":52,"process_cpu_seconds_total":2,"worker_segment_bytes_total":6e6}}
{"Time":104,"Values":{"user":53,"process_cpu_seconds_total":1,"worker_segment_bytes_total":2e6}}
{"Time":105,"Val`
	m, err := readMachine(strings.NewReader(recording), 100, 5)
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := writeReport(&output, []*machine{m}, 5); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"| A worker has uploaded its last segment | 4.0 | 4.0 | 4.0 |",
		"| 1 workers, to 4 s | 75 | 0 | 0 | 0 | 25 | 0 | 0 | 0 | 0 |",
		"| Median | 4.0 | 8.0 | 3.0 | 0.0 | 0 | 1 |",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, output.String())
		}
	}
}
