package query

import (
	"context"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

func parseInteger(name, text string, maxValue uint64) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value == 0 || value > maxValue {
		return 0, newArgumentError("%s is %.40q, expected an integer from 1 to %d", name, text, maxValue)
	}
	return value, nil
}

func parseSequence(name, text string) (chain.Sequence, error) {
	value, err := parseInteger(name, text, math.MaxUint32)
	return chain.Sequence(value), err
}

func parseAccountID(text string) ([32]byte, error) {
	publicKey, err := strkey.Decode(strkey.VersionByteAccountID, text)
	if err != nil || len(publicKey) != 32 {
		return [32]byte{}, newArgumentError("account ID is %.80q, expected 56 characters that start with G and end with a valid checksum", text)
	}
	return [32]byte(publicKey), nil
}

// ledgerBound is a point in history, given as a ledger or as a time. The zero value is absent.
type ledgerBound struct {
	ledger chain.Sequence
	time   *time.Time
	// timeText is time as the client wrote it, for messages.
	timeText string
}

func parseLedgerBound(parameters url.Values, ledgerName, timeName string) (bound ledgerBound, err error) {
	switch {
	case parameters.Has(ledgerName) && parameters.Has(timeName):
		err = newArgumentError("%s and %s are both set, expected at most one", ledgerName, timeName)
	case parameters.Has(ledgerName):
		bound.ledger, err = parseSequence(ledgerName, parameters.Get(ledgerName))
	case parameters.Has(timeName):
		return parseTimeBound(timeName, parameters.Get(timeName))
	}
	return bound, err
}

// parseTimeBound reads the parameter name. A bound is inclusive: the start of its day or second for from_time, and otherwise the end.
func parseTimeBound(name, text string) (ledgerBound, error) {
	first, last, err := parsePeriod(text)
	if err != nil {
		return ledgerBound{}, newArgumentError("%s is %.80q, %v", name, text, err)
	}
	bound := ledgerBound{time: &last, timeText: strings.TrimSpace(text)}
	if name == "from_time" {
		bound.time = &first
	}
	return bound, nil
}

// parseRange reads the parameters from, to, from_time and to_time.
func parseRange(parameters url.Values) (from, to ledgerBound, err error) {
	if from, err = parseLedgerBound(parameters, "from", "from_time"); err == nil {
		to, err = parseLedgerBound(parameters, "to", "to_time")
	}
	if err == nil && ((to.ledger != 0 && from.ledger > to.ledger) || (from.time != nil && to.time != nil && from.time.After(*to.time))) {
		err = newArgumentError("the range starts at %s%s, after its end %s%s",
			parameters.Get("from"), parameters.Get("from_time"), parameters.Get("to"), parameters.Get("to_time"))
	}
	return from, to, err
}

// parseLimit reads the parameter limit.
func parseLimit(parameters url.Values, defaultLimit, maxLimit int) (int, error) {
	if !parameters.Has("limit") {
		return defaultLimit, nil
	}
	limit, err := parseInteger("limit", parameters.Get("limit"), uint64(maxLimit))
	return int(limit), err
}

func newCursorError(text string) error {
	return newArgumentError("cursor is %.60q, expected the cursor of a previous reply", text)
}

func newTooLargeError(format string, arguments ...any) error {
	failure := newArgumentError(format, arguments...)
	failure.statusCode = http.StatusRequestEntityTooLarge
	return failure
}

// resolveUpperBound returns the last ledger at or before bound, which is 0
// before the first close. An absent bound is the watermark.
func (h *Handler) resolveUpperBound(ctx context.Context, bound ledgerBound) (chain.Sequence, error) {
	if bound.ledger != 0 {
		return bound.ledger, h.backend.CheckSynced(ctx, bound.ledger)
	}
	if bound.time == nil {
		watermark, err := h.getSyncedWatermark(ctx)
		return watermark.Ledger, err
	}
	watermark, err := h.findWatermarkForTime(ctx, *bound.time)
	if err != nil {
		return 0, err
	}
	sequence, err := h.findLedgerByTime(ctx, bound, watermark)
	if sequence < firstClosedLedger {
		return 0, err
	}
	return sequence, err
}

// firstClosedLedger is the first ledger with a close time. That of genesis is 0, whenever the network began.
const firstClosedLedger = 2

// resolveLedger is resolveUpperBound for a query that needs a ledger.
func (h *Handler) resolveLedger(ctx context.Context, bound ledgerBound) (chain.Sequence, error) {
	sequence, err := h.resolveUpperBound(ctx, bound)
	if err != nil || sequence > 0 {
		return sequence, err
	}
	first, err := h.readExcerpt(ctx, firstClosedLedger, ledgerview.Selection{})
	if err != nil {
		return 0, err
	}
	return 0, newNotFoundError("no ledger closed by %s; the first after genesis closed at %s", bound.timeText, formatTime(first.CloseTime))
}

// resolveLowerBound returns the first ledger at or after bound. An absent bound is genesis.
func (h *Handler) resolveLowerBound(ctx context.Context, bound ledgerBound) (chain.Sequence, error) {
	if bound.time == nil {
		return max(bound.ledger, 1), h.backend.CheckSynced(ctx, bound.ledger)
	}
	previous, err := h.resolveUpperBound(ctx, ledgerBound{time: new(bound.time.Add(-time.Nanosecond)), timeText: bound.timeText})
	return previous + 1, err
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}
