package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/proof"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func newProofCommand() *cobra.Command {
	return newParentCommand("proof", "Create and check portable evidence for one transaction",
		newProofCreateCommand(),
		newProofVerifyCommand(),
	)
}

func newProofCreateCommand() *cobra.Command {
	var node nodeFlags
	var anchor chain.Sequence
	var outputPath string
	command := &cobra.Command{
		Use:   "create TRANSACTION_HASH --node URL --output FILE",
		Short: "Write evidence that a transaction and its result are in the chain",
		Long: `Create writes the transaction's ledger and every header from it to the anchor, about
470 bytes each. Whoever trusts the hash of one of these ledgers can check it without a node.`,
		Example: "  ledgersync proof create 3389e9f0... --node http://127.0.0.1:8000 --output payment.proof",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			hash, err := chain.ParseHash(strings.TrimSpace(arguments[0]))
			switch {
			case err != nil:
				return newUsageError("transaction %w", err)
			case outputPath == "":
				return newUsageError("--output is required; set it to the file of the proof")
			case anchor == 0 && command.Flags().Changed("anchor"):
				return newUsageError("--anchor is 0, expected the transaction's ledger or a later one")
			}
			var summary proof.Summary
			err = writeOutput(command, outputPath, func(output io.Writer) error {
				return node.runQuery(nodeQuery{}, func(query *nodeQuery) (err error) {
					summary, err = proof.Create(command.Context(), query.client, hash, anchor, output)
					return err
				})
			})
			if errors.Is(err, proof.ErrInvalidAnchor) {
				return newUsageError("--anchor is %d, below the transaction's ledger %d", anchor, summary.Ledger)
			} else if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.ErrOrStderr(), "Wrote the proof of ledgers %d..%d. This node gives its anchor as %[2]d:%s; verify it with a hash from a source that you trust.\n",
				summary.Ledger, summary.Anchor.Ledger, summary.Anchor.Hash)
			return err
		},
	}
	node.register(command)
	command.Flags().Uint32Var((*uint32)(&anchor), "anchor", 0, "last `ledger` of the proof (default: the next checkpoint)")
	command.Flags().StringVar(&outputPath, "output", "", "`file` of the proof; - is standard output")
	return command
}

func newProofVerifyCommand() *cobra.Command {
	var trustedHashes []string
	var trustedHashesPath string
	command := &cobra.Command{
		Use:   "verify FILE --trusted-hash LEDGER:HASH",
		Short: "Check a proof without a node, and print its transaction and result",
		Long: `Verify needs the trusted hash of one ledger from the transaction's to the proof's anchor.
It prints JSON. That holds nothing from meta, which no hash covers.

Exit codes: 0 proven, 1 not proven, 2 usage.`,
		Example: "  ledgersync proof verify payment.proof --trusted-hashes hashes.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(trustedHashes) == 0 && trustedHashesPath == "" {
				return newUsageError("--trusted-hash or --trusted-hashes is required; a proof shows nothing by itself")
			}
			trusted, err := archive.LoadAnchors(trustedHashesPath, trustedHashes)
			if err != nil {
				return newUsageError("%w", err)
			}
			source := command.InOrStdin()
			if arguments[0] != "-" {
				file, err := os.Open(arguments[0])
				if err != nil {
					return err
				}
				defer file.Close()
				source = file
			}
			report, err := proof.Verify(command.Context(), source, trusted)
			if err != nil {
				return fmt.Errorf("not proven: %w", err)
			}
			return report.WriteJSON(command.OutOrStdout())
		},
	}
	command.Flags().StringArrayVar(&trustedHashes, "trusted-hash", nil, "`LEDGER:HASH` from a source that you trust (repeatable)")
	command.Flags().StringVar(&trustedHashesPath, "trusted-hashes", "", "`file` written by stellar-core verify-checkpoints")
	return command
}
