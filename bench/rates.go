package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"ledgersync/internal/sim/scenario"
)

const (
	rateRoundCount    = 3
	rateRoundDuration = 300 * time.Millisecond
)

// machineRates holds the best of rateRoundCount rounds. The CPU rates are
// signatures or uncompressed bytes for each core-second, with all cores busy.
type machineRates struct {
	CoreCount                            int
	Signatures, SHA256, Inflate, Deflate float64
	Zstd, MinLZ                          float64 // on meta
	DiskBytesPerSecond                   float64
	LoopbackBytesPerSecond               float64
	// OwnSignatures is the rate of ledgersync's verifier. It is not part of the floor.
	OwnSignatures float64
	// MetaCompressionRatio is uncompressed over compressed bytes, with zstd.
	MetaCompressionRatio float64
}

// step does a few milliseconds of work and returns its amount.
type step func() (amount int, err error)

// rateCase is one way to do a kind of work. newStep is called for each core.
type rateCase struct {
	best    *float64
	newStep func() step
}

func measureRates(ctx context.Context, directory string, description *scenario.Scenario, work *minimumWork, inputs *rateInputs) (*machineRates, error) {
	rates := &machineRates{CoreCount: runtime.GOMAXPROCS(0), MetaCompressionRatio: 1}
	block := make([]byte, 256<<10)
	cases := append(listSignatureCases(rates, description),
		rateCase{&rates.SHA256, func() step {
			return func() (int, error) { _ = sha256.Sum256(block); return len(block), nil }
		}},
		rateCase{&rates.Inflate, newInflateCase(inputs.inflate)},
		rateCase{&rates.Deflate, func() step {
			writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
			return cycleSamples(inputs.deflate, func(index int) error { return writeGzip(writer, io.Discard, inputs.deflate[index]) })
		}})
	if len(inputs.meta) == 0 {
		inputs.meta = inputs.inflate // The meta of an empty ledger is its header.
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	if err != nil {
		return nil, err
	}
	meta := bytes.Join(inputs.meta, nil)
	rates.MetaCompressionRatio = float64(len(meta)) / float64(len(encoder.EncodeAll(meta, nil)))
	cases = append(cases, rateCase{&rates.Zstd, func() step {
		output := make([]byte, 0, 2*maxSampleBytes)
		return cycleSamples(inputs.meta, func(index int) error { encoder.EncodeAll(inputs.meta[index], output); return nil })
	}}, rateCase{&rates.MinLZ, newMinLZCase(inputs.meta)})
	for range rateRoundCount {
		for _, current := range cases {
			amount, _, cpuTime, err := runOnAllCores(current.newStep)
			if err != nil {
				return nil, err
			}
			*current.best = max(*current.best, amount/cpuTime.Seconds())
		}
		// Many disks are fast only for a burst, so each round writes as much as a node stores.
		diskRate, diskErr := measureDisk(directory, computeStoredBytes(description, work, rates))
		loopbackRate, loopbackErr := measureLoopback()
		if err := errors.Join(diskErr, loopbackErr, ctx.Err()); err != nil {
			return nil, err
		}
		rates.DiskBytesPerSecond, rates.LoopbackBytesPerSecond = max(rates.DiskBytesPerSecond, diskRate), max(rates.LoopbackBytesPerSecond, loopbackRate)
	}
	return rates, nil
}

func newMinLZCase(samples [][]byte) func() step {
	return func() step {
		output := make([]byte, minlz.MaxEncodedLen(maxSampleBytes))
		return cycleSamples(samples, func(index int) error {
			_, err := minlz.Encode(output, samples[index], minlz.LevelSuperFast)
			return err
		})
	}
}

// runOnAllCores repeats a step on each core for rateRoundDuration. Creating the steps is not timed.
func runOnAllCores(newStep func() step) (amount float64, elapsed, cpuTime time.Duration, err error) {
	steps := make([]step, runtime.GOMAXPROCS(0))
	err = runInParallel(len(steps), func(index int) error {
		steps[index] = newStep()
		_, err := steps[index]()
		return err
	})
	if err != nil {
		return 0, 0, 0, err
	}
	var total atomic.Int64
	start, startCPUTime := time.Now(), getCPUTime()
	err = runInParallel(len(steps), func(index int) error {
		for {
			count, err := steps[index]()
			if total.Add(int64(count)); err != nil || time.Since(start) > rateRoundDuration {
				return err
			}
		}
	})
	return float64(total.Load()), time.Since(start), getCPUTime() - startCPUTime, err
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// nextSampleIndex spreads the cores over the samples.
var nextSampleIndex atomic.Int64

// cycleSamples returns a step that processes the next sample. It repeats a
// small one, so that every sample stands for an equal share of the bytes.
func cycleSamples(samples [][]byte, process func(index int) error) step {
	return func() (amount int, err error) {
		index := int(nextSampleIndex.Add(1)) % len(samples)
		for ; amount < maxSampleBytes && err == nil; amount += len(samples[index]) {
			err = process(index)
		}
		return amount, err
	}
}

func writeGzip(writer *gzip.Writer, output io.Writer, content []byte) error {
	writer.Reset(output)
	_, err := writer.Write(content)
	return errors.Join(err, writer.Close())
}

func newInflateCase(samples [][]byte) func() step {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	compressed := make([]bytes.Buffer, len(samples))
	for index, sample := range samples {
		_ = writeGzip(writer, &compressed[index], sample) // A bytes.Buffer accepts every write.
	}
	return func() step {
		var reader gzip.Reader
		return cycleSamples(samples, func(index int) error {
			err := reader.Reset(bytes.NewReader(compressed[index].Bytes()))
			if err == nil {
				_, err = reader.WriteTo(io.Discard)
			}
			return err
		})
	}
}
