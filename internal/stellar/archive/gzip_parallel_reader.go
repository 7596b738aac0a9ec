package archive

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"ledgersync/internal/platform/machine"
)

const (
	// flushMarker ends each block of parallelCompressor. It can also occur within one.
	flushMarker = "\x00\x00\xff\xff"
	// maxPieceBytes exceeds the size of an incompressible block.
	maxPieceBytes = parallelBlockBytes + parallelBlockBytes/16
	// maxParallelPieces inflate faster than one core computes SHA-256.
	maxParallelPieces = 8
	// maxJoinCount bounds the repeated work for a block with false markers.
	maxJoinCount       = 8
	deflateWindowBytes = 32 << 10
)

// deflatePiece is the compressed bytes between two flush markers, inflated on the assumption that it is independent.
type deflatePiece struct {
	compressed []byte
	content    bytes.Buffer
	// isWhole is true if the piece is whole blocks, none final, that refer to no earlier content.
	// If it also starts at a block boundary, content is what a serial inflate gives.
	isWhole bool
	done    sync.WaitGroup
}

var deflatePiecePool = sync.Pool{New: func() any { return new(deflatePiece) }}

// inflateSlots bounds the pieces that the process inflates at once. More would only take the cores from other work.
// It is a channel because tests in several synctest bubbles share it, and a semaphore cannot wake a waiter of another bubble.
var inflateSlots = make(chan struct{}, machine.GetCoreCount())

func (p *deflatePiece) inflate() {
	inflateSlots <- struct{}{}
	defer func() { <-inflateSlots }()
	var end flate.InflateCheckpoint
	inflater := flate.NewReaderOpts(bytes.NewReader(p.compressed), flate.WithEobCallback(func(checkpoint flate.InflateCheckpoint) { end = checkpoint }))
	p.content.Reset()
	p.content.Grow(parallelBlockBytes + bytes.MinRead)
	// The piece has no final block, so the read always fails. end tells how far it came.
	contentBytes, _ := p.content.ReadFrom(io.LimitReader(inflater, parallelBlockBytes+1))
	compressedBytes := int64(len(p.compressed))
	p.isWhole = !end.Final && end.CompressedOffset == compressedBytes && end.BitOffset == 0 && end.UncompressedOffset == contentBytes &&
		max(compressedBytes, contentBytes) <= MaxCompressionRatio*min(compressedBytes, contentBytes)
}

// parallelDecompressor inflates pieces on several cores, and everything from the first piece that is not whole on one.
type parallelDecompressor struct {
	source    io.Reader
	sourceErr error  // io.EOF at its end
	unsplit   []byte // read from source, and in no piece yet
	running   []*deflatePiece
	current   *deflatePiece // the piece that Read returns, or nil
	window    []byte        // the end of the content up to and including current
	checksum  uint32
	meter     ratioMeter // of the accepted pieces, and then of the serial part

	input        *bufio.Reader // of the serial part
	serial       io.Reader     // nil before the serial part
	isMemberRead bool          // true once serial reads the further members
	err          error
}

