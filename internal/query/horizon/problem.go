package horizon

import (
	"fmt"
	"net/http"
)

// Problem is an error reply in the form of RFC 7807, with Horizon's types.
type Problem struct {
	Type   string            `json:"type"`
	Title  string            `json:"title"`
	Status int               `json:"status"`
	Detail string            `json:"detail,omitempty"`
	Extras map[string]string `json:"extras,omitempty"`
}

func (p *Problem) Error() string { return p.Title + ": " + p.Detail }

// NewProblem returns the problem whose type ends with name.
func NewProblem(status int, name, title, detail string) *Problem {
	return &Problem{Type: "https://stellar.org/horizon-errors/" + name, Title: title, Status: status, Detail: detail}
}

// Clients compare the texts of these problems, and the reasons of NewRequestProblem, so they are part of the protocol.
var (
	ErrNotFound = NewProblem(http.StatusNotFound, "not_found", "Resource Missing",
		"The resource at the url requested was not found.  This usually occurs for one of two reasons:  "+
			"The url requested is not valid, or no data in our database could be found with the parameters provided.")
	ErrBeforeHistory = NewProblem(http.StatusGone, "before_history", "Data Requested Is Before Recorded History",
		"This horizon instance is configured to only track a portion of the stellar network's latest history. "+
			"This request is asking for results prior to the recorded history known to this horizon instance.")
	ErrNotAcceptable = NewProblem(http.StatusNotAcceptable, "not_acceptable",
		"An acceptable response content-type could not be provided for this request", "")
)

// NewRequestProblem reports an invalid request.
func NewRequestProblem(field, reason string) *Problem {
	problem := NewProblem(http.StatusBadRequest, "bad_request", "Bad Request", "The request you sent was invalid in some way.")
	problem.Extras = map[string]string{"invalid_field": field, "reason": reason}
	return problem
}

// NewUnservedProblem reports a part of Horizon's API that the node lacks. It is no 404, which clients take for absent data.
func NewUnservedProblem(format string, arguments ...any) *Problem {
	return NewProblem(http.StatusNotImplemented, "not_implemented", "Not Served", fmt.Sprintf(format, arguments...))
}

// NewStaleProblem reports that the answer depends on ledgers that the node may not have yet.
func NewStaleProblem(reason string) *Problem {
	return NewProblem(http.StatusServiceUnavailable, "still_ingesting", "Still Ingesting",
		"The answer depends on ledgers that this node may not have yet: "+reason+".")
}
