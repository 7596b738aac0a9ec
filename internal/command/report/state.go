package report

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/url"
	"strings"

	"ledgersync/internal/platform/spreadsheet"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// This file writes past state other than balances: signers, offers, data entries, claimable balances, any entry, and a supply.

// object is a JSON object of a reply.
type object map[string]json.RawMessage

// getText returns a string without its quotes, and any other value as JSON. It is empty for an absent one.
func (o object) getText(name string) (text string) {
	if json.Unmarshal(o[name], &text) != nil {
		return string(o[name])
	}
	return text
}

// decodeField fails for an absent field, so that the reply of another server is not written as an empty list.
func (o object) decodeField(name string, value any) error {
	if err := json.Unmarshal(o[name], value); err != nil {
		return fmt.Errorf("field %s of the reply: %w", name, err)
	}
	return nil
}

// appendCSV appends the row that has, for each column, the field of the first of objects that has it.
func appendCSV(text []byte, columns []string, objects ...object) []byte {
	fields := make([]string, len(columns))
	for index, column := range columns {
		for _, current := range objects {
			exact, _ := base64.StdEncoding.DecodeString(current.getText(column + "_bytes"))
			fields[index] = cmp.Or(fields[index], string(exact), current.getText(column))
		}
		if column == "name" || column == "value_text" {
			fields[index] = spreadsheet.EscapeIdentifier(fields[index])
		} else {
			fields[index] = spreadsheet.EscapeText(fields[index])
		}
	}
	return spreadsheet.AppendRow(text, fields...)
}

// readPages passes each page of the list at path to visit. A pageSize of 0 is for a route without a limit.
func readPages(ctx context.Context, client *nodeclient.Client, path string, parameters url.Values, pageSize int,
	visit func(object) error) error {
	query := url.Values{}
	maps.Copy(query, parameters)
	for sizer := (batchSizer{max(pageSize, 1), max(pageSize, 1)}); ; {
		var page object
		err := sizer.sendBatch(client, func(client *nodeclient.Client, size int) error {
			if pageSize > 0 {
				query.Set("limit", fmt.Sprint(size))
			}
			return client.GetJSON(ctx, path+"?"+query.Encode(), &page)
		})
		if err == nil {
			err = visit(page)
		}
		if err != nil || page.getText("next_cursor") == "" {
			return err
		}
		query.Del("at") // The cursor has its ledger.
		query.Set("cursor", page.getText("next_cursor"))
	}
}

// EntryList is a list of entries that belong to an account.
type EntryList struct {
	// name is that of the route and of the field with the entries.
	name    string
	columns []string
}

// The lists.
var (
	Offers = EntryList{"offers", []string{
		"ledger", "account", "id", "selling", "buying", "amount", "price", "price_r", "is_passive", "sponsor", "last_modified_ledger",
	}}
	DataEntries       = EntryList{"data", []string{"ledger", "account", "name", "value", "value_text", "sponsor", "last_modified_ledger"}}
	ClaimableBalances = EntryList{"claimable_balances", []string{
		"ledger", "address", "id", "asset", "amount", "claimants", "is_clawback_enabled", "sponsor", "last_modified_ledger",
	}}
)

// Write writes the entries of account at the ledger that the parameters ledger and at select.
func (l EntryList) Write(ctx context.Context, client *nodeclient.Client, account string, parameters url.Values, output io.Writer) error {
	const pageSize = 1000
	text := spreadsheet.AppendHeader(nil, l.columns...)
	return readPages(ctx, client, "/v1/accounts/"+account+"/"+l.name, parameters, pageSize, func(page object) error {
		var entries []object
		if err := page.decodeField(l.name, &entries); err != nil {
			return err
		}
		for _, entry := range entries {
			text = appendCSV(text, l.columns, entry, page)
		}
		_, err := output.Write(text)
		text = text[:0]
		return err
	})
}

// WriteClaimableBalance is ClaimableBalances.Write for the one with id.
func WriteClaimableBalance(ctx context.Context, client *nodeclient.Client, id string, parameters url.Values, output io.Writer) error {
	var entry object
	if err := client.GetJSON(ctx, "/v1/claimable_balances/"+url.PathEscape(id)+"?"+parameters.Encode(), &entry); err != nil {
		return err
	}
	_, err := output.Write(appendCSV(spreadsheet.AppendHeader(nil, ClaimableBalances.columns...), ClaimableBalances.columns, entry))
	return err
}

// WriteSigners writes each signer of account with the account's thresholds.
func WriteSigners(ctx context.Context, client *nodeclient.Client, account string, parameters url.Values, output io.Writer) error {
	var reply, thresholds object
	var signers []object
	if err := client.GetJSON(ctx, "/v1/accounts/"+account+"?"+parameters.Encode(), &reply); err != nil {
		return err
	}
	if err := cmp.Or(reply.decodeField("signers", &signers), reply.decodeField("thresholds", &thresholds)); err != nil {
		return err
	}
	columns := []string{"ledger", "account", "key", "type", "weight", "sponsor", "low_threshold", "med_threshold", "high_threshold"}
	text := spreadsheet.AppendHeader(nil, columns...)
	for _, signer := range signers {
		text = appendCSV(text, columns, signer, thresholds, object{"ledger": reply["ledger"], "account": reply["id"]})
	}
	_, err := output.Write(text)
	return err
}

// WriteEntries writes the entry of each LedgerKey in base64, all at the ledger that the parameters ledger and at select.
func WriteEntries(ctx context.Context, client *nodeclient.Client, keys []string, parameters url.Values, output io.Writer) error {
	columns := []string{"ledger", "key_xdr", "exists", "last_modified_ledger", "live_until_ledger", "data", "entry_xdr"}
	text := spreadsheet.AppendHeader(nil, columns...)
	for _, key := range keys {
		var reply object
		if err := client.GetJSON(ctx, "/v1/entries?key="+url.QueryEscape(key)+"&"+parameters.Encode(), &reply); err != nil {
			return err
		}
		text, parameters = appendCSV(text, columns, reply), continueWith(parameters, "ledger", reply.getText("ledger"))
	}
	_, err := output.Write(text)
	return err
}

// WriteSupply writes what each kind of entry holds of asset, and the total.
func WriteSupply(ctx context.Context, client *nodeclient.Client, asset string, parameters url.Values, output io.Writer) error {
	var last object
	err := readPages(ctx, client, "/v1/assets/"+url.PathEscape(asset)+"/supply", parameters, 0, func(page object) error {
		last = page
		return nil
	})
	if err != nil {
		return err
	}
	var parts map[string]object
	var ledger chain.Sequence
	if err := cmp.Or(last.decodeField("supply", &parts), last.decodeField("ledger", &ledger)); err != nil {
		return err
	}
	text := spreadsheet.AppendHeader(nil, "ledger", "asset", "held_by", "amount", "entry_count")
	for name := range strings.FieldsSeq("trust_lines contracts liquidity_pools claimable_balances total") {
		text = appendRow(text, fmt.Sprint(ledger), last.getText("asset"), name, parts[name].getText("amount"), parts[name].getText("entry_count"))
	}
	_, err = output.Write(text)
	return err
}
