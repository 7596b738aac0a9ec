package cloneserver

import "testing"

func TestAStoreNamesNoLoopbackQueryAddress(t *testing.T) {
	for internalAddress, expected := range map[string]string{
		"store.example:7702": "store.example:8000", "127.0.0.1:7702": "", "localhost:7702": "", "[::1]:7702": "",
	} {
		if actual := getQueryAddress(internalAddress, 8000); actual != expected {
			t.Errorf("%s: expected %q, actual %q", internalAddress, expected, actual)
		}
	}
	if actual := getQueryAddress("store.example:7702", 0); actual != "" {
		t.Errorf("expected no address of a query port on loopback, actual %q", actual)
	}
}
