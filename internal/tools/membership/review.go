package membership

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"
	"unicode"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
)

// availabilityTimeout is how long a replica may take to say that it votes.
const availabilityTimeout = 3 * time.Second

// LoadDescriptor copies the name, keys and addresses of the descriptor at path into change, and returns the proofs
// of those keys if that protocol version needs them.
func LoadDescriptor(change *governance.Change, path string, version protocol.Version) (keyProofs []signing.Signature, _ error) {
	member, err := config.LoadDescriptor(path)
	if err != nil {
		return nil, err
	}
	if change.Kind != governance.KindReplaceKeys && member.IsParticipant() {
		return nil, fmt.Errorf(`%s describes a participant, which "members propose add-participants" admits`, path)
	}
	change.Entry = protocol.Member{
		Name: member.Name, PeerAddress: member.PeerAddress, ClientAddress: member.ClientAddress, ReplicaKey: signing.PublicKey(member.ReplicaKey),
	}
	change.ClientKeys = []signing.PublicKey{signing.PublicKey(member.ClientKey), signing.PublicKey(member.GatewayKey)}
	if !change.NeedsKeyProofs(version) {
		return nil, nil
	}
	return config.LoadKeyProofs(path, member)
}

// DescribeChange says in one line everything that approving review would do.
func (m *Member) DescribeChange(review *governance.Review) string {
	subject := fmt.Sprint("member ", review.Member)
	if name, exists := m.findMemberName(review.Member); exists {
		subject += fmt.Sprintf(" (%s)", name)
	}
	description := describeEffect(review, subject, m.GetEpochs().Latest().IsParticipant(review.Member))
	if evidence := review.Evidence; m.verifyEvidence(&review.Change) != nil {
		description += " The attached evidence is INVALID."
	} else if evidence != nil {
		description += fmt.Sprintf(" Verified evidence: its replica key signed two different blocks at view %d, sequence %d of epoch %d.",
			evidence.Blocks[0].View, evidence.Blocks[0].Sequence, evidence.Epoch)
	}
	return description
}

// describeEffect needs no cluster. subject names review.Member.
func describeEffect(review *governance.Review, subject string, isParticipant bool) string {
	entry := &review.Entry
	addresses := fmt.Sprintf("peer address %s and client address %s", entry.PeerAddress, entry.ClientAddress)
	location := ", at " + addresses
	if isParticipant {
		location = ""
	}
	keys := fmt.Sprintf("replica key %x and client keys %x", entry.ReplicaKey, review.ClientKeys)
	joiner := fmt.Sprintf("%q, with %s, %s", entry.Name, addresses, keys)
	const leaverNote = "Its keys are retired for good, and the application decides what becomes of its data; the payment ledger blocks its accounts."
	description := map[governance.Kind]string{
		governance.KindAdd:             fmt.Sprintf("Add %s. It votes once it has caught up.", joiner),
		governance.KindAddObserver:     fmt.Sprintf("Add %s, as an observer. It receives all data and does not vote.", joiner),
		governance.KindReplace:         fmt.Sprintf("Add %s. Once it has caught up, it votes and %s is removed. %s", joiner, subject, leaverNote),
		governance.KindRemove:          fmt.Sprintf("Remove %s. %s", subject, leaverNote),
		governance.KindPromote:         fmt.Sprintf("Make %s a voter once it has caught up.", subject),
		governance.KindSuspend:         fmt.Sprintf("Suspend %s: none of its keys counts until a vote gives it new ones.", subject),
		governance.KindReplaceKeys:     fmt.Sprintf("Give control of %s to the holder of %s%s.", subject, keys, location),
		governance.KindParameter:       fmt.Sprintf("Set %s.", strings.Join(review.Words, " to ")),
		governance.KindMotion:          cmp.Or(review.MotionDescription, fmt.Sprintf("Motion: %s.", strings.Join(review.Words, " "))),
		governance.KindRotate:          fmt.Sprintf("Rotate %s to %s.", subject, keys),
		governance.KindAnnounce:        fmt.Sprintf("Move %s to %s.", subject, addresses),
		governance.KindAddParticipants: describeAdmission(review),
		governance.KindOfflineKey:      fmt.Sprintf("Set the governance key of %s to %s.", subject, FormatOfflineKey(entry.ReplicaKey)),
	}[review.Kind]
	if review.Kind == governance.KindPromote && review.MotionDescription != "" {
		description += " " + review.MotionDescription + " " + leaverNote
	}
	// The proposer chose parts of the text, which must not control the terminal.
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return unicode.ReplacementChar
		}
		return character
	}, description)
}

