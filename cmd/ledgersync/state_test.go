package main

import (
	"encoding/csv"
	"encoding/json"
	"math/big"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
)

// reportRow maps the columns of a CSV file to their text.
type reportRow map[string]string

// reportNode runs the commands that write CSV.
type reportNode struct {
	t   *testing.T
	url string
}

func (n reportNode) start(arguments ...string) *commandProcess {
	return startCommand(n.t, append(arguments, "--node", n.url)...)
}

// readRows requires at least one row.
func (n reportNode) readRows(arguments ...string) (rows []reportRow) {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "report.csv")
	n.start(append(arguments, "--output", path)...).requireExit(n.t, exitSuccess)
	records, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(readTextFile(n.t, path), "\ufeff"))).ReadAll()
	if err != nil || len(records) < 2 {
		n.t.Fatalf("%v: expected rows, actual %v, error %v", arguments, records, err)
	}
	for _, record := range records[1:] {
		row := reportRow{}
		for column, title := range records[0] {
			row[title] = record[column]
		}
		rows = append(rows, row)
	}
	return rows
}

func findRow(t *testing.T, rows []reportRow, column, prefix string) reportRow {
	t.Helper()
	index := slices.IndexFunc(rows, func(row reportRow) bool { return strings.HasPrefix(row[column], prefix) })
	if index < 0 {
		t.Fatalf("expected a row whose %s starts with %s, actual %.1000v", column, prefix, rows)
	}
	return rows[index]
}

func requireFields(t *testing.T, actual, expected reportRow) {
	t.Helper()
	for column, text := range expected {
		if actual[column] != text {
			t.Errorf("%s: expected %q, actual row %v", column, text, actual)
		}
	}
}

// findOperation returns the fields of the last successful operation of a type up to ledger 703, and its ledger.
func findOperation(t *testing.T, url, operationType string, matches func(map[string]any) bool) (fields map[string]any, ledger string) {
	for sequence := 703; sequence > 1; sequence-- {
		var page struct {
			Transactions []struct {
				Successful bool
				Operations []map[string]any
			}
		}
		ledger = strconv.Itoa(sequence)
		require.NoError(t, json.Unmarshal(downloadBody(t, url+"/v1/ledgers/"+ledger+"/transactions", http.StatusOK), &page))
		for _, transaction := range page.Transactions {
			for _, operation := range transaction.Operations {
				if transaction.Successful && operation["type"] == operationType && matches(operation) {
					return operation, ledger
				}
			}
		}
	}
	t.Fatalf("the chain has no matching %s", operationType)
	return nil, ""
}

func TestPastStateCommands(t *testing.T) {
	t.Parallel()
	source := generatortest.GenerateFrom(t, generatortest.NewContractParameters(703, 10))
	node := reportNode{t, startSync(t, t.TempDir(), source, "--meta-source", source.LakeDirectory, "--stores", "3").waitForEndpoint(t, 703)}
	created, ledger := findOperation(t, node.url, "create_claimable_balance", func(map[string]any) bool { return true })
	id := created["balance_id"].(string)
	balance := node.readRows("state", "claimable-balance", strings.ToUpper(id), "--ledger", ledger)[0]
	requireFields(t, balance, reportRow{"ledger": ledger, "id": id, "amount": created["amount"].(string)})
	claimant := created["claimants"].([]any)[0].(map[string]any)["destination"].(string)
	requireFields(t, findRow(t, node.readRows("state", "claimable-balances", " "+claimant, "--ledger", ledger), "id", id), balance)
	node.start("state", "claimable-balance", balance["address"], "--ledger", "5").requireExit(t, exitFailure, "does not exist")

	data, ledger := findOperation(t, node.url, "manage_data", func(fields map[string]any) bool { return fields["value"] != nil })
	findRow(t, node.readRows("state", "data", data["source_account"].(string), "--ledger", ledger), "name", data["name"].(string))
	offer, ledger := findOperation(t, node.url, "manage_sell_offer",
		func(fields map[string]any) bool { return fields["remaining_offer_id"] != nil })
	seller := offer["source_account"].(string)
	offers := node.readRows("state", "offers", seller, "--ledger", ledger)
	requireFields(t, findRow(t, offers, "id", offer["remaining_offer_id"].(string)),
		reportRow{"account": seller, "price": offer["price"].(string)})
	requireFields(t, findRow(t, node.readRows("state", "signers", seller), "key", seller), reportRow{"account": seller, "weight": "1"})
	key, err := xdr.MarshalBase64(xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: xdr.MustAddress(seller)}})
	require.NoError(t, err)
	findRow(t, node.readRows("state", "entries", key), "data", `{"account":{"account_id":"`+seller)
	requireFields(t, node.readRows("state", "entries", key, "--ledger", "1")[0], reportRow{"exists": "false", "data": ""})

	call, _ := findOperation(t, node.url, "invoke_host_function",
		func(fields map[string]any) bool { return fields["function_name"] == "harvest" })
	change := call["asset_balance_changes"].([]any)[0].(map[string]any)
	node.requireHoldersAddUp(change["asset_code"].(string) + ":" + change["asset_issuer"].(string))

	node.start("state", "offers", keypair.Root("secret").Seed()).requireExit(t, exitUsage, "secret key")
	node.start("state", "entries", "AAAA").requireExit(t, exitUsage, "LedgerKey")
	node.start("supply", "XLM").requireExit(t, exitUsage, "no issuer")
	node.start("holders", "CABC").requireExit(t, exitUsage, "contract ID")
}

// requireHoldersAddUp takes an asset that the generated exchange holds, whose traders also hold the token.
func (n reportNode) requireHoldersAddUp(asset string) {
	t, sum := n.t, new(big.Rat)
	holders := n.readRows("holders", asset, "--kinds", "all")
	for _, holder := range holders {
		amount, _ := new(big.Rat).SetString(holder["balance"])
		sum.Add(sum, amount)
	}
	requireFields(t, findRow(t, n.readRows("supply", asset), "held_by", "total"), reportRow{"asset": asset, "amount": sum.FloatString(7)})
	contract := findRow(t, n.readRows("holders", asset), "account", "C")
	requireFields(t, findRow(t, n.readRows("balances", contract["account"]), "source", "state"), reportRow{"account": contract["account"]})
	closing := findRow(t, n.readRows("statement", contract["account"], "--asset", asset), "type", "closing_balance")
	requireFields(t, closing, reportRow{"account": contract["account"], "balance": contract["balance"]})

	arguments := []string{"balances", "--tokens"}
	for _, holder := range holders {
		if strings.HasPrefix(holder["account"], "G") {
			arguments = append(arguments, holder["account"])
		}
	}
	token := findRow(t, n.readRows(arguments...), "source", "events")
	requireFields(t, findRow(t, n.readRows("holders", " "+token["asset"]+" "), "account", token["account"]), token)
	n.start("statement", token["account"], "--asset", token["asset"]).
		requireExit(t, exitSuccess, ",closing_balance,"+token["asset"]+",,"+token["balance"]+",", "sum of its transfer")
	n.start("statement", token["account"]).requireExit(t, exitSuccess, "The token "+token["asset"]+" moved too")
}
