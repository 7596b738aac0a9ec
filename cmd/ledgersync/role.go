package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/config"
	"ledgersync/internal/migration"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

// zonePattern is that of a Kubernetes label value. It refuses a variable that a manifest or a unit file has not expanded.
var zonePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

// roleOptions is the flags that the coordinator, store and worker commands share.
type roleOptions struct {
	config.Membership
	zone                              string
	directory                         string
	adminAddress, defaultAdminAddress string
	secretIDs                         []string
}

func (o *roleOptions) addFlags(flags *pflag.FlagSet, directoryUsage, defaultAdminAddress string) {
	o.AddFlags(flags)
	o.defaultAdminAddress = defaultAdminAddress
	flags.StringVar(&o.directory, "data", "", directoryUsage)
	flags.StringVar(&o.zone, "zone", "", "`name` of the failure domain of this machine, such as its availability zone")
	flags.StringVar(&o.adminAddress, "admin-listen", "", "`HOST:PORT` of metrics and pprof (default "+defaultAdminAddress+", or a free port if that is in use)")
	config.MarkPaths(flags, "data")
}

// resolve validates the options and returns the credentials of loadCredentials, which is a method of o.Membership.
func (o *roleOptions) resolve(loadCredentials func() (*transport.Credentials, error)) (*transport.Credentials, error) {
	credentials, err := loadCredentials()
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	if o.directory == "" {
		return nil, newUsageError("--data is required; give the directory that this process keeps its files in")
	}
	o.zone = strings.TrimSpace(o.zone)
	if !zonePattern.MatchString(o.zone) {
		return nil, newUsageError("--zone is %.100q, expected at most 63 letters, digits, dots, hyphens and underscores", o.zone)
	}
	o.secretIDs = credentials.ListSecretIDs()
	return credentials, nil
}

// run runs a role beside its admin port. A refusal by the cluster, or of the directory
// of another node, is a usage error, which tells a supervisor not to restart the process.
func (o *roleOptions) run(ctx context.Context, runRole func(context.Context) error) error {
	listener, err := openListener("--admin-listen", o.adminAddress, o.defaultAdminAddress)
	if err != nil {
		return err
	}
	slog.Info("loaded the secret file", "secret_ids", strings.Join(o.secretIDs, ","))
	slog.Info("serving metrics and pprof", "url", "http://"+listener.Addr().String())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return endpoint.ServeAdmin(ctx, listener) })
	group.Go(func() error {
		defer cancel()
		return runRole(ctx)
	})
	err = group.Wait()
	if _, isRefused := errors.AsType[*transport.RefusedError](err); isRefused || migration.IsRefusal(err) {
		return newUsageError("%w", err)
	}
	return err
}

// checkListenAddress returns the error that opening a port later would give, so that a process exits before it joins its node.
// Otherwise each restart by a supervisor would restart the node's timeout for it. address may be empty, or name an inherited socket.
func checkListenAddress(flagName, address string) error {
	if address == "" || strings.HasPrefix(address, endpoint.DescriptorPrefix) {
		return nil
	}
	listener, err := openListener(flagName, address, "")
	if err != nil {
		return err
	}
	return listener.Close()
}

// openListener listens at address, or if that is empty at defaultAddress or else a free port of its host.
func openListener(flagName, address, defaultAddress string) (net.Listener, error) {
	listen := endpoint.Listen
	if address == "" {
		listen, address = endpoint.ListenOrChoosePort, defaultAddress
	}
	listener, err := listen(address)
	if errors.Is(err, endpoint.ErrInvalidAddress) {
		return nil, newUsageError("%s: %w", flagName, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s %s: %w", flagName, address, err)
	}
	return listener, nil
}

// lockDirectory creates the directory of a role if it is absent, and locks it.
func lockDirectory(path string) (io.Closer, error) {
	if err := (vfs.OS{}).MkdirAll(path); err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	lock, err := vfs.OS{}.Lock(path)
	if err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	return lock, nil
}
