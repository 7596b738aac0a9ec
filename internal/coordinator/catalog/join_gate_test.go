package catalog

import (
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
)

// The test fails if a release of etcd renames, reorders or omits a message of joinGate.
func TestEtcdLogsTheMessagesOfTheJoinGate(t *testing.T) {
	t.Parallel()
	m, gate := newStoppedMember(t), &joinGate{Core: debugCore{}}
	configuration := m.newServerConfig(bootstrap{peers: m.options.Peers[:1]}, nil)
	configuration.Logger = zap.New(gate)
	etcd, err := etcdserver.NewServer(configuration)
	requireNoError(t, err)
	etcd.Start()
	etcd.HardStop()
	if actual := gate.state.Load(); actual != gateAfterRequests {
		t.Fatalf("gate state after the load: expected %d, actual %d", gateAfterRequests, actual)
	}
}
