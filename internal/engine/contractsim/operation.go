package contractsim

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
)

// readLiveUntil returns liveUntilLedgerSeq of the TTL with the given key, or 0 if there is none.
func (c *Closer) readLiveUntil(ttlKey []byte) uint32 {
	c.scratch = c.state.Load(ttlKey).AppendValue(c.scratch[:0])
	if len(c.scratch) == 0 {
		return 0
	}
	return binary.BigEndian.Uint32(c.scratch[4+len(ttlKey):])
}

func (c *Closer) writeLiveUntil(ttlKey []byte, liveUntil uint32) {
	c.scratch = appendWords(append(appendWords(c.scratch[:0], c.getSequence()), ttlKey...), liveUntil, emptyExtension)
	c.state.Load(ttlKey).Replace(c.scratch)
}

// applyOperation applies the effects of a call, or none of them.
func (p *sorobanPhase) applyOperation(outcome *callOutcome) error {
	call, savepoint, hotChangeCount := outcome.call, p.state.CreateSavepoint(), len(p.hotChanges)
	restored, isAccessible, err := p.restoreEntries(call)
	switch {
	case err != nil:
		return err
	case !isAccessible:
		outcome.code = xdr.InvokeHostFunctionResultCodeInvokeHostFunctionEntryArchived
	case call.Traps || !p.applyFootprint(call):
		outcome.code = xdr.InvokeHostFunctionResultCodeInvokeHostFunctionTrapped
	}
	if !outcome.isSuccess() {
		p.state.RollBack(savepoint)
		p.hotChanges = p.hotChanges[:hotChangeCount]
		return nil
	}
	listOffset := p.startList()
	p.endStep(listOffset)
	for _, entry := range restored {
		p.recordRestoration(listOffset, entry)
	}
	outcome.operation = p.buffer[listOffset:]
	p.state.Commit()
	return nil
}

// recordRestoration gives the list at listOffset a RESTORED change of entry. It replaces the STATE of a later change.
func (p *sorobanPhase) recordRestoration(listOffset int, entry []byte) {
	previousState := append(appendWords(p.scratch[:0], uint32(xdr.LedgerEntryChangeTypeLedgerEntryState)), entry...)
	if offset := bytes.Index(p.buffer[listOffset+4:], previousState); offset >= 0 {
		binary.BigEndian.PutUint32(p.buffer[listOffset+4+offset:], uint32(xdr.LedgerEntryChangeTypeLedgerEntryRestored))
		return
	}
	p.buffer = append(appendWords(p.buffer, uint32(xdr.LedgerEntryChangeTypeLedgerEntryRestored)), entry...)
	p.extendList(listOffset, 1)
}

// restoreEntries restores the expired persistent entries of a footprint. isAccessible is false if an invocation has one
// that it does not restore. From ProtocolHotArchive it ends the step, and returns the values of the RESTORED changes.
func (p *sorobanPhase) restoreEntries(call *Call) (restored [][]byte, isAccessible bool, err error) {
	var changed []state.Entry
	for index := range call.Footprint {
		access := &call.Footprint[index]
		if access.TTLKey == nil || isTemporary(access.Key) || p.readLiveUntil(access.TTLKey) >= p.getSequence() {
			continue
		}
		entry := p.state.Load(access.Key)
		var archived []byte
		if !entry.Exists() && p.hotArchive != nil {
			if archived, _, err = p.hotArchive.Get(nil, access.Key); err != nil {
				return nil, false, err
			}
		}
		switch {
		case !entry.Exists() && archived == nil, call.Operation == xdr.OperationTypeExtendFootprintTtl:
			continue
		case !access.Restores:
			return nil, false, nil
		case archived != nil:
			entry.Replace(archived)
			p.hotChanges = append(p.hotChanges, bucketlist.Change{Kind: bucketlist.Dead, Data: access.Key})
		}
		p.writeLiveUntil(access.TTLKey, p.getSequence()+uint32(p.options.Archival.MinPersistentTtl)-1)
		changed = append(changed, entry, p.state.Load(access.TTLKey))
	}
	if len(changed) == 0 || p.getVersion() < ProtocolHotArchive {
		return nil, true, nil
	}
	p.state.EndStep(p.getSequence(), nil)
	for _, entry := range changed {
		restored = append(restored, entry.AppendValue(nil))
	}
	return restored, true, nil
}

// applyFootprint reports false if the call traps.
func (p *sorobanPhase) applyFootprint(call *Call) bool {
	return !slices.ContainsFunc(call.Footprint, func(access Access) bool { return !p.applyAccess(&access) })
}

func (p *sorobanPhase) applyAccess(access *Access) bool {
	sequence := p.getSequence()
	var liveUntil uint32
	if access.TTLKey != nil {
		liveUntil = p.readLiveUntil(access.TTLKey)
	}
	// An expired temporary entry counts as missing even before its eviction.
	exists := access.TTLKey == nil || liveUntil >= sequence
	switch access.Action {
	case ActionRead, ActionKeep:
		if !exists {
			return true
		}
	case ActionWrite:
		p.state.Load(access.Key).Replace(access.Entry)
	case ActionAdd:
		if !p.addAmount(access, exists) {
			return false
		}
	case ActionRemove:
		p.state.Load(access.Key).Remove()
		p.state.Load(access.TTLKey).Remove()
		return exists
	}
	if !exists || access.TTLKey != nil && liveUntil-sequence < access.ExtendBelow {
		p.writeLiveUntil(access.TTLKey, sequence+access.ExtendTo)
	}
	return true
}

// addAmount reports false if there is no value to add to, or if the sum is negative.
func (p *sorobanPhase) addAmount(access *Access, exists bool) bool {
	entry := p.state.Load(access.Key)
	if exists {
		p.scratch = entry.AppendValue(p.scratch[:0])
	} else {
		p.scratch = append(p.scratch[:0], access.Entry...)
	}
	if len(p.scratch) == 0 {
		return false
	}
	sum := int64(binary.BigEndian.Uint64(p.scratch[access.AmountOffset:])) + access.Amount
	binary.BigEndian.PutUint64(p.scratch[access.AmountOffset:], uint64(sum))
	entry.Replace(p.scratch)
	return sum >= 0
}
