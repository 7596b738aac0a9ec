package networktip

import (
	"context"
	"net/http"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/wire/transport"
)

// relayProcedure is served by every coordinator, whether or not it leads.
const relayProcedure = "/ledgersync.Coordinator/RelayNetworkRequest"

// Relays lets a leader that cannot reach a network endpoint do so through the other coordinators.
type Relays struct {
	relays            []tip.Relay
	peerClient        *http.Client
	endpointTransport *http.Transport
}

// NewRelays returns a relay for the coordinator at each of addresses.
func NewRelays(credentials *transport.Credentials, addresses []string) *Relays {
	r := &Relays{peerClient: transport.NewCallClient(credentials), endpointTransport: httpclient.NewTransport()}
	for _, address := range addresses {
		r.relays = append(r.relays, func(ctx context.Context, request *tip.RelayRequest) (*tip.RelayReply, error) {
			return transport.Call[tip.RelayRequest, tip.RelayReply](ctx, r.peerClient, address, relayProcedure, request)
		})
	}
	return r
}

// newClient returns a client of urls that falls back to the relays.
func (r *Relays) newClient(urls []string) (*tip.Client, error) {
	client, err := tip.NewClient(urls...)
	if err == nil {
		client.SetRelays(r.relays)
	}
	return client, err
}

// RegisterHandler makes this coordinator a relay for the others.
func (r *Relays) RegisterHandler(mux *http.ServeMux) {
	transport.HandleCall(mux, relayProcedure, func(ctx context.Context, request *tip.RelayRequest) (*tip.RelayReply, error) {
		return tip.SendRelayed(ctx, r.endpointTransport, request)
	})
}

// CloseConnections closes the idle connections to the coordinators and the endpoints.
func (r *Relays) CloseConnections() {
	r.peerClient.CloseIdleConnections()
	r.endpointTransport.CloseIdleConnections()
}

// List returns one relay for each other coordinator.
func (r *Relays) List() []tip.Relay { return r.relays }
