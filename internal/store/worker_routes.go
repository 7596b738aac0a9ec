package store

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// workerRoutes is the routes of the internal port that a worker's secret permits. Every other one is for members.
// None may delete or replace data, take part in consensus, or make the store open a location of the worker's choice.
var workerRoutes = []string{
	"PUT " + storeclient.SegmentsPath,
	"PUT " + storeclient.ObjectsPath + "/{id}",
	"GET " + storeclient.ObjectsPath + "/{id}/" + storeclient.OffsetParameter,
	"POST " + storeclient.ObjectsPath + "/{id}",
	"POST " + storeclient.ObjectsPath + "/{id}" + storeclient.RaceSuffix,
	"POST " + storeclient.ObjectsPath + "/{id}" + storeclient.ReleaseSuffix,
	"GET " + storeclient.ObjectsPath + "/{id}" + storeclient.ProgressSuffix,
	"GET " + storeclient.BucketsPath + "/{hash}",
	"POST " + storeclient.BucketsPath + "/{hash}",
	"POST " + storeclient.BucketsPath + "/{hash}" + storeclient.CheckSuffix,
	"POST " + storeclient.MergedQueryPath,
	"GET " + storeclient.MetaPath + "/{first}/{last}",
	"GET " + storeclient.StatesPath + "/{checkpoint}",
	"GET " + storeclient.SpareBytesPath,
	"GET " + storeclient.BacklogPath,
	"POST " + clonesource.RelayPath,
}

// serveInternalPort serves members and workers until ctx ends.
func (s *server) serveInternalPort(ctx context.Context) error {
	return transport.Serve(ctx, s.options.Listener, s.options.Credentials, checkPeerParameter(s.newHandler()), workerRoutes...)
}

// checkPeerParameter refuses a peer that is more than HOST:PORT. The store calls it with a member's
// key, so a path in it would give a worker any route of another member.
func checkPeerParameter(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		for _, peer := range request.URL.Query()[storeclient.PeerParameter] {
			if parsed, err := url.Parse("https://" + peer); err != nil || parsed.Host != peer {
				http.Error(response, fmt.Sprintf("peer is %.100q, expected HOST:PORT", peer), http.StatusBadRequest)
				return
			}
		}
		handler.ServeHTTP(response, request)
	})
}
