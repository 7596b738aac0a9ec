package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
)

var (
	firstKey, secondKey = keypair.Root("first"), keypair.Root("second")
	fillTemplate        = strings.NewReplacer("$1", firstKey.Address(), "$2", secondKey.Address(), "$3", keypair.Root("third").Address(), "$secret", firstKey.Seed()).Replace
)

func TestParseAccountsReadsEveryAccount(t *testing.T) {
	for column, contents := range map[string][]string{
		"": {
			"$1\n$2", "\ufeff$1\r\n\r\n $2 \r\n", "$1\r$2\r", "account;name\n\"$1\";A\n$2;B\n;\n", "# comment\n$1\tA\n$2,B\n",
			"sep=;\naccount;name\n$1;A\n$2;B", "name;account\nDoe, J.;$1\n;$2", "\"a;b\",account\nA, \"$1\"\nB,$2", "name\taccount\n\t$1\nB\t$2",
			" # comment\n$1\n# a 5\" disk\n$2", "#1001,$1\n#1002,$2", "id,account\n1001,$1\n#1002,$2", "Customers, 2024;\n\nname;account\nA;$1\nB;$2",
			"# TODO\n$1\n#\n# done!\n$2", "#account,name\n$1,A\n$2,B", "Customers,\nAccount ID,name\n$1,A\n$2,B", "name,account\n# active, by name\nA,$1\nB,$2", "#name,account\nA,$1\nB,$2",
			"name,account\na\tb,$1\n&lt;,$2", "account,asset\n$1,USDC:$3\n$2,XLM", "account,hash\n$1," + strings.Repeat("ab", 32) + "\n$2,",
		},
		"Account": {"issuer,account\n$3,$1\n$3,$2", "Title\nissuer;ACCOUNT\n$3;$1\n$3;$2", "#,account,issuer\n#1,$1,$3\n#2,$2,$3"},
		"1":       {"$1,\"referred by\n$2\"\n$2,B", "$1,$2\n$2,$1"},
		"2":       {"issuer,account\n$3,$1\n$3,$2"},
	} {
		for _, content := range contents {
			if actual, err := ParseAccounts([]byte(fillTemplate(content)), column, func(string) {}); err != nil || !slices.Equal(actual, []string{firstKey.Address(), secondKey.Address()}) {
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
			"$1X,$2": "line 1", "$1,A\n,$2": "line 2", "title\naccount\n$1": "header row", "$1,\"A\n$2,B": "line 1", "A,$secret": "secret key",
			"$1,$2,$3": "--column", "issuer,account\n$3,$1\n$3,$2": `"issuer") and column 2 ("account") have accounts; select one with --column`,
			"A,$1,$2\nB,$2,$1": "--column", "$1,\n$2,$3": "--column", "$1 $2": "2 accounts", "$1;A\n$2,$3;B": "2 accounts", "$1\n# $2": "line 2, column 1: a comment",
			"account,name\n$1,A\n#N/A,B": "line 3", "$1\n#REF!\n$2": "line 2", "#N/A,A\n$1,B": "line 1", "#NAME?\n$1": "line 1", "account;name\n#NV;A\n$1;B": "line 2",
			"$1\n#Error": "line 2", "$1\n########": "line 2", "$1\n#N/A N/A": "line 2", "#YOK\n$1": "line 1", "#Error,A\n$1,B": "line 1", "account\n#Error\n$1": "line 2",
			"account,\npending,B\n$1,A": "line 2", "Konto\npending,B\n$1,A": "line 2", "#N/A,\naccount,name\n$1,A": "line 1",
			"name,account\nA,\nB,$1": "line 2", "name,account\nA\nB,$1": "line 2", "A,\nB,$1": "line 1", "#1001,$1\n#1002,": "line 2", "id,account\n#1001,\n#1002,$1": "line 2",
		},
		"account": {"$1\n$2": "no header", "id,address\n1,$1": `["id" "address"]`, "account,Account\n$1,$2": "several columns"},
		"3":       {"A,$1": "only 2 columns"},
		"0":       {"account\n$1": "a number from 1"},
	} {
		for content, expected := range expectedErrors {
			if _, err := ParseAccounts([]byte(fillTemplate(content)), column, func(string) {}); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), firstKey.Seed()) {
				t.Errorf("%q, column %q: expected an error with %q, actual %v", content, column, expected, err)
			}
		}
	}
}

func TestParseAccountsReportsAnUnknownHeader(t *testing.T) {
	for content, expected := range map[string]string{"pending,B\n$1,A": `line 1 is skipped as a header, with the title "pending"`, "public_key,name\n$1,A": "", "$1": ""} {
		var actual string
		if _, err := ParseAccounts([]byte(fillTemplate(content)), "", func(message string) { actual = message }); err != nil || actual != expected {
			t.Errorf("%q: expected the warning %q, actual %q and error %v", content, expected, actual, err)
		}
	}
}

