package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestReporterPrintsPlainLines(t *testing.T) {
	for name, test := range map[string]struct {
		state    State
		expected string
	}{
		"known total":   {State{Done: 2000, Total: 8000}, "sync: 25%, 2,000 of 8,000 ledgers, 1,000/s, 6s left\n"},
		"own estimate":  {State{Done: 2000, Total: 8000, Estimate: &Estimate{PerSecond: 7}}, "sync: 25%, 2,000 of 8,000 ledgers, 7/s\n"},
		"unknown total": {State{Done: 2000}, "sync: 2,000 ledgers, 1,000/s\n"},
		"uneven work":   {State{Done: 4000, Total: 8000, Fraction: 0.1, Detail: "6 workers"}, "sync: 10%, 4,000 of 8,000 ledgers, 2,000/s, 18s left, 6 workers\n"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var output strings.Builder
				reporter := Start(&output, "sync", "ledgers")
				reporter.Update(State{})
				reporter.Update(test.state)
				time.Sleep(lineInterval + time.Millisecond)
				reporter.Finish()
				time.Sleep(time.Hour)
				if actual := output.String(); actual != test.expected {
					t.Fatalf("expected %q, actual %q", test.expected, actual)
				}
			})
		})
	}
}
