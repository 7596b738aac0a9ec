package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

type digestFlags struct {
	node         nodeFlags
	ledger       uint32
	expectedText string
	timeout      time.Duration
}

func newDigestCommand() *cobra.Command {
	var flags digestFlags
	command := &cobra.Command{
		Use:   "digest --node URL",
		Short: "Print a node's content digest, or compare it with that of another node",
		Long: `Digest prints LEDGER:DIGEST, which --content-digest and --expect take. Two nodes have the same
history and meta up to a ledger if their digests of it are equal. Either may run an earlier version.

Exit codes: 0 success, 1 the digests differ or the node has not reached the ledger, 2 usage.`,
		Example: `  old_digest=$(ledgersync digest --node http://old:8000)
  ledgersync digest --node http://new:8000 --expect "$old_digest"`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDigest(command, &flags) },
	}
	flags.node.register(command)
	command.Flags().Uint32Var(&flags.ledger, "ledger", 0, "last `ledger` that the digest covers (default: the watermark)")
	command.Flags().StringVar(&flags.expectedText, "expect", "", "`LEDGER:DIGEST` that the node must have")
	command.Flags().DurationVar(&flags.timeout, "timeout", time.Minute, "`duration` to wait for a node that has not reached the ledger")
	command.MarkFlagsMutuallyExclusive("ledger", "expect")
	return command
}

// parseExpectation returns the requested ledger, which is 0 for the watermark, and with --expect its digest.
func (f *digestFlags) parseExpectation(command *cobra.Command) (chain.Anchor, error) {
	if f.timeout < 0 {
		return chain.Anchor{}, newUsageError("--timeout is %v, expected at least 0", f.timeout)
	}
	// An empty value, as from a failed command substitution, must not pass as a successful comparison.
	if command.Flag("expect").Changed {
		expected, err := archive.ParseAnchor(f.expectedText)
		if err != nil {
			return expected, newUsageError("--expect is %.100q, expected LEDGER:DIGEST, as this command prints it", f.expectedText)
		}
		return expected, nil
	}
	if command.Flag("ledger").Changed && f.ledger == 0 {
		return chain.Anchor{}, newUsageError("--ledger is 0, expected at least 1")
	}
	return chain.Anchor{Ledger: chain.Sequence(f.ledger)}, nil
}

func runDigest(command *cobra.Command, flags *digestFlags) error {
	expected, err := flags.parseExpectation(command)
	if err != nil {
		return err
	}
	return flags.node.runQuery(nodeQuery{endsAtWatermark: expected.Ledger == 0}, func(query *nodeQuery) error {
		return printDigest(command, query.client, flags, expected)
	})
}

func printDigest(command *cobra.Command, client *nodeclient.Client, flags *digestFlags, expected chain.Anchor) error {
	if expected.Ledger == 0 {
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		expected.Ledger = max(status.Watermark, 1)
	}
	header, err := waitForHeader(command.Context(), client, expected.Ledger, flags.timeout)
	if err != nil {
		return err
	}
	if flags.expectedText != "" && header.ContentDigest != expected.Hash {
		return fmt.Errorf("the content digest at ledger %d differs: expected %s, actual %s", expected.Ledger, expected.Hash, header.ContentDigest)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%d:%s\n", expected.Ledger, header.ContentDigest)
	return err
}

// waitForHeader repeats the request while sequence is above the watermark, until timeout has passed.
func waitForHeader(
	ctx context.Context, client *nodeclient.Client, sequence chain.Sequence, timeout time.Duration,
) (header nodeclient.Header, err error) {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isAnswered := wait.Retry(waitContext, wait.Constant(protocol.HeartbeatInterval), func() bool {
		header, err = client.GetHeader(ctx, sequence)
		failure, isReply := errors.AsType[*nodeclient.StatusError](err)
		isAboveWatermark := isReply && failure.StatusCode == http.StatusConflict
		return !isAboveWatermark
	})
	if !isAnswered {
		return header, errors.Join(ctx.Err(), err)
	}
	return header, err
}
