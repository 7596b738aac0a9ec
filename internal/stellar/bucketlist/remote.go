package bucketlist

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/cpucache"
	"ledgersync/internal/stellar/chain"
)

// RemoteParts is buckets that other processes hold. It is safe for concurrent use.
type RemoteParts interface {
	// Query returns what ServedBucket.WriteAnswer gives for each bucket, newest first.
	// isMiss is true if the list is waiting for the answer, because nobody prefetched it.
	Query(query []byte, isMiss bool) (answers [][]byte, err error)
}

// StateParts is the RemoteParts of a whole state.
type StateParts interface {
	RemoteParts
	// QueryTypes is Query for all records of some entry types. Its last answer may be the live records of several of the oldest buckets.
	QueryTypes(query []byte) (answers [][]byte, err error)
}

// residentTypes is the entry types that a shallow list fetches whole for execution. Any transaction
// that trades may read any offer or pool, and both are a small part of the state.
const residentTypes = 1<<xdr.LedgerEntryTypeOffer | 1<<xdr.LedgerEntryTypeLiquidityPool

func (r *remoteState) isResident(prefix uint64) bool {
	return r.hasResidents && residentTypes&(1<<(prefix>>tagFieldBits)) != 0
}

// remoteState reads the entries of immutable remote buckets, and caches them. It is safe for concurrent use.
type remoteState struct {
	parts RemoteParts
	// resident holds the entries of residentTypes. Each list has a reference to it.
	resident      *bucket
	hasResidents  bool
	maxCacheBytes int
	// lastLedger is the newest ledger whose changes the parts have.
	lastLedger chain.Sequence

	mutex sync.Mutex
	// Once current has half of maxCacheBytes, it replaces previous. An answer that is prefetched again moves to current.
	pinned, current, previous answerTable
}

func openRemoteState(directory *Directory, checkpoint chain.Sequence, options *DeepOptions) (*remoteState, error) {
	parts, err := options.Source.OpenParts(checkpoint)
	if err != nil {
		return nil, wrapDeepError(err)
	}
	remote := &remoteState{
		parts: parts, hasResidents: !options.SkipsResidents, maxCacheBytes: options.MaxCacheBytes,
		lastLedger: GetMergeVersionLedger(checkpoint, options.FirstLevel),
	}
	if options.SkipsResidents {
		return remote, nil
	}
	answers, err := parts.QueryTypes(encodeQuery(residentTypes, nil))
	if err != nil {
		return nil, wrapDeepError(err)
	}
	if remote.resident, err = mergeResident(directory, answers, options.MaxCacheBytes); err != nil {
		return nil, err
	}
	return remote, nil
}

// findCached returns the records of asked, or of the whole tag prefix of its keys.
func (r *remoteState) findCached(asked selector, prefix uint64) (records []byte, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, candidate := range [...]selector{asked, newPrefixSelector(prefix)} {
		for _, table := range [...]*answerTable{&r.current, &r.pinned, &r.previous} {
			if records, isKnown = table.find(candidate); isKnown {
				return records, true
			}
		}
	}
	return nil, false
}