func TestParseAccountsKeepsTheQuotesOfALineThatStartsWithANumberSign(t *testing.T) {
	for _, content := range []string{
		"#,\"Name (last, first)\",Deposit,Payout\n1,\"Doe, J.\",$1,$3\n2,B,$2,$3",
		"# of shares;\"Name; city\";Deposit;Payout\n1;A;$1;$3\n2;B;$2;$3",
		"Deposit,Note\n$1,\"first\n# second\"\n# a 5\" disk\n$2,\"first\n#2\"",
		"#,Size 5\",Deposit\n1,A,$1\n# see,\"below\n2,B,$2\n# and above\"",
		"#\"Name, city\",Size 5\",\"a \"\"b, c\"\"\" ,Deposit\nA,1,x,$1\nB,2,y,$2",
		"#\t\t\"a\tb\"\tDeposit\n1\t\tA\t$1\n2\t\tB\t$2",
		"#,\"Name\n(last, first)\",Deposit\n1,A,$1\n2,B,$2",
		"No;Name;Deposit\n#1;\"a \"\"b\"\"\n# c\";$1\n#2;\"a\nb\";$2",
		"#\"id\",\"Deposit\"\n1,$1\n# a \"quoted\" word\n2,$2",
	} {
		if actual, err := ParseAccounts([]byte(fillTemplate(content)), "Deposit", func(string) {}); err != nil || !slices.Equal(actual, []string{firstKey.Address(), secondKey.Address()}) {
			t.Errorf("%q: actual %q, error %v", content, actual, err)
		}
	}
}

func TestParseAccountsRefusesAmbiguousExtraFields(t *testing.T) {
	for _, content := range []string{
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3,$2",
		"Name,Deposit,Payout\nDoe, J.,$3,$1\nRoe, R.,$3,$2",
		"Name,Deposit,Payout,\nDoe, J.,$3,$1,",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3,",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,,$2",
		"Name,Deposit,Payout,Note\nA,$3,$1,\nAcme, Inc.,$3,$2,",
		"Name,Deposit,Payout,Note\nA,$3,$1,,\nAcme, Inc.,$3,$2,,",
		"#,Deposit,Payout\n1,$3,$1\n1,000,$3,$2,# note",
		"# of orders,Deposit,Payout\n1,$3,$1\n1,000,$3,$2",
		"# of orders,Deposit,Payout\n1,000,$3,$2",
		"Name,Deposit,Payout\nA,$3,$1\nAcme, Inc.,$3,# no payout account",
	} {
		for _, column := range []string{"Payout", "3"} {
			if actual, err := ParseAccounts([]byte(fillTemplate(content)), column, func(string) {}); err == nil || !strings.Contains(err.Error(), "fields, but the header has") {
				t.Errorf("%q, column %q: expected an error with the field counts, actual %q, error %v", content, column, actual, err)
			}
		}
	}
}

func TestParseAccountsAcceptsUnambiguousExtraFields(t *testing.T) {
	for _, content := range []string{
		"No,Name,Deposit,Payout\n1,A,$1,$3,\n2,B,$2,$3,,",
		"No,Name,Deposit,Payout\n1,A,$1,$3,# new, unpaid\n2,B,$2,$3, # was $1",
		"No,Name,Deposit,Payout,Note\n1,A,$1,$3,paid\n2,B,$2,$3,late, unpaid",
		"No,Name,Deposit\n1,A,$1,paid\n2,B,$2,late,unpaid",
		"Name,Payout,Deposit\nA,$3,$1\nB,,$2,",
		"Name,Payout,Deposit\nA,$3,$1,\nB,none,$2,",
		"Name,Payout,Deposit\nA,$3,$1\nB,$3,$2,unpaid",
		"# number, name, accounts\n1,A,$1\n2,B,$2,paid",
		"# exported on May 1, 2024\n1,A,$1,$3\n2,B,$2,$3",
		"Name,# of orders,Deposit,Payout\nA,3,$1,$3,\nB,5,$2,$3,# new",
		"No,Name,Deposit,Payout,# of orders\n1,A,$1,$3,3,\n2,B,$2,$3,5,",
		"Customers\n1,A,$1,$3\n2,B,$2,$3",
		"1,A,$1,$3\n2,B,$2,$3,unpaid",
	} {
		if actual, err := ParseAccounts([]byte(fillTemplate(content)), "3", func(string) {}); err != nil || !slices.Equal(actual, []string{firstKey.Address(), secondKey.Address()}) {
			t.Errorf("%q: actual %q, error %v", content, actual, err)
		}
	}
}

func TestParseAccountsRefusesRowNamesWithoutATitle(t *testing.T) {
	for _, content := range []string{
		"\"Deposit\",\"Payout\"\n\"1\",\"$3\",\"$1\"\n# comment\n\"2\",\"$3\",\"$2\"",
		"Deposit,Payout,Note\n1,$3,$1,\n2,$3,$2,paid",
		"Payout,Note\n$3,$1,paid\n$3,$2,paid",
	} {
		if actual, err := ParseAccounts([]byte(fillTemplate(content)), "Payout", func(string) {}); err == nil || !strings.Contains(err.Error(), "row names") {
			t.Errorf("%q: expected an error that mentions row names, actual %q, error %v", content, actual, err)
		}
	}
}

func TestParseAccountsAcceptsExtraFieldsAfterTheFirstTwoColumns(t *testing.T) {
	for column, contents := range map[string][]string{
		"Payout": {
			"Deposit,Payout\n$3,$1\nnone,$2,", "Name,Payout,Deposit,Note\nA,$1,,paid\nB,$2,$3,late, unpaid",
			"Payout,Deposit\n$1,$3,\n$2,$3,# new", "Name,Payout\nA,$1,paid\nB,$2,late",
		},
		"1": {"Customers\n$1,$3\n$2,$3", "# exported on May 1, 2024\n$1,$3,A\n$2,$3,B"},
		"2": {"Deposit,Payout\n1,$1,$3\n2,$2,$3"},
	} {
		for _, content := range contents {
			if actual, err := ParseAccounts([]byte(fillTemplate(content)), column, func(string) {}); err != nil || !slices.Equal(actual, []string{firstKey.Address(), secondKey.Address()}) {
				t.Errorf("%q, column %q: actual %q, error %v", content, column, actual, err)
			}
		}
	}
}
