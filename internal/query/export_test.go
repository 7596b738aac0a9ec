package query

// PageBytes is the part of a reply or a body that needs no grant.
const PageBytes = freeBodyBytes

// GetGrantedBytes returns the query memory that requests hold.
func (h *Handler) GetGrantedBytes() int64 { return h.memory.GetUsedBytes() }

// ExpirePages makes each scan end its page as early as it may.
func (h *Handler) ExpirePages() { h.pageDuration = 0 }

// AppendCursorChecksum completes a cursor with a sum.
var AppendCursorChecksum = appendCursorChecksum

// ListHistoryKeys returns the index keys by which a history is searched.
var ListHistoryKeys = listHistoryKeys
