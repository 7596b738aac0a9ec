package cluster

import (
	"io"
	"os"
)

const (
	// supervisedVariable is set in a child that has inherited livenessDescriptor.
	supervisedVariable = "LEDGERSYNC_SUPERVISED"
	// livenessDescriptor reads a pipe whose only writer is the supervisor.
	livenessDescriptor = 3
	// queryDescriptor is the listening socket that the stores share.
	queryDescriptor = 4
)

// ExitWithSupervisor makes this process exit as soon as the supervisor that
// started it has ended, even by SIGKILL. It has no effect on any other process.
func ExitWithSupervisor() {
	if os.Getenv(supervisedVariable) == "" {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(livenessDescriptor, "supervisor"))
		os.Exit(1)
	}()
}
