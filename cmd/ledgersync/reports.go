package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/command/report"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/wire/nodeclient"
)

// reportFlags is the flags of a command that writes a node's answer to a file.
type reportFlags struct {
	node       nodeFlags
	outputPath string
	// parameterFlags names the flags that the node takes as query parameters, and checks.
	parameterFlags []string
	// endFlags names the flags that select the last ledger. Without them, the answer is as of the watermark.
	endFlags []string
}

func (f *reportFlags) register(command *cobra.Command) {
	f.node.register(command)
	command.Flags().StringVar(&f.outputPath, "output", "", "CSV `file`, which appears only once it is complete (default: standard output)")
	f.addParameter(command, "min-ledger", "wait up to 30 s for the watermark to reach this `ledger`, and otherwise fail")
}

func (f *reportFlags) addParameter(command *cobra.Command, name, usage string) {
	command.Flags().String(name, "", usage)
	config.RefuseRepetition(command.Flags().Lookup(name))
	f.parameterFlags = append(f.parameterFlags, name)
}

func (f *reportFlags) addStateParameters(command *cobra.Command) {
	f.addParameter(command, "ledger", "`ledger` after which the state held (default: the watermark)")
	f.addParameter(command, "at", "`time` with a zone, or the end of a date in UTC, in place of --ledger")
	f.endFlags = []string{"ledger", "at"}
}

func (f *reportFlags) selectsWatermark(command *cobra.Command) bool {
	return len(f.endFlags) > 0 && !slices.ContainsFunc(f.endFlags, command.Flags().Changed)
}

// run calls write with the query, whose parameters are those that were set, and the output.
func (f *reportFlags) run(command *cobra.Command, write func(*nodeQuery, io.Writer) error) error {
	query := nodeQuery{endsAtWatermark: f.selectsWatermark(command), parameters: url.Values{}}
	for _, name := range f.parameterFlags {
		if flag := command.Flag(name); flag.Changed {
			query.parameters.Set(strings.ReplaceAll(name, "-", "_"), flag.Value.String())
		}
	}
	err := writeOutput(command, f.outputPath, func(output io.Writer) error {
		return f.node.runQuery(query, func(query *nodeQuery) error { return write(query, output) })
	})
	if failure, isReply := errors.AsType[*nodeclient.StatusError](err); isReply && failure.StatusCode == http.StatusBadRequest {
		return newUsageError("%w", failure)
	}
	return err
}

func printNotes(command *cobra.Command, notes []string) {
	for _, note := range notes {
		fmt.Fprintln(command.ErrOrStderr(), "note:", statustext.Sanitize(note))
	}
}

func newStatementCommand() *cobra.Command {
	var flags reportFlags
	var file accountFileFlags
	command := &cobra.Command{
		Use:   "statement [ACCOUNT...] --node URL",
		Short: "Write an account's opening balances, movements and closing balances as CSV",
		Long: `Statement writes one row for each change of the account's balances. The rows always
add up to the node's past balances, or the command fails. Ranges are inclusive.
With --memo, or a muxed M... address, it writes only the matching movements, and
lists matching failed payments and claimable balances on standard error.
With several accounts, or --accounts, it writes all statements below one header.`,
		Example: `  ledgersync statement GABC... --node http://127.0.0.1:8000 --from-time 2024-01-01 --to-time 2024-12-31 --output 2024.csv
  ledgersync statement GABC... --node http://127.0.0.1:8000 --memo 1234567
  ledgersync statement --accounts customers.csv --node http://127.0.0.1:8000 --from-time 2024-01-01 --output all.csv`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) != 1 || file != (accountFileFlags{}) {
				return runStatements(command, arguments, &flags, &file)
			}
			account := strings.TrimSpace(arguments[0])
			if _, err := movement.ParseAccountAddress(account); err != nil {
				return newUsageError("ACCOUNT: %w, or a muxed M... address", report.CheckAccount(account))
			}
			return flags.run(command, func(query *nodeQuery, output io.Writer) error {
				summary, err := report.WriteStatement(command.Context(), query.client, account, query.parameters, output)
				if err != nil {
					return err
				}
				if !summary.HasRows {
					fmt.Fprintf(command.ErrOrStderr(), "No movement matches. The search ended at ledger %d.\n", summary.LastLedger)
				}
				printNotes(command, slices.Concat(summary.OtherPayments, summary.Notes))
				query.omitsLastLedger = !summary.HasClosingBalance
				return nil
			})
		},
	}
	flags.register(command)
	file.register(command)
	flags.addParameter(command, "from", "first `ledger` (default: genesis)")
	flags.addParameter(command, "to", "last `ledger` (default: the watermark)")
	flags.addParameter(command, "from-time", "`time` with a zone, or the start of a date in UTC, in place of --from")
	flags.addParameter(command, "to-time", "`time` with a zone, or the end of a date in UTC, in place of --to")
	flags.addParameter(command, "asset", "only this `asset`: XLM, CODE:ISSUER, a liquidity pool ID, or the C... address of a token")
	flags.addParameter(command, "memo", "only movements with this `memo` or muxed ID: a text, an ID, or a hash in hex or base64")
	flags.endFlags = []string{"to", "to-time"}
	return command
}

