package contractsim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"
)

func encodeSettingKey(id xdr.ConfigSettingId) []byte {
	return appendWords(nil, uint32(xdr.LedgerEntryTypeConfigSetting), uint32(id))
}

// readSetting returns the XDR of the value of a config setting that exists.
func (c *Closer) readSetting(id xdr.ConfigSettingId) []byte {
	key := encodeSettingKey(id)
	entry := c.state.Load(key).AppendValue(nil)
	return entry[4+len(key) : len(entry)-4]
}

func (c *Closer) writeSetting(id xdr.ConfigSettingId, value []byte) {
	key := encodeSettingKey(id)
	c.state.Load(key).Replace(appendWords(slices.Concat(appendWords(nil, c.getSequence()), key, value), emptyExtension))
}

// settingValue is the value of a config setting, and the protocol whose upgrade creates it.
type settingValue struct {
	protocol uint32
	id       xdr.ConfigSettingId
	value    any
}

// listSettings returns the config settings. Only the last three of ProtocolContracts affect a ledger; the limits are never checked.
func (c *Closer) listSettings() []settingValue {
	const costTypeCount = 23
	costs := make(xdr.ContractCostParams, costTypeCount)
	sample := xdr.Uint64(c.live.SumLocalBucketSizes())
	window := slices.Repeat([]xdr.Uint64{sample}, int(c.options.Archival.LiveSorobanStateSizeWindowSampleSize))
	iterator := xdr.EvictionIterator{BucketListLevel: c.options.Archival.StartingEvictionScanLevel, IsCurrBucket: true}
	return []settingValue{
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractMaxSizeBytes, xdr.Uint32(128 << 10)},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractComputeV0, xdr.ConfigSettingContractComputeV0{
			LedgerMaxInstructions: 1 << 40, TxMaxInstructions: 100_000_000, FeeRatePerInstructionsIncrement: 25, TxMemoryLimit: 40 << 20,
		}},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractLedgerCostV0, xdr.ConfigSettingContractLedgerCostV0{}},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractHistoricalDataV0, xdr.ConfigSettingContractHistoricalDataV0{}},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractEventsV0, xdr.ConfigSettingContractEventsV0{}},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractBandwidthV0, xdr.ConfigSettingContractBandwidthV0{}},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractCostParamsCpuInstructions, costs},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractCostParamsMemoryBytes, costs},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractDataKeySizeBytes, xdr.Uint32(250)},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractDataEntrySizeBytes, xdr.Uint32(128 << 10)},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingContractExecutionLanes, xdr.ConfigSettingContractExecutionLanesV0{
			LedgerMaxTxCount: 10_000,
		}},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingStateArchival, c.options.Archival},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow, window},
		{ProtocolContracts, xdr.ConfigSettingIdConfigSettingEvictionIterator, iterator},
		{ProtocolHotArchive, xdr.ConfigSettingIdConfigSettingContractParallelComputeV0, xdr.ConfigSettingContractParallelComputeV0{
			LedgerMaxDependentTxClusters: maxClusterCount,
		}},
		{ProtocolHotArchive, xdr.ConfigSettingIdConfigSettingContractLedgerCostExtV0, xdr.ConfigSettingContractLedgerCostExtV0{}},
		{ProtocolHotArchive, xdr.ConfigSettingIdConfigSettingScpTiming, xdr.ConfigSettingScpTiming{LedgerTargetCloseTimeMilliseconds: 5000}},
	}
}

// applyUpgrade raises the protocol to version, unless that is the present one. It returns the xdr(UpgradeEntryMeta<>).
func (c *Closer) applyUpgrade(version uint32) ([]byte, error) {
	if version == c.getVersion() {
		return appendWords(nil, emptyList), nil
	}
	for _, setting := range c.listSettings() {
		if setting.protocol <= c.getVersion() || setting.protocol > version {
			continue
		}
		entry, err := xdr.NewConfigSettingEntry(setting.id, setting.value)
		var encoded []byte
		if err == nil {
			encoded, err = entry.MarshalBinary()
		}
		if err != nil {
			return nil, fmt.Errorf("encode %s: %w", setting.id, err)
		}
		c.writeSetting(setting.id, encoded[4:])
	}
	changes, changeCount := c.state.EndStep(c.getSequence(), []byte{})
	c.state.Commit()
	upgrade := appendWords(nil, uint32(xdr.LedgerUpgradeTypeLedgerUpgradeVersion), version)
	c.header.LedgerVersion = xdr.Uint32(version)
	c.header.ScpValue.Upgrades = []xdr.UpgradeType{upgrade}
	return slices.Concat(appendWords(nil, 1), upgrade, appendWords(nil, changeCount), changes), nil
}

// sampleStateSize adds a sample to the size window if one is due, and returns the mean of the window.
func (c *Closer) sampleStateSize() (meanBytes uint64) {
	const id = xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow
	window := c.readSetting(id)
	samples := window[4:]
	if c.getSequence()%uint32(c.options.Archival.LiveSorobanStateSizeWindowSamplePeriod) == 0 {
		sample := c.live.SumLocalBucketSizes()
		if c.getVersion() >= ProtocolHotArchive {
			sample /= 8 // The real sample is the memory that the Soroban host needs for the contract entries.
		}
		appendInt64(samples[:copy(samples, samples[8:])], sample)
		c.writeSetting(id, window)
		c.state.EndStep(c.getSequence(), nil)
		c.state.Commit()
	}
	var sum uint64
	for sample := range slices.Chunk(samples, 8) {
		sum += binary.BigEndian.Uint64(sample)
	}
	return sum / uint64(len(samples)/8)
}
