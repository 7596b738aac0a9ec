package main

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
)

// checkStatementsOfManyAccounts takes an account with many counterparties.
func checkStatementsOfManyAccounts(t *testing.T, node, busyAccount string) {
	_, busyStatement := fetchURL(t, node+"/v1/accounts/"+busyAccount+"/statement?format=csv")
	accounts := regexp.MustCompile(`G[A-Z2-7]{55}`).FindAllString(busyStatement, -1)
	slices.Sort(accounts)
	accounts = slices.Compact(accounts)[:20]
	expected, _, _ := strings.Cut(busyStatement, busyAccount)
	for _, account := range accounts {
		_, single := fetchURL(t, node+"/v1/accounts/"+account+"/statement?format=csv&from=60")
		_, rows, _ := strings.Cut(single, "\r\n")
		expected += rows
	}
	absent, path := keypair.Root("absent").Address(), filepath.Join(t.TempDir(), "statements.csv")
	file := writeTestFile(t, "accounts.csv", "\ufeffaccount\r\n"+absent+"\r\n"+strings.Join(accounts, "\r\n")+"\r\n"+accounts[0])
	run := func(arguments ...string) *commandProcess {
		return startCommand(t, append([]string{"statement", "--node", node, "--output", path}, arguments...)...)
	}
	run("--accounts", file, "--from", "60").
		requireExit(t, exitSuccess, absent+": The account has never existed", "Duplicate account", "1 of 21 accounts have no row")
	run("--accounts", file, "--asset", "USD:"+absent).requireExit(t, exitFailure, "statement of "+accounts[0], "does not exist")
	run("--accounts", file, "--to-time", "1999-12-31").requireExit(t, exitFailure, "statement of "+accounts[0], "no ledger closed by")
	run("--accounts", file, "--to", "5000").requireExit(t, exitFailure, "above the watermark")
	run("--accounts", file, "--from-time", "yesterday").requireExit(t, exitUsage, "yesterday")
	run().requireExit(t, exitUsage, "no account is given")
	if actual := readTextFile(t, path); actual != expected {
		t.Errorf("expected the %d bytes of the single statements, actual %d", len(expected), len(actual))
	}
	run(absent, accounts[0], "--asset", "XLM").requireExit(t, exitSuccess, "1 of 2 accounts have no row")
}
