package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/stellar/movement"
)

var (
	firstKey, secondKey = keypair.Root("first"), keypair.Root("second")
	fillTemplate        = strings.NewReplacer("$1", firstKey.Address(), "$2", secondKey.Address(), "$3", keypair.Root("third").Address(), "$secret", firstKey.Seed()).Replace
)

func parseTemplate(content, column string) ([]string, error) {
	return ParseAccounts([]byte(fillTemplate(content)), column, func(string) {})
}

func TestParseAccountsReadsEveryAccount(t *testing.T) {
	for column, contents := range map[string][]string{
		"": {
			"$1\n$2", "\ufeff$1\r\n\r\n $2 \r\n", "$1\r$2\r", "account;name\n\"$1\";A\n$2;B\n;\n", "$1\tA\n$2\tB\n", "Konto\n$1\n$2",
			"sep=;\naccount;name\n$1;A\n$2;B", "name;account\nDoe, J.;$1\n;$2", "\"a;b\",account\nA, \"$1\"\nB,$2", "name\taccount\n\t$1\nB\t$2",
			"# exported in May\n$1\n$2", "#1001,$1\n#1002,$2", "id,account\n1001,$1\n#1002,$2", "Customers, 2024;\n\nname;account\nA;$1\nB;$2",
			"#account,name\n$1,A\n$2,B", "Customers,\nAccount ID,name\n$1,A\n$2,B", "#name,account\nA,$1\nB,$2", "Report 2024\n\naccount\n$1\n$2",
			"Customer accounts\naccount\n$1\n$2", "Exported on May 1, 2024\nid,name,account\n1,A,$1\n,,\n2,B,$2", "GBP,account\n1,$1\n2,$2",
			"Report,2024\nname,account\nA,$1\nB,$2", "Exported on,2024-01-01,\nname,account,note\nA,$1,\nB,$2,",
			"Exported on,2024-01-01\naccount,name\n$1,A\n$2,B", "Customers,2024\nname,account\nA,$1\nB,$2", "GBP\naccount\n$1\n$2",
			"name,account\na\tb,$1\n&lt;,$2", "account,asset\n$1,USDC:$3\n$2,XLM", "account,hash\n$1," + strings.Repeat("ab", 32) + "\n$2,",
		},
		"Account": {
			"issuer,account\n$3,$1\n$3,$2", "Title\nissuer;ACCOUNT\n$3;$1\n$3;$2", "#,account,issuer\n#1,$1,$3\n#2,$2,$3",
			"#,\"Name (last, first)\",Account,Payout\n1,\"Doe, J.\",$1,$3\n2,B,$2,$3",
			"# of shares;\"Name; city\";Account;Payout\n1;A;$1;$3\n2;B;$2;$3",
			"#,\"Name\n(last, first)\",Account\n1,A,$1\n2,B,$2", "\"\",Deposit,Account\n1,$3,$1\n2,$3,$2", "Account;Note\n$1;see,$3,$3,$3\n$2;",
			"Name,# of orders,Account,Payout\nJane,3,$1,$3\nBob,5,$2,$3",
		},
		"GAAP": {"GAAP\n$1\n$2"},
		"1":    {"account,note\n$1,\"referred by\n$2\"\n$2,B", "$1,A\n$2,B"},
		"2":    {"issuer,account\n$3,$1\n$3,$2"},
	} {
		for _, content := range contents {
			if actual, err := parseTemplate(
				content,
				column,
			); err != nil ||
				!slices.Equal(actual, []string{firstKey.Address(), secondKey.Address()}) {
				t.Errorf("%q, column %q: actual %q, error %v", content, column, actual, err)
			}
		}
	}
}

func TestParseAccountsRefusesWhatItWouldDrop(t *testing.T) {
	for column, expectedErrors := range map[string]map[string]string{
		"": {
			"": "no account", "$1X\n$2": "line 1", "$1\nname": "line 2", "\xff\xfeG\x00": "UTF-16", "$secret": "secret key", "key $secret": "secret key",
			firstKey.Address()[:20] + "\n$2": "line 1", firstKey.Address()[1:] + "\n$2": "line 1", strings.ToLower(firstKey.Address()) + "\n$2": "line 1",
			"$1X,$2": "line 1", "$1,A\n,$2": "line 1", "title\nKonto\n$1": "line 2", "$1,\"A\n$2,B": "line 1", "A,$secret": "secret key",
			"$1,$2,$3": "--column", "issuer,account\n$3,$1\n$3,$2": `"issuer") and column 2 ("account") have accounts; select one with --column`,
			"A,$1,$2\nB,$2,$1": "--column", "$1,\n$2,$3": "--column", "$1 $2": "line 1",
			"$1;A\n$2,$3;B": "line 2", "$1\n# $2": "line 2", "$1\n# note\n$2": "line 2",
			"account,name\n$1,A\n#N/A,B": "line 3", "$1\n#REF!\n$2": "line 2", "#N/A,A\n$1,B": "line 1", "#NAME?\n$1": "line 1", "account;name\n#NV;A\n$1;B": "line 2",
			"$1\n#Error": "line 2", "$1\n########": "line 2", "#YOK\n$1": "line 1", "#Error,A\n$1,B": "line 1", "account\n#Error\n$1": "line 2",
			"account,\npending,B\n$1,A": "line 2", "Konto\npending,B\n$1,A": "line 2",
			"#N/A,\naccount,name\n$1,A": "line 1", "account\npending\n$1": "line 2",
			"name,account\nA,\nB,$1": "line 2", "name,account\nA\nB,$1": "line 2", "A,\nB,$1": "line 1", "#1001,$1\n#1002,": "line 2",
			"id,account\n#1001,\n#1002,$1": "line 2", "account,name\npending,B\n$1,A": "line 2", "account,name\n$1,A,paid": "line 2",
			"customer,account\r\nB,\r\nC,\r\nA,$1\r\n": "line 2", "account\n$1\n#Error\n": "line 3",
			"Name,# of orders,Account\nA,3,$1,\nB,5,$2,": "line 2",
		},
		"account": {"$1\n$2": "no header", "id,address\n1,$1": `["id" "address"]`, "account,Account\n$1,$2": "several columns"},
		"3":       {"A,$1": "only 2 columns"},
		"0":       {"account\n$1": "a number from 1"},
	} {
		for content, expected := range expectedErrors {
			_, err := parseTemplate(content, column)
			if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), firstKey.Seed()) {
				t.Errorf("%q, column %q: expected an error with %q, actual %v", content, column, expected, err)
			}
		}
	}
}

