package query

import (
	"context"
	"net/http"

	"ledgersync/internal/source/clonesource"
)

// costOfFileTransfer is that of the buffers with which a store sends or relays a stored file.
var costOfFileTransfer = memoryCost{sizeBytes: 512 << 10}

// cloneParameters holds the query parameters of each route of Options.CloneHandler.
var cloneParameters = map[string][]string{
	clonesource.ManifestPath: nil,
	clonesource.DigestsPath:  {"from", "to"},
	clonesource.SegmentsPath: {"from", "to", clonesource.LocalParameter},
	clonesource.ObjectsPath:  {"id", "offset", clonesource.LocalParameter},
	clonesource.BackupPath:   {"from", "to", "location", clonesource.LocalParameter},
}

// addCloneRoutes puts Options.CloneHandler behind the token and the memory budget.
func (h *Handler) addCloneRoutes() {
	if h.options.CloneHandler == nil {
		return
	}
	h.handleAdmitted("/v1/clone/", costOfFileTransfer, func(_ context.Context, writer *replyWriter, request *http.Request) error {
		if names, isRoute := cloneParameters[request.URL.Path]; isRoute {
			parameters, err := parseParameters(request, names...)
			if err != nil {
				return err
			}
			// A store takes the presence of the parameter as true.
			if value := parameters.Get(clonesource.LocalParameter); value != "" && value != "true" {
				return newArgumentError("%s is %.40q, expected true or no such parameter", clonesource.LocalParameter, value)
			}
		}
		h.options.CloneHandler.ServeHTTP(writer, request)
		return nil
	})
}
