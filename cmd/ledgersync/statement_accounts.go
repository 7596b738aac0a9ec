package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/report"
	"ledgersync/internal/command/statustext"
)

// accountFileFlags is the flags that select the accounts of a file.
type accountFileFlags struct{ path, column string }

func (f *accountFileFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "accounts", "",
		"`file` with one account on each line, or a CSV file with a column of accounts; - is standard input")
	command.Flags().StringVar(&f.column, "column", "",
		"`title` or number, from 1, of the column of --accounts that has the accounts (default: the only such column)")
	config.RefuseRepetition(command.Flags().Lookup("accounts"))
	config.RefuseRepetition(command.Flags().Lookup("column"))
}

// listUniqueAccounts returns the accounts of arguments and of the file, and reports the repeated ones.
func (f *accountFileFlags) listUniqueAccounts(command *cobra.Command, arguments []string) ([]string, error) {
	accounts, err := listAccounts(command, arguments, f.path, f.column)
	accounts, repeated := report.RemoveDuplicates(accounts)
	for _, account := range repeated {
		fmt.Fprintf(command.ErrOrStderr(), "Duplicate account %s is written once.\n", account)
	}
	return accounts, err
}

// runStatements writes the statements of several accounts as one CSV file.
func runStatements(command *cobra.Command, arguments []string, flags *reportFlags, file *accountFileFlags) error {
	accounts, err := file.listUniqueAccounts(command, arguments)
	if err != nil {
		return err
	}
	return flags.run(command, func(query *nodeQuery, output io.Writer) error {
		query.omitsLastLedger = true
		reporter := progress.Start(command.ErrOrStderr(), "statement", "accounts")
		defer reporter.Finish()
		var doneCount, emptyCount uint64
		visit := func(result *report.AccountStatement) {
			notes := slices.Concat(result.OtherPayments, result.Notes)
			if result.IsAbsent {
				notes, query.reportsAbsence = []string{"The account has never existed up to the node's watermark."}, true
			}
			for _, note := range notes {
				reporter.Printf("note: %s: %s", result.Account, statustext.Sanitize(note))
			}
			if !result.HasRows {
				emptyCount++
			}
			doneCount++
			reporter.Update(progress.State{Done: doneCount, Total: uint64(len(accounts))})
		}
		err := report.WriteStatements(command.Context(), query.client, accounts, query.parameters, output, visit)
		if err == nil && emptyCount > 0 {
			reporter.Printf("%d of %d accounts have no row.", emptyCount, len(accounts))
		}
		return err
	})
}
