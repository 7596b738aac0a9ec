package movement

// OrderByExecution returns the movements of one operation, given in the order of their events, in
// the order in which they change balances. The orders differ for a strict-receive path payment, which
// credits its destination, converts from the last hop to the first, and then debits its source.
func OrderByExecution(movements []Movement) []Movement {
	if len(movements) == 0 || movements[0].Type != TypePathPaymentStrictReceive {
		return movements
	}
	last := len(movements) - 1
	ordered := append(make([]Movement, 0, len(movements)), movements[last])
	// Each trade is two movements, and consecutive trades that take the same asset belong to one hop.
	for start, end := last-2, last; start >= 1; start -= 2 {
		if start == 1 || movements[start-2].Asset != movements[start].Asset {
			ordered, end = append(ordered, movements[start:end]...), start
		}
	}
	return append(ordered, movements[0])
}
