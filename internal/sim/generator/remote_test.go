package generator_test

import (
	"context"
	"maps"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
)

// runningShard is a generator.ServeShard on its own goroutine.
type runningShard struct {
	directory string
	cancel    context.CancelFunc
	result    chan error
}

func startShards(t *testing.T, parameters scenario.Chain, count int) (shards []runningShard, urls []string) {
	t.Helper()
	for index := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		shard := runningShard{t.TempDir(), cancel, make(chan error, 1)}
		go func() {
			defer close(shard.result)
			_, err := generator.ServeShard(ctx, parameters, generator.Shard{Index: index, Count: count}, shard.directory, listener)
			shard.result <- err
		}()
		t.Cleanup(func() { t.Logf("unread result of shard %d: %v", index, <-shard.result) })
		shards, urls = append(shards, shard), append(urls, "http://"+listener.Addr().String())
	}
	return shards, urls
}

func TestServedShardsEqualThoseThatCloseTheChainThemselves(t *testing.T) {
	const shardCount = 3
	payments := scenario.Chain{Seed: 3, Ledgers: 130, Accounts: 50, Load: []scenario.LoadPoint{{0, 0}, {1, 10}}}
	for name, parameters := range map[string]scenario.Chain{
		"contracts": generatortest.NewContractParameters(270, 8), "payments": payments,
		"offers signed by the shards": generatortest.NewPublicParameters(127, 40),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shards, urls := startShards(t, parameters, shardCount)
			_, err := generator.GenerateWithShards(t.Context(), parameters, urls, t.TempDir(), nil)
			require.NoError(t, err)
			for index, shard := range shards {
				require.NoError(t, <-shard.result)
				directory := t.TempDir()
				_, err := generator.GenerateShard(t.Context(), parameters, generator.Shard{Index: index, Count: shardCount}, directory, nil)
				require.NoError(t, err)
				if expected, actual := hashFiles(t, directory), hashFiles(t, shard.directory); !maps.Equal(expected, actual) {
					t.Errorf("files of shard %d: expected %v, actual %v", index, expected, actual)
				}
			}
		})
	}
}

func TestLossOfAShardFailsEveryProcess(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(100_000, 8)
	shards, urls := startShards(t, parameters, 2)
	_, err := generator.GenerateWithShards(t.Context(), parameters, urls, t.TempDir(), func(generator.Progress) { shards[1].cancel() })
	if err == nil || !strings.Contains(err.Error(), "shard 1") {
		t.Errorf("expected an error that names shard 1, actual %v", err)
	}
	for index, shard := range shards {
		if err := <-shard.result; err == nil {
			t.Errorf("shard %d reports success", index)
		}
		if _, err := generator.ReadManifest(shard.directory); err == nil {
			t.Errorf("shard %d is marked as complete", index)
		}
	}
}

func TestShardRefusesAnotherChainOrIndex(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewContractParameters(70, 1)
	_, urls := startShards(t, parameters, 2)
	other := parameters
	other.Seed++
	_, chainErr := generator.GenerateWithShards(t.Context(), other, urls, t.TempDir(), nil)
	_, indexErr := generator.GenerateWithShards(t.Context(), parameters, []string{urls[1], urls[0]}, t.TempDir(), nil)
	for _, err := range []error{chainErr, indexErr} {
		if err == nil || !strings.Contains(err.Error(), "check --scenario and the order of --peer") {
			t.Errorf("expected a refusal, actual %v", err)
		}
	}
}
