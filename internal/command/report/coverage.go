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

// Coverage says where a node's history ends.
type Coverage struct {
	// Description is empty for a node at the network's tip.
	Description string
	// MayBeBehind is false at the tip, and for a node that has reached its fixed target.
	MayBeBehind bool
}

// UnknownCoverage is that of a node that does not report its watermark.
var UnknownCoverage = Coverage{"The node does not say where its history ends, so the answer may be out of date.", true}

// IsNotFound reports whether err is the node's answer that something does not exist up to its watermark.
func IsNotFound(err error) bool {
	failure, isReply := errors.AsType[*nodeclient.StatusError](err)
	return isReply && failure.Code == "not_found"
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
		return UnknownCoverage, nil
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
		return Coverage{fmt.Sprintf("%s %s, so this answer may be out of date.", watermark.Warning, end), true}, nil
	case !watermark.Following:
		return Coverage{Description: "The node does not follow a network. " + end + "."}, nil
	}
	return Coverage{}, nil
}