func (m *Member) verifyEvidence(change *governance.Change) error {
	evidence := change.Evidence
	if evidence == nil {
		return nil
	}
	committee := m.GetEpochs().GetCommittee(evidence.Epoch)
	if committee == nil || evidence.Signer != change.Member || committee.VerifyEquivocation(evidence) != nil {
		return fmt.Errorf("the evidence proves no equivocation of member %d", change.Member)
	}
	return nil
}

// DescribeStage says how far review has come, and what it waits for.
func (m *Member) DescribeStage(review *governance.Review) string {
	if review.Problem != "" && review.Stage != governance.StageOpen && review.Stage != governance.StageFailed {
		return fmt.Sprintf("%s, but %s", review.Stage, review.Problem)
	}
	if review.Kind == governance.KindAddParticipants && review.Stage == governance.StageDone {
		return fmt.Sprintf("in force: the new members have the numbers %d to %d", review.Joiner, int(review.Joiner)+len(review.Applicants)-1)
	}
	if review.Kind == governance.KindAddParticipants && review.Stage == governance.StageFailed {
		return "void, since a key has no valid proof or another change has made it invalid; propose it again from the descriptors"
	}
	expiry := review.ExpiresAt.ToTime().Format(time.RFC3339)
	return map[governance.Stage]string{
		governance.StageOpen: fmt.Sprintf("open until %s, with %d of %d approvals, from members %v",
			expiry, len(review.Approvers), m.GetEpochs().Latest().Quorum(), review.Approvers),
		governance.StageDecided: "approved but not in force: until " + expiry + " it waits for enough of the next voters to be available and able to run it",
		governance.StageJoining: fmt.Sprintf("approved but not complete: member %d is an observer, and votes if its replica catches up by %s", review.Joiner, expiry),
		governance.StageDone:    "in force",
		governance.StageFailed:  "void, since another change has made it invalid",
	}[review.Stage]
}

// CheckChange returns why this member should not approve the open proposal review.
func (m *Member) CheckChange(ctx context.Context, review *governance.Review) error {
	if version := m.GetEpochs().Latest().Version; review.Kind == governance.KindOfflineKey && version < protocol.Version5 {
		return fmt.Errorf("the cluster runs protocol version %d, and a governance key needs version %d", version, protocol.Version5)
	}
	if review.Problem != "" {
		return fmt.Errorf("the change is invalid: %s", review.Problem)
	}
	if err := m.verifyEvidence(&review.Change); err != nil {
		return err
	}
	switch review.Kind {
	case governance.KindAdd, governance.KindAddObserver, governance.KindReplace:
		return m.checkName(review)
	case governance.KindAddParticipants:
		return m.checkApplicants(review.Applicants)
	case governance.KindRemove, governance.KindSuspend, governance.KindReplaceKeys:
		if m.GetEpochs().Latest().IsParticipant(review.Member) {
			return nil
		}
		return m.checkAvailability(ctx, review)
	default:
		return nil
	}
}

func (m *Member) checkName(review *governance.Review) error {
	id, exists := m.listActiveNames()[review.Entry.Name]
	if exists && (review.Kind != governance.KindReplace || review.Member != id) {
		return fmt.Errorf("member %d already has the name %q", id, review.Entry.Name)
	}
	return nil
}

// checkAvailability refuses at once what replicas would leave pending: a change after which too few voters,
// apart from the member that it affects, are available.
func (m *Member) checkAvailability(ctx context.Context, review *governance.Review) error {
	epochs := m.GetEpochs()
	candidate, err := review.NewCandidate(&epochs.Latest().Configuration)
	if err != nil {
		return nil // The epoch has changed since the review, and the cluster judges the approval.
	}
	next := protocol.NewCommittee(protocol.Hash{}, candidate.Next, nil)
	ctx, cancel := context.WithTimeout(ctx, availabilityTimeout)
	defer cancel()
	answers := make(chan bool, next.VoterCount())
	for _, voter := range next.ListVoters() {
		go func() {
			err := query.NewReplicaReader(epochs, m.client.Query, voter).WaitUntilVoting(ctx)
			answers <- err == nil && voter != review.Member
		}()
	}
	availableCount := 0
	for range next.VoterCount() {
		if <-answers {
			availableCount++
		}
		if availableCount == next.Quorum() {
			return nil
		}
	}
	return fmt.Errorf("the change would leave %d of %d voters available, expected a quorum of %d", availableCount, next.VoterCount(), next.Quorum())
}
