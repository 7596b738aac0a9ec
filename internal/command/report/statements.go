package report

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"sync"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// maxConcurrentStatements is the number of accounts that are read at once. Each holds at most two pages until its turn.
const maxConcurrentStatements = 8

// AccountStatement is the outcome of one account of WriteStatements.
type AccountStatement struct {
	StatementSummary
	Account string
	// IsAbsent is true for an account that has never existed up to the watermark, and so has no rows.
	IsAbsent bool
}

// pendingStatement is a statement that is being read. Its other fields are set once pages is closed.
type pendingStatement struct {
	AccountStatement
	pages chan []byte
	err   error
}

// WriteStatements writes the statements of accounts, in their order and below one header. All end at the same ledger.
// parameters are those of the HTTP request. It calls visit after the rows of each account.
func WriteStatements(ctx context.Context, client *nodeclient.Client, accounts []string, parameters url.Values, output io.Writer,
	visit func(*AccountStatement)) error {
	parameters, err := setLastLedger(ctx, client, parameters)
	if err != nil {
		return err
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []*pendingStatement
	for header := statement.AppendCSVHeader(nil); len(accounts)+len(queue) > 0; queue = queue[1:] {
		for ; len(accounts) > 0 && len(queue) < maxConcurrentStatements; accounts = accounts[1:] {
			pending := &pendingStatement{AccountStatement: AccountStatement{Account: accounts[0]}, pages: make(chan []byte, 1)}
			readers.Go(func() { pending.readPages(ctx, client, parameters) })
			queue = append(queue, pending)
		}
		for page := range queue[0].pages {
			if _, err := output.Write(append(header, page...)); err != nil {
				return err
			}
			header = nil
		}
		if queue[0].err != nil {
			return fmt.Errorf("statement of %s: %w", queue[0].Account, queue[0].err)
		}
		visit(&queue[0].AccountStatement)
	}
	return nil
}

// setLastLedger returns parameters with the present watermark as their end, unless they have an end.
func setLastLedger(ctx context.Context, client *nodeclient.Client, parameters url.Values) (url.Values, error) {
	if parameters.Get("to") != "" || parameters.Get("to_time") != "" {
		return parameters, nil
	}
	var watermark struct {
		Ledger chain.Sequence `json:"ledger"`
	}
	if err := client.GetJSON(ctx, "/v1/watermark?"+url.Values{"min_ledger": parameters["min_ledger"]}.Encode(), &watermark); err != nil {
		return nil, err
	}
	if watermark.Ledger == 0 {
		return nil, errors.New("no ledger is synced yet")
	}
	fixed := url.Values{}
	maps.Copy(fixed, parameters)
	fixed.Set("to", fmt.Sprint(watermark.Ledger))
	return fixed, nil
}

// readPages sends at least one page, which may be empty, unless it fails.
func (p *pendingStatement) readPages(ctx context.Context, client *nodeclient.Client, parameters url.Values) {
	defer close(p.pages)
	sendPage := func(text []byte) error {
		select {
		case p.pages <- bytes.Clone(text):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	p.StatementSummary, p.err = readStatement(ctx, client, p.Account, parameters, sendPage)
	if IsNotFound(p.err) { // The error may be about any parameter, so only a request without those shows that the account is absent.
		p.IsAbsent = IsNotFound(client.GetJSON(ctx, fmt.Sprintf("/v1/accounts/%s/statement?to=1", p.Account), new(struct{})))
	}
	if p.IsAbsent {
		p.err = sendPage(nil)
	}
}
