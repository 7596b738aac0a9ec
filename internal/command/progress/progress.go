// Package progress shows the progress of a long command with its rate and the
// time left: as a bar on a terminal, and as periodic plain lines elsewhere.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

const (
	barInterval  = 100 * time.Millisecond
	lineInterval = 2 * time.Second
	// The interval between plain lines grows with the elapsed time, up to maxLineInterval.
	maxLineInterval = time.Minute
	// rateWindow is the least period over which the rate is averaged, once it has elapsed.
	rateWindow = 10 * time.Second
	barWidth   = 24
	eraseLine  = "\r\x1b[K"
)

// State is the progress of a job at one moment.
type State struct {
	Done, Total uint64 // in the Reporter's unit; Total is 0 if unknown
	// Fraction is the finished share of the work if that is not Done/Total; otherwise 0.
	Fraction float64
	Detail   string // appended to the line
	// Estimate, if not nil, replaces the rate and the time left that a Reporter would derive.
	Estimate *Estimate
}

// Estimate is a job's own rate and time left. A zero field is unknown and is not shown.
type Estimate struct{ PerSecond, SecondsLeft float64 }

func (s State) getFraction() float64 {
	if s.Fraction > 0 || s.Total == 0 {
		return min(s.Fraction, 1)
	}
	return min(float64(s.Done)/float64(s.Total), 1)
}

type sample struct {
	State
	time time.Time
}

// Reporter prints the progress of one job. It is safe for concurrent use.
type Reporter struct {
	output      io.Writer
	terminal    *os.File // nil if output is not a terminal
	label, unit string
	start       time.Time

	mutex sync.Mutex
	// The rate is measured from older, which newer replaces once it is rateWindow old.
	older, newer, latest sample
	timer                *time.Timer
	finished             bool
}

// Start begins to report on output, normally standard error. unit is a plural
// noun such as "ledgers". The caller must call Finish.
func Start(output io.Writer, label, unit string) *Reporter {
	r := &Reporter{output: output, label: label, unit: unit, start: time.Now()}
	if file, ok := output.(*os.File); ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		r.terminal = file
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(r.getInterval(), r.printPeriodically)
	return r
}

// Update records the present state. It does no I/O.
func (r *Reporter) Update(state State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latest = sample{state, time.Now()}
	switch {
	case r.older.time.IsZero() || state.Done < r.newer.Done:
		r.older, r.newer = r.latest, r.latest
	case r.latest.time.Sub(r.newer.time) >= rateWindow:
		r.older, r.newer = r.newer, r.latest
	}
}

// Printf prints one line of text without corrupting the bar.
func (r *Reporter) Printf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eraseBar()
	fmt.Fprintf(r.output, format+"\n", arguments...)
}

// Finish stops reporting and removes the bar. Later calls have no effect.
func (r *Reporter) Finish() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer.Stop()
	r.eraseBar()
	r.finished = true
}

func (r *Reporter) eraseBar() {
	if r.terminal != nil && !r.finished {
		fmt.Fprint(r.output, eraseLine)
	}
}

func (r *Reporter) getInterval() time.Duration {
	if r.terminal != nil {
		return barInterval
	}
	return min(max(lineInterval, time.Since(r.start)/10), maxLineInterval)
}

func (r *Reporter) printPeriodically() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.finished {
		return
	}
	r.timer.Reset(r.getInterval())
	text := formatState(r.older, sample{r.latest.State, time.Now()}, r.unit)
	if r.terminal == nil {
		fmt.Fprintf(r.output, "%s: %s\n", r.label, text)
		return
	}
	filled := int(r.latest.getFraction() * barWidth)
	line := []rune(fmt.Sprintf("%s [%s%s] %s", r.label, strings.Repeat("=", filled), strings.Repeat(" ", barWidth-filled), text))
	if width, _, err := term.GetSize(int(r.terminal.Fd())); err == nil && width > 1 && len(line) >= width {
		line = line[:width-1]
	}
	fmt.Fprint(r.output, eraseLine, string(line))
}

// formatState describes latest, with the rate and the time left that follow from older.
func formatState(older, latest sample, unit string) string {
	count := humanize.Comma(int64(latest.Done))
	var parts []string
	if latest.Total > 0 {
		parts = append(parts, fmt.Sprintf("%d%%", int(100*latest.getFraction())))
		count += " of " + humanize.Comma(int64(latest.Total))
	}
	parts = append(parts, count+" "+unit)
	var estimate Estimate
	seconds := latest.time.Sub(older.time).Seconds()
	isMeasured := latest.Estimate == nil && !older.time.IsZero() && seconds > 0
	if latest.Estimate != nil {
		estimate = *latest.Estimate
	} else if isMeasured {
		estimate.PerSecond = float64(latest.Done-older.Done) / seconds
		if gained := latest.getFraction() - older.getFraction(); gained > 0 {
			estimate.SecondsLeft = (1 - latest.getFraction()) * seconds / gained
		}
	}
	if isMeasured || estimate.PerSecond > 0 {
		parts = append(parts, humanize.Comma(int64(estimate.PerSecond))+"/s")
	}
	if estimate.SecondsLeft > 0 {
		const maxSecondsLeft = 1e9 // keeps the duration in range
		parts = append(parts, (time.Duration(min(estimate.SecondsLeft, maxSecondsLeft)+0.5)*time.Second).String()+" left")
	}
	if latest.Detail != "" {
		parts = append(parts, latest.Detail)
	}
	return strings.Join(parts, ", ")
}
