package coordinator

import "slices"

// pageBytes is the approximate size of a full page. A save rewrites at most one such page of each list.
const pageBytes = 16 << 10

// page is one catalog entry of a list that only grows.
type page[Item any] struct {
	key   string
	items []Item
}

// pageWriter fills the last page of a list before it starts another, so that the number
// of keys follows the size of the list and not the number of saves. Each leadership starts a new page.
type pageWriter[Item any] struct {
	itemBytes int
	// makeKey returns the key of a new page.
	makeKey func(first Item) string
	last    page[Item]
}

// appendItems returns the pages that must be saved to add items.
func (w *pageWriter[Item]) appendItems(items []Item) (changed []page[Item]) {
	capacity := max(1, pageBytes/w.itemBytes)
	for len(items) > 0 {
		if len(w.last.items)%capacity == 0 {
			w.last = page[Item]{key: w.makeKey(items[0])}
		}
		count := min(len(items), capacity-len(w.last.items))
		w.last.items, items = slices.Concat(w.last.items, items[:count]), items[count:]
		changed = append(changed, w.last)
	}
	return changed
}
