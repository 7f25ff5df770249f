package membership

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// applicantsPerReview is the number of applicants that fit in one query.
const applicantsPerReview = 20

// LoadApplicant appends the participant of the descriptor at path to the Applicants of change. It verifies the proofs
// of its keys, and returns them if that protocol version needs them.
func LoadApplicant(change *governance.Change, path string, version protocol.Version) (keyProofs []protocol.Signature, _ error) {
	member, err := config.LoadDescriptor(path)
	if err != nil {
		return nil, err
	}
	if !member.IsParticipant() {
		return nil, fmt.Errorf(`%s describes a replica, expected a descriptor from "viewsync setup keys --participant"`, path)
	}
	if len(change.Applicants) == governance.MaxApplicants {
		return nil, fmt.Errorf("one proposal admits at most %d participants", governance.MaxApplicants)
	}
	change.Applicants = append(change.Applicants, member.ToApplicant())
	keyProofs, err = config.LoadKeyProofs(path, member)
	if !change.NeedsKeyProofs(version) {
		return nil, err
	}
	return keyProofs, err
}

// ReadParticipants returns the participants, past and present, whose numbers begin at Committee.GetFirstParticipant.
func (m *Member) ReadParticipants(ctx context.Context) (_ []*protocol.Participant, err error) {
	m.participants, err = m.client.GetReader().ListParticipants(ctx)
	return m.participants, err
}

// findMemberName reflects the latest ReadParticipants.
func (m *Member) findMemberName(member protocol.MemberID) (name string, exists bool) {
	committee := m.GetEpochs().Latest()
	switch {
	case int(member) < committee.MemberCount():
		return m.ListMembers()[member].Name, true
	case committee.IsParticipant(member) && committee.GetParticipantIndex(member) < len(m.participants):
		return m.participants[committee.GetParticipantIndex(member)].Name, true
	}
	return "", false
}

// listActiveNames maps the name of each member that has not left to its number.
func (m *Member) listActiveNames() map[string]protocol.MemberID {
	committee, members := m.GetEpochs().Latest(), map[string]protocol.MemberID{}
	for _, member := range m.ListMembers() {
		if id := protocol.MemberID(member.ID); committee.IsActive(id) {
			members[member.Name] = id
		}
	}
	for index, participant := range m.participants {
		if participant.Status != protocol.ParticipantRemoved {
			members[participant.Name] = committee.GetFirstParticipant() + protocol.MemberID(index)
		}
	}
	return members
}

// checkApplicants refuses a name that a member or an earlier applicant has, and a key of an earlier applicant.
func (m *Member) checkApplicants(applicants []protocol.Applicant) error {
	members, isListed := m.listActiveNames(), map[any]bool{}
	for _, applicant := range applicants {
		if member, exists := members[applicant.Name]; exists {
			return fmt.Errorf("member %d already has the name %q", member, applicant.Name)
		}
		for _, value := range []any{applicant.Name, applicant.Keys.Authority, applicant.Keys.Clients[0], applicant.Keys.Clients[1]} {
			if isListed[value] {
				return fmt.Errorf("the change repeats the name or a key of %q", applicant.Name)
			}
			isListed[value] = true
		}
	}
	return nil
}

// reviewAdmission is ReviewChange for governance.KindAddParticipants, which does not fit in one query.
func (m *Member) reviewAdmission(ctx context.Context, change *governance.Change) (*governance.Review, error) {
	reviews, err := m.ListProposals(ctx)
	if err != nil {
		return nil, err
	}
	for index := range reviews {
		if review := &reviews[index]; review.Stage == governance.StageDone && slices.Equal(review.Applicants, change.Applicants) {
			return review, nil
		}
	}
	review := &governance.Review{Proposal: governance.Proposal{Change: *change, Proposer: m.GetID()}}
	for applicants := range slices.Chunk(change.Applicants, applicantsPerReview) {
		reviews, err := m.readReviews(ctx, governance.Query{Change: &governance.Change{Kind: change.Kind, Applicants: applicants}})
		if err != nil {
			return nil, err
		}
		if review.Problem = reviews[0].Problem; review.Problem != "" {
			break
		}
	}
	return review, nil
}

func describeAdmission(review *governance.Review) string {
	var names []string
	hasher := sha256.New()
	for index := range review.Applicants {
		names = append(names, fmt.Sprintf("%q", review.Applicants[index].Name))
		hasher.Write(protocol.Encode(&review.Applicants[index]))
	}
	return fmt.Sprintf("Admit as participants, which have no replica and read only their own payments: %s. The list has length %d and digest %x.",
		strings.Join(names, ", "), len(names), hasher.Sum(nil))
}

// loadOwnEntry sets m.ownEntry, unless the member has a replica.
func (m *Member) loadOwnEntry(ctx context.Context) error {
	if !m.directory.IsParticipant() {
		return nil
	}
	if err := m.orderBarrier(ctx); err != nil {
		return err
	}
	page, err := m.client.GetReader().ReadParticipants(ctx, m.GetEpochs().Latest().GetParticipantIndex(m.GetID()), 1)
	if err != nil {
		return err
	}
	if len(page.Entries) == 0 {
		return fmt.Errorf("the cluster has no member %d", m.GetID())
	}
	m.ownEntry = page.Entries[0]
	return nil
}

// getOwnKeys returns the public keys that are in force.
func (m *Member) getOwnKeys() config.Member {
	if m.directory.IsParticipant() {
		return config.NewParticipantMember(m.ownEntry)
	}
	return m.ListMembers()[m.GetID()].Member
}

// rotateParticipantKeys is enactOwnChange for a participant. newKeys is in the order of config.Member.ListKeys.
//
// The rotation closes the connections that carry its reply, so it also ends when the replicas accept the new client key.
func (m *Member) rotateParticipantKeys(ctx context.Context, change *governance.Change, newKeys []ed25519.PrivateKey) error {
	cluster := m.directory.Cluster.WithEpochs(m.GetEpochs())
	actionContext, cancel := context.WithCancel(ctx)
	defer cancel()
	refusals := make(chan error, 1)
	go func() {
		_, err := m.submitAction(actionContext, &governance.Action{Change: change, Lifetime: DefaultLifetime}, newKeys...)
		if errors.Is(err, governance.ErrRefused) {
			cancel()
		}
		refusals <- err
	}()
	_, err := client.FindParticipant(actionContext, cluster, newKeys[1])
	for err != nil && wait.Sleep(actionContext, pollInterval) == nil {
		_, err = client.FindParticipant(actionContext, cluster, newKeys[1])
	}
	cancel()
	if refusal := <-refusals; err != nil && refusal != nil {
		return refusal
	}
	if err != nil {
		return fmt.Errorf("the rotation is saved, but the replicas do not accept the new key yet: %w", err)
	}
	if err := m.reopenParticipantClient(newKeys[1]); err != nil {
		return err
	}
	return m.loadOwnEntry(ctx)
}

// reopenParticipantClient replaces m.client by one with the client key key.
func (m *Member) reopenParticipantClient(key ed25519.PrivateKey) error {
	m.client.Close()
	m.directory.Cluster = m.directory.Cluster.WithEpochs(m.GetEpochs())
	next, err := client.NewParticipant(m.directory, 0, key)
	if err == nil {
		m.client = next
	}
	return err
}
