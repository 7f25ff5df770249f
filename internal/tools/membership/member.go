// Package membership acts for one member in the cluster's votes, and rotates its keys.
package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// DefaultLifetime is how long a proposal may collect approvals and wait for its epoch.
	DefaultLifetime = 7 * 24 * time.Hour
	pollInterval    = 25 * time.Millisecond
)

// Member is a connection to the cluster with the keys of one replica directory. It needs no running replica
// of its own. It is not safe for concurrent use.
type Member struct {
	// AllowsMissingHandover lets a rotation retire a gateway key that the directory lacks, without waiting for its handover.
	// The private details of earlier payments are then unreadable until HandOverKey gets that key.
	AllowsMissingHandover bool
	// IgnoresGateway lets a rotation proceed without asking the paying gateway, which a holder of a leaked key may run.
	IgnoresGateway bool

	directory *config.Directory
	client    *client.Client
	// participants is the result of the latest ReadParticipants.
	participants []*protocol.Participant
	// ownEntry is nil unless the member is a participant.
	ownEntry *protocol.Participant
}

// Open connects for the replica directory at path and learns the current epoch.
func Open(ctx context.Context, path string) (*Member, error) { return OpenThroughPeer(ctx, path, "") }

// OpenThroughPeer is Open that first fetches the epochs from the replica at peerAddress, unless that is empty.
func OpenThroughPeer(ctx context.Context, path, peerAddress string) (*Member, error) {
	return openWithKey(ctx, path, peerAddress, config.ClientKeyFileName, (*config.Directory).ReadClientKey)
}

// OpenWithGatewayKey is OpenThroughPeer with the gateway key, whose connections and sessions no holder of the client key can take.
func OpenWithGatewayKey(ctx context.Context, path, peerAddress string) (*Member, error) {
	return openWithKey(ctx, path, peerAddress, config.GatewayKeyFileName, (*config.Directory).ReadGatewayKey)
}

type keyReader = func(*config.Directory) (ed25519.PrivateKey, error)

