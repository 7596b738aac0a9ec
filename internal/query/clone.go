package query

import (
	"context"
	"net/http"
)

// costOfFileTransfer is that of the buffers with which a store sends or relays a stored file.
var costOfFileTransfer = memoryCost{sizeBytes: 512 << 10}

// cloneParameters holds the query parameters of each route of Options.CloneHandler.
var cloneParameters = map[string][]string{
	"/v1/clone/manifest": nil,
	"/v1/clone/digests":  {"from", "to"},
	"/v1/clone/segments": {"from", "to", "local"},
	"/v1/clone/objects":  {"id", "offset", "local"},
	"/v1/clone/backup":   {"from", "to", "location", "local"},
}

// addCloneRoutes puts Options.CloneHandler behind the token and the memory budget.
func (h *Handler) addCloneRoutes() {
	if h.options.CloneHandler == nil {
		return
	}
	serve := func(_ context.Context, writer *replyWriter, request *http.Request) error {
		// A store takes the presence of the parameter as true.
		if value := request.Form.Get("local"); value != "" && value != "true" {
			return newArgumentError("local is %.40q, expected true or no such parameter", value)
		}
		h.options.CloneHandler.ServeHTTP(writer, request)
		return nil
	}
	h.handleAdmitted("/v1/clone/", costOfFileTransfer, serve)
	for path, names := range cloneParameters {
		h.handleAdmitted(path, costOfFileTransfer, serve, names...)
	}
}
