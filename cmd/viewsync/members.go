package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/membership"
)

func newMembersCommand() *cobra.Command {
	return newCommandGroup("members", "List the members, and vote on changes to the cluster",
		newMembersListCommand(), newProposeCommand(), newProposalsCommand(), newApproveCommand(), newWithdrawCommand(), newSubmitVoteCommand(), newAnnounceCommand())
}

// memberRun is one run of a command that acts for a member.
type memberRun struct {
	*membership.Member
	command *cobra.Command
	output  io.Writer
	path    string
	timeout time.Duration
	// votePath is the value of --prepare.
	votePath string
	// hasTimedOut means that the latest callCluster has failed at its timeout.
	hasTimedOut bool
}

// gatewayKeyAnnotation marks a command that is repeated with the gateway key if it times out with the client key.
const gatewayKeyAnnotation = "falls back to the gateway key"

func newMemberCommand(command *cobra.Command, execute func(*memberRun, []string) error) *cobra.Command {
	run := &memberRun{command: command}
	addDirectoryFlag(command, &run.path, "the member's replica directory")
	command.Flags().DurationVar(&run.timeout, "timeout", 30*time.Second, "give up on a step after this long")
	var peerAddress string
	addPeerFlag(command, &peerAddress)
	executeWith := func(open func(ctx context.Context, path, peerAddress string) (*membership.Member, error), arguments []string) error {
		if err := run.callCluster(func(ctx context.Context) (err error) {
			run.Member, err = open(ctx, run.path, peerAddress)
			return err
		}); err != nil {
			return err
		}
		defer run.Close()
		run.output = command.OutOrStdout()
		return execute(run, arguments)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		err := executeWith(membership.OpenThroughPeer, arguments)
		if err == nil || !run.hasTimedOut || command.Annotations[gatewayKeyAnnotation] == "" {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "%v\nTrying again with %s, in case another holder of %s obstructs the command.\n", err, config.GatewayKeyFileName, config.ClientKeyFileName)
		retryErr := executeWith(membership.OpenWithGatewayKey, arguments)
		if run.Member == nil && errors.Is(retryErr, fs.ErrNotExist) {
			return err // Only a separate gateway has that key.
		}
		return retryErr
	}
	return command
}

// callCluster gives each step its own timeout, since an operator may take long to confirm.
func (r *memberRun) callCluster(step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.command.Context(), r.timeout)
	defer cancel()
	err := step(ctx)
	r.hasTimedOut = err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	return err
}

// askForConfirmation asks only if the input is a terminal.
func askForConfirmation(command *cobra.Command, question string) error {
	if !isTerminal(command.InOrStdin()) {
		return nil
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s [y/N] ", question)
	answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input means no.
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errors.New("nothing was signed")
	}
	return nil
}

type memberRow struct {
	ID            int          `json:"id"`
	Name          string       `json:"name"`
	Active        bool         `json:"active"`
	Role          string       `json:"role"`
	Suspended     bool         `json:"suspended"`
	PeerAddress   string       `json:"peer_address"`
	ClientAddress string       `json:"client_address"`
	ReplicaKey    config.Hex32 `json:"replica_key"`
	GovernanceKey config.Hex32 `json:"governance_key,omitzero"`
}

func appendParticipantRows(rows []memberRow, committee *protocol.Committee, participants []*protocol.Participant) []memberRow {
	for index, participant := range participants {
		row := memberRow{
			ID: int(committee.GetFirstParticipant()) + index, Name: participant.Name, Active: true, Role: "participant",
			Suspended: participant.Status == protocol.ParticipantSuspended, ReplicaKey: config.NewParticipantMember(participant).ReplicaKey,
		}
		if participant.Status == protocol.ParticipantRemoved {
			row.Active, row.Role = false, protocol.RoleRetired.String()
		}
		rows = append(rows, row)
	}
	return rows
}

func newMembersListCommand() *cobra.Command {
	var isJSON, savesEpochs bool
	command := newMemberCommand(&cobra.Command{
		Use:     "list",
		Short:   "Show every member, past and present",
		Example: "  viewsync members list --dir /var/lib/viewsync",
		Args:    cobra.NoArgs,
	}, func(run *memberRun, _ []string) error {
		if savesEpochs {
			if err := run.SaveEpochs(); err != nil {
				return err
			}
		}
		var rows []memberRow
		members, committee := run.ListMembers(), run.GetEpochs().Latest()
		for _, member := range members {
			id := protocol.MemberID(member.ID)
			rows = append(rows, memberRow{
				member.ID, member.Name, committee.IsActive(id), committee.Members[id].Role.String(),
				committee.IsActive(id) && committee.ListClientKeys(id) == nil, member.PeerAddress, member.ClientAddress, member.ReplicaKey, config.Hex32{},
			})
		}
		if err := run.callCluster(func(ctx context.Context) error {
			offlineKeys, err := run.ReadOfflineKeys(ctx)
			if err != nil {
				return err
			}
			for index := range rows {
				rows[index].GovernanceKey = config.Hex32(offlineKeys.GetKey(protocol.MemberID(index)).PublicKey)
			}
			participants, err := run.ReadParticipants(ctx)
			rows = appendParticipantRows(rows, committee, participants)
			return err
		}); err != nil {
			return err
		}
		if isJSON {
			return json.NewEncoder(run.output).Encode(rows)
		}
		table := newTableWriter(run.output)
		fmt.Fprintln(table, "ID\tNAME\tACTIVE\tROLE\tPEER ADDRESS\tREPLICA KEY")
		for _, row := range rows {
			key := row.ReplicaKey.String()
			if row.Suspended {
				key = "suspended"
			}
			fmt.Fprintf(table, "%d\t%s\t%t\t%s\t%s\t%s\n", row.ID, row.Name, row.Active, row.Role, cmp.Or(row.PeerAddress, "-"), key)
		}
		for _, row := range rows {
			if row.GovernanceKey != (config.Hex32{}) {
				fmt.Fprintf(table, "Member %d votes with governance key %s\n", row.ID, row.GovernanceKey)
			}
		}
		fmt.Fprintf(table, "\nEpoch %d, protocol version %d: %d voters, quorum %d, configuration %s\n",
			committee.Epoch, committee.Version, committee.VoterCount(), committee.Quorum(), committee.Digest())
		return table.Flush()
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print an array of members")
	command.Flags().BoolVar(&savesEpochs, "save-epochs", false, "also bring DIR/"+config.EpochsFileName+" up to date, for a backup or a newcomer")
	return command
}

func newAnnounceCommand() *cobra.Command {
	return newMemberCommand(&cobra.Command{
		Use:   "announce PEER_ADDRESS CLIENT_ADDRESS",
		Short: "Tell the cluster the member's new addresses",
		Long: `Tell the cluster the member's new addresses. It takes no vote, and no other member edits a file or
restarts. The member's own replica listens on them from its next start, unless settings.toml has [listen].`,
		Example: "  viewsync members announce new.alpha.example:7100 new.alpha.example:7101 --dir /var/lib/viewsync",
		Args:    cobra.ExactArgs(2),
	}, func(run *memberRun, addresses []string) error {
		if err := run.callCluster(func(ctx context.Context) error { return run.AnnounceAddresses(ctx, addresses[0], addresses[1]) }); err != nil {
			return err
		}
		fmt.Fprintf(run.output, "Member %d is at %s and %s in epoch %d. Restart its replica unless it already listens there.\n",
			run.GetID(), addresses[0], addresses[1], run.GetEpochs().Latest().Epoch)
		return nil
	})
}
