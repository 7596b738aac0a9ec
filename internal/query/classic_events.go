package query

import (
	"context"
	"fmt"
	"net/http"

	"ledgersync/internal/stellar/movement"
)

// classicEventsParameter asks for meta with fee and classic events.
// It is part of the URL, which is all that the user of an SDK's client can set.
const classicEventsParameter = "classic_events"

// eventExpansion is the most that movement.AddEvents allocates for a byte of meta, on recorded ledgers of the public network.
const eventExpansion = 14

type classicEventsKey struct{}

// acceptClassicEvents records classicEventsParameter in the context of the requests of serve.
func acceptClassicEvents(serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		switch text := request.Form.Get(classicEventsParameter); text {
		case "", "false":
			serve(writer, request)
		case "true":
			serve(writer, request.WithContext(context.WithValue(request.Context(), classicEventsKey{}, true)))
		default:
			writeError(writer, newArgumentError("%s is %.40q, expected true or false", classicEventsParameter, text))
		}
	}
}

// addRequestedEvents returns meta, a LedgerCloseMeta or nil, with its events if the request of ctx asks for them.
func (h *Handler) addRequestedEvents(ctx context.Context, meta []byte) ([]byte, error) {
	if ctx.Value(classicEventsKey{}) == nil || meta == nil {
		return meta, nil
	}
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	if err := reserveMemory(ctx, eventExpansion*int64(len(meta))); err != nil {
		return nil, err
	}
	if meta, err = movement.AddEvents(meta, networkID); err != nil {
		return nil, fmt.Errorf("add the classic events to a ledger: %w", err)
	}
	return meta, nil
}
