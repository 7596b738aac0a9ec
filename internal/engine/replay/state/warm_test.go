package state

import (
	"bytes"
	"slices"
	"testing"

	"ledgersync/internal/engine/replay/envelope"
)

// warmRecorder is an empty Reader that records the keys of Warm.
type warmRecorder struct {
	Reader
	keys [][]byte
}

func (*warmRecorder) Get(buffer, _ []byte) ([]byte, bool, error) { return buffer, false, nil }

func (r *warmRecorder) Warm(keys [][]byte) {
	for _, key := range keys {
		r.keys = append(r.keys, bytes.Clone(key))
	}
}

func TestWarmerPassesOnlyUncachedKeysToTheReaderAndCachesNone(t *testing.T) {
	var reader warmRecorder
	var warmer Warmer
	s, reads := New(&reader, 1<<20), ReadSet{Sink: &warmer}
	cached, missing := &envelope.AccountID{1}, &envelope.AccountID{2}
	s.LoadAccount(cached)
	reads.AddAccount(cached)
	reads.AddOffer(missing, 7)
	warmer.Warm(s)
	warmer.Warm(s)
	if expected := [][]byte{s.getOfferKey(missing, 7)}; !slices.EqualFunc(expected, reader.keys, bytes.Equal) || s.cache.entryCount != 1 {
		t.Errorf("expected keys %x and 1 entry, actual %x and %d", expected, reader.keys, s.cache.entryCount)
	}
}
