package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

// listHorizonRecords returns the given fields of every record of a collection, as testutil.QueryDuckDB formats rows.
func listHorizonRecords(t *testing.T, node, collection string, fieldNames ...string) string {
	var rows []string
	for path := node + "/horizon/" + collection + "limit=200"; ; {
		var page struct {
			Links    struct{ Next struct{ Href string } }           `json:"_links"`
			Embedded struct{ Records []map[string]json.RawMessage } `json:"_embedded"`
		}
		require.NoError(t, json.Unmarshal(downloadBody(t, path, http.StatusOK), &page))
		if len(page.Embedded.Records) == 0 {
			return strings.Join(rows, "\n")
		}
		for _, record := range page.Embedded.Records {
			var values []string
			for _, name := range fieldNames {
				values = append(values, strings.Trim(string(record[name]), `"`))
			}
			rows = append(rows, strings.Join(values, "|"))
		}
		path = page.Links.Next.Href
	}
}

// killExport kills an export to directory that has finished its first two partitions, and waits for the meta of the third.
func killExport(t *testing.T, node, directory string) {
	target, err := url.Parse(node)
	require.NoError(t, err)
	forwarder, blocked := httputil.NewSingleHostReverseProxy(target), make(chan struct{}, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if first, _ := strconv.Atoi(request.FormValue("from")); first < 256 {
			forwarder.ServeHTTP(writer, request)
			return
		}
		blocked <- struct{}{}
		<-request.Context().Done()
	}))
	defer proxy.Close()
	process := startCommand(t, "export", "--node", proxy.URL, "--format", "parquet", "--output", directory,
		"--ledgers-per-file", "128", "--concurrency", "1")
	select {
	case <-blocked:
	case <-process.exited:
		t.Fatalf("the export ended before ledger 256: %s", process.output.String())
	}
	require.NoError(t, process.Process.Kill())
	process.waitForExit()
}

// requireEveryBalance compares the sums of the movements in directory with the node's balances of accounts and contracts.
func requireEveryBalance(t *testing.T, node, directory string) {
	t.Helper()
	const sums = `CREATE VIEW sums AS SELECT account, asset, sum(amount) AS total FROM (
		SELECT recipient AS account, asset, amount FROM 'movements/*.parquet' WHERE credits_recipient UNION ALL
		SELECT sender, asset, -amount FROM 'movements/*.parquet' WHERE debits_sender) WHERE account[1] IN ('G', 'C') GROUP BY ALL; `
	accounts := writeTestFile(t, "accounts.txt", testutil.QueryDuckDB(t, directory, sums+"SELECT DISTINCT account FROM sums"))
	startCommand(t, "balances", "--node", node, "--accounts", accounts, "--output", filepath.Join(directory, "balances.csv")).
		requireExit(t, exitSuccess)
	require.Empty(t, testutil.QueryDuckDB(t, directory, sums+`SELECT account, asset, balance, total
		FROM sums FULL JOIN read_csv('balances.csv', all_varchar = true) USING (account, asset)
		WHERE asset NOT SIMILAR TO 'C[A-Z2-7]{55}' AND coalesce(balance::DECIMAL(38, 7), 0) != coalesce(total, 0)`))
}

func TestParquetExportGivesTheBalancesAfterTheBugsOfEarlyProtocols(t *testing.T) {
	t.Parallel()
	testutil.FindTool(t, "duckdb")
	source, directory := testutil.ListCoreChains(t)[0], t.TempDir()
	node := startSyncFromMirror(t, source.ArchiveDirectory, "--trusted-hash", source.TrustedHash).waitForOutput(t, endpointMarker)
	startCommand(t, "status", "--wait", "--node", node).requireExit(t, exitSuccess)
	startCommand(t, "export", "--node", node, "--format", "parquet", "--output", directory).requireExit(t, exitSuccess)
	requireEveryBalance(t, node, directory)
	require.Equal(t, "true|0|true", testutil.QueryDuckDB(t, directory, `SELECT count(*) FILTER (type = 'adjustment') > 0,
		count(*) - count(DISTINCT id), list(transaction_id ORDER BY filename, file_row_number) = list_sort(list(transaction_id))
		FROM read_parquet('movements/*.parquet', filename = true, file_row_number = true)`))
}

