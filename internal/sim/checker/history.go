// Package checker records what clients send to a node and get back, and checks
// that history and the node's final data against the five promises. It needs
// only the node's query URLs, and reads the reference archive with the Stellar
// SDK's types, never with the product's readers.
package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
)

// Outcome classifies a reply.
type Outcome string

// Outcomes. OutcomeNoReply is a connection error or a timeout.
const (
	OutcomeOK          Outcome = "ok"
	OutcomeNotFound    Outcome = "not_found"
	OutcomeNotSynced   Outcome = "not_synced"
	OutcomeUnavailable Outcome = "unavailable"
	OutcomeNoReply     Outcome = "no_reply"
	OutcomeInvalid     Outcome = "invalid"
)

// unbounded is Operation.AtMost of a reply that implies no upper bound.
const unbounded chain.Sequence = math.MaxUint32

// Operation is one request and what its reply asserts.
type Operation struct {
	Endpoint string `json:"endpoint"`
	Kind     string `json:"kind"`
	Request  string `json:"request"`
	// Invoked and Returned are measured on one monotonic clock.
	Invoked  time.Duration `json:"invoked_ns"`
	Returned time.Duration `json:"returned_ns"`
	// HeadersReceived, on the same clock, separates the wait for a reply from its transfer. It is 0 without a reply.
	HeadersReceived time.Duration `json:"headers_received_ns,omitempty"`
	Outcome         Outcome       `json:"outcome"`
	Detail          string        `json:"detail,omitempty"` // of an error reply
	// The reply implies that the watermark was within these bounds at some moment of the request.
	AtLeast chain.Sequence `json:"watermark_at_least"`
	AtMost  chain.Sequence `json:"watermark_at_most"`
	Claims  []Claim        `json:"claims,omitempty"`
	// Payments is set if a stream delivered any.
	Payments *StreamedPayments `json:"payments,omitempty"`
	// EndsHistory is true if the reply says that the network has closed no ledger above the watermark.
	EndsHistory bool `json:"ends_history,omitempty"`
	// Target is set for a status, Page for a page of Horizon's API, and Report for the last page of a report.
	Target *LeaderTarget `json:"target,omitempty"`
	Page   *Page         `json:"page,omitempty"`
	Report *Report       `json:"report,omitempty"`
	// AbsentAccount is the address of an account that Horizon's API did not find.
	AbsentAccount string `json:"absent_account,omitempty"`
	// Defect is set if the reply is wrong by itself.
	Defect *Violation `json:"defect,omitempty"`

	// The hash and size of the body of a JSON reply with status 200, for the benchmark.
	replyHash  uint64
	replyBytes int64
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s %s (%s, from %.3fs to %.3fs)", o.Endpoint, o.Request, o.Outcome, o.Invoked.Seconds(), o.Returned.Seconds())
}

// Subject is the kind of value that a Claim is about.
type Subject string

// Subjects that the reference determines.
const (
	subjectLedgerHash   Subject = "ledger hash"
	subjectStateHash    Subject = "state hash"
	subjectHeader       Subject = "header"
	subjectTransactions Subject = "transactions record"
	subjectResults      Subject = "results record"
	subjectEnvelope     Subject = "envelope"     // Key is the transaction hash
	subjectResult       Subject = "result"       // Key is the transaction hash
	subjectTransaction  Subject = "transaction"  // Key is the index in apply order, from 1; Digest is the hash
	subjectFile         Subject = "archive file" // Key is the path
)

// Subjects that must equal the final data.
const (
	subjectMeta            Subject = "meta"
	subjectContentDigest   Subject = "content digest"
	subjectTransactionMeta Subject = "transaction meta" // Key is the transaction hash
	subjectAccount         Subject = "account"          // Key is the address; the reference determines some
)

// Fact names one value of the chain.
type Fact struct {
	Subject Subject        `json:"subject"`
	Ledger  chain.Sequence `json:"ledger"`
	Key     string         `json:"key,omitempty"`
}

func (f Fact) String() string {
	if f.Key == "" {
		return fmt.Sprintf("%s of ledger %d", f.Subject, f.Ledger)
	}
	return fmt.Sprintf("%s %s at ledger %d", f.Subject, f.Key, f.Ledger)
}

// Claim is a reply's value of a fact: a hash itself, or the SHA-256 of its bytes.
type Claim struct {
	Fact
	Digest chain.Hash `json:"digest"`
}

