package config

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"ledgersync/internal/source/objectstore"
)

// protectionFlags protect the query endpoint. Ignoring one would leave the endpoint open.
var protectionFlags = []string{"token-file", "tls-certificate", "tls-key", "access-log"}

// CheckLocalPath returns an error that names subject if path is a URL.
func CheckLocalPath(subject, path string) error {
	if scheme := objectstore.GetScheme(path); scheme != "" {
		return fmt.Errorf("%s has the URL scheme %s, which it does not support; give a local path", subject, scheme)
	}
	return nil
}

// CheckFlags refuses a URL in each flag whose usage names its value `file`,
// `directory` or `path`, and an empty value that would turn a protection off.
func CheckFlags(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if valueName, _ := pflag.UnquoteUsage(flag); !slices.Contains([]string{"file", "directory", "path"}, valueName) {
			return
		}
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			err = cmp.Or(err, CheckLocalPath("--"+flag.Name, value))
			if flag.Changed && strings.TrimSpace(value) == "" && slices.Contains(protectionFlags, flag.Name) {
				err = cmp.Or(err, fmt.Errorf("--%s is empty; give a file, or leave the setting out", flag.Name))
			}
		}
	})
	return err
}

// RefuseRepetition makes a second value of flag an error. By default it would replace the first.
func RefuseRepetition(flag *pflag.Flag) { flag.Value = &singleValue{Value: flag.Value} }

type singleValue struct {
	pflag.Value
	isSet bool
}

func (v *singleValue) Set(text string) error {
	if v.isSet && text != v.String() {
		return fmt.Errorf("it is already set to %q and takes one value", v.String())
	}
	v.isSet = true
	return v.Value.Set(text)
}

// zeroPaddedPattern matches an integer with leading zeros, and captures its sign and its other digits.
var zeroPaddedPattern = regexp.MustCompile(`^([+-]?)0[0_]*([0-9][0-9_]*)$`)

// UseDecimalIntegers makes each integer flag ignore leading zeros. By default they select base 8.
func UseDecimalIntegers(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if name := strings.TrimRight(flag.Value.Type(), "0123456789"); name == "int" || name == "uint" {
			flag.Value = decimalValue{flag.Value}
		}
	})
}

type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(zeroPaddedPattern.ReplaceAllString(text, "$1$2"))
}
