// Package nodeidentity lets a client command check that the process at a query address is the node that its configuration
// file names. Another node on the machine may have that address. It protects against mistakes, and authenticates nothing.
package nodeidentity

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// headerName has the expected identities in a request, and the one that the node has in its reply.
const headerName = "Ledgersync-Node"

// ErrOtherNode reports a reply of a process that has none of the expected identities.
var ErrOtherNode = errors.New("the process at this address is not the node of --config, or runs an earlier version; " +
	"start that node, or give its URL as --node")

// Identity is a property by which a configuration file can name a node. A node has several.
type Identity string

func computeIdentity(kind string, value any) Identity {
	return Identity(fmt.Sprintf("%s-%.16x", kind, sha256.Sum256(fmt.Append(nil, value))))
}

// FromNodeID returns the identity of the members of a cluster.
func FromNodeID(nodeID string) Identity { return computeIdentity("node", nodeID) }

// FromDirectory returns the identity of the sync command that runs in the data directory at path. A copy of the directory has
// another one, although all its files are equal. No node has that of an absent directory.
func FromDirectory(path string) Identity {
	info, err := os.Stat(path)
	if err != nil {
		return computeIdentity("absent-directory", path)
	}
	status := info.Sys().(*syscall.Stat_t)
	return computeIdentity("directory", []any{status.Dev, status.Ino})
}

// FromConfigurationFile returns the identity of the node that was started with the file at path. An edit does not change it.
func FromConfigurationFile(path string) Identity {
	directory, name := filepath.Split(path)
	return computeIdentity("file", []any{FromDirectory(directory + "."), name})
}

// Set is the identities of a node, or those of which a client expects one.
type Set []Identity

// SetHeader makes a request expect one of s. An empty s expects nothing.
func (s Set) SetHeader(request http.Header) {
	for _, identity := range s {
		request.Add(headerName, string(identity))
	}
}

// CheckReply returns ErrOtherNode unless s is empty, or the reply to a request of SetHeader confirms one of s.
func (s Set) CheckReply(reply http.Header) error {
	if len(s) > 0 && !slices.Contains(s, Identity(reply.Get(headerName))) {
		return ErrOtherNode
	}
	return nil
}

// WrapHandler returns the handler of the node s. It passes a request that expects another node to no route of next.
func (s Set) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if values := request.Header[headerName]; len(values) > 0 {
			expected := strings.Join(values, ",")
			index := slices.IndexFunc(s, func(own Identity) bool { return strings.Contains(expected, string(own)) })
			if index < 0 {
				writer.WriteHeader(http.StatusMisdirectedRequest)
				return
			}
			writer.Header().Set(headerName, string(s[index]))
		}
		next.ServeHTTP(writer, request)
	})
}
