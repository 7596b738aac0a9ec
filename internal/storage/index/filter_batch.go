package index

// bytesPerRead is how many cached bytes can be copied in the time of one further read.
const bytesPerRead = 8 << 10

// visitMatches calls visit with each of keySets for which mayContain holds. Where
// enough consecutive sets fall into one partition, it reads that filter whole.
func (r *runReader) visitMatches(buffer *[]byte, keySets []KeySet, visit func(KeySet) error) error {
	for len(keySets) > 0 {
		current, count := r.findFilter(keySets[0].Key.Prefix), 1
		for count < len(keySets) && r.findFilter(keySets[count].Key.Prefix) == current {
			count++
		}
		mayContain := func(prefix uint64) (bool, error) { return r.mayContain(buffer, prefix) }
		if current != nil && int(current.filterLineCount)*filterLineBytes <= (count-1)*bytesPerRead {
			filter, err := r.readBytes(buffer, current.getFilterOffset(), int(current.filterLineCount)*filterLineBytes)
			if err != nil {
				return err
			}
			mayContain = func(prefix uint64) (bool, error) {
				offset := current.getLineOffset(prefix)
				line, err := r.verifyOrRestore(filter[offset:offset+filterLineBytes], current.getFilterOffset()+offset)
				return err == nil && filterProbe(prefix).hasBits(line), err
			}
		}
		for _, keys := range keySets[:count] {
			isCandidate, err := mayContain(keys.Key.Prefix)
			if isCandidate {
				err = visit(keys)
			}
			if err != nil {
				return err
			}
		}
		keySets = keySets[count:]
	}
	return nil
}
