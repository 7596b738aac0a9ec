package query_test

import (
	"context"
	"fmt"
	"math/big"
	"net/url"
	"sync/atomic"
	"testing"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/store/reader"
)

type excerptCounter struct {
	query.Backend
	count atomic.Int64
}

func (c *excerptCounter) ReadExcerpt(ctx context.Context, sequence chain.Sequence, selection ledgerview.Selection) (
	*reader.Excerpt, error,
) {
	c.count.Add(1)
	return c.Backend.ReadExcerpt(ctx, sequence, selection)
}

func TestTokenSumsAreCachedWithoutThoseOfCursors(t *testing.T) {
	t.Parallel()
	counter := new(excerptCounter)
	node := startContractNode(t, nodeOptions{wrapBackend: func(backend query.Backend) query.Backend {
		counter.Backend = backend
		return counter
	}})
	token := findHolding(t, node.testChain, "tokens")
	path := fmt.Sprintf("/v1/accounts/%s/tokens?token=%s&limit=2", token.holder, token.asset)
	getBalance := func(parameters string) (balance *big.Int, readCount int64) {
		counter.count.Store(0)
		tokens, _ := node.readList(path+parameters, "tokens")
		return parseUnits(t, tokens[0]["balance"].(string)), counter.count.Load()
	}
	cursor := query.AppendCursorChecksum(fmt.Sprintf("%d-0-1_%s1000", contractWatermark, token.asset), token.asset+"/"+token.holder)
	var page struct{ Tokens []struct{ Balance string } }
	node.getJSON(path+"&cursor="+url.QueryEscape(cursor), &page)
	requireEqual(t, new(big.Int).Add(token.units, big.NewInt(1000)).String(), page.Tokens[0].Balance)
	uncachedCount := counter.count.Load()
	if balance, readCount := getBalance(""); balance.Cmp(token.units) != 0 || readCount > uncachedCount/2 {
		t.Errorf("expected the balance %d from at most half of %d ledgers, actual %d from %d", token.units, uncachedCount, balance, readCount)
	}
	// The rows of a whole statement do not come from the cache.
	rows := node.readStatementCSV(token.holder, "asset="+token.asset)
	for index, row := range rows[1 : len(rows)-1] {
		if next := rows[index+2]; next["ledger"] == row["ledger"] {
			continue
		}
		balance, _ := getBalance("&ledger=" + row["ledger"])
		requireEqual(t, row["balance"], balance.String())
		closing := node.readStatementCSV(token.holder, fmt.Sprintf("asset=%s&from=%s&to=%[2]s", token.asset, row["ledger"]))
		requireEqual(t, row["balance"], closing[len(closing)-1]["balance"])
	}
}
