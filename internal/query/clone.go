package query

import (
	"context"
	"net/http"
)

// cloneParameters holds the query parameters of each route of Options.CloneHandler.
var cloneParameters = map[string][]string{
	"/v1/clone/manifest": nil,
	"/v1/clone/digests":  {"from", "to"},
	"/v1/clone/segments": {"from", "to", "local"},
	"/v1/clone/objects":  {"id", "offset", "local"},
	"/v1/clone/backup":   {"from", "to", "location", "local"},
}

// addCloneRoutes puts Options.CloneHandler behind the token. It holds only the buffers with which it sends or relays a file.
func (h *Handler) addCloneRoutes() {
	if h.options.CloneHandler == nil {
		return
	}
	serve := func(_ context.Context, writer *replyWriter, request *http.Request) error {
		// A store takes the presence of the parameter as true.
		if value := request.Form.Get("local"); value != "" && value != "true" {
			return newArgumentError("local is %.40q, expected true or no such parameter", value)
		}
		defer writer.recoverHeadAbort()
		h.options.CloneHandler.ServeHTTP(writer, request)
		return nil
	}
	h.handleAdmitted("/v1/clone/", costOfStatus, serve)
	for path, names := range cloneParameters {
		h.handleAdmitted(path, costOfStatus, serve, names...)
	}
}
