package main

import (
	"bufio"
	"context"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func addYesFlag(command *cobra.Command) {
	command.Flags().Bool("yes", false, "lower the number of replicas, which deletes copies, without asking on a terminal")
}

// confirmAdminRequest applies confirmReplicaCount to a request that sets the number of replicas.
func confirmAdminRequest(command *cobra.Command, leader *transport.LeaderClient, request *protocol.AdminRequest) error {
	var newCount int
	if request.ChangeSettings != nil {
		newCount = request.ChangeSettings.Replicas
	} else if request.ApplySettings != nil {
		newCount = request.ApplySettings.Replicas
	}
	// Status can be unavailable while a change of the replicas is the remedy, so only a question may depend on it.
	if newCount == 0 || !needsConfirmation(command) {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), adminTimeout)
	defer cancel()
	reply, err := fetchAdminStatus(ctx, leader)
	if err != nil {
		return errors.Join(err, errors.New("the present number of replicas is unknown, and nothing was changed; --yes sets it anyway"))
	}
	return confirmReplicaCount(command, reply.Status.Replicas, newCount)
}

// needsConfirmation is false for a script or a service, which cannot answer.
func needsConfirmation(command *cobra.Command) bool {
	isConfirmed, _ := command.Flags().GetBool("yes")
	return !isConfirmed && term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd()))
}

// confirmReplicaCount returns an error if the change would delete copies, and the person at the terminal does not agree.
func confirmReplicaCount(command *cobra.Command, presentCount, newCount int) error {
	if newCount >= presentCount || !needsConfirmation(command) {
		return nil
	}
	command.PrintErrf("Lowering replicas from %d to %d deletes copies of every segment at once. Continue? [y/N] ", presentCount, newCount)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // The end of the input is a refusal.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("the lower number of replicas was not confirmed, and nothing was changed")
}
