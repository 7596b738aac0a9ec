package backup

import (
	"fmt"
	"net/url"
	"strings"

	"ledgersync/internal/source/objectstore"
)

// Locations is the locations to which a store may upload.
type Locations []objectstore.Store

// OpenLocations returns the valid locations of allowed. It does no I/O.
func OpenLocations(allowed []string) (roots Locations) {
	for _, location := range allowed {
		if root, err := objectstore.Open(location); err == nil {
			roots = append(roots, root)
		}
	}
	return roots
}

// OpenAllowed returns the store at location if that is one of l or lies below one, with the same
// parameters. It uses that one's connections, so their number does not depend on the requested prefixes.
func (l Locations) OpenAllowed(location string) (objectstore.Store, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	requested, err := url.Parse(store.String())
	if err != nil {
		return nil, err
	}
	for _, root := range l {
		if base, err := url.Parse(root.String()); err == nil && base.Scheme == requested.Scheme && base.Host == requested.Host &&
			base.RawQuery == requested.RawQuery && strings.HasPrefix(requested.Path+"/", strings.TrimSuffix(base.Path, "/")+"/") {
			if bucket, isBucket := store.(*objectstore.S3); isBucket {
				bucket.ShareClients(root.(*objectstore.S3))
			}
			return store, nil
		}
	}
	return nil, fmt.Errorf("%s is not within the store's --backup-location", store)
}
