package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"ledgersync/internal/wire/protocol"
)

const maxReasonRunes = 300

// NoGoodCopyError reports that every mirror answered definitely, or that the
// transient timeout passed, without a good copy of a file.
type NoGoodCopyError struct {
	Failure protocol.FileFailure
	// hint, if not empty, ends the message.
	hint string
}

func (e *NoGoodCopyError) Error() string {
	var message strings.Builder
	message.WriteString("no good copy of " + e.Failure.Path)
	if e.Failure.Range.Last != 0 {
		fmt.Fprintf(&message, " (ledgers %s)", e.Failure.Range)
	}
	separator := ":"
	for _, answer := range e.Failure.Answers {
		fmt.Fprintf(&message, "%s %s: %s", separator, answer.URL, answer.Reason)
		separator = ";"
	}
	return message.String() + e.hint
}

// IsMissing reports whether no mirror served any content, as for a file that is not published yet.
func (e *NoGoodCopyError) IsMissing() bool { return !e.Failure.HasAnswer(protocol.AnswerInvalid) }

// IsTransientFailure reports whether err is a [*NoGoodCopyError] in which some mirror gave no definite answer.
func IsTransientFailure(err error) bool {
	failure, isFailure := errors.AsType[*NoGoodCopyError](err)
	return isFailure && failure.Failure.HasAnswer(protocol.AnswerTransient)
}

// consumerError marks an error of a verify callback that is not the mirror's fault.
type consumerError struct{ error }

// missingError is the answer that a file does not exist.
type missingError struct{ reason string }

func (e *missingError) Error() string { return e.reason }

// statusError is an HTTP status that is not a definite answer.
type statusError struct {
	code       int
	retryAfter time.Duration // zero if absent
	message    string        // replaces the default text
}

func (e *statusError) Error() string { return cmp.Or(e.message, fmt.Sprintf("HTTP status %d", e.code)) }

// sanitizeReason bounds text that a mirror may have influenced and removes its control characters.
func sanitizeReason(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return '?'
		}
		return character
	}, fmt.Sprintf("%.*s", maxReasonRunes, text))
}
