package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
)

// ExemptPeersFromProxy adds the addresses of peers to NO_PROXY. etcd would
// otherwise send raft messages to the HTTPS_PROXY that is meant for mirrors.
// net/http reads the variable once, so the call must precede every request.
func ExemptPeersFromProxy(peers []Peer) error {
	exemptions := cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))
	for _, peer := range peers {
		exemptions += "," + peer.Address
	}
	// Versions of net/http differ in which spelling takes precedence.
	if err := errors.Join(os.Setenv("NO_PROXY", exemptions), os.Setenv("no_proxy", exemptions)); err != nil {
		return fmt.Errorf("exempt the catalog peers %v from the proxy: %w", peers, err)
	}
	return nil
}
