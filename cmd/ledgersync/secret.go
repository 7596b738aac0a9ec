package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
)

func newSecretCommand() *cobra.Command {
	command := newParentCommand("secret", "Rotate the cluster secret, and derive the workers' secret from it")
	command.Long = `These commands edit the cluster secret file, and write worker-secret beside it. They contact no process.
Two processes connect if their files share a secret, so a rotation is 'add', a restart of each process
in turn, 'retire', and a restart of each store and coordinator in turn.`
	command.AddCommand(
		newSecretEditCommand("add", "Add a new secret beside the present one", config.AddSecret,
			"Copy them to the machines, and restart every process, one at a time. Then run 'ledgersync secret retire'."),
		newSecretEditCommand("retire", "Remove the older of two secrets", config.RetireSecret,
			"Copy them to the machines, and restart every store and coordinator, one at a time."),
		newSecretEditCommand("derive", "Write the workers' secret of an existing cluster secret", nil,
			"Give the workers' machines only the second."),
	)
	return command
}

func newSecretEditCommand(name, summary string, edit config.SecretEdit, nextStep string) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:     name + " (--config FILE | --secret-file FILE)",
		Short:   summary,
		Example: "  ledgersync secret " + name + " --config cluster/ledgersync.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if path == "" {
				return newUsageError("--secret-file is required; give the secret that init wrote, or --config")
			}
			ids, err := config.UpdateSecretFiles(path, edit)
			if err != nil {
				return fmt.Errorf("--secret-file %s: %w", path, err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s and %s have secret_ids=%s.\n%s\n",
				path, config.GetWorkerSecretPath(path), strings.Join(ids, ","), nextStep)
			return err
		},
	}
	config.AddSecretFileFlag(command.Flags(), &path)
	return makeConfigurable(command)
}