func newBalancesCommand() *cobra.Command {
	var flags reportFlags
	var file accountFileFlags
	var hasTokens bool
	command := &cobra.Command{
		Use:   "balances [ACCOUNT...] --node URL",
		Short: "Write the balances of any number of accounts at one ledger as CSV",
		Long: `Balances writes one row for each asset of each account. An account that did not
exist at that ledger has one row without an asset. A repeated account is reported,
and written once. An account may be a contract, whose SEP-41 tokens are listed too.`,
		Example: "  ledgersync balances --accounts customers.csv --at 2024-12-31 --node http://127.0.0.1:8000",
		RunE: func(command *cobra.Command, arguments []string) error {
			accounts, err := file.listUniqueAccounts(command, arguments)
			if err != nil {
				return err
			}
			return flags.run(command, func(query *nodeQuery, output io.Writer) error {
				summary, err := report.WriteBalances(command.Context(), query.client, accounts, hasTokens, query.parameters, output)
				if err == nil && summary.AbsentCount > 0 {
					fmt.Fprintf(command.ErrOrStderr(), "%d of %d accounts did not exist at that ledger.\n", summary.AbsentCount, len(accounts))
				}
				printNotes(command, summary.Notes)
				return err
			})
		},
	}
	flags.register(command)
	flags.addStateParameters(command)
	file.register(command)
	command.Flags().BoolVar(&hasTokens, "tokens", false, "also list the SEP-41 tokens of G... accounts, which takes a request for each")
	return command
}

func listAccounts(command *cobra.Command, arguments []string, path, column string) (listed []string, err error) {
	for index, account := range arguments {
		if err := report.CheckAccount(account); err != nil {
			return nil, newUsageError("argument %d: %w", index+1, err)
		}
	}
	var content []byte
	switch path {
	case "":
		if column != "" {
			return nil, newUsageError("--column selects a column of --accounts, which is not given")
		} else if len(arguments) == 0 {
			return nil, newUsageError("no account is given; name accounts as arguments, or give --accounts")
		}
		return arguments, nil
	case "-":
		content, err = io.ReadAll(command.InOrStdin())
	default:
		content, err = os.ReadFile(path)
	}
	if err == nil {
		listed, err = report.ParseAccounts(content, column, func(message string) {
			fmt.Fprintf(command.ErrOrStderr(), "note: --accounts %s: %s\n", path, message)
		})
	}
	if err != nil {
		return nil, newUsageError("--accounts %s: %w", path, err)
	}
	return append(arguments, listed...), nil
}

func newHoldersCommand() *cobra.Command {
	var flags reportFlags
	command := &cobra.Command{
		Use:     "holders CODE:ISSUER|TOKEN --node URL",
		Short:   "Write the holders of an asset or of a SEP-41 token at one ledger as CSV",
		Example: "  ledgersync holders USDC:GA5Z... --at 2024-12-31 --node http://127.0.0.1:8000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			asset := strings.TrimSpace(arguments[0])
			if err := checkAssetOrContract(asset); err != nil {
				return newUsageError("%w", err)
			}
			return flags.run(command, func(query *nodeQuery, output io.Writer) error {
				notes, err := report.WriteHolders(command.Context(), query.client, asset, query.parameters, output)
				printNotes(command, notes)
				return err
			})
		},
	}
	flags.register(command)
	flags.addStateParameters(command)
	flags.addParameter(command, "kinds",
		"all, or a `list` of trust_lines, contracts, liquidity_pools and claimable_balances (default: trust_lines,contracts)")
	return command
}

func newLedgerCommand() *cobra.Command {
	var flags reportFlags
	var times []string
	command := &cobra.Command{
		Use:     "ledger --at TIME --node URL",
		Short:   "Write the last ledger that closed by each time as CSV",
		Example: "  ledgersync ledger --at 2024-06-30 --at 2024-12-31T23:59:59+01:00 --node http://127.0.0.1:8000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(times) == 0 {
				return newUsageError("--at is required; set it to an RFC 3339 time or a date")
			}
			return flags.run(command, func(query *nodeQuery, output io.Writer) error {
				return report.WriteLedgers(command.Context(), query.client, times, query.parameters, output)
			})
		},
	}
	flags.register(command)
	command.Flags().StringArrayVar(&times, "at", nil, "`time` with a zone, or the end of a date in UTC (repeatable)")
	return command
}
