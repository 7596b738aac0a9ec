package deflate

import (
	"fmt"
	"hash/crc32"
	"io"
)

// Flags of a gzip header (RFC 1952).
const (
	flagHeaderChecksum = 1 << (iota + 1)
	flagExtra
	flagName
	flagComment
)

// maxHeaderTextBytes bounds the name and the comment of a member.
const maxHeaderTextBytes = 512

// GzipReader decompresses a gzip stream of one or more members, and checks their
// trailers. It accepts untrusted input. Errors are sticky: those of the source,
// io.ErrUnexpectedEOF and ErrCorrupt.
type GzipReader struct {
	pending             []byte
	err                 error
	isInMember          bool
	hasMember           bool
	checksum, sizeBytes uint32 // of the member so far; while its header is read, of the header
	decoder             decoder
}

// Reset starts to read source. It must precede the first Read.
func (r *GzipReader) Reset(source io.Reader) {
	r.pending, r.err, r.isInMember, r.hasMember = nil, nil, false, false
	r.decoder.setSource(source)
}

func (r *GzipReader) Read(buffer []byte) (int, error) {
	for len(r.pending) == 0 {
		switch {
		case r.err != nil:
			return 0, r.err
		case !r.isInMember:
			r.err = r.readHeader()
		case r.decoder.isStreamComplete():
			r.err = r.readTrailer()
		default:
			r.pending, r.err = r.decoder.decodeNext()
			r.checksum, r.sizeBytes = crc32.Update(r.checksum, crc32.IEEETable, r.pending), r.sizeBytes+uint32(len(r.pending))
		}
	}
	count := copy(buffer, r.pending)
	r.pending = r.pending[count:]
	return count, nil
}

// readField returns a little-endian field of up to four bytes, or 0 beyond the end of the source.
func (r *GzipReader) readField(sizeBytes uint) uint32 {
	d := &r.decoder
	if d.checkOverrun() != nil {
		return 0
	}
	d.fillInput()
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, d.input[d.position/8:][:sizeBytes])
	return uint32(d.readBits(8 * sizeBytes))
}

// checkField returns the error for a field of the header or the trailer, if any.
func (r *GzipReader) checkField(name string, expected, actual uint32) error {
	if err := r.decoder.checkOverrun(); err != nil || expected == actual {
		return err
	}
	return fmt.Errorf("%w: gzip %s: expected %#x, actual %#x", ErrCorrupt, name, expected, actual)
}

func (r *GzipReader) readHeader() error {
	const magicAndMethod = 0x088b1f
	d := &r.decoder
	if d.fillInput(); r.hasMember && d.position == 8*d.inputSize {
		return d.sourceErr
	}
	r.checksum = 0
	if err := r.checkField("header", magicAndMethod, r.readField(3)); err != nil {
		return err
	}
	flags := r.readField(1)
	r.readField(4) // the time
	r.readField(2) // the extra flags and the system
	if flags&flagExtra != 0 {
		for range r.readField(2) {
			r.readField(1)
		}
	}
	for _, flag := range [...]uint32{flagName, flagComment} {
		for sizeBytes := 1; flags&flag != 0 && r.readField(1) != 0; sizeBytes++ {
			if sizeBytes == maxHeaderTextBytes {
				return fmt.Errorf("%w: a gzip name or comment exceeds %d bytes", ErrCorrupt, maxHeaderTextBytes)
			}
		}
	}
	if actual := r.checksum & 0xffff; flags&flagHeaderChecksum != 0 {
		if err := r.checkField("header checksum", r.readField(2), actual); err != nil {
			return err
		}
	}
	r.isInMember, r.hasMember, r.checksum, r.sizeBytes = true, true, 0, 0
	d.startStream()
	return d.checkOverrun()
}

func (r *GzipReader) readTrailer() error {
	r.decoder.alignToByte()
	r.isInMember = false
	actual := r.checksum
	if err := r.checkField("checksum", r.readField(4), actual); err != nil {
		return err
	}
	return r.checkField("size", r.readField(4), r.sizeBytes)
}
