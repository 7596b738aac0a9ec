package query_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
)

type generationBackend struct {
	excerptCounter
	generation atomic.Uint64
}

func (b *generationBackend) GetContentGeneration() uint64 { return b.generation.Load() }

func TestNewContentGenerationDropsCachedPaymentsAndTokenSums(t *testing.T) {
	t.Parallel()
	backend := new(generationBackend)
	node := startContractNode(t, nodeOptions{wrapBackend: func(store query.Backend) query.Backend {
		backend.Backend = store
		return backend
	}})
	countReads := func(read func()) int64 {
		backend.count.Store(0)
		read()
		return backend.count.Load()
	}
	token := findHolding(t, node.testChain, "tokens")
	for name, read := range map[string]func(){
		"payments": func() { node.getJSON("/horizon/accounts/"+node.getRootAddress()+"/payments?limit=200", new(any)) },
		"tokens": func() {
			node.readList(fmt.Sprintf("/v1/accounts/%s/tokens?token=%s&limit=2", token.holder, token.asset), "tokens")
		},
	} {
		uncachedCount := countReads(read)
		require.Less(t, countReads(read), uncachedCount, name)
		backend.generation.Add(1)
		require.Equal(t, uncachedCount, countReads(read), name)
	}
}