// warmAnswers reads what findCached would for the keys of lookups, as far as they were prefetched.
func (r *remoteState) warmAnswers(lookups []warmLookup) {
	selectors := make([]selector, 0, warmBatchSize)
	for index := range lookups {
		if !r.isResident(lookups[index].tag.getPrefix()) {
			selectors = append(selectors, selector(lookups[index].tag))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.warmSlots(selectors)
	for _, asked := range selectors {
		if offset := r.current.getOffset(asked); offset > emptyAnswerOffset {
			cpucache.LoadBytes(r.current.records[offset:min(int(offset)+typicalRecordSizeBytes, len(r.current.records))])
		}
	}
}

// getRecords returns live records that include those of asked, whose keys have prefix. It waits for them if they were not prefetched.
func (r *remoteState) getRecords(asked selector, prefix uint64) ([]byte, error) {
	if records, isKnown := r.findCached(asked, prefix); isKnown {
		return records, nil
	}
	slog.Debug("an entry was not prefetched", "entry_type", xdr.LedgerEntryType(prefix>>tagFieldBits), "selector", uint64(asked))
	found, err := r.fetchRecords([]selector{asked}, &r.current, true)
	return found[0], err
}

// findRecord returns the record of target, or nil.
func (r *remoteState) findRecord(target *probe) (record, error) {
	if r.isResident(target.tag.getPrefix()) {
		return r.resident.findRecord(target), nil
	}
	asked := selector(target.tag)
	if isHashedType(target.key.entryType) {
		asked = target.key.computeSelector()
	}
	records, err := r.getRecords(asked, target.tag.getPrefix())
	return findAmongRecords(records, target.key), err
}

// visitRecords visits consecutive records, which have been parsed before, until visit returns false.
func visitRecords(records []byte, visit func(record) bool) {
	for len(records) > 0 {
		current, _ := readRecord(records)
		if records = records[len(current):]; !visit(current) {
			return
		}
	}
}

func findAmongRecords(records []byte, target key) (found record) {
	visitRecords(records, func(current record) bool {
		if current.getKey().compare(target) == 0 {
			found = current
		}
		return found == nil
	})
	return found
}

// openRange returns a bucket with at least the entries whose prefixes are in [low, high), which the caller releases.
func (r *remoteState) openRange(low, high uint64) (*bucket, error) {
	switch {
	case r.isResident(low):
		return r.resident.retain(), nil
	case high > low+1:
		return nil, wrapDeepError(fmt.Errorf("all entries of type %d are needed", low>>tagFieldBits))
	}
	records, err := r.getRecords(newPrefixSelector(low), low)
	if err != nil {
		return nil, err
	}
	var changes []Change
	visitRecords(records, func(current record) bool {
		changes = append(changes, Change{Kind: Live, Data: current.getPayload()})
		return true
	})
	fresh, err := buildFreshBucket(versionWithoutShadows, changes)
	return fresh.sealWithoutHash(), err
}

// fetchRecords asks for selectors, which are distinct and ascending. It adds the live records of each to table, and returns them.
func (r *remoteState) fetchRecords(selectors []selector, table *answerTable, isMiss bool) ([][]byte, error) {
	found := make([][]byte, len(selectors))
	answers, err := r.parts.Query(encodeQuery(0, selectors), isMiss)
	for index := 0; index < len(answers) && err == nil; index++ {
		err = addNewestRecords(found, selectors, answers[index])
	}
	if err != nil {
		return make([][]byte, len(selectors)), wrapDeepError(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current.getSizeBytes() > r.maxCacheBytes/2 {
		r.previous, r.current = r.current, answerTable{}
	}
	for index, asked := range selectors {
		if index%warmBatchSize == 0 {
			table.warmSlots(selectors[index:min(index+warmBatchSize, len(selectors))])
		}
		found[index] = removeTombstones(found[index])
		table.add(asked, found[index])
	}
	return found, nil
}

// addNewestRecords adds each record of answer to the elements of found whose selectors it matches, unless they have its key.
func addNewestRecords(found [][]byte, selectors []selector, answer []byte) error {
	for len(answer) > 0 {
		current, err := readRecord(answer)
		if err != nil || len(current) < recordHeaderSizeBytes {
			return fmt.Errorf("the answer ends with %d bytes that are no record", len(answer))
		}
		parsed, err := parsePayloadKey(current.getKind(), current.getPayload())
		if err != nil {
			return err
		}
		for _, asked := range [...]selector{parsed.computeSelector(), newPrefixSelector(parsed.computePrefix())} {
			switch index, isAsked := slices.BinarySearch(selectors, asked); {
			case !isAsked:
			case found[index] == nil:
				found[index] = slices.Clip([]byte(current))
			case findAmongRecords(found[index], parsed) == nil:
				found[index] = append(found[index], current...)
			}
		}
		answer = answer[len(current):]
	}
	return nil
}

func removeTombstones(records []byte) (live []byte) {
	visitRecords(records, func(current record) bool {
		if isLive := current.getKind() != Dead; isLive && live == nil {
			live = slices.Clip([]byte(current))
		} else if isLive {
			live = append(live, current...)
		}
		return true
	})
	return live
}
