package coordinator

import (
	"context"
	"net/http"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/wire/transport"
)

// relayProcedure is served by every coordinator, whether or not it leads.
const relayProcedure = "/ledgersync.Coordinator/RelayNetworkRequest"

// networkRelays lets a leader that cannot reach a network endpoint do so through the other coordinators.
type networkRelays struct {
	relays            []tip.Relay
	peerClient        *http.Client
	endpointTransport *http.Transport
}

func newNetworkRelays(credentials *transport.Credentials, addresses []string) *networkRelays {
	r := &networkRelays{peerClient: transport.NewCallClient(credentials), endpointTransport: httpclient.NewTransport()}
	for _, address := range addresses {
		r.relays = append(r.relays, func(ctx context.Context, request *tip.RelayRequest) (*tip.RelayReply, error) {
			return transport.Call[tip.RelayRequest, tip.RelayReply](ctx, r.peerClient, address, relayProcedure, request)
		})
	}
	return r
}

// newClient returns a client of urls that falls back to the relays.
func (r *networkRelays) newClient(urls []string) (*tip.Client, error) {
	client, err := tip.NewClient(urls...)
	if err == nil {
		client.SetRelays(r.relays)
	}
	return client, err
}

func (r *networkRelays) registerHandler(mux *http.ServeMux) {
	transport.HandleCall(mux, relayProcedure, func(ctx context.Context, request *tip.RelayRequest) (*tip.RelayReply, error) {
		return tip.SendRelayed(ctx, r.endpointTransport, request)
	})
}

func (r *networkRelays) closeConnections() {
	r.peerClient.CloseIdleConnections()
	r.endpointTransport.CloseIdleConnections()
}
