// Command ledgersync syncs a full-history Stellar node from history archives
// in parallel. This package holds flags and wiring only, one command per file.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"ledgersync/internal/command/cluster"
)

// Exit codes.
const (
	exitSuccess    = 0
	exitFailure    = 1
	exitUsage      = 2
	exitNoGoodCopy = 3
	exitNotDurable = 4
)

// exitError is an error that selects an exit code other than exitFailure.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// newUsageError formats an error in the flags, arguments or input files, which exits with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, err: fmt.Errorf(format, arguments...)}
}

// configureCrashExit makes a panic or a fatal error, such as running out of
// memory, end the process by SIGABRT. By default the runtime exits with the
// value of exitUsage, which tells a supervisor not to restart it.
func configureCrashExit() { debug.SetTraceback("crash") }

func main() {
	configureCrashExit()
	cluster.ExitWithSupervisor()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts an orderly stop; a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// runCommandLine runs one command, prints its error and returns the exit code.
func runCommandLine(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	observeStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return exitSuccess
	case !started: // cobra rejected the flags or arguments
		fmt.Fprintf(stderr, "%s: %v (see '%[1]s --help')\n", command.CommandPath(), err)
		return exitUsage
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		fmt.Fprintf(stderr, "%s: interrupted\n", command.CommandPath())
		return exitFailure
	}
	fmt.Fprintf(stderr, "%s: %v\n", command.CommandPath(), err)
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	return exitFailure
}
