package state

import "slices"

// VisitOffers calls visit with the seller and the ID of each offer that sells one xdr(Asset) for another, in any order.
func (s *State) VisitOffers(selling, buying []byte, visit func(seller [32]byte, id int64)) error {
	if s.book == nil {
		s.loadOrderBook()
	}
	if m := s.book[string(slices.Concat(selling, buying))]; m != nil {
		for _, block := range m.blocks {
			for index := range block {
				visit(block[index].seller, block[index].id)
			}
		}
	}
	return s.Err()
}
