package config

import (
	"strings"
	"testing"
)

func TestStoreWithoutANameTakesOnlyAnUnambiguousOne(t *testing.T) {
	for names, expected := range map[string]string{
		"store-0": "store-0", "a host": "host", "host:1 host:7702": "host:7702", "": "host:7702", "store-0 store-1": "",
	} {
		if actual, err := SelectStoreName(strings.Fields(names), "host", "7702"); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("store_names %q: expected %q, actual %q, error %v", names, expected, actual, err)
		}
	}
}
