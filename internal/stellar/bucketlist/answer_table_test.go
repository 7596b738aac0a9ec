package bucketlist

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// The selectors include 0 and repetitions, and every third answer has no record.
func TestAnswerTableKeepsTheLastAnswerOfEachSelector(t *testing.T) {
	var table answerTable
	expected, random := map[selector][]byte{}, rand.New(rand.NewPCG(1, 2))
	getSelector := func(index int) selector { return selector(index%32)<<40 | selector(index/32) }
	for step := range 2000 {
		asked := getSelector(random.IntN(step%1000 + 1))
		expected[asked] = bytes.Repeat([]byte{byte(step)}, step%3*4)
		table.add(asked, expected[asked])
	}
	for index := range 1100 {
		asked := getSelector(index)
		records, isAdded := expected[asked]
		if actual, isKnown := table.find(asked); isKnown != isAdded || !bytes.Equal(records, actual) {
			t.Fatalf("selector %x: expected %x and %v, actual %x and %v", asked, records, isAdded, actual, isKnown)
		}
	}
	if table.count != len(expected) {
		t.Errorf("expected %d selectors, actual %d", len(expected), table.count)
	}
}
