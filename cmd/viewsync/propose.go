package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/membership"
)

// proposalSyntax is one subcommand of "members propose". In use, MEMBER, DESCRIPTOR and PUBLIC_KEY_FILE say how an argument is
// read; any other argument is one of the change's words.
type proposalSyntax struct {
	kind                governance.Kind
	use, short, example string
}

var proposalSyntaxes = []proposalSyntax{
	{governance.KindAdd, "add DESCRIPTOR", "Add a firm, which votes once its replica has caught up", "add epsilon.toml"},
	{governance.KindAddObserver, "add-observer DESCRIPTOR", "Add a firm whose replica does not vote, such as an auditor", "add-observer auditor.toml"},
	{governance.KindAddParticipants, "add-participants DESCRIPTOR...", "Add up to 500 firms that run only a gateway", "add-participants banks/*.toml"},
	{governance.KindPromote, "promote MEMBER", "Make an observer a voter", "promote 31"},
	{governance.KindRemove, "remove MEMBER", "Remove a member for good", "remove 7 --evidence evidence.json"},
	{governance.KindReplace, "replace MEMBER DESCRIPTOR", "Add a firm, and remove a member when that firm starts to vote", "replace 7 epsilon.toml"},
	{governance.KindSuspend, "suspend MEMBER", "Retire all keys of a member that has leaked them", "suspend 7"},
	{governance.KindReplaceKeys, "keys MEMBER DESCRIPTOR", "Give a member the keys and addresses of a new descriptor", "keys 7 descriptor.toml"},
	{governance.KindOfflineKey, "governance-key MEMBER PUBLIC_KEY_FILE", `Set a governance key, or remove it with "none"; the member's own takes no vote`, "governance-key 7 governance.pub"},
	{governance.KindParameter, "parameter NAME VALUE", "Set one of " + governance.ParameterNames, "parameter base_timeout 1s"},
	{governance.KindMotion, "motion WORD...", "Decide a matter of the application", "motion bank-code DE37040044 3"},
}

func newProposeCommand() *cobra.Command {
	var children []*cobra.Command
	for _, syntax := range proposalSyntaxes {
		children = append(children, syntax.newCommand())
	}
	return newCommandGroup("propose", "Propose a change, which counts as approving it, and print its ID", children...)
}

func (s proposalSyntax) newCommand() *cobra.Command {
	var lifetime time.Duration
	var evidencePath string
	command := newVoteCommand(&cobra.Command{
		Use: s.use, Short: s.short, Example: "  viewsync members propose " + s.example + " --dir /var/lib/viewsync",
		Args: cobra.ExactArgs(strings.Count(s.use, " ")),
	}, func(run *memberRun, arguments []string) error {
		if lifetime <= 0 || lifetime > governance.MaxLifetime {
			return fmt.Errorf("--lifetime is %s, expected more than 0 and at most %s", lifetime, governance.MaxLifetime)
		}
		change, keyProofs, err := s.parseChange(arguments, run.GetEpochs().Latest().Version)
		if err == nil && evidencePath != "" {
			change.Evidence, err = readEvidence(evidencePath, run.GetEpochs(), change.Member)
		}
		if err != nil {
			return err
		}
		return run.approveChange(
			func(ctx context.Context) (*governance.Review, error) { return run.ReviewChange(ctx, change) },
			&governance.Action{Change: change, Lifetime: lifetime, Signatures: keyProofs})
	})
	command.Flags().DurationVar(&lifetime, "lifetime", membership.DefaultLifetime, "time after which the proposal expires")
	if s.kind == governance.KindRemove || s.kind == governance.KindSuspend || s.kind == governance.KindReplace {
		command.Flags().StringVar(&evidencePath, "evidence", "", "file from /v1/evidence that proves an equivocation of the member to every reviewer")
	}
	if strings.HasSuffix(s.use, "...") {
		command.Args = cobra.MinimumNArgs(1)
	}
	if s.kind == governance.KindMotion {
		command.Long = s.short + ". The payment ledger has these motions:\n\n  " + strings.Join(ledger.ListMotionUsages(), "\n  ")
	}
	return command
}

func (s proposalSyntax) parseChange(arguments []string, version protocol.Version) (_ *governance.Change, keyProofs []protocol.Signature, err error) {
	change, names := &governance.Change{Kind: s.kind}, strings.Fields(s.use)[1:]
	for index, argument := range arguments {
		switch names[min(index, len(names)-1)] {
		case "MEMBER":
			member, err := strconv.ParseUint(argument, 10, 16)
			if err != nil {
				return nil, nil, fmt.Errorf(`MEMBER is %q, expected a number from "viewsync members list"`, argument)
			}
			change.Member = protocol.MemberID(member)
		case "DESCRIPTOR":
			if keyProofs, err = membership.LoadDescriptor(change, argument, version); err != nil {
				return nil, nil, err
			}
		case "PUBLIC_KEY_FILE":
			if keyProofs, err = membership.LoadOfflineKey(change, argument); err != nil {
				return nil, nil, err
			}
		case "DESCRIPTOR...":
			proofs, err := membership.LoadApplicant(change, argument, version)
			if err != nil {
				return nil, nil, err
			}
			keyProofs = append(keyProofs, proofs...)
		default:
			change.Words = append(change.Words, argument)
		}
	}
	return change, keyProofs, nil
}

func readEvidence(path string, known *protocol.Epochs, member protocol.MemberID) (*protocol.Equivocation, error) {
	equivocations, err := verifyEvidenceFile(path, known)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(equivocations, func(proof protocol.Equivocation) bool { return proof.Signer == member })
	if index < 0 {
		return nil, fmt.Errorf("%s proves no equivocation of member %d", path, member)
	}
	return &equivocations[index], nil
}
