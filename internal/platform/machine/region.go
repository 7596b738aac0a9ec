package machine

import "golang.org/x/sys/unix"

// MapRegion returns anonymous memory outside the Go heap, for the life of the
// process. A page counts as used from its first access until ReleasePages.
func MapRegion(sizeBytes int) ([]byte, error) {
	region, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err == nil {
		adviseHugePages(region)
	}
	return region, err
}

// ReleasePages returns the pages of a region to the system. Their content is then arbitrary.
func ReleasePages(region []byte) {
	_ = unix.Madvise(region, unix.MADV_DONTNEED) // the pages would only stay in use
}
