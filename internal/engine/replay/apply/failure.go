package apply

import (
	"errors"
	"fmt"
	"runtime"
)

// ErrAborted reports a transaction set or a state on which stellar-core aborts the ledger.
var ErrAborted = errors.New("ledger cannot be closed")

// internalError is the panic value for a condition on which stellar-core throws
// an exception. It ends a transaction with txINTERNAL_ERROR, and cancels an upgrade.
type internalError string

// require raises an internal error unless condition holds. expectation describes the condition.
func require(condition bool, expectation internalError) {
	if !condition {
		panic(expectation)
	}
}

// catchInternalError calls run and reports whether it raised an internal error.
func catchInternalError(run func()) (isRaised bool) {
	defer func() {
		if cause := recover(); cause != nil {
			if _, isRaised = cause.(internalError); !isRaised {
				panic(cause)
			}
		}
	}()
	run()
	return false
}

// runGuarded calls run, and returns the state's read error if there is one. An
// uncaught internal error, or an access outside an inconsistent entry, is an ErrAborted.
func (a *Applier) runGuarded(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case internalError:
			err = fmt.Errorf("%w: expected that %s", ErrAborted, string(cause))
		case runtime.Error:
			err = fmt.Errorf("%w: %w", ErrAborted, cause)
		default:
			panic(cause)
		}
		if a.state.Err() != nil {
			err = a.state.Err()
		}
	}()
	run()
	return nil
}