func TestParquetExportResumesAndEqualsHorizonAndTheBalances(t *testing.T) {
	t.Parallel()
	testutil.FindTool(t, "duckdb")
	source, directory := generatortest.GenerateFrom(t, generatortest.NewContractParameters(703, 10)), t.TempDir()
	node := startSync(t, t.TempDir(), source, "--meta-source", source.LakeDirectory).waitForEndpoint(t, 703)
	requireRows := func(expected, statements string) {
		t.Helper()
		if actual := testutil.QueryDuckDB(t, directory, statements); actual != expected {
			t.Errorf("%s: expected %d bytes %.300q, actual %d bytes %.300q", statements, len(expected), expected, len(actual), actual)
		}
	}
	export := func(arguments ...string) *commandProcess {
		return startCommand(t, append([]string{"export", "--node", node, "--format", "parquet", "--output", directory}, arguments...)...)
	}
	killExport(t, node, directory)
	requireRows("1|255|255", "SELECT min(sequence), max(sequence), count(*) FROM 'ledgers/*.parquet'")
	export("--to", "704").requireExit(t, exitFailure, "ledger 704 is not synced")
	export("--from", "300", "--to", "310").requireExit(t, exitSuccess, "ledgers 300..310", "5 files written")
	requireRows("300|310", "SELECT min(ledger), max(ledger) FROM 'movements/*.parquet' WHERE ledger > 255")
	export().requireExit(t, exitSuccess, "ledgers 1..703", "20 files written", "10 kept")
	if temporary, _ := filepath.Glob(filepath.Join(directory, "*", "*.parquet.*")); len(temporary) > 0 {
		t.Errorf("expected no temporary file, actual %v", temporary)
	}

	const shared = "hash, prev_hash, operation_count, tx_set_operation_count, failed_transaction_count, " +
		"total_coins, fee_pool, protocol_version"
	requireRows(listHorizonRecords(t, node, "ledgers?", strings.Split("paging_token, closed_at, "+shared, ", ")...),
		"SELECT id, strftime(make_timestamp_ms(epoch_ms(closed_at)), '%Y-%m-%dT%H:%M:%SZ'), "+shared+
			" FROM 'ledgers/*.parquet' WHERE sequence > 1 ORDER BY id")
	const columns = "hash, ledger, successful, source_account, source_account_sequence, fee_account, max_fee, operation_count, memo_type"
	requireRows(listHorizonRecords(t, node, "transactions?include_failed=true&", strings.Split("paging_token, "+columns, ", ")...),
		"SELECT id, "+columns+" FROM 'transactions/*.parquet' ORDER BY id")
	requireRows(listHorizonRecords(t, node, "operations?include_failed=true&", "id", "transaction_hash", "type", "source_account", "to"),
		`SELECT o.id, hash, type, o.source_account, coalesce(details->>'to', '')
		FROM 'operations/*.parquet' o JOIN 'transactions/*.parquet' t ON t.id = transaction_id ORDER BY o.id`)
	requireRows("0|true", `SELECT count(*) - count(DISTINCT id), count(*) FILTER (type = 'contract_transfer') > 0 FROM 'movements/*.parquet'`)

	requireEveryBalance(t, node, directory)
	token := testutil.QueryDuckDB(t, directory, "SELECT min(token) FROM 'token_movements/*.parquet'")
	startCommand(t, "holders", token, "--node", node, "--output", filepath.Join(directory, "holders.csv")).requireExit(t, exitSuccess)
	requireRows("true|0", `WITH moved AS (FROM 'token_movements/*.parquet' WHERE token = '`+token+`'),
		sums AS (SELECT account, sum(amount) AS total FROM (
			SELECT recipient AS account, amount FROM moved UNION ALL SELECT sender, -amount FROM moved) WHERE account NOT NULL GROUP BY ALL)
		SELECT count(*) > 1, count(*) FILTER (total IS DISTINCT FROM balance::HUGEINT)
		FROM sums FULL JOIN read_csv('holders.csv', all_varchar = true) USING (account)`)
}

func TestExportRefusesFlagsOfAnotherFormatAndInvalidRanges(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "tables")
	for arguments, expected := range map[string]string{
		"--from 5":                                    "need --format parquet",
		"--check-files":                               "need --format parquet",
		"--format data-lake --to 5":                   "need --format parquet",
		"--format parquet --ledgers-per-batch 2":      "need --format data-lake",
		"--format parquet --classic-events":           "needs --format data-lake",
		"--format parquet --from 0":                   "--from is 0",
		"--format parquet --from 9 --to 8":            "--to is 8, expected at least --from",
		"--format parquet --to 2024-12-31":            `"2024-12-31" for "--to"`,
		"--format parquet --ledgers-per-file 2000000": "--ledgers-per-file is 2000000",
		"--format csv":                                "expected archive, data-lake or parquet",
	} {
		var stdout, stderr strings.Builder
		code := runCommandLine(t.Context(), strings.Fields(fmt.Sprint("export --output ", directory, " ", arguments)), &stdout, &stderr)
		if code != exitUsage || !strings.Contains(stderr.String(), expected) {
			t.Errorf("%s: expected exit code 2 and %q, actual %d and %q", arguments, expected, code, stderr.String())
		}
	}
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("a refused export created %s", directory)
	}
}
