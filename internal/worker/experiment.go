package worker

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/archive"
	"ledgersync/internal/chain"
	"ledgersync/internal/mirror"
)

var (
	shouldDownload  = os.Getenv("EXPERIMENT_DOWNLOAD") != ""
	slowWorkerNames = strings.Split(os.Getenv("EXPERIMENT_SLOW_WORKERS"), ",")
)

// emulateSlowWorker makes the engine of the workers in slowWorkerNames four times slower.
func (l *lease) emulateSlowWorker(engineTime time.Duration) {
	if slices.Contains(slowWorkerNames, l.worker.options.Name) {
		for range 3 {
			sleep(l.ctx, engineTime)
			l.noteActivity()
		}
	}
}

// startDownloads fetches and verifies the results file and the new buckets of
// batch while it waits for the writer, which then stores them without compressing.
func (l *lease) startDownloads(batch chain.Batch) {
	if !shouldDownload || batch.Snapshot == nil {
		return
	}
	last := batch.Ledgers[len(batch.Ledgers)-1].Sequence
	downloads := map[chain.Hash]func(io.Writer) error{}
	if len(batch.Ledgers) == last.CheckpointRange().Count() {
		ledgers := slices.Clone(batch.Ledgers)
		downloads[chain.Hash{}] = l.startDownload(archive.File{Category: archive.CategoryResults, Checkpoint: last}, func(content io.Reader) error {
			return archive.ReadResults(content, ledgers)
		})
	} else {
		downloads[chain.Hash{}] = l.startDownload(archive.File{Category: archive.CategoryResults, Checkpoint: last}, func(content io.Reader) error {
			ledgers, _, err := l.node.source.pool.GetHeaders(l.ctx, mirror.HeaderRequest{
				Checkpoint: last, Anchor: &chain.Anchor{Ledger: last, Hash: batch.Ledgers[len(batch.Ledgers)-1].Hash},
			})
			if err != nil {
				return err
			}
			return archive.ReadResults(content, ledgers)
		})
	}
	for _, bucket := range batch.Snapshot.NewBuckets {
		hash := bucket.Hash()
		downloads[hash] = l.startDownload(archive.File{Category: archive.CategoryBucket, Bucket: hash}, func(content io.Reader) error {
			_, err := io.Copy(io.Discard, archive.NewBucketReader(content, hash))
			return err
		})
	}
	batch.Snapshot.Downloads = downloads
}

func (l *lease) startDownload(file archive.File, verify func(io.Reader) error) func(io.Writer) error {
	var compressed bytes.Buffer
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, err = l.node.source.pool.Fetch(l.ctx, mirror.Request{File: file, StartCopy: func() io.Writer {
			compressed.Reset()
			return &compressed
		}}, verify)
	}()
	return func(output io.Writer) error {
		if <-done; err == nil {
			_, err = output.Write(compressed.Bytes())
		}
		return err
	}
}
