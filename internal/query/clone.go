package query

import (
	"context"
	"net/http"
)

// costOfFileTransfer is that of the buffers with which a store sends or relays a stored file.
var costOfFileTransfer = memoryCost{sizeBytes: 512 << 10}

// addCloneRoutes puts Options.CloneHandler behind the token and the memory budget.
func (h *Handler) addCloneRoutes() {
	if h.options.CloneHandler == nil {
		return
	}
	h.handleAdmitted("/v1/clone/", costOfFileTransfer, func(_ context.Context, writer *replyWriter, request *http.Request) error {
		h.options.CloneHandler.ServeHTTP(writer, request)
		return nil
	})
}
