package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
)

// epochTimeout bounds how long the deciding approval waits to report its change as in force.
const epochTimeout = 3 * time.Second

// approveChange checks and shows a change, signs action, and prints the proposal's ID and stage. With --prepare it only writes the vote.
func (r *memberRun) approveChange(read func(context.Context) (*governance.Review, error), action *governance.Action) error {
	var review *governance.Review
	if err := r.callCluster(func(ctx context.Context) (err error) {
		if review, err = read(ctx); err != nil || review.Stage != governance.StageOpen {
			return err
		}
		return r.CheckChange(ctx, review)
	}); err != nil {
		return err
	}
	description := r.DescribeChange(review)
	if review.Stage != governance.StageOpen && review.Stage != governance.StageFailed {
		// A signed repeat that was ordered after a later decision would open a new proposal.
		return r.callCluster(func(ctx context.Context) error { return r.reportApproval(ctx, review.ID, description) })
	}
	if r.votePath != "" {
		return r.prepareVote(action, review)
	}
	if err := askForConfirmation(r.command, fmt.Sprintf("%s\nApprove this as member %d?", description, r.GetID())); err != nil {
		return err
	}
	return r.callCluster(func(ctx context.Context) error {
		id, err := r.SubmitAction(ctx, action)
		if err != nil {
			return err
		}
		return r.reportApproval(ctx, id, description)
	})
}

// reportApproval prints the ID, description and stage of a proposal whose approval is saved.
func (r *memberRun) reportApproval(ctx context.Context, id governance.ProposalID, description string) error {
	fmt.Fprintf(r.output, "%s\n%s\n", id, description)
	start := time.Now()
	review, err := r.WaitWhile(ctx, id, func(stage governance.Stage) bool {
		return stage == governance.StageDecided && time.Since(start) < epochTimeout
	})
	if err != nil {
		return fmt.Errorf("the approval is saved, but the stage of the proposal is unknown: %w", err)
	}
	if review.Stage == governance.StageFailed {
		return fmt.Errorf("the proposal is %s", r.DescribeStage(review))
	}
	fmt.Fprintf(r.output, "The proposal is %s.\n", r.DescribeStage(review))
	return nil
}

func newApproveCommand() *cobra.Command {
	return newVoteCommand(&cobra.Command{
		Use:   "approve ID",
		Short: "Approve a proposal; a quorum of the voters decides it",
		Long: `Approve a proposal, and return once the approval is saved. A quorum of the voters decides it. On a
terminal, the command first shows the change in words and asks for confirmation.`,
		Example: `  viewsync members approve "$PROPOSAL_ID" --dir /var/lib/viewsync`,
		Args:    cobra.ExactArgs(1),
	}, func(run *memberRun, arguments []string) error {
		id, err := governance.ParseProposalID(arguments[0])
		if err != nil {
			return err
		}
		return run.approveChange(
			func(ctx context.Context) (*governance.Review, error) { return run.ReadProposal(ctx, id) },
			&governance.Action{Proposal: id})
	})
}

func newWithdrawCommand() *cobra.Command {
	return newVoteCommand(&cobra.Command{
		Use:     "withdraw ID",
		Short:   "Take back an approval, or an own proposal, that is not decided yet",
		Example: `  viewsync members withdraw "$PROPOSAL_ID" --dir /var/lib/viewsync`,
		Args:    cobra.ExactArgs(1),
	}, func(run *memberRun, arguments []string) error {
		id, err := governance.ParseProposalID(arguments[0])
		if err != nil {
			return err
		}
		action := &governance.Action{Proposal: id, IsWithdrawal: true}
		return run.callCluster(func(ctx context.Context) error {
			if run.votePath == "" {
				_, err := run.SubmitAction(ctx, action)
				return err
			}
			review, err := run.ReadProposal(ctx, id)
			if err != nil {
				return err
			}
			return run.prepareVote(action, review)
		})
	})
}

type proposalRow struct {
	ID          string              `json:"id"`
	Stage       string              `json:"stage"`
	Description string              `json:"description"`
	Proposer    protocol.MemberID   `json:"proposer"`
	Approvers   []protocol.MemberID `json:"approvers"`
	ExpiresAt   time.Time           `json:"expires_at"`
}

func newProposalsCommand() *cobra.Command {
	var isJSON bool
	command := newMemberCommand(&cobra.Command{
		Use:     "proposals",
		Short:   "Show in words each proposal that has not expired, and its stage",
		Example: "  viewsync members proposals --dir /var/lib/viewsync",
		Args:    cobra.NoArgs,
	}, func(run *memberRun, _ []string) error {
		return run.callCluster(func(ctx context.Context) error {
			reviews, err := run.ListProposals(ctx)
			rows := []proposalRow{}
			for _, review := range reviews {
				row := proposalRow{review.ID.String(), review.Stage.String(), run.DescribeChange(&review), review.Proposer, review.Approvers, review.ExpiresAt.ToTime()}
				if rows = append(rows, row); !isJSON {
					fmt.Fprintf(run.output, "%s, from member %d, is %s.\n  %s\n", row.ID, row.Proposer, run.DescribeStage(&review), row.Description)
				}
			}
			if err != nil || !isJSON {
				return err
			}
			return json.NewEncoder(run.output).Encode(rows)
		})
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print an array of proposals")
	return command
}
