package query

import (
	"errors"
	"fmt"
	"net/http"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// apiError is the body of an error reply.
type apiError struct {
	statusCode int
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

func newArgumentError(format string, arguments ...any) *apiError {
	return &apiError{http.StatusBadRequest, "invalid_argument", fmt.Sprintf(format, arguments...)}
}

func newNotFoundError(format string, arguments ...any) *apiError {
	return &apiError{http.StatusNotFound, "not_found", fmt.Sprintf(format, arguments...)}
}

func newNotSyncedError(format string, arguments ...any) *apiError {
	return &apiError{http.StatusConflict, "not_synced", fmt.Sprintf(format, arguments...)}
}

func newUnavailableError(format string, arguments ...any) *apiError {
	return &apiError{http.StatusServiceUnavailable, "unavailable", fmt.Sprintf(format, arguments...)}
}

// classifyError treats every error that is not a definite answer as retryable.
func classifyError(err error) *apiError {
	if classified, isClassified := errors.AsType[*apiError](err); isClassified {
		return classified
	}
	switch {
	case errors.Is(err, reader.ErrUnavailable):
	case errors.Is(err, reader.ErrNotFound):
		return newNotFoundError("%v", err)
	case errors.Is(err, reader.ErrNotSynced):
		return newNotSyncedError("%v", err)
	}
	return newUnavailableError("%v", err)
}

func writeError(writer http.ResponseWriter, err error) {
	failure := classifyError(err)
	if failure.statusCode == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	body := struct {
		*apiError
		Halt *protocol.HaltSummary `json:"halt,omitempty"`
	}{apiError: failure}
	if refusal, isRefusal := errors.AsType[*transport.RefusedError](err); isRefusal {
		body.Halt = refusal.Halt
	}
	writeJSON(writer, failure.statusCode, body)
}

func startJSON(writer http.ResponseWriter, statusCode int) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
}

// writeJSON writes body. XDR fields are []byte, which is encoded to base64 in one pass.
func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	startJSON(writer, statusCode)
	_ = jsonreply.Write(writer, body) // fails only if the client has gone
}
