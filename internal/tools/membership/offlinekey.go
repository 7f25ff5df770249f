package membership

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const (
	// voteLifetime is the time between the preparation of a vote and its expiry.
	voteLifetime = 7 * 24 * time.Hour
	// maxSignerClockLag is the time by which the clock of the offline machine may trail that of the server.
	maxSignerClockLag = time.Hour
	// noOfflineKey stands for the zero key in arguments and descriptions.
	noOfflineKey = "none"
)

// FormatOfflineKey returns a governance key in hexadecimal digits, or "none".
func FormatOfflineKey(key signing.PublicKey) string {
	if key == (signing.PublicKey{}) {
		return noOfflineKey
	}
	return hex.EncodeToString(key[:])
}

// LoadOfflineKey copies the public governance key at path into change and returns its proof, unless path is "none".
func LoadOfflineKey(change *governance.Change, path string) ([]signing.Signature, error) {
	if path == noOfflineKey {
		return nil, nil
	}
	key, proof, err := config.LoadGovernancePublicKey(path)
	change.Entry.ReplicaKey = key
	return []signing.Signature{proof}, err
}

// ReadOfflineKeys returns the members' governance keys. They reflect the latest barrier and action of m.
func (m *Member) ReadOfflineKeys(ctx context.Context) (keys governance.OfflineKeys, _ error) {
	if m.directory.IsParticipant() || m.GetEpochs().Latest().Version < protocol.Version5 {
		return nil, nil
	}
	answer, err := m.client.GetReader().QueryGovernance(ctx, protocol.Encode(&governance.Query{ListsOfflineKeys: true}))
	if err != nil {
		return nil, err
	}
	err = protocol.Decode(answer, &keys)
	return keys, err
}

// PrepareVote returns action as a vote for the member's governance key to sign. It follows ReviewChange or ReadProposal.
// named is as in governance.NewVote.
func (m *Member) PrepareVote(ctx context.Context, action *governance.Action, named *governance.Proposal) (*VoteFile, error) {
	keys, err := m.ReadOfflineKeys(ctx)
	if err != nil {
		return nil, err
	}
	key, committee := keys.GetKey(m.GetID()), m.GetEpochs().Latest()
	if !key.IsSet() {
		return nil, fmt.Errorf("member %d has no governance key, so it votes without --prepare", m.GetID())
	}
	vote := governance.NewVote(committee.ClusterID, m.GetID(), action, named)
	vote.Authorization = governance.Authorization{
		Epoch: committee.Epoch, Number: key.VoteCount, ExpiresAt: protocol.Timestamp(time.Now().Add(voteLifetime).UnixNano()),
	}
	return &VoteFile{Vote: *vote, PublicKey: key.PublicKey, KeyProofs: action.Signatures}, nil
}

// SubmitVote saves a signed vote, and returns the ID of its proposal.
func (m *Member) SubmitVote(ctx context.Context, file *VoteFile) (governance.ProposalID, error) {
	if clusterID := m.GetEpochs().Latest().ClusterID; file.ClusterID != clusterID || file.Member != m.GetID() {
		return governance.ProposalID{}, fmt.Errorf("the vote is for member %d of cluster %s, expected member %d of cluster %s",
			file.Member, config.Hex32(file.ClusterID), m.GetID(), config.Hex32(clusterID))
	}
	action := file.ToAction()
	action.Signatures = file.KeyProofs
	return m.SubmitAction(ctx, action)
}
