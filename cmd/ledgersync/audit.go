package main

import (
	"bytes"
	"io"

	"github.com/spf13/cobra"
)

func init() { rootCommands = append(rootCommands, newAuditCommand) }

func newAuditCommand() *cobra.Command {
	var node nodeFlags
	command := &cobra.Command{
		Use:   "audit --node URL",
		Short: "Print a node's JSON audit report",
		Long: `The report has the build, the engine, the trust anchors, the state of every range,
the boundary hashes of every stitched segment, the rejected files, the retries and
the bytes fetched from each mirror. It is available during a sync and a halt too.`,
		Example: "  ledgersync audit --node http://127.0.0.1:8000 > audit.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := node.newClient()
			if err != nil {
				return err
			}
			defer client.Close()
			client.RetryTimeout = statusRetryTimeout
			// A transfer that breaks off starts again, so nothing is printed before its end.
			var report bytes.Buffer
			err = client.Get(command.Context(), "/v1/audit", func(body io.Reader) error {
				report.Reset()
				_, err := report.ReadFrom(body)
				return err
			})
			if err == nil {
				_, err = report.WriteTo(command.OutOrStdout())
			}
			return err
		},
	}
	node.register(command)
	return command
}
