package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/wire/transport"
)

// clusterSelector holds the two alternative settings that name the cluster of an administrative command.
type clusterSelector struct {
	membership    config.Membership
	dataDirectory string
	// These are true for a value from the command line, as opposed to the environment or the configuration file.
	hasDataFlag, hasAddressFlag bool
}

func (s *clusterSelector) addFlags(command *cobra.Command) {
	flags := command.Flags()
	s.membership.AddFlags(flags)
	flags.StringVar(&s.dataDirectory, "data", "", "data `directory` of a running sync command, in place of the addresses and the secret")
	config.MarkPaths(flags, "data")
	command.PreRun = func(*cobra.Command, []string) { // before the configuration is applied
		s.hasDataFlag, s.hasAddressFlag = flags.Changed("data"), flags.Changed("coordinator-addresses")
	}
}

// resolve returns the selected cluster and its credentials, or a usage error.
func (s *clusterSelector) resolve() (membership config.Membership, credentials *transport.Credentials, err error) {
	if membership, err = s.selectMembership(); err == nil {
		credentials, err = membership.Resolve()
	}
	if err != nil {
		return membership, nil, newUsageError("%w", err)
	}
	return membership, credentials, nil
}

// checkAddedStore refuses a new member that sync does not run, since its next start would wait for that member.
func (s *clusterSelector) checkAddedStore(name string) error {
	if name == "" || !s.hasDataFlag && len(s.membership.CoordinatorAddresses) > 0 {
		return nil
	}
	if !cluster.RunsStore(s.dataDirectory, name) {
		return newUsageError("sync runs no store %q in %s; to add a store, run sync again with a higher --stores", name, s.dataDirectory)
	}
	return nil
}

// selectMembership prefers a flag to the configuration, and refuses two clusters of equal precedence.
func (s *clusterSelector) selectMembership() (config.Membership, error) {
	addresses := s.membership.CoordinatorAddresses
	ambiguity := fmt.Errorf("data %q and coordinator_addresses %v may name different clusters; give exactly one of --data and --coordinator-addresses", s.dataDirectory, addresses)
	switch {
	case s.hasDataFlag && s.hasAddressFlag:
		return config.Membership{}, ambiguity
	case s.hasDataFlag, s.dataDirectory != "" && len(addresses) == 0:
		return cluster.ReadMembership(s.dataDirectory)
	case s.dataDirectory != "" && !s.hasAddressFlag:
		// The directory of a coordinator, store or worker names no cluster.
		if local, err := cluster.ReadMembership(s.dataDirectory); err == nil && !slices.Equal(local.CoordinatorAddresses, addresses) {
			return config.Membership{}, ambiguity
		}
	}
	return s.membership, nil
}