// openWithKey connects with the key in the file with keyFileName, which readKey reads.
func openWithKey(ctx context.Context, path, peerAddress, keyFileName string, readKey keyReader) (*Member, error) {
	directory, err := bootstrap.LoadDirectory(ctx, path, bootstrap.Options{ReadKey: readKey, PeerAddress: peerAddress})
	if err != nil {
		return nil, err
	}
	m := &Member{directory: directory}
	if err := m.openClient(keyFileName, readKey); err != nil {
		return nil, err
	}
	// No replica answers a retired key, but each proves that it is retired.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	opened := m.client
	go func() {
		for wait.Sleep(ctx, pollInterval) == nil {
			if err := opened.CheckKey(); err != nil {
				cancel(err)
			} else if opened.IsKeyRefusedByQuorum() {
				cancel(client.ErrKeyRefused)
			}
		}
	}()
	if _, err := m.client.GetReader().ReadEpochs(ctx); err != nil {
		m.Close()
		return nil, fmt.Errorf("read the current epoch: %w", err)
	}
	if err := m.loadOwnEntry(ctx); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// openClient sets client. It may replace directory by one that knows later epochs.
func (m *Member) openClient(keyFileName string, readKey keyReader) (err error) {
	if m.directory.IsParticipant() {
		m.client, err = client.OpenParticipant(m.directory, keyFileName)
		return err
	}
	directory, key, err := m.directory.ReadCurrentKey(readKey)
	if err != nil {
		return err
	}
	m.directory = directory
	m.client, err = client.New(directory.Cluster, key, client.WithKeySource(directory.FindKey))
	return err
}

// Close closes the connections.
func (m *Member) Close() { m.client.Close() }

// GetID returns the member's number.
func (m *Member) GetID() protocol.MemberID { return protocol.MemberID(m.directory.Self.ID) }

// GetEpochs returns the epochs as of the latest read.
func (m *Member) GetEpochs() *protocol.Epochs { return m.client.GetReader().GetEpochs() }

// ListMembers returns every member with a replica, past and present.
func (m *Member) ListMembers() []config.Replica {
	return m.directory.Cluster.WithEpochs(m.GetEpochs()).ListMembers()
}

// SaveEpochs stores the epoch proofs outside the data directory.
func (m *Member) SaveEpochs() error { return config.SaveEpochs(m.directory.Path, m.GetEpochs()) }

// orderBarrier makes later queries reflect everything that was saved before the call.
func (m *Member) orderBarrier(ctx context.Context) error {
	session, err := m.client.OpenSession(ctx, client.SessionOptions{SubscribeToAll: true})
	if err != nil {
		return fmt.Errorf("order a read of the proposals: %w", err)
	}
	defer session.Close()
	m.client.GetReader().RaiseMinimumSequence(protocol.Sequence(session.Registration().Sequence))
	return nil
}

// readCurrentReviews is readReviews after orderBarrier and ReadParticipants.
func (m *Member) readCurrentReviews(ctx context.Context, query governance.Query) (governance.Reviews, error) {
	if err := m.orderBarrier(ctx); err != nil {
		return nil, err
	}
	if _, err := m.ReadParticipants(ctx); err != nil {
		return nil, err
	}
	return m.readReviews(ctx, query)
}

// readReviews reflects the latest barrier and action of m.
func (m *Member) readReviews(ctx context.Context, query governance.Query) (reviews governance.Reviews, _ error) {
	if m.directory.IsParticipant() {
		return nil, fmt.Errorf("member %d is a participant, which has no replica and takes no part in votes", m.GetID())
	}
	answer, err := m.client.GetReader().QueryGovernance(ctx, protocol.Encode(&query))
	if err != nil {
		return nil, err
	}
	err = protocol.Decode(answer, &reviews)
	return reviews, err
}

// ListProposals returns the proposals that have not expired, the oldest first. f+1 replicas agree on them, and
// they reflect everything that was saved before the call.
func (m *Member) ListProposals(ctx context.Context) (governance.Reviews, error) {
	return m.readCurrentReviews(ctx, governance.Query{})
}

// ReadProposal is ListProposals for one proposal.
func (m *Member) ReadProposal(ctx context.Context, id governance.ProposalID) (*governance.Review, error) {
	if err := m.orderBarrier(ctx); err != nil {
		return nil, err
	}
	if _, err := m.ReadParticipants(ctx); err != nil {
		return nil, err
	}
	return m.queryProposal(ctx, id)
}

func (m *Member) queryProposal(ctx context.Context, id governance.ProposalID) (*governance.Review, error) {
	reviews, err := m.readReviews(ctx, governance.Query{Proposal: id})
	if err != nil {
		return nil, err
	}
	if len(reviews) != 1 || reviews[0].ID != id {
		return nil, fmt.Errorf("proposal %s does not exist, has expired or was closed by a decision on its subject", id)
	}
	return &reviews[0], nil
}

// ReviewChange returns change as the proposal that it would be. It signs no action.
func (m *Member) ReviewChange(ctx context.Context, change *governance.Change) (*governance.Review, error) {
	if change.Kind == governance.KindAddParticipants {
		return m.reviewAdmission(ctx, change)
	}
	if err := protocol.Decode(protocol.Encode(change), &governance.Change{}); err != nil {
		return nil, fmt.Errorf("the change is too large, expected at most %d words of %d bytes: %w", governance.MaxWordCount, governance.MaxWordSize, err)
	}
	reviews, err := m.readCurrentReviews(ctx, governance.Query{Change: change})
	if err != nil {
		return nil, err
	}
	return &reviews[0], nil
}

// Propose saves change with this member's approval, or approves an equal proposal. keyProofs are from LoadDescriptor.
func (m *Member) Propose(ctx context.Context, change *governance.Change, lifetime time.Duration, keyProofs ...signing.Signature) (governance.ProposalID, error) {
	return m.submitAction(ctx, &governance.Action{Change: change, Lifetime: lifetime, Signatures: keyProofs})
}

// Approve saves this member's approval. It succeeds for a proposal that has enough already.
func (m *Member) Approve(ctx context.Context, id governance.ProposalID) error {
	_, err := m.submitAction(ctx, &governance.Action{Proposal: id})
	return err
}

// SubmitAction saves a proposal, an approval or a withdrawal of the member, and returns the ID of its proposal.
func (m *Member) SubmitAction(ctx context.Context, action *governance.Action) (governance.ProposalID, error) {
	return m.submitAction(ctx, action)
}

// submitAction puts the signatures of the replica key and of newKeys before any that action has.
func (m *Member) submitAction(ctx context.Context, action *governance.Action, newKeys ...ed25519.PrivateKey) (governance.ProposalID, error) {
	result, err := m.executeAction(ctx, action, newKeys)
	return result.Proposal, cmp.Or(err, result.Err())
}

// fenceActions makes every earlier action of the member that has not executed ineffective, from protocol version 4 on.
// It withdraws from no proposal: any authorized action is a fence, even if it is then refused.
func (m *Member) fenceActions(ctx context.Context) error {
	result, err := m.executeAction(ctx, &governance.Action{IsWithdrawal: true}, nil)
	if err != nil || result.Refusal == governance.RefusalUnknownProposal || result.Refusal == governance.RefusalNotVoter {
		return err
	}
	return result.Err()
}

// executeAction repeats orderAction while a concurrent command of the member overtakes it.
func (m *Member) executeAction(ctx context.Context, action *governance.Action, newKeys []ed25519.PrivateKey) (governance.Result, error) {
	for {
		if result, err := m.orderAction(ctx, action, newKeys); err != nil || result.Refusal != governance.RefusalOutOfOrder {
			return result, err
		}
	}
}

func (m *Member) orderAction(ctx context.Context, action *governance.Action, newKeys []ed25519.PrivateKey) (result governance.Result, _ error) {
	committee := m.GetEpochs().Latest()
	replicaKey, err := m.directory.LoadKey(m.getOwnKeys().ReplicaKey)
	if err != nil {
		return result, err
	}
	if replicaKey == nil {
		_, err := m.directory.ReadReplicaKey()
		return result, errors.Join(fmt.Errorf("%s lacks the member's current replica key, which signs its decisions", m.directory.Path), err)
	}
	var signers []signing.Signer
	for _, key := range append([]ed25519.PrivateKey{replicaKey}, newKeys...) {
		signers = append(signers, signing.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())))
	}
	reply, err := m.client.SubmitAction(ctx, func(key protocol.KeyID, session, number uint64) []byte {
		signed := *action
		signed.Sign(committee, governance.Slot{Key: key, Session: session, Number: number}, signers...)
		signed.Signatures = append(signed.Signatures, action.Signatures...)
		return protocol.Encode(&signed)
	})
	if err == nil {
		m.client.GetReader().RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
		err = protocol.Decode(reply.Results[0], &result)
	}
	if err != nil {
		return result, fmt.Errorf("%w; it is safe to repeat the command", err)
	}
	return result, nil
}

// WaitWhile reads a proposal until its stage is not one for which shouldWait holds, or until ctx ends. It
// returns the last reading, and fails only if there is none.
func (m *Member) WaitWhile(ctx context.Context, id governance.ProposalID, shouldWait func(governance.Stage) bool) (last *governance.Review, _ error) {
	for {
		review, err := m.queryProposal(ctx, id)
		if last != nil && ctx.Err() != nil {
			return last, nil //nolint:nilerr // The caller reports the stage.
		}
		if last = review; err != nil || !shouldWait(review.Stage) || wait.Sleep(ctx, pollInterval) != nil {
			return review, err
		}
	}
}
