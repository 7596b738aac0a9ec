package main

import (
	"context"
	"io"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/report"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/wire/nodeclient"
)

// writeStateFunc writes the state of subject, the argument of a command.
type writeStateFunc func(ctx context.Context, client *nodeclient.Client, subject string, parameters url.Values, output io.Writer) error

// setStateReport makes command check its only argument and write its state.
func setStateReport(command *cobra.Command, check func(string) error, write writeStateFunc) *cobra.Command {
	var flags reportFlags
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		subject := strings.TrimSpace(arguments[0])
		if err := check(subject); err != nil {
			return newUsageError("%w", err)
		}
		return flags.run(command, func(query *nodeQuery, output io.Writer) error {
			return write(command.Context(), query.client, subject, query.parameters, output)
		})
	}
	flags.register(command)
	flags.addStateParameters(command)
	return command
}

func newStateCommand() *cobra.Command {
	newAccountCommand := func(name, summary string, write writeStateFunc) *cobra.Command {
		return setStateReport(&cobra.Command{
			Use: name + " ACCOUNT --node URL", Short: summary,
			Example: "  ledgersync state " + name + " GABC... --at 2024-12-31 --node http://127.0.0.1:8000",
		}, report.CheckClassicAccount, write)
	}
	return newParentCommand("state", "Write signers, offers, data entries, claimable balances or any entry at one ledger as CSV",
		newAccountCommand("signers", "Write an account's signers and thresholds", report.WriteSigners),
		newAccountCommand("offers", "Write an account's open offers", report.Offers.Write),
		newAccountCommand("data", "Write an account's data entries", report.DataEntries.Write),
		newAccountCommand("claimable-balances", "Write the claimable balances that name an account as a claimant",
			report.ClaimableBalances.Write),
		newClaimableBalanceCommand(),
		newEntriesCommand(),
	)
}

func newClaimableBalanceCommand() *cobra.Command {
	return setStateReport(&cobra.Command{
		Use: "claimable-balance ID --node URL", Short: "Write the claimable balance with a B... address or an ID in hex",
		Example: "  ledgersync state claimable-balance BAAB... --ledger 50000000 --node http://127.0.0.1:8000",
	}, checkClaimableBalanceID, report.WriteClaimableBalance)
}

func checkClaimableBalanceID(text string) error {
	_, err := movement.ParseClaimableBalanceAddress(text)
	return err
}

func newEntriesCommand() *cobra.Command {
	var flags reportFlags
	command := &cobra.Command{
		Use: "entries KEY... --node URL", Short: "Write the entry of each LedgerKey in base64, as JSON and as XDR",
		Example: "  ledgersync state entries AAAABgAAAAHX... --at 2024-12-31 --node http://127.0.0.1:8000",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, keys []string) error {
			return flags.run(command, func(query *nodeQuery, output io.Writer) error {
				return report.WriteEntries(command.Context(), query.client, keys, query.parameters, output)
			})
		},
	}
	flags.register(command)
	flags.addStateParameters(command)
	return command
}

func newSupplyCommand() *cobra.Command {
	return setStateReport(&cobra.Command{
		Use: "supply CODE:ISSUER --node URL", Short: "Write an asset's supply at one ledger as CSV",
		Long: `Supply writes what trust lines, contracts, liquidity pools and claimable balances
hold of an asset. The total equals its mints less its burns and clawbacks.`,
		Example: "  ledgersync supply USDC:GA5Z... --at 2024-12-31 --node http://127.0.0.1:8000",
	}, checkAssetOrContract, report.WriteSupply)
}

func checkAssetOrContract(text string) error {
	_, err := movement.ParseContractAddress(text)
	if mayBeContract := strings.HasPrefix(text, "C") && !strings.Contains(text, ":"); err != nil {
		if _, assetError := ledgerview.ParseAsset(text); assetError == nil || !mayBeContract {
			return assetError
		}
	}
	return err
}