func TestAbbreviatedAccountIsNeverATitle(t *testing.T) {
	for _, account := range []string{
		"GABC…WXYZ", "GA5Z...KZVN", "GAAZI4TCR3", "GB…XYZ", "G...WXYZ", "gaaz...cwn7", "MA7Q…AJLK", "'GDUK****",
		"gcwqezqawl", "MA7QYN", "CA3D…GAXE",
	} {
		for _, template := range []string{
			"%s\n$1", "%s,A\n$1,B", "A;%s\nB;$1", "%s\naccount\n$1", "%s\naccount,name\n$1,B", "A,%s,x\nname,account\nB,$1",
		} {
			content := strings.Replace(template, "%s", account, 1)
			if actual, err := parseTemplate(content, ""); err == nil || !strings.Contains(err.Error(), "line 1") {
				t.Errorf("%q: expected an error that names line 1, actual %q, error %v", content, actual, err)
			}
		}
	}
}

func TestParseAccountsReportsAnUnknownHeader(t *testing.T) {
	for content, expected := range map[string]string{
		"pending,B\n$1,A": `line 1 is skipped as a header, with the title "pending"`, "public_key,name\n$1,A": "", "$1": "",
	} {
		var actual string
		if _, err := ParseAccounts(
			[]byte(fillTemplate(content)),
			"",
			func(message string) { actual = message },
		); err != nil ||
			actual != expected {
			t.Errorf("%q: expected the warning %q, actual %q and error %v", content, expected, actual, err)
		}
	}
}

// In each file an unquoted comma, or a column without a title, moves the deposit account $3 into the column of the payout account.
func TestParseAccountsRefusesShiftedColumns(t *testing.T) {
	for _, content := range []string{
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3,$2",
		"Name,Deposit,Payout\nDoe, J.,$3,$1\nRoe, R.,$3,$2",
		"Name,Deposit,Payout,\nDoe, J.,$3,$1,",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3,",
		"Name,Deposit,Payout\nAcme, Inc.,$3,",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,,$2",
		"Name,Deposit,Payout,Note\nA,$3,$1,\nAcme, Inc.,$3,$2,",
		"#,Deposit,Payout\n1,$3,$1\n1,000,$3,$2,# note",
		"# of orders,Deposit,Payout\n1,000,$3,$2",
		"Report\n# of orders,Deposit,Payout\n3,$3,$1\n1,000,$3,$2",
		"# of orders,Deposit,Payout\n# EU customers\n3,$3,$1\n1,000,$3,$2",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3,# no payout account",
		"\"Name\",\"Deposit\",\"Payout\"\n\"1\",\"A\",\"$3\",NA\n\"2\",\"B\",\"$3\",NA",
		"\"Name\",\"Deposit\",\"Payout\"\n\"1\",\"A\",\"$3\",\"$1\"\n\"2\",\"B\",\"$3\",\"$2\"",
		"\"Deposit\",\"Payout\"\n\"1\",\"$3\",NA\n\"2\",\"$3\",NA",
		"\"Deposit\",\"Payout\"\n\"1\",\"$3\",\"$1\"\n\"2\",\"$3\",\"$2\"",
		"# of orders,Name,Deposit,Payout\n3,Jane,$3,$1\n5,Acme, Inc.,$3,$2",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3",
		"Name,Deposit,Payout\nAcme, Inc.,$3\nA,$3,$1",
		"Name,Note,Deposit,Payout\nA,,$3,$1\nAcme, Inc.,,$3",
		"Name,City,Payout,Deposit,Note\nA,B,$1,$3,\nA,$2,$3,late, paid",
		"A,$3,$1\nAcme, Inc.,$3,$2",
		"Doe, J.,$3,$1\nRoe, R.,$3,$2",
	} {
		for _, column := range []string{"Payout", "3"} {
			if actual, err := parseTemplate(content, column); err == nil || !strings.HasPrefix(err.Error(), "line ") {
				t.Errorf("%q, column %q: expected an error that names a line, actual %q, error %v", content, column, actual, err)
			}
		}
	}
}

func TestParseAccountsReadsATableOfContracts(t *testing.T) {
	contract := movement.NewContractAddress([32]byte{1}).String()
	for _, delimiter := range delimiters {
		actual, err := parseTemplate(strings.ReplaceAll("name|address\nvault|"+contract, "|", string(delimiter)), "")
		if err != nil || !slices.Equal(actual, []string{contract}) {
			t.Errorf("delimiter %q: expected %s, actual %q and error %v", delimiter, contract, actual, err)
		}
	}
}
