package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/statustext"
	"ledgersync/internal/command/verify"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

func newAuditCommand() *cobra.Command {
	var node nodeFlags
	var skipVerification bool
	command := &cobra.Command{
		Use:   "audit --node URL",
		Short: "Print a node's JSON audit report",
		Long: `The report has the build, the engine, the trust anchors, the state of every range,
the boundary hashes of every stitched segment, the rejected files, the retries and
the bytes fetched from each mirror. It is available during a sync and a halt too.

After printing it, audit has the stores reread the stitched ledgers, as verify does.

Exit codes: 0 intact, 1 damaged or not checked completely, 2 usage, 3 intact but halted.
A halted node that withholds its watermark gives no report, and the code 3.`,
		Example: "  ledgersync audit --node http://127.0.0.1:8000 > audit.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.runQuery(nodeQuery{endsAtWatermark: true, exitsAtHalt: true}, func(query *nodeQuery) error {
				return runAudit(command, query.client, skipVerification)
			})
		},
	}
	node.register(command)
	command.Flags().BoolVar(&skipVerification, "no-verify", false, "do not reread the stored data; fail only on ledgers that the node knows to be unavailable, or a halt")
	return command
}

func runAudit(command *cobra.Command, client *nodeclient.Client, skipsVerification bool) error {
	client.RetryTimeout = statusRetryTimeout
	// A transfer that breaks off starts again, so nothing is printed before its end.
	var report bytes.Buffer
	err := client.Get(command.Context(), "/v1/audit", func(body io.Reader) error {
		report.Reset()
		_, err := report.ReadFrom(body)
		return err
	})
	var summary protocol.Audit
	if err == nil {
		err = json.Unmarshal(report.Bytes(), &summary)
	}
	if err == nil {
		_, err = report.WriteTo(command.OutOrStdout())
	}
	if err != nil {
		return err
	}
	if len(summary.UnavailableRanges) > 0 {
		return fmt.Errorf("the node has no intact copy of ledgers %v", summary.UnavailableRanges)
	}
	if !skipsVerification && summary.Watermark > 0 {
		err = verifyAuditedLedgers(command, client, summary.Watermark)
	}
	if err == nil && summary.State == protocol.StateHalted && summary.Halt != nil {
		message := statustext.Sanitize(summary.Halt.Message)
		err = &exitError{exitNoGoodCopy, fmt.Errorf("the node is halted at ledger %d of %d: %s", summary.Watermark, summary.Target, message)}
	}
	return err
}

func verifyAuditedLedgers(command *cobra.Command, client *nodeclient.Client, watermark chain.Sequence) error {
	verification, err := verifyNode(command, client, verify.Options{To: watermark})
	if err == nil && !verification.IsIntact() {
		_, _ = io.WriteString(command.ErrOrStderr(), formatVerifyReport(verification))
		err = verification.GetError()
	}
	return err
}
