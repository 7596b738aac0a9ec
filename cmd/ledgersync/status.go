package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
)

func init() { rootCommands = append(rootCommands, newStatusCommand) }

// statusRetryTimeout outlasts a coordinator failover.
const statusRetryTimeout = 4 * time.Second

func newStatusCommand() *cobra.Command {
	var node nodeFlags
	var asJSON bool
	command := &cobra.Command{
		Use:     "status --node URL",
		Short:   "Show a node's progress, mirrors, workers and errors",
		Example: "  ledgersync status --node http://127.0.0.1:8000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := node.newClient()
			if err != nil {
				return err
			}
			defer client.Close()
			client.RetryTimeout, client.StallTimeout = statusRetryTimeout, 2*statusRetryTimeout
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if !asJSON {
				return statustext.WriteStatus(command.OutOrStdout(), status)
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(status)
		},
	}
	node.register(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print the status as JSON, like GET /v1/status")
	return command
}
