package meta

import (
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"
)

func encodeSettingKey(id xdr.ConfigSettingId) []byte {
	return []byte{0, 0, 0, byte(xdr.LedgerEntryTypeConfigSetting), 0, 0, 0, byte(id)}
}

// readSetting returns a config setting as of the changes so far.
func (c *changeSet) readSetting(id xdr.ConfigSettingId) (setting xdr.ConfigSettingEntry, err error) {
	entry, err := c.track(encodeSettingKey(id), nil)
	if err != nil {
		return setting, err
	}
	var decoded xdr.LedgerEntry
	if entry.value == nil || decoded.UnmarshalBinary(entry.value) != nil {
		return setting, newChangeError(entry.key, "%s is missing or malformed", id)
	}
	return *decoded.Data.ConfigSetting, nil
}

// writeSetting writes a config setting that no meta records.
func (c *changeSet) writeSetting(setting xdr.ConfigSettingEntry) error {
	entry, err := c.track(encodeSettingKey(setting.ConfigSettingId), nil)
	if err != nil {
		return err
	}
	value, err := xdr.LedgerEntry{
		LastModifiedLedgerSeq: xdr.Uint32(c.ledger),
		Data:                  xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeConfigSetting, ConfigSetting: &setting},
	}.MarshalBinary()
	if err != nil {
		return fmt.Errorf("encode %s: %w", setting.ConfigSettingId, err)
	}
	c.write(entry, value)
	return nil
}

// maxSearchedWindowSamples bounds listSuccessors, whose memory and time are quadratic in a length that unproven meta can set. The public network has 30.
const maxSearchedWindowSamples = 1024

// sizeWindow holds the last samples of the state size, oldest first.
type sizeWindow []xdr.Uint64

func (c *changeSet) readSizeWindow() (sizeWindow, error) {
	const id = xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow
	setting, err := c.readSetting(id)
	if err != nil {
		return nil, err
	}
	if len(*setting.LiveSorobanStateSizeWindow) == 0 {
		return nil, newChangeError(encodeSettingKey(id), "the size window is empty")
	}
	return *setting.LiveSorobanStateSizeWindow, nil
}

func (c *changeSet) writeSizeWindow(window sizeWindow) error {
	return c.writeSetting(xdr.ConfigSettingEntry{
		ConfigSettingId: xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow, LiveSorobanStateSizeWindow: (*[]xdr.Uint64)(&window),
	})
}

func (w sizeWindow) computeSum() (sum uint64) {
	for _, sample := range w {
		sum += uint64(sample)
	}
	return sum
}

func (w sizeWindow) computeMean() uint64 { return w.computeSum() / uint64(len(w)) }

// appendSample returns a copy of w with sample instead of its oldest sample.
func (w sizeWindow) appendSample(sample uint64) sizeWindow {
	return append(slices.Clone(w[1:]), xdr.Uint64(sample))
}

// listSuccessors returns each window that can follow w and has the given mean,
// which is rounded down. From protocol 23 only the Soroban host can compute the
// sample, so the header hash must select one. An unchanged size comes first.
func (w sizeWindow) listSuccessors(mean uint64) (successors []sizeWindow) {
	count, keptSum := uint64(len(w)), w[1:].computeSum()
	for sum := max(mean*count, keptSum); sum-mean*count < count; sum++ {
		successors = append(successors, w.appendSample(sum-keptSum))
		if last := len(successors) - 1; sum-keptSum == uint64(w[count-1]) {
			successors[0], successors[last] = successors[last], successors[0]
		}
	}
	return successors
}
