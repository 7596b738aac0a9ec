package main

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"ledgersync/internal/wire/nodeclient"
)

// nodeFlags selects the node that a client command reads from.
type nodeFlags struct {
	url, tokenFile string
}

func (f *nodeFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "node", "", "`URL` of the node's query endpoint (default $LEDGERSYNC_NODE)")
	command.Flags().StringVar(&f.tokenFile, "token-file", "", "`file` with the node's bearer token (default: the value of $LEDGERSYNC_TOKEN)")
}

func (f *nodeFlags) newClient() (*nodeclient.Client, error) {
	url, token := f.url, os.Getenv("LEDGERSYNC_TOKEN")
	if url == "" {
		url = os.Getenv("LEDGERSYNC_NODE")
	}
	if url == "" {
		return nil, newUsageError("--node is required; set it to the URL of the node's query endpoint")
	}
	if f.tokenFile != "" {
		content, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return nil, newUsageError("--token-file: %v", err)
		}
		token = string(content)
	}
	client, err := nodeclient.New(url, strings.TrimSpace(token))
	if err != nil {
		return nil, newUsageError("--node: %v", err)
	}
	return client, nil
}
