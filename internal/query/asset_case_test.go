package query_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestAssetInAnotherCaseIsNamed(t *testing.T) {
	runOnPublicNodes(t, func(t *testing.T, node *testNode) {
		var holder, asset string
		for _, account := range listAccountsByActivity() {
			for held := range publicChain.changes[account] {
				if strings.Contains(held, ":") && held > asset {
					holder, asset = account, held
				}
			}
		}
		code, issuer, _ := strings.Cut(asset, ":")
		for _, path := range []string{
			"/v1/assets/%s/holders", "/v1/accounts/" + holder + "/statement?asset=%s", "/v1/accounts/" + holder + "/statement?format=csv&memo=1&asset=%s",
			"/v1/accounts/" + issuer + "/statement?asset=%s",
		} {
			for _, mistyped := range []string{strings.ToLower(code), strings.ToLower(code[:2]) + code[2:]} {
				node.requireError(fmt.Sprintf(path, mistyped+":"+issuer), http.StatusNotFound, asset+" differs only in case")
			}
			for _, valid := range []string{asset, "NoSuchAssetX:" + issuer} {
				if response := node.sendRequest(http.MethodGet, fmt.Sprintf(path, valid), ""); response.statusCode != http.StatusOK {
					t.Errorf("%s with %s: expected status 200, actual %d: %s", path, valid, response.statusCode, response.body)
				}
			}
		}
	})
}

func TestImpossibleAssetCodeIsRefused(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	root := node.getRootAddress()
	for _, code := range []string{"%20USD", "USD%20", "USD%C2%A0", "%E2%80%8BUSD", "USD:", "USD%00", "%22USD"} {
		node.requireError("/v1/assets/"+code+":"+root+"/holders", http.StatusBadRequest, "letters and digits")
		node.requireError("/v1/accounts/"+root+"/statement?asset="+code+":"+root, http.StatusBadRequest, "letters and digits")
	}
}
