package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
)

func TestParseAccounts(t *testing.T) {
	first, second := keypair.Root("first"), keypair.Root("second")
	fill := strings.NewReplacer("$1", first.Address(), "$2", second.Address(), "$secret", first.Seed()).Replace
	for _, content := range []string{
		"$1\n$2", "\ufeff$1\r\n\r\n $2 \r\n", "$1\r$2\r", "account;name\n\"$1\";A\n$2;B\n;\n", "# comment\n$1\tA\n$2,B\n",
		"sep=;\naccount;name\n$1;A\n$2;B", "name;account\nDoe, J.;$1\n;$2", "\"a;b\",account\nA, \"$1\"\nB,$2", "name\taccount\n\t$1\nB\t$2",
		"$1,\"referred by\n$2\"\n$2,B", "$1,$2\n$2,$1", " # comment\n$1\n$2",
	} {
		if actual, err := ParseAccounts([]byte(fill(content))); err != nil || !slices.Equal(actual, []string{first.Address(), second.Address()}) {
			t.Errorf("%q: actual %q, error %v", content, actual, err)
		}
	}
	for content, expected := range map[string]string{
		"": "no account", "$1X\n$2": "line 1", "$1\nname": "line 2", "\xff\xfeG\x00": "UTF-16", "$secret": "secret key",
		first.Address()[:20] + "\n$2": "line 1", "$1X,$2": "line 1", "A,$1,$2\nB,$2,$1": "line 1", "$1,A\n,$2": "line 2",
		"title\naccount\n$1": "header row", "$1,\"A\n$2,B": "line 1", "A,$secret": "secret key",
	} {
		if _, err := ParseAccounts([]byte(fill(content))); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), first.Seed()) {
			t.Errorf("%q: expected an error with %q, actual %v", content, expected, err)
		}
	}
}
