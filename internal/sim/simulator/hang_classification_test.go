package simulator

import (
	"strings"
	"testing"
)

func TestDeadlockIsClassifiedFromGoroutineStates(t *testing.T) {
	const durable, locked = "select (durable), synctest bubble 1", "sync.Mutex.Lock, synctest bubble 1"
	for _, test := range []struct {
		name     string
		states   []string
		expected bool
	}{
		{"mutex without a running holder", []string{durable, locked}, true},
		{"starved holder", []string{"runnable, synctest bubble 1", locked}, false},
		{"holder outside the bubble for a collection", []string{`runnable labels:{"process": "worker-0"}`, locked}, false},
		{"no blocked goroutine", []string{durable, "semacquire"}, false},
	} {
		var stacks strings.Builder
		for _, state := range append([]string{"running"}, test.states...) {
			stacks.WriteString("goroutine 1 [" + state + "]:\nmain.main()\n\n")
		}
		if actual := isDeadlock(classifyGoroutines([]byte(stacks.String()))); actual != test.expected {
			t.Errorf("%s: isDeadlock is %v, expected %v", test.name, actual, test.expected)
		}
	}
}
