package transport

import (
	"net/http"
	"testing"
)

// HTTPS_PROXY is meant for the mirrors. The standard library reads it once and exempts loopback addresses, so no request can test this.
func TestMembersAreExemptFromTheProxy(t *testing.T) {
	credentials, err := DeriveCredentials(GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	for name, client := range map[string]*http.Client{"calls": NewCallClient(credentials), "bulk": NewBulkClient(credentials)} {
		if client.Transport.(*http.Transport).Proxy != nil {
			t.Errorf("client of %s: expected no proxy function", name)
		}
	}
}
