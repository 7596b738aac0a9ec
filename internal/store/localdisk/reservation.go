package localdisk

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
)

// reservationStepBytes is what a file of unknown size reserves at a time.
const reservationStepBytes = 1 << 20

// Reservation is the space of one file that is being written. Without it, files that each fit would together fill the
// disk, fail, free their space and start again. Its methods belong to one goroutine.
type Reservation struct {
	// WaitForWrite, if not nil, ends a write in the background. Until then its bytes count both as reserved and as used.
	WaitForWrite func() error

	disk                                    *Disk
	sizeBytes, announcedBytes, writtenBytes int64
}

// ReserveSpace reserves a file of sizeBytes, which is at most 0 if it is unknown. Unless it fails, the caller must call Release.
func (d *Disk) ReserveSpace(sizeBytes int64) (*Reservation, error) {
	if space := d.GetSpace(); space.FullError != nil {
		return nil, space.FullError
	}
	r := &Reservation{disk: d}
	return r, r.grow(max(sizeBytes, 0))
}

func (r *Reservation) grow(addedBytes int64) error {
	d := r.disk
	d.unwrittenBytes.Add(addedBytes)
	// If the free space is unknown, the write decides.
	freeBytes, err := d.options.FS.GetFreeBytes(d.options.Directory)
	if freeBytes < d.ComputeRequiredBytes(0) && r.WaitForWrite != nil {
		_ = r.WaitForWrite() // Its error is sticky.
		freeBytes, err = d.options.FS.GetFreeBytes(d.options.Directory)
	}
	if err == nil && freeBytes < d.ComputeRequiredBytes(0) {
		d.unwrittenBytes.Add(-addedBytes)
		return d.markFull(r.sizeBytes+addedBytes, fmt.Errorf("%s free", humanize.IBytes(freeBytes)))
	}
	r.sizeBytes += addedBytes
	return nil
}

// GetSizeBytes returns what is reserved so far, with the written part.
func (r *Reservation) GetSizeBytes() int64 { return r.sizeBytes }

// Write counts data as written, and grows the reservation if data exceeds it.
func (r *Reservation) Write(data []byte) (int, error) {
	byteCount, err := announcingWriter{r}.Write(data)
	r.MarkWritten(byteCount)
	return byteCount, err
}

// AnnounceWrites returns a writer that only grows the reservation. It is for a file whose writer buffers, and calls MarkWritten itself.
func (r *Reservation) AnnounceWrites() io.Writer { return announcingWriter{r} }

type announcingWriter struct{ space *Reservation }

func (w announcingWriter) Write(data []byte) (int, error) {
	r := w.space
	r.announcedBytes += int64(len(data))
	if missingBytes := r.announcedBytes - r.sizeBytes; missingBytes > 0 {
		if err := r.grow(max(missingBytes, min(r.sizeBytes, reservationStepBytes))); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// MarkWritten moves byteCount announced bytes from the reserved space to the used space.
func (r *Reservation) MarkWritten(byteCount int) {
	r.writtenBytes += int64(byteCount)
	r.disk.unwrittenBytes.Add(-int64(byteCount))
}

// Release returns the part that was not written.
func (r *Reservation) Release() { r.disk.unwrittenBytes.Add(r.writtenBytes - r.sizeBytes) }
