package report

import (
	"errors"
	"fmt"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/platform/textfile"
)

// CheckAccount returns an error unless text is a G... address.
func CheckAccount(text string) error {
	if strkey.IsValidEd25519SecretSeed(text) {
		return errors.New("it is a secret key, expected an account ID that starts with G")
	} else if !strkey.IsValidEd25519PublicKey(text) {
		return fmt.Errorf("%.80q is not an account ID, expected 56 characters that start with G and end with a valid checksum", text)
	}
	return nil
}

// ParseAccounts reads one account from each line, or from the first column of a
// CSV file. It skips empty lines, comments and a header.
func ParseAccounts(content []byte) (accounts []string, err error) {
	if content, err = textfile.Decode(content); err != nil {
		return nil, err
	}
	isFirst := true
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n") {
		line = strings.TrimSpace(line)
		if strings.Trim(line, ",;") == "" || line[0] == '#' {
			continue
		}
		if end := strings.IndexAny(line, ",;\t"); end >= 0 {
			line = line[:end]
		}
		account := strings.TrimSpace(strings.Trim(strings.TrimSpace(line), `"`))
		const maxHeaderLength = 32 // a longer first field is a mistyped account
		if err := CheckAccount(account); err == nil {
			accounts = append(accounts, account)
		} else if !isFirst || len(account) > maxHeaderLength {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		isFirst = false
	}
	if len(accounts) == 0 {
		return nil, errors.New("it lists no account, expected one account ID on each line")
	}
	return accounts, nil
}
