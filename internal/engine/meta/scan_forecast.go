package meta

import (
	"sync/atomic"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// forecastLedgers is how far ahead the stores load the buckets that eviction will scan: about a minute of a dense chunk.
	forecastLedgers = 8192
	// forecastIntervalLedgers is how often the forecast is corrected by the true iterator.
	forecastIntervalLedgers = forecastLedgers / 8
)

// scanForecaster has the stores load the deep buckets that the eviction scan of a shallow list is about to reach.
// It never affects a result.
type scanForecaster struct {
	dueLedger chain.Sequence
	isRunning atomic.Bool
}

// findScannedBucket is bucketlist.DeepOptions.FindScanned. Each ledger writes the iterator, so level 0 has it.
func findScannedBucket(local *bucketlist.List) (_ bucketlist.BucketID, isFound bool) {
	changes := changeSet{live: local}
	changes.begin(local.Ledger()+1, 0)
	stored, err := changes.readSetting(xdr.ConfigSettingIdConfigSettingEvictionIterator)
	if err != nil {
		return bucketlist.BucketID{}, false
	}
	return convertIterator(stored.EvictionIterator).BucketID, true
}

// startIfDue starts a forecast for the ledgers after those of live, up to horizon.
func (f *scanForecaster) startIfDue(live *bucketlist.List, horizon chain.Sequence) {
	ledger := live.Ledger()
	if ledger < f.dueLedger || f.isRunning.Load() {
		return
	}
	f.dueLedger = ledger + forecastIntervalLedgers
	changes := changeSet{live: live}
	changes.begin(ledger+1, 0)
	// There are no settings before protocol 20. The scan meets any other error again.
	archival, archivalErr := changes.readSetting(xdr.ConfigSettingIdConfigSettingStateArchival)
	stored, iteratorErr := changes.readSetting(xdr.ConfigSettingIdConfigSettingEvictionIterator)
	if archivalErr != nil || iteratorErr != nil {
		return
	}
	forecast, ledgers := live.NewScanForecast(), chain.Range{First: ledger + 1, Last: min(ledger+forecastLedgers, horizon)}
	f.isRunning.Store(true)
	go func() {
		defer f.isRunning.Store(false)
		simulateScan(forecast, archival.StateArchivalSettings, convertIterator(stored.EvictionIterator), ledgers)
	}()
}

// simulateScan moves iterator through ledgers, a checkpoint at a time, as if no limit on evictions stopped it. It ends at the first error.
func simulateScan(forecast *bucketlist.ScanForecast, settings *xdr.StateArchivalSettings, iterator evictionIterator, ledgers chain.Range) {
	firstLevel := int(settings.StartingEvictionScanLevel)
	if max(firstLevel, iterator.Level) >= bucketlist.LevelCount {
		return
	}
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last.Checkpoint(); checkpoint += chain.CheckpointLedgers {
		if iterator.WasReplacedBy(checkpoint.CheckpointRange().First) {
			iterator.offset = 0
		}
		remainingBytes := chain.CheckpointLedgers * int64(settings.EvictionScanSize)
		for range 2 * bucketlist.LevelCount {
			position := bucketlist.Position{Checkpoint: checkpoint, BucketID: iterator.BucketID}
			sizeBytes, err := forecast.MeasureIfNewer(position, versionWithSoroban)
			if err != nil {
				return
			}
			if sizeBytes > 0 {
				if iterator.offset+remainingBytes <= sizeBytes {
					iterator.offset += remainingBytes
					break
				}
				remainingBytes -= max(sizeBytes-iterator.offset, 0)
			}
			iterator = evictionIterator{BucketID: getNextBucket(iterator.BucketID, firstLevel)}
		}
	}
}
