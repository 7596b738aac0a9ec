package main

import (
	"cmp"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/command/config"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/nodeidentity"
)

// nodeFlags selects the node that a client command reads from.
type nodeFlags struct {
	url, tokenFile, configPath string
	command                    *cobra.Command
	// fileToken is the token that was read from a file, which may be a pipe.
	fileToken string
}

func (f *nodeFlags) register(command *cobra.Command) {
	f.command = command
	command.Flags().StringVar(&f.url, "node", "", "`URL` of the node's query endpoint (default $LEDGERSYNC_NODE)")
	command.Flags().StringVar(&f.tokenFile, "token-file", "", "`file` with the node's bearer token (default: the value of $LEDGERSYNC_TOKEN)")
	command.Flags().StringVar(&f.configPath, config.FileFlag, "", "the node's TOML `file`, which supplies its address, token and certificate")
}

// nodeConfiguration is how a configuration file says that its node is reached.
type nodeConfiguration struct {
	config.Query
	config.Membership
	nodeID, dataDirectory string
}

// readConfiguration returns the zero value without --config.
func (f *nodeFlags) readConfiguration() (settings nodeConfiguration, err error) {
	if f.configPath == "" {
		return settings, nil
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String(config.FileFlag, f.configPath, "")
	settings.Query.AddFlags(flags)
	settings.Membership.AddFlags(flags)
	config.AddNodeIDFlag(flags, &settings.nodeID)
	flags.StringVar(&settings.dataDirectory, "data", "", "")
	config.MarkPaths(flags, "data")
	config.UseDecimalIntegers(flags)
	err = applyConfiguration(f.command, flags, config.SyncSection)
	return settings, err
}

// readToken reads path only once.
func (f *nodeFlags) readToken(path string) (token string, err error) {
	if f.fileToken == "" {
		f.fileToken, err = config.ReadToken("--token-file", path)
	}
	return f.fileToken, err
}

func (f *nodeFlags) newClient() (*nodeclient.Client, error) {
	settings, err := f.readConfiguration()
	if err != nil {
		return nil, err
	}
	url, token := f.url, strings.TrimSpace(os.Getenv(config.TokenVariable))
	var expectedNode nodeidentity.Set
	if url == "" && f.configPath != "" {
		url, expectedNode = settings.locateNode(f.configPath)
	}
	if url = cmp.Or(url, os.Getenv("LEDGERSYNC_NODE")); url == "" {
		return nil, newUsageError("--node is required; set it to the URL of the node's query endpoint, or give --config")
	}
	if f.tokenFile != "" || token == "" && settings.TokenFile != "" {
		if token, err = f.readToken(cmp.Or(f.tokenFile, settings.TokenFile)); err != nil {
			return nil, newUsageError("%w", err)
		}
	}
	client, err := nodeclient.New(url, token)
	if err != nil {
		return nil, newUsageError("--node: %v", err)
	}
	client.ExpectedNode = expectedNode
	if f.url == "" && settings.TLSCertificateFile != "" {
		if err := client.PinCertificate(settings.TLSCertificateFile); err != nil {
			return nil, newUsageError("tls_certificate: %w", err)
		}
	}
	return client, nil
}
