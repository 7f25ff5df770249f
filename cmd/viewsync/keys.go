package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/support/wait"
)

func newKeysCommand() *cobra.Command {
	var onlyPrepares, allowsMissingHandover, ignoresGateway bool
	rotate := newMemberCommand(&cobra.Command{
		Use:   "rotate",
		Short: "Replace the member's keys on a running cluster",
		Long: `Replace the member's replica, client and gateway keys, and return once the new ones are in force.
The replica, gateway and clients of this directory move to the new keys by themselves. If the
command is interrupted, run it again. It exits with 0 only if it has retired every key that was in
force when it began, and the new gateway key opens the private details of earlier payments.
Afterwards, back up everything in DIR except data/.
A gateway with another directory stops paying until it has the new gateway.key; --prepare avoids that.`,
		Example:     "  viewsync keys rotate --dir /var/lib/viewsync",
		Annotations: map[string]string{gatewayKeyAnnotation: "true"},
		Args:        cobra.NoArgs,
	}, func(run *memberRun, _ []string) error {
		run.AllowsMissingHandover = allowsMissingHandover
		run.IgnoresGateway = ignoresGateway
		if onlyPrepares {
			if err := run.callCluster(run.PrepareKeys); err != nil {
				return err
			}
			fmt.Fprintf(run.output, "Copy the *%s files in %s to the member's other directories that need them, then rotate.\n", config.NextKeySuffix, run.path)
			return nil
		}
		if err := run.callCluster(run.RotateKeys); err != nil {
			return err
		}
		if err := run.waitForGateways(); err != nil {
			return err
		}
		fmt.Fprintf(run.output, "Member %d has new keys in epoch %d. Earlier backups hold retired keys: back up everything in %s except data/ now.\n",
			run.GetID(), run.GetEpochs().Latest().Epoch, run.path)
		return nil
	})
	rotate.Flags().BoolVar(&onlyPrepares, "prepare", false, "only write the next keys, so that gateways and programs on other hosts can get them first")
	rotate.Flags().BoolVar(&allowsMissingHandover, "without-handover", false,
		"rotate although gateway.key is lost, so that the private details of earlier payments stay unreadable")
	rotate.Flags().BoolVar(&ignoresGateway, "ignore-gateway", false, "rotate although the paying gateway cannot load the next key, as after a leak of gateway.key")
	return newCommandGroup("keys", "Manage the member's own keys", rotate, newHandOverCommand(), newProtectCommand(), newUnprotectCommand(), newGovernanceKeyCommand())
}

func newHandOverCommand() *cobra.Command {
	return newMemberCommand(&cobra.Command{
		Use:   "hand-over KEY_FILE",
		Short: "Let the current gateway key read the references of an earlier one",
		Long: `Store an earlier gateway.key of the member, or of a former member whose accounts it owns, in the ledger,
encrypted under the current one. "keys rotate" does this by itself; a vote on keys or accounts does not.`,
		Example: "  viewsync keys hand-over backup/gateway.key --dir /var/lib/viewsync",
		Args:    cobra.ExactArgs(1),
	}, func(run *memberRun, arguments []string) error {
		earlier, err := config.KeyStore{Directory: run.path}.ReadPrivateKey(arguments[0])
		if err != nil {
			return err
		}
		if err := run.callCluster(func(ctx context.Context) error { return run.HandOverKey(ctx, earlier) }); err != nil {
			return err
		}
		return run.waitForGateways()
	})
}

// waitForGateways returns once no gateway relies on what it knew of the member's keys before the call.
func (r *memberRun) waitForGateways() error {
	if !r.HasEnvelopes() {
		return nil
	}
	return wait.Sleep(r.command.Context(), envelope.PropagationTime)
}
