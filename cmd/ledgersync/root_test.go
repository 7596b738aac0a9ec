package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestZeroPaddedIntegerFlagsAreDecimal(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if name := flag.Value.Type(); !strings.Contains(name, "int") || strings.HasSuffix(name, "Slice") {
				return
			}
			for text, expected := range map[string]string{"0250": "250", "0089": "89", "0_100": "100", "000": "0", "0": "0", "100": "100", "1_000": "1000", "0x10": "16"} {
				if err := flag.Value.Set(text); err != nil || flag.Value.String() != expected {
					t.Errorf("%s --%s %s: expected %s, actual %s, error %v", commands[0].CommandPath(), flag.Name, text, expected, flag.Value, err)
				}
			}
		})
	}
}
