package xdrcursor

import "github.com/stellar/go-stellar-sdk/xdr"

// TransactionSet is an encoded TransactionSet or GeneralizedTransactionSet.
type TransactionSet struct {
	XDR           []byte
	IsGeneralized bool
	// SequentialCount and ParallelCount are the numbers of envelopes outside and inside parallel phases.
	SequentialCount, ParallelCount int
	// ClassicCount is the number of envelopes in the first phase of a generalized set. The others are Soroban transactions.
	ClassicCount int
	// HasParallelPhase is true for every set from protocol 23, also if that phase is empty.
	HasParallelPhase bool
}

// ReadTransactionSet reads a set of either kind. visit, which may be nil, receives the envelopes in stored order.
func (c *Cursor) ReadTransactionSet(isGeneralized bool, visit func(envelope []byte)) TransactionSet {
	return c.WalkTransactionSet(isGeneralized, func() {
		if envelope := c.ReadEnvelope(); visit != nil {
			visit(envelope)
		}
	})
}

// WalkTransactionSet is ReadTransactionSet for a caller that reads each envelope from c itself.
func (c *Cursor) WalkTransactionSet(isGeneralized bool, readEnvelope func()) TransactionSet {
	start, set := *c, TransactionSet{IsGeneralized: isGeneralized}
	if isGeneralized && c.ReadUint32() != 1 {
		Reject("GeneralizedTransactionSet version is not 1")
	}
	ReadValue[xdr.HashView](c) // previousLedgerHash
	if isGeneralized {
		for phaseIndex := range c.ReadUint32() {
			c.readPhase(&set, readEnvelope)
			if phaseIndex == 0 {
				set.ClassicCount = set.SequentialCount
			}
		}
	} else {
		set.SequentialCount = c.readEnvelopes(readEnvelope)
	}
	set.XDR = c.GetConsumed(start)
	return set
}

func (c *Cursor) readPhase(set *TransactionSet, readEnvelope func()) {
	if c.ReadAtMost(1, "TransactionPhase version") == 0 {
		for range c.ReadUint32() { // components
			c.ReadAtMost(0, "TxSetComponent type")
			c.skipBaseFee()
			set.SequentialCount += c.readEnvelopes(readEnvelope)
		}
		return
	}
	set.HasParallelPhase = true
	c.skipBaseFee()
	for range c.ReadUint32() { // stages
		for range c.ReadUint32() { // clusters
			set.ParallelCount += c.readEnvelopes(readEnvelope)
		}
	}
}

func (c *Cursor) skipBaseFee() {
	if c.ReadBool() {
		c.ReadUint64()
	}
}

func (c *Cursor) readEnvelopes(readEnvelope func()) int {
	count := c.ReadUint32()
	for range count {
		readEnvelope()
	}
	return int(count)
}

// ReadMetaStart reads a LedgerCloseMeta up to its txProcessing. header is a LedgerHeaderHistoryEntry.
func (c *Cursor) ReadMetaStart() (version uint32, header []byte, set TransactionSet) {
	if version = c.ReadUint32(); version > 2 {
		Reject("LedgerCloseMeta has the unknown version %d", version)
	} else if version > 0 {
		ReadValue[xdr.LedgerCloseMetaExtView](c)
	}
	header = ReadValue[xdr.LedgerHeaderHistoryEntryView](c)
	return version, header, c.ReadTransactionSet(version > 0, nil)
}
