package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// UnreadableLedgerError reports a ledger that may be valid, but that is too large or too new for this build. It blames no source.
type UnreadableLedgerError struct {
	Ledger chain.Sequence
	// Cause is an *UnknownProtocolError, or matches ErrLedgerTooLarge.
	Cause error
}

func (e *UnreadableLedgerError) Error() string {
	return fmt.Sprintf("read ledger %d: %v", e.Ledger, e.Cause)
}

func (e *UnreadableLedgerError) Unwrap() error { return e.Cause }

// ErrLedgerTooLarge reports meta, or a record of an archive file, above MaxLedgerBytes.
var ErrLedgerTooLarge = fmt.Errorf("its meta or its record exceeds %d MiB, the limit of this version of ledgersync; "+
	"use a source without diagnostic events, or upgrade ledgersync", MaxLedgerBytes>>20)

// FindUnreadableLedger returns the *UnreadableLedgerError in err, or nil.
func FindUnreadableLedger(err error) *UnreadableLedgerError {
	unreadable, _ := errors.AsType[*UnreadableLedgerError](err)
	return unreadable
}

// IsTruncation reports whether err, an error of an XDR view, could be due to the end of the input.
func IsTruncation(err error) bool {
	failure, isViewError := errors.AsType[*xdr.ViewError](err)
	return isViewError && slices.Contains([]xdr.ViewErrorKind{xdr.ViewErrShortBuffer, xdr.ViewErrArrayCountExceedsData}, failure.Kind)
}

// ExplainMetaError returns nil unless cause, an error in decoding the meta of an anchored ledger, may be no fault of that meta.
func ExplainMetaError(ledger *chain.Ledger, cause error) *UnreadableLedgerError {
	var version uint32
	if header := getHashedHeader(ledger.Header); header != nil {
		version = binary.BigEndian.Uint32(header)
	}
	return explainMetaError(ledger.Sequence, version, version > newestKnownProtocol, cause)
}

// ExplainStatedMetaError is ExplainMetaError without an anchor. It goes by the versions that meta states.
func ExplainStatedMetaError(ledger chain.Sequence, meta []byte, cause error) *UnreadableLedgerError {
	const newestKnownMeta, maxPlausibleVersion = 2, 1000
	readWord := func(offset int) uint32 {
		if len(meta) < offset+4 {
			return 0
		}
		return binary.BigEndian.Uint32(meta[offset:])
	}
	if metaVersion := readWord(0); metaVersion > newestKnownMeta {
		return explainMetaError(ledger, 0, metaVersion <= maxPlausibleVersion, cause)
	}
	headerOffset := 4 + len(chain.Hash{})
	if readWord(0) > 0 {
		const extensionV1Bytes = 12
		headerOffset += 4 + extensionV1Bytes*int(min(readWord(4), 1))
		if readWord(4) > 1 {
			return explainMetaError(ledger, 0, readWord(4) <= maxPlausibleVersion, cause)
		}
	}
	version := readWord(headerOffset)
	return explainMetaError(ledger, version, version > newestKnownProtocol && version <= maxPlausibleVersion, cause)
}

func explainMetaError(ledger chain.Sequence, version uint32, isNewer bool, cause error) *UnreadableLedgerError {
	if errors.Is(cause, ErrLedgerTooLarge) {
		return &UnreadableLedgerError{Ledger: ledger, Cause: ErrLedgerTooLarge}
	}
	if unknown, isUnknown := errors.AsType[*UnknownProtocolError](cause); isUnknown && isNewer {
		return &UnreadableLedgerError{Ledger: ledger, Cause: unknown}
	}
	if !isNewer && hasNextVersion(cause) { // A newer producer may write the ledgers of a known protocol in its own format.
		return &UnreadableLedgerError{Ledger: ledger, Cause: &UnknownProtocolError{cause: cause}}
	}
	if _, isViewError := errors.AsType[*xdr.ViewError](cause); !isViewError || !isNewer || IsTruncation(cause) {
		return nil
	}
	return &UnreadableLedgerError{Ledger: ledger, Cause: &UnknownProtocolError{Version: version, cause: cause}}
}

// hasNextVersion reports whether err, an error of an XDR view, is for a union whose discriminant could be one of its next versions.
// The error does not name the union. The highest known version is 4, and damage rarely leaves so small a value.
func hasNextVersion(err error) bool {
	const maxNextVersion = 8
	failure, isViewError := errors.AsType[*xdr.ViewError](err)
	if !isViewError || failure.Kind != xdr.ViewErrUnknownDiscriminant {
		return false
	}
	version, err := strconv.Atoi(strings.TrimPrefix(failure.Detail, "discriminant "))
	return err == nil && version > 0 && version <= maxNextVersion
}

// largeInputSlots belongs to the process, as its memory does. It is a channel for the same reason as inflateSlots.
var largeInputSlots = make(chan struct{}, 1)

// LargeInputSlot is the right to hold one input above LargeLedgerBytes. The zero value is not held. It is not safe for concurrent use.
type LargeInputSlot struct{ isHeld bool }

// Acquire waits until s is the only slot of the process that is held, or ctx ends. It may be called again.
func (s *LargeInputSlot) Acquire(ctx context.Context) error {
	if s.isHeld {
		return nil
	}
	select {
	case largeInputSlots <- struct{}{}:
		s.isHeld = true
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Release has no effect unless s is held.
func (s *LargeInputSlot) Release() {
	if s.isHeld {
		s.isHeld = false
		<-largeInputSlots
	}
}
