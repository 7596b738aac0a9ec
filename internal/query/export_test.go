package query

// LimitArchiveMemory calls limitArchiveMemory and returns the most memory that archive files may then take.
func (h *Handler) LimitArchiveMemory(memoryBytes int64) int64 {
	h.limitArchiveMemory(memoryBytes)
	return int64(cap(h.openSlots))*maxOpenBytes + h.maxDownloadBytes
}
