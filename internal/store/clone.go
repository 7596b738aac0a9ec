package store

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
)

// storedFiles is the Origin of clonesource.StoredLocation.
type storedFiles struct {
	clonesource.Origin
	server *server
}

func (f storedFiles) ReadFile(ctx context.Context, file archive.File) ([]byte, error) {
	return f.server.readOwnFile(ctx, file)
}

// serveCloneRelay reads for a worker what only this store can: its found segments, or a source that the worker cannot reach.
func (s *server) serveCloneRelay(writer http.ResponseWriter, request *http.Request) {
	clonesource.ServeRelay(writer, request, func(location string) (clonesource.Origin, error) {
		switch location {
		case clonesource.FoundLocation:
			return s.found.Load(), nil
		case clonesource.StoredLocation:
			return storedFiles{s.found.Load(), s}, nil
		}
		if source, isOpen := s.relayedSources.Load(location); isOpen {
			return source.(clonesource.Source), nil
		}
		// A worker must not read other files, buckets or hosts with this store's permissions.
		if urls := s.cloneSourceURLs.Load(); urls == nil || !slices.Contains(*urls, location) {
			return nil, fmt.Errorf("the leader has not named this location to store %s as a clone source", s.options.Name)
		}
		source, err := clonesource.Open(location)
		if err == nil {
			s.relayedSources.Store(location, source)
		}
		return source, err
	})
}

func (s *server) handleSpareBytes(response http.ResponseWriter, request *http.Request) error {
	segments, err := s.waitForSegments(request.Context())
	if err == nil {
		_, _ = fmt.Fprint(response, segments.Disk.GetSpareBytes()) // fails only if the client is gone
	}
	return err
}