// NewParallelDecompressor is NewDecompressor for a large bucket. It uses several cores for the independent
// blocks that NewBucketCompressor writes, and one for any other gzip stream. The caller closes it exactly once.
func NewParallelDecompressor(compressed io.Reader) io.ReadCloser {
	input := bufio.NewReaderSize(compressed, 0) // larger reads bypass the minimal buffer
	header, err := input.Peek(len(gzipHeader))
	if err != nil {
		return NewDecompressor(io.MultiReader(bytes.NewReader(header), failedReader{err}))
	}
	if string(header) != gzipHeader {
		return NewDecompressor(input)
	}
	_, _ = input.Discard(len(gzipHeader)) // It is buffered.
	return &parallelDecompressor{source: input}
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

func (d *parallelDecompressor) Read(buffer []byte) (count int, _ error) {
	if d.serial == nil && (d.current == nil || d.current.content.Len() == 0) && !d.acceptPiece() {
		d.startSerial()
	}
	if d.serial == nil {
		return d.current.content.Read(buffer)
	}
	if d.err == nil {
		count, d.err = d.readSerial(buffer)
	}
	return count, d.err
}

// startPiece reports false if no marker follows within maxPieceBytes.
func (d *parallelDecompressor) startPiece() bool {
	index := bytes.Index(d.unsplit, []byte(flushMarker))
	for index < 0 && len(d.unsplit) < maxPieceBytes && d.sourceErr == nil {
		var count int
		searchOffset := max(0, len(d.unsplit)-len(flushMarker))
		d.unsplit = slices.Grow(d.unsplit, 4*gzipBufferBytes)
		count, d.sourceErr = d.source.Read(d.unsplit[len(d.unsplit):][:4*gzipBufferBytes])
		d.unsplit = d.unsplit[:len(d.unsplit)+count]
		if index = bytes.Index(d.unsplit[searchOffset:], []byte(flushMarker)); index >= 0 {
			index += searchOffset
		}
	}
	if index < 0 {
		return false
	}
	piece, end := deflatePiecePool.Get().(*deflatePiece), index+len(flushMarker)
	piece.compressed, d.unsplit = d.unsplit[:end], append(piece.compressed[:0], d.unsplit[end:]...)
	piece.done.Go(piece.inflate)
	d.running = append(d.running, piece)
	return true
}

// acceptPiece makes the next piece current, or reports false if it is not whole, even when joined with those after it.
func (d *parallelDecompressor) acceptPiece() bool {
	if d.current != nil {
		deflatePiecePool.Put(d.current)
		d.current = nil
	}
	for joinCount := 0; ; joinCount++ {
		for hasMore := true; hasMore && len(d.running) <= min(machine.GetCoreCount(), maxParallelPieces); {
			hasMore = d.startPiece()
		}
		if len(d.running) == 0 {
			return false
		}
		piece := d.running[0]
		if piece.done.Wait(); piece.isWhole {
			content := piece.content.Bytes()
			d.window = append(d.window, content[max(0, len(content)-deflateWindowBytes):]...)
			d.window = slices.Delete(d.window, 0, max(0, len(d.window)-deflateWindowBytes))
			d.checksum = crc32.Update(d.checksum, crc32.IEEETable, content)
			d.meter.compressedBytes += int64(len(piece.compressed))
			d.meter.inflatedBytes += int64(len(content))
			d.current, d.running = piece, d.running[1:]
			return true
		}
		if joinCount == maxJoinCount || len(d.running) == 1 || len(piece.compressed) > maxPieceBytes {
			return false
		}
		piece.compressed = append(piece.compressed, d.running[1].compressed...)
		d.running = slices.Delete(d.running, 1, 2) // It may still be running, so it is not pooled.
		piece.inflate()
	}
}

func (d *parallelDecompressor) startSerial() {
	var parts []io.Reader
	for _, piece := range d.running {
		parts = append(parts, bytes.NewReader(piece.compressed))
	}
	if d.sourceErr != nil {
		d.source = failedReader{d.sourceErr}
	}
	d.meter.source = io.MultiReader(append(parts, bytes.NewReader(d.unsplit), d.source)...)
	d.input = bufio.NewReaderSize(&d.meter, gzipBufferBytes)
	d.serial = flate.NewReaderDict(d.input, d.window)
}

func (d *parallelDecompressor) readSerial(buffer []byte) (int, error) {
	count, err := d.serial.Read(buffer)
	d.meter.inflatedBytes += int64(count)
	if !d.isMemberRead {
		if d.checksum = crc32.Update(d.checksum, crc32.IEEETable, buffer[:count]); errors.Is(err, io.EOF) {
			err = d.finishMember()
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return count, fmt.Errorf("inflate: %w", err)
	}
	if limitErr := d.meter.checkRatio(); limitErr != nil {
		return count, limitErr
	}
	return count, err
}

// finishMember checks the trailer of the first member. It returns io.EOF if no other follows.
func (d *parallelDecompressor) finishMember() (err error) {
	var trailer [8]byte
	if _, err := io.ReadFull(d.input, trailer[:]); err != nil {
		return rejectEOF(err)
	}
	if binary.LittleEndian.Uint32(trailer[:]) != d.checksum || binary.LittleEndian.Uint32(trailer[4:]) != uint32(d.meter.inflatedBytes) {
		return gzip.ErrChecksum
	}
	d.isMemberRead = true
	d.serial, err = gzip.NewReader(d.input)
	return err
}

// Close waits for the running pieces. It does not close the source.
func (d *parallelDecompressor) Close() error {
	for _, piece := range d.running {
		piece.done.Wait()
		deflatePiecePool.Put(piece)
	}
	return nil
}
