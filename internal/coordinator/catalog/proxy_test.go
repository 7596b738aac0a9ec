package catalog

import (
	"net/url"
	"testing"

	"golang.org/x/net/http/httpproxy"
)

// httpproxy is the implementation of http.ProxyFromEnvironment, without its cache.
func TestOnlyPeersAreExemptFromTheProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.example:3128")
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "local.example")
	if err := ExemptPeersFromProxy([]Peer{{Address: "a.example:7701"}, {Address: "192.0.2.1:7701"}, {Address: "[2001:db8::1]:7701"}}); err != nil {
		t.Fatal(err)
	}
	for host, expected := range map[string]bool{
		"a.example:7701": false, "192.0.2.1:7701": false, "[2001:db8::1]:7701": false, "local.example": false, "a.example": true, "mirror.example": true,
	} {
		proxy, err := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: host})
		if actual := proxy != nil; err != nil || actual != expected {
			t.Errorf("%s uses the proxy: expected %t, actual %t, %v", host, expected, actual, err)
		}
	}
}
