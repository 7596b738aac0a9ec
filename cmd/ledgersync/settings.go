package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/preflight"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func init() {
	rootCommands = append(rootCommands, func() *cobra.Command {
		return newParentCommand("settings", "Change the settings of a running cluster", []func() *cobra.Command{newSettingsSetCommand})
	})
}

func newSettingsSetCommand() *cobra.Command {
	command := newAdminCommand(&cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Change replicas, network, transient_timeout, publish_grace or store_timeout",
		Long: `A node keeps the settings that it was created with; later, a coordinator's configuration only adds sources.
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
	command.Flag("data").Usage = "data `directory` of a running sync command, which refuses every change; restart sync with other flags instead"
	command.Flags().Bool("no-check", false, "set the network without probing it from this machine, or remove it during an unfinished sync")
	return command
}

// checkAddedNetworks probes each of urls, or checks the argument network=none.
func checkAddedNetworks(command *cobra.Command, leader *transport.LeaderClient, urls []string) error {
	removesNetwork := slices.Contains(command.Flags().Args(), "network=none")
	if len(urls) == 0 && !removesNetwork || command.Flag("no-check").Value.String() == "true" {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), adminTimeout)
	defer cancel()
	status, err := transport.CallLeader[protocol.Empty, protocol.Status](ctx, leader, protocol.GetStatusProcedure, &protocol.Empty{})
	if err != nil {
		return err
	}
	if removesNetwork {
		return checkNetworkRemoval(status)
	}
	node := preflight.RunningNode{Passphrase: status.Identity.Passphrase, Anchor: chain.Anchor{Ledger: status.Watermark, Hash: status.HeaderHash}}
	for _, url := range urls {
		if err := preflight.CheckAddedNetwork(command.Context(), url, node); err != nil {
			return fmt.Errorf("%s; nothing was changed (--no-check sets an endpoint that this machine cannot reach)", statustext.Sanitize(err.Error()))
		}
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
