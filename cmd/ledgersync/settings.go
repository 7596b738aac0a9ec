package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/command/config"
	"ledgersync/internal/command/preflight"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func newSettingsCommand() *cobra.Command {
	return newParentCommand("settings", "Change the settings of a running cluster",
		newSettingsApplyCommand(),
		newSettingsSetCommand(),
	)
}

const (
	dataUsageOfSettings    = "data `directory` of a running sync command, which refuses every change; restart sync with other flags instead"
	noCheckUsageOfSettings = "set the network without probing it from this machine, or remove it during an unfinished sync"
)

func newSettingsSetCommand() *cobra.Command {
	command := newAdminCommand(&cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Change replicas, network, transient_timeout, publish_grace or store_timeout",
		Long: `A node keeps the settings that it was created with; a changed configuration needs 'ledgersync settings apply'.
A node that sync runs refuses this command: restart sync with other flags.
Repeat network for several endpoints; network=none stops following. An endpoint that does not answer
or follows another chain is refused, and so is network=none during an unfinished sync.
'ledgersync status' shows the settings.`,
		Example: "  ledgersync settings set --config ledgersync.toml replicas=3 store_timeout=10m",
		Args:    cobra.MinimumNArgs(1),
	}, "The settings are changed.", func(arguments string) (protocol.AdminRequest, error) {
		change := new(protocol.SettingsChange)
		for argument := range strings.FieldsSeq(arguments) {
			if err := parseSetting(change, argument); err != nil {
				return protocol.AdminRequest{}, err
			}
		}
		if change.RemoveNetwork && len(change.NetworkURLs) > 0 {
			return protocol.AdminRequest{}, errors.New("network is given as none and as a URL, expected one of them")
		}
		return protocol.AdminRequest{ChangeSettings: change}, nil
	})
	command.Flag("data").Usage = dataUsageOfSettings
	command.Flags().Bool("no-check", false, noCheckUsageOfSettings)
	addYesFlag(command)
	return command
}

func newSettingsApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply --config FILE",
		Short: "Replace the node's sources, replicas and timeouts by those of the configuration",
		Long: `The node then uses exactly the mirrors, meta sources and network endpoints that a coordinator would read from the
file and the LEDGERSYNC_* variables. An omitted count or timeout keeps its value. 'ledgersync status' lists the differences.
An endpoint that does not answer or follows another chain is refused, and so is the removal of the network during an
unfinished sync. A node that sync runs refuses this command: restart sync with other flags.`,
		Example: "  ledgersync settings apply --config ledgersync.toml",
		Args:    cobra.NoArgs,
	}
	newAdminCommand(command, "The settings are those of the configuration.", func(string) (protocol.AdminRequest, error) {
		settings, err := readConfiguredSettings(command)
		return protocol.AdminRequest{ApplySettings: settings}, err
	})
	command.Flag("data").Usage = dataUsageOfSettings
	command.Flags().Bool("no-check", false, noCheckUsageOfSettings)
	addYesFlag(command)
	return command
}

// readConfiguredSettings returns the settings with which a coordinator would create a node.
func readConfiguredSettings(command *cobra.Command) (*protocol.NodeSettings, error) {
	var node config.Node
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String(config.FileFlag, command.Flag(config.FileFlag).Value.String(), "")
	node.AddFlags(flags)
	config.UseDecimalIntegers(flags)
	if err := applyConfiguration(command, flags, "coordinator"); err != nil {
		return nil, err
	}
	replicaCount := node.Replicas
	node.Replicas = 0 // The leader compares it with the members, which store_names need not list.
	sources, err := node.Resolve()
	return &protocol.NodeSettings{
		Replicas: replicaCount, TransientTimeout: node.TransientTimeout, PublishGrace: node.PublishGrace, StoreTimeout: node.StoreTimeout,
		NetworkURLs: node.NetworkURLs, Mirrors: sources.Mirrors, MetaSources: sources.MetaSources,
	}, err
}

// checkAddedNetworks probes each endpoint that request sets, or checks the removal of every endpoint.
func checkAddedNetworks(command *cobra.Command, leader *transport.LeaderClient, request *protocol.AdminRequest) error {
	var urls []string
	var removesNetwork bool
	if change := request.ChangeSettings; change != nil {
		urls = change.NetworkURLs
		removesNetwork = change.RemoveNetwork
	} else if settings := request.ApplySettings; settings != nil {
		urls = settings.NetworkURLs
		removesNetwork = len(urls) == 0
	}
	if len(urls) == 0 && !removesNetwork || command.Flag("no-check").Value.String() == "true" {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), adminTimeout)
	defer cancel()
	reply, err := fetchAdminStatus(ctx, leader)
	if err != nil {
		return err
	}
	if removesNetwork {
		return checkRemovalRequest(request, reply)
	}
	node := preflight.RunningNode{Passphrase: reply.Status.Identity.Passphrase, Anchor: reply.Anchor}
	for _, url := range urls {
		if err := preflight.CheckAddedNetwork(command.Context(), url, node); err != nil {
			return fmt.Errorf("%s; nothing was changed (--no-check sets an endpoint that this machine cannot reach)", statustext.Sanitize(err.Error()))
		}
	}
	return nil
}

// checkRemovalRequest checks a request that leaves no endpoint. That ends a recovery early, so an omitted key must not do it.
func checkRemovalRequest(request *protocol.AdminRequest, reply *protocol.AdminStatus) error {
	isImplicit := request.ApplySettings != nil
	switch {
	case isImplicit && !reply.Status.Following:
		return nil
	case !reply.IsWatermarkWithheld:
		return checkNetworkRemoval(reply.Status)
	case isImplicit:
		return errors.New("the configuration has no network, whose tip the withheld watermark must reach; " +
			"nothing was changed ('ledgersync settings set network=none' accepts a lower watermark)")
	}
	return nil
}

// checkNetworkRemoval returns an error if the sync is unfinished, since the removal revokes the anchors above the watermark and so lowers the target.
func checkNetworkRemoval(status *protocol.Status) error {
	if status.State == protocol.StateSynced || status.Watermark >= max(status.Target, 1) {
		return nil
	}
	return fmt.Errorf("the sync is unfinished (watermark %d, target %d), and network=none would end it at the watermark or the highest trusted hash; "+
		"nothing was changed (--no-check removes the network anyway)", status.Watermark, status.Target)
}

func parseSetting(change *protocol.SettingsChange, argument string) (err error) {
	key, value, _ := strings.Cut(argument, "=")
	durations := map[string]*time.Duration{"transient_timeout": &change.TransientTimeout, "publish_grace": &change.PublishGrace, "store_timeout": &change.StoreTimeout}
	switch key = strings.ReplaceAll(key, "-", "_"); {
	case key == "network" && value == "none":
		change.RemoveNetwork = true
	case key == "network":
		change.NetworkURLs = append(change.NetworkURLs, value)
	case key == "replicas":
		if change.Replicas, err = strconv.Atoi(value); err != nil || change.Replicas < 1 {
			return fmt.Errorf("replicas is %.40q, expected a number from 1", value)
		}
	case durations[key] != nil:
		if *durations[key], err = time.ParseDuration(value); err != nil || *durations[key] <= 0 {
			return fmt.Errorf("%s is %.40q, expected a positive duration such as 5m", key, value)
		}
	case key == "stores":
		return errors.New("stores is not a setting; run 'ledgersync store add NAME' or 'ledgersync store drain NAME'")
	default:
		return fmt.Errorf("unknown key %.40q, expected replicas, network, transient_timeout, publish_grace or store_timeout", key)
	}
	return nil
}
