package main

import (
	"bytes"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/report"
	"ledgersync/internal/command/verify"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/wire/nodeclient"
)

func newDemoCommand() *cobra.Command {
	var keepDirectory string
	command := &cobra.Command{
		Use:   "demo",
		Short: "Sync a generated chain from faulty mirrors while processes are killed",
		Long: `Demo generates a chain, serves it from six faulty mirrors, and syncs it while it kills
workers and the leading coordinator. It then follows the live tip, verifies the node
and compares every ledger with the generated archive. It ends with one account's
statement. It needs no network access.`,
		Example: "  ledgersync demo\n  ledgersync demo --keep demo-files",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options := runner.Options{Scenario: runner.NewDemoScenario(), FollowLedgers: 3}
			var statement bytes.Buffer
			options.Inspect = func(ctx context.Context, nodeURL string) error {
				client, err := nodeclient.New(nodeURL, "")
				if err != nil {
					return err
				}
				defer client.Close()
				verified, err := verify.Run(ctx, client, verify.Options{})
				if err != nil {
					return err
				}
				if !verified.IsIntact() {
					return fmt.Errorf("verify found damaged ranges %+v and problems %+v", verified.DamagedRanges, verified.Problems)
				}
				fmt.Fprintf(command.OutOrStdout(), "Verified %d stored segment copies of ledgers %s.\n\n", verified.CopiesChecked, verified.Range)
				return report.WriteSampleStatement(ctx, client, &statement)
			}
			if err := runScenario(command, options, keepDirectory, nil); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "\n%s", &statement)
			return err
		},
	}
	command.Flags().StringVar(&keepDirectory, "keep", "", "new or empty `directory` in which to keep the chain, the node and its logs")
	return command
}
