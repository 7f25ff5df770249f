package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/membership"
)

func newGovernanceKeyCommand() *cobra.Command {
	return newCommandGroup("governance", "Create an offline governance key, and inspect and sign votes with it",
		newCreateGovernanceKeyCommand(), newShowVoteCommand(), newSignVoteCommand())
}

func newCreateGovernanceKeyCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "create",
		Short:   "Generate a governance key on an offline machine",
		Example: "  viewsync keys governance create --dir offline",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			publicKey, err := config.CreateGovernanceKey(directory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The governance key is %s. Back up %s, and copy only %s to the server for \"viewsync members propose governance-key\".\n",
				publicKey, directory, config.GovernancePublicKeyFileName)
			return nil
		},
	}
	addDirectoryFlag(command, &directory, "directory to create; it must be absent, or hold at most a settings.toml with [keys] commands")
	return command
}

func newShowVoteCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show VOTE_FILE",
		Short:   "Print what a prepared vote authorizes",
		Example: "  viewsync keys governance show vote.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := membership.ReadVoteFile(arguments[0])
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), file.Describe())
			return nil
		},
	}
}

func newSignVoteCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "sign VOTE_FILE SIGNED_FILE",
		Short:   "Sign a prepared vote; on a terminal, show it and ask first",
		Example: "  viewsync keys governance sign vote.pem signed.pem --dir offline",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := membership.ReadVoteFile(arguments[0])
			if err != nil {
				return err
			}
			key, err := config.ReadPrivateKey(filepath.Join(directory, config.GovernanceKeyFileName))
			if err != nil {
				return err
			}
			if err := askForConfirmation(command, file.Describe()+"\nSign this?"); err != nil {
				return err
			}
			if err := file.Sign(key); err != nil {
				return err
			}
			if err := writeNewFile(arguments[1], file.Write); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s\nRun \"viewsync members submit\" with %s on the server.\n", file.Describe(), arguments[1])
			return nil
		},
	}
	addDirectoryFlag(command, &directory, "the directory of "+config.GovernanceKeyFileName)
	return command
}

// newVoteCommand is newMemberCommand for a proposal, an approval or a withdrawal.
func newVoteCommand(command *cobra.Command, execute func(*memberRun, []string) error) *cobra.Command {
	votePath := command.Flags().String("prepare", "", "only write the vote to this new `file`, for the member's governance key to sign")
	return newMemberCommand(command, func(run *memberRun, arguments []string) error {
		if command.Flags().Changed("prepare") && *votePath == "" {
			return errors.New("--prepare is empty, expected the path of a new file")
		}
		run.votePath = *votePath
		return execute(run, arguments)
	})
}

// prepareVote writes action to votePath. review describes its change.
func (r *memberRun) prepareVote(action *governance.Action, review *governance.Review) error {
	return r.callCluster(func(ctx context.Context) error {
		file, err := r.PrepareVote(ctx, action, &review.Proposal)
		if err != nil {
			return err
		}
		if err := writeNewFile(r.votePath, file.Write); err != nil {
			return err
		}
		fmt.Fprintf(r.output, "%s\nNothing is saved yet. Sign %s offline with \"viewsync keys governance sign\".\n", r.DescribeChange(review), r.votePath)
		return nil
	})
}

func newSubmitVoteCommand() *cobra.Command {
	return newMemberCommand(&cobra.Command{
		Use:     "submit SIGNED_FILE",
		Short:   "Cast a vote that the member's governance key has signed, and print the proposal's ID",
		Example: "  viewsync members submit signed.pem --dir /var/lib/viewsync",
		Args:    cobra.ExactArgs(1),
	}, func(run *memberRun, arguments []string) error {
		file, err := membership.ReadVoteFile(arguments[0])
		if err != nil {
			return err
		}
		if file.Signature == (protocol.Signature{}) {
			return fmt.Errorf(`%s is not signed; run "viewsync keys governance sign" on it`, arguments[0])
		}
		return run.callCluster(func(ctx context.Context) error {
			id, err := run.SubmitVote(ctx, file)
			if err != nil || file.IsWithdrawal {
				return err
			}
			return run.reportApproval(ctx, id, run.DescribeChange(&governance.Review{Proposal: file.Proposal}))
		})
	})
}
