package contractsim

import (
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

// Values of XDR lengths and discriminants.
const (
	emptyList      = 0
	emptyExtension = 0
	absent         = 0
	present        = 1
)

// Meta holds the parts of a LedgerCloseMeta, so that another goroutine than the closer's can encode it. It is immutable.
type Meta struct {
	version     uint32 // before the ledger's upgrade
	header, set []byte
	// classic is an xdr(TransactionResultMeta<>) with TransactionMeta V2.
	classic            []byte
	calls              []callOutcome
	upgrades           []byte // xdr(UpgradeEntryMeta<>)
	meanStateSizeBytes uint64
	evictedKeys        [][]byte
}

// Encode returns the xdr(LedgerCloseMeta) in the version that stellar-core emits by default: V0 for the upgrade
// to ProtocolContracts, then V1 with TransactionMeta V3, and from ProtocolHotArchive V2 with TransactionMeta V4.
func (m *Meta) Encode() []byte {
	if m.version < ProtocolContracts {
		return slices.Concat(appendWords(nil, 0), m.header, m.set, m.classic, m.upgrades, appendWords(nil, emptyList))
	}
	const typicalCallBytes = 5000
	e := metaEncoder{isV4: m.version >= ProtocolHotArchive}
	e.buffer = make([]byte, 0, len(m.header)+len(m.set)+len(m.classic)+len(m.classic)/8+typicalCallBytes*len(m.calls))
	if e.isV4 {
		e.writeWords(2, emptyExtension)
	} else {
		e.writeWords(1, emptyExtension)
	}
	e.write(m.header, m.set)
	classic := xdrcursor.Cursor(m.classic)
	classicCount := classic.ReadUint32()
	e.writeWords(classicCount + uint32(len(m.calls)))
	for range classicCount {
		e.writeClassic(&classic)
	}
	for index := range m.calls {
		e.writeCall(&m.calls[index])
	}
	e.write(m.upgrades)
	e.writeWords(emptyList) // scpInfo
	e.buffer = appendInt64(e.buffer, int64(m.meanStateSizeBytes))
	e.writeWords(uint32(len(m.evictedKeys)))
	e.write(m.evictedKeys...)
	if !e.isV4 {
		e.writeWords(emptyList) // the unused last field
	}
	return e.buffer
}

type metaEncoder struct {
	buffer []byte
	isV4   bool
}

func (e *metaEncoder) writeWords(words ...uint32) { e.buffer = appendWords(e.buffer, words...) }

func (e *metaEncoder) write(parts ...[]byte) {
	for _, part := range parts {
		e.buffer = append(e.buffer, part...)
	}
}

// startTransaction writes an element of txProcessing up to the end of its txChangesBefore.
func (e *metaEncoder) startTransaction(result, fee, before []byte) {
	version := uint32(3)
	if e.isV4 {
		version = 4
		e.writeWords(emptyExtension)
	}
	e.write(result, fee)
	e.writeWords(version, emptyExtension)
	e.write(before)
}

// writeOperation writes an OperationMeta, or an OperationMetaV2 with events, an xdr(ContractEvent<>).
func (e *metaEncoder) writeOperation(changes, events []byte) {
	if !e.isV4 {
		e.write(changes)
		return
	}
	e.writeWords(emptyExtension)
	e.write(changes, events)
}

var noEvents = appendWords(nil, emptyList)

// writeClassic converts the next TransactionResultMeta of source.
func (e *metaEncoder) writeClassic(source *xdrcursor.Cursor) {
	readChanges := func() []byte { return xdrcursor.ReadValue[xdr.LedgerEntryChangesView](source) }
	result := xdrcursor.ReadValue[xdr.TransactionResultPairView](source)
	fee := readChanges()
	source.ReadUint32() // the version
	e.startTransaction(result, fee, readChanges())
	operationCount := source.ReadUint32()
	e.writeWords(operationCount)
	for range operationCount {
		e.writeOperation(readChanges(), noEvents)
	}
	e.write(readChanges())
	e.writeWords(absent) // sorobanMeta
	if e.isV4 {
		e.writeWords(emptyList, emptyList, emptyList) // events, diagnosticEvents and postTxApplyFeeProcessing
	}
}

func (e *metaEncoder) writeCall(outcome *callOutcome) {
	events, returnValue := noEvents, []byte(nil)
	if outcome.hasInvocation() {
		events, returnValue = outcome.call.Events, outcome.call.ReturnValue
	}
	e.startTransaction(outcome.result, outcome.fee, outcome.before)
	if outcome.isSuccess() {
		e.writeWords(1)
		e.writeOperation(outcome.operation, events)
	} else {
		e.writeWords(emptyList)
	}
	if !e.isV4 {
		e.write(outcome.refund)
		e.writeWords(present, emptyExtension)
		e.write(events, returnValue)
		if returnValue == nil {
			e.writeWords(uint32(xdr.ScValTypeScvBool), 0)
		}
		e.writeWords(emptyList) // diagnosticEvents
		return
	}
	e.writeWords(emptyList) // txChangesAfter
	switch {
	case returnValue != nil:
		e.writeWords(present, emptyExtension, present)
		e.write(returnValue)
	case outcome.isSuccess():
		e.writeWords(present, emptyExtension, absent)
	default:
		e.writeWords(absent)
	}
	e.writeWords(emptyList, emptyList) // events and diagnosticEvents
	e.write(outcome.refund)
}
