package query_test

import (
	"bytes"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
)

func TestGapRefusesOnlyTheQueriesThatNeedIt(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	issuer := keypair.Root(c.passphrase)
	asset := txnbuild.CreditAsset{Code: "USD", Issuer: issuer.Address()}
	trustAsset := func() txnbuild.Operation { return &txnbuild.ChangeTrust{Line: asset.MustToChangeTrustAsset()} }
	names := []string{"active", "dormant", "dormant line", "line in the gap", "removed line", "merged"}
	for _, name := range names {
		c.applyOperations(issuer, &txnbuild.CreateAccount{Destination: keypair.Root(name).Address(), Amount: "1000"})
	}
	for _, name := range []string{"active", "dormant line", "removed line"} {
		c.applyOperations(keypair.Root(name), trustAsset())
	}
	c.applyOperations(keypair.Root("removed line"), new(txnbuild.RemoveTrustlineOp(asset.MustToChangeTrustAsset())))
	c.finishSegment()
	c.applyOperations(keypair.Root("line in the gap"), trustAsset())
	c.finishSegment()
	c.applyOperations(issuer, &txnbuild.Payment{Destination: keypair.Root("active").Address(), Asset: asset, Amount: "5"})
	c.applyOperations(keypair.Root("merged"), &txnbuild.AccountMerge{Destination: issuer.Address()})
	for _, name := range []string{"active", "dormant line", "line in the gap", "removed line"} {
		c.applyOperations(keypair.Root(name), &txnbuild.ManageData{Name: "name", Value: []byte("value")},
			&txnbuild.SetOptions{Signer: &txnbuild.Signer{Address: issuer.Address(), Weight: 1}})
	}
	c.applyOperations(keypair.Root("active"),
		&txnbuild.ManageSellOffer{Selling: asset, Buying: txnbuild.NativeAsset{}, Amount: "1", Price: xdr.Price{N: 1, D: 1}})
	c.finishSegment()
	c.applyOperations(issuer, &txnbuild.Payment{Destination: keypair.Root("active").Address(), Asset: asset, Amount: "7"})
	c.finishSegment()
	last := c.GetRange().Last
	whole := startNode(t, nodeOptions{source: &c.testChain, watermark: last})
	// The first queries precede the marks of the segments after the gap.
	damaged := startNode(t, nodeOptions{source: &c.testChain, watermark: last, missingLedger: 64, markDelay: 50 * time.Millisecond})
	getPath := func(name string) string { return "/v1/accounts/" + keypair.Root(name).Address() }
	recentTime := time.Unix(c.getCloseTime(t, 140), 0).UTC().Format(time.RFC3339)
	var requests sync.WaitGroup
	for path, expectedStatus := range map[string]int{
		getPath("active"):                                      http.StatusOK,
		getPath("active") + "?at=" + recentTime:                http.StatusOK,
		getPath("active") + "?ledger=63":                       http.StatusOK,
		getPath("active") + "/statement?from=192":              http.StatusOK,
		getPath("active") + "/statement?to=63":                 http.StatusOK,
		getPath("active") + "/transactions?from=128":           http.StatusOK,
		getPath("active") + "/transactions?order=desc&limit=1": http.StatusOK,
		getPath("removed line"):                                http.StatusOK,
		getPath("merged"):                                      http.StatusNotFound,
		getPath("active") + "?ledger=128":                      http.StatusServiceUnavailable,
		getPath("removed line") + "/statement?limit=1":         http.StatusServiceUnavailable,
		getPath("dormant"):                                     http.StatusServiceUnavailable,
		getPath("dormant line"):                                http.StatusServiceUnavailable,
		getPath("line in the gap"):                             http.StatusServiceUnavailable,
		getPath("absent"):                                      http.StatusServiceUnavailable,
	} {
		requests.Go(func() {
			expected, actual := whole.sendRequest(http.MethodGet, path, ""), damaged.sendRequest(http.MethodGet, path, "")
			isEqual := bytes.Equal(actual.body, expected.body)
			if actual.statusCode != expectedStatus || isEqual == (expectedStatus == http.StatusServiceUnavailable) {
				t.Errorf("%s: expected status %d, actual %d with %s; without the gap %s",
					path, expectedStatus, actual.statusCode, actual.body, expected.body)
			}
		})
	}
	requests.Wait()
}
