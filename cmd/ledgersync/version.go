package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/wire/protocol"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary and of its formats",
		Example: "  ledgersync version",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			info := buildinfo.GetInfo()
			_, err := fmt.Fprintf(command.OutOrStdout(), "ledgersync %s (%s %s/%s), on-disk format %d, cluster protocol %d\n",
				info.Version, info.GoVersion, runtime.GOOS, runtime.GOARCH, nodestate.FormatVersion, protocol.Version)
			return err
		},
	}
}
