package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/config"
)

func newInitCommand() *cobra.Command {
	var directory string
	var addresses []string
	var node config.Node
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the configuration and secrets of a cluster on several machines",
		Long: `Init writes ledgersync.toml, secret and worker-secret, and never overwrites one. The first has a new
node_id and the names of the stores; --stores N names them store-0, store-1 and so on.
Settings that are not given as flags are left as comments to fill in.`,
		Example: `  ledgersync init --output cluster --coordinator-addresses a:7700,b:7700,c:7700 --store-names a,b,c \
    --mirror https://archive.example --trusted-hashes hashes.json --network https://rpc.example`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := config.CreateFiles(directory, addresses, node)
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%w; choose another --output, since a new secret would not match a running cluster", err)
			} else if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
				return err
			} else if err != nil {
				return newUsageError("%w", err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), `Wrote %s, %s and %s. Review the first, and copy it to every machine.
Copy the second to those of the stores and coordinators, and only the third to those of the workers. Then run:

  ledgersync check       --config %[1]s
  ledgersync coordinator --config %[1]s --data DIR
  ledgersync store       --config %[1]s --data DIR --name NAME    # one of store_names
  ledgersync worker      --config %[1]s --secret-file %[3]s
`, filepath.Join(directory, config.FileName), filepath.Join(directory, config.SecretFileName),
				filepath.Join(directory, config.WorkerSecretFileName))
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "output", ".", "`directory` to write to")
	flags.StringSliceVar(&addresses, "coordinator-addresses", []string{fmt.Sprintf("127.0.0.1:%d", config.DefaultCoordinatorPort)},
		"`HOST:PORT` of each of the 1 or 3 coordinators, separated by commas")
	node.AddFlags(flags)
	return command
}