// ViolationKind classifies a violation.
type ViolationKind string

// Kinds of violations.
const (
	ViolationWrongPlacement    ViolationKind = "wrong_placement"
	ViolationGap               ViolationKind = "gap"
	ViolationDuplicate         ViolationKind = "duplicate"
	ViolationWrongBytes        ViolationKind = "wrong_bytes"
	ViolationInvalidReply      ViolationKind = "invalid_reply"
	ViolationFalseEnd          ViolationKind = "false_end_of_history"
	ViolationWrongReport       ViolationKind = "wrong_report"
	ViolationWrongStateHash    ViolationKind = "wrong_state_hash"
	ViolationWrongDigest       ViolationKind = "wrong_content_digest"
	ViolationBackwardWatermark ViolationKind = "backward_watermark"
	ViolationWrongOutcome      ViolationKind = "wrong_outcome"
	ViolationWrongBlame        ViolationKind = "wrong_blame"
	ViolationFaultNotFired     ViolationKind = "fault_not_fired"
	ViolationUnavailable       ViolationKind = "unavailable"
	ViolationCrash             ViolationKind = "unplanned_exit"
)

var promises = map[ViolationKind]int{
	ViolationGap: 1, ViolationDuplicate: 1, ViolationWrongBytes: 1, ViolationInvalidReply: 1, ViolationFalseEnd: 1, ViolationWrongReport: 1,
	ViolationWrongStateHash: 2, ViolationWrongDigest: 3, ViolationBackwardWatermark: 4, ViolationWrongBlame: 5,
}

// Violation is a reason why a run fails.
type Violation struct {
	Kind    ViolationKind `json:"kind"`
	Promise int           `json:"promise,omitempty"` // 1 to 5, or 0 if it concerns none in particular
	Message string        `json:"message"`
}

// NewViolation formats a violation.
func NewViolation(kind ViolationKind, format string, arguments ...any) Violation {
	return Violation{Kind: kind, Promise: promises[kind], Message: fmt.Sprintf(format, arguments...)}
}

// maxViolationsPerKind limits a report, since one defect can affect every request.
const maxViolationsPerKind = 20

// violationList is safe for concurrent use.
type violationList struct {
	mutex      sync.Mutex
	counts     map[ViolationKind]int
	violations []Violation
}

func (l *violationList) add(kind ViolationKind, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[ViolationKind]int{}
	}
	if l.counts[kind]++; l.counts[kind] <= maxViolationsPerKind {
		l.violations = append(l.violations, NewViolation(kind, format, arguments...))
	}
}

// validateReply reports an operation that is wrong by itself.
func validateReply(operation *Operation, violations *violationList) {
	switch {
	case operation.Defect != nil:
		violations.add(operation.Defect.Kind, "%s: %s", operation, operation.Defect.Message)
	case operation.AtLeast > operation.AtMost:
		violations.add(ViolationGap, "%s: the reply covers ledger %d but lacks data of ledger %d", operation, operation.AtLeast, operation.AtMost+1)
	}
}

// validateWatermark checks that the watermark is linearizable. It is a register
// that only grows and whose writes are not observed, so a history is
// linearizable exactly if no operation's upper bound is below the lower bound
// of one that returned before it was invoked.
func validateWatermark(history []*Operation, violations *violationList) {
	byInvocation := slices.SortedFunc(slices.Values(history), func(a, b *Operation) int { return cmp.Compare(a.Invoked, b.Invoked) })
	byReturn := slices.SortedFunc(slices.Values(history), func(a, b *Operation) int { return cmp.Compare(a.Returned, b.Returned) })
	highest := &Operation{}
	for _, operation := range byInvocation {
		for ; len(byReturn) > 0 && byReturn[0].Returned < operation.Invoked; byReturn = byReturn[1:] {
			if byReturn[0].AtLeast > highest.AtLeast {
				highest = byReturn[0]
			}
		}
		if operation.AtMost < highest.AtLeast {
			violations.add(ViolationBackwardWatermark, "%s implies a watermark of at most %d, but the earlier %s implies at least %d",
				operation, operation.AtMost, highest, highest.AtLeast)
		}
	}
}

func (o *Operation) isAnswered() bool {
	return o.Outcome == OutcomeOK || o.Outcome == OutcomeNotFound || o.Outcome == OutcomeNotSynced
}
