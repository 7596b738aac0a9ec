package report

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// Coverage says where a node's history ends. It is empty for a node at the network's tip.
type Coverage struct {
	// Warning is set if the node is behind or halted.
	Warning string
	Notes   []string
}

// DescribeCoverage asks the node for its watermark. An answer that is requested afterwards covers at least that history.
// Of parameters it uses min_ledger.
func DescribeCoverage(ctx context.Context, client *nodeclient.Client, parameters url.Values) (Coverage, error) {
	var watermark struct {
		Ledger    chain.Sequence `json:"ledger"`
		ClosedAt  string         `json:"closed_at"`
		Following bool           `json:"following"`
		Warning   string         `json:"warning"`
	}
	err := client.GetJSON(ctx, "/v1/watermark?"+url.Values{"min_ledger": parameters["min_ledger"]}.Encode(), &watermark)
	if failure, isReply := errors.AsType[*nodeclient.StatusError](err); isReply && failure.StatusCode == http.StatusNotFound {
		return Coverage{Warning: "The node does not say where its history ends, so the answer may be out of date."}, nil
	}
	if err != nil {
		return Coverage{}, err
	}
	end := fmt.Sprintf("Its history ends at ledger %d", watermark.Ledger)
	if watermark.ClosedAt != "" {
		end += ", closed at " + watermark.ClosedAt
	}
	switch {
	case watermark.Warning != "":
		return Coverage{Warning: fmt.Sprintf("%s %s, so this answer may be out of date.", watermark.Warning, end)}, nil
	case !watermark.Following:
		return Coverage{Notes: []string{"The node does not follow a network. " + end + "."}}, nil
	}
	return Coverage{}, nil
}
