// Command timeline shows where the machines of a sync spend their time. On each machine, "record" samples the kernel's
// counters and the metrics of the local process until it is interrupted. "report" prints Markdown tables from the files.
//
//	timeline record --role worker --metrics-url http://127.0.0.1:7712/metrics > worker-7.jsonl
//	timeline report --start-time UNIX_TIME --synced-seconds 86 *.jsonl
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"
)

func main() {
	role := pflag.String("role", "worker", "record: `role` of this machine, such as worker, store, coordinator or mirror")
	metricsURL := pflag.String("metrics-url", "", "record: `URL` of the local process's metrics")
	device := pflag.String("interface", "", "record: network `interface` to count (default: all but loopback)")
	startTime := pflag.Float64("start-time", 0, "report: Unix `time` at which the processes started")
	syncedSeconds := pflag.Float64("synced-seconds", 0, "report: `seconds` from the start to synced")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := errors.New(`expected "record", or "report" and the recorded files`)
	switch pflag.Arg(0) {
	case "record":
		err = recordSamples(ctx, os.Stdout, *role, *metricsURL, *device)
	case "report":
		err = reportFiles(os.Stdout, pflag.Args()[1:], *startTime, *syncedSeconds)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "timeline:", err)
		os.Exit(1)
	}
}
