package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
)

// This file admits parameters. One that no code reads is refused, since it could be a misspelled or unsupported filter.

// minLedgerParameter is accepted on every route.
const minLedgerParameter = "min_ledger"

var strictJSONOptions = json.JoinOptions(
	jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false), // The legacy errors do not name a repeated member.
	json.RejectUnknownMembers(true), jsontext.AllowDuplicateNames(false),
)

// decodeStrictJSON decodes the parameters in a request body. It refuses an unknown or repeated member at any depth.
func decodeStrictJSON(content []byte, parameters any) error {
	err := json.Unmarshal(content, parameters, strictJSONOptions)
	if failure, ok := errors.AsType[*json.SemanticError](err); ok && errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("member %q is unknown", strings.TrimPrefix(string(failure.JSONPointer), "/"))
	}
	return err
}

// handle adds a route that takes the query parameters in names, which serve finds in request.Form.
func (h *Handler) handle(pattern string, serve http.HandlerFunc, names ...string) {
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if err := h.admitParameters(request, names); err != nil {
			writeError(writer, err)
			return
		}
		serve(writer, request)
	})
}

// admitParameters sets request.Form to the query parameters, each of which must be in names and occur once.
// It checks min_ledger and removes it, also from the URL.
func (h *Handler) admitParameters(request *http.Request, names []string) (err error) {
	request.Form, err = url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newArgumentError("query string is malformed: %v", err)
	}
	for name, values := range request.Form {
		if name != minLedgerParameter && !slices.Contains(names, name) {
			return newArgumentError("parameter %.40q is unknown, expected one of %q", name, slices.Concat(names, []string{minLedgerParameter}))
		}
		if len(values) > 1 {
			return newArgumentError("parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	if !request.Form.Has(minLedgerParameter) {
		return nil
	}
	minLedger := request.Form.Get(minLedgerParameter)
	request.Form.Del(minLedgerParameter)
	request.URL.RawQuery = request.Form.Encode()
	return h.checkMinLedger(request.Context(), minLedger)
}

// checkMinLedger returns nil once the watermark has reached the ledger in text. The watermark never falls,
// so whatever the request then reads is at least as new.
func (h *Handler) checkMinLedger(ctx context.Context, text string) error {
	minLedger, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return newArgumentError("%s is %.40q, expected an integer from 0 to %d", minLedgerParameter, text, uint32(math.MaxUint32))
	}
	if minLedger == 0 {
		return nil
	}
	switch err := h.backend.CheckSynced(ctx, chain.Sequence(minLedger)); {
	case errors.Is(err, reader.ErrNotSynced):
		return newUnavailableError("%s is %d, but the watermark is only %d", minLedgerParameter, minLedger, h.backend.GetReportedLedger())
	case err != nil: // A probe needs no token, and the cause may name internal addresses.
		return newUnavailableError("%s is %d, and no quorum confirmed that the watermark has reached it", minLedgerParameter, minLedger)
	}
	return nil
}
