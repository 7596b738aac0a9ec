package configfile

import (
	"reflect"
	"strings"
	"testing"
)

func TestUpgradeChangesOnlyTheKeysOfMembership(t *testing.T) {
	const heading = "# Written by 'ledgersync upgrade'. They must be the same on every machine.\n"
	stored := Identity{NodeID: "node", StoreNames: []string{"a:7702", "b:7702"}}
	for content, expected := range map[string]string{
		"stores = 2 # count\r\n[sync]\nstores = 3\n": heading + stored.Format() + "\n# stores = 2 # count\r\n[sync]\nstores = 3\n",
		"\ufeffstore_names = ['x']\n":                heading + "node_id = \"node\"\n\nstore_names = ['x']\n",
		"[coordinator]\nstore_names = ['x']\n": heading + "node_id = \"node\"\nstore_names = [\"x\"]\n\n" +
			"[coordinator]\nstore_names = ['x']\n",

		"node_id = 'n'\nstore_names = ['x']\n[coordinator]\npeer_addresses = [\n  '[::1]:1', # [a\n]\nindex = 0\n" +
			"[store]\n admission_directory='a'": "" +
			"node_id = 'n'\nstore_names = ['x']\n[coordinator]\n# peer_addresses = [\n#   '[::1]:1', # [a\n# ]\nindex = 0\n" +
			"[store]\n#  admission_directory='a'",
	} {
		actual, identity, err := Upgrade([]byte(content), stored)
		if err != nil || string(actual) != expected {
			t.Errorf("%q: expected %q, actual %q, error %v", content, expected, actual, err)
		}
		repeated, repeatedIdentity, err := Upgrade(actual, Identity{NodeID: "other", StoreNames: []string{"other"}})
		if err != nil || string(repeated) != expected || !reflect.DeepEqual(repeatedIdentity, identity) {
			t.Errorf("%q: expected no second change and %v, actual %q and %v, error %v", content, identity, repeated, repeatedIdentity, err)
		}
	}
	if _, _, err := Upgrade([]byte("store.admission_directory = 'a'"), stored); err == nil || !strings.Contains(err.Error(), "Delete it") {
		t.Errorf("expected a refusal of a removed key that cannot be edited, actual %v", err)
	}
}
