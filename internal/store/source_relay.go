package store

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
)

// storedFiles is the Origin of clonesource.StoredLocation.
type storedFiles struct {
	clonesource.Origin
	history *nodeHistory
}

func (f storedFiles) ReadFile(ctx context.Context, file archive.File) ([]byte, error) {
	return f.history.readFile(ctx, file)
}

// sourceRelay reads for a worker what only this store can: its found segments, or a source that the worker cannot reach.
type sourceRelay struct {
	storeName string
	found     *foundFiles
	history   *nodeHistory
	// sources holds the clonesource.Source of each URL that a worker has asked for.
	sources sync.Map
	// sourceURLs is protocol.Settings.CloneSources, or nil before the first settings.
	sourceURLs atomic.Pointer[[]string]
}

func (r *sourceRelay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	clonesource.ServeRelay(writer, request, r.openOrigin)
}

func (r *sourceRelay) openOrigin(location string) (clonesource.Origin, error) {
	switch location {
	case clonesource.FoundLocation:
		return r.found.getDirectory(), nil
	case clonesource.StoredLocation:
		return storedFiles{r.found.getDirectory(), r.history}, nil
	}
	if source, isOpen := r.sources.Load(location); isOpen {
		return source.(clonesource.Source), nil
	}
	// A worker must not read other files, buckets or hosts with this store's permissions.
	if urls := r.sourceURLs.Load(); urls == nil || !slices.Contains(*urls, location) {
		return nil, fmt.Errorf("the leader has not named this location to store %s as a clone source", r.storeName)
	}
	source, err := clonesource.Open(location)
	if err == nil {
		r.sources.Store(location, source)
	}
	return source, err
}
