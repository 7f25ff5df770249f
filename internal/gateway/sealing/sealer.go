// Package sealing turns the transfers that a gateway has accepted into those that it signs: compact ones whose reference and
// details are in an envelope for the creditor's owner.
package sealing

import (
	"context"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Ledger is the part of a query.Reader that a Sealer needs.
type Ledger interface {
	GetEpochs() *protocol.Epochs
	QueryApplication(ctx context.Context, query []byte) ([]byte, protocol.Sequence, error)
	QueryAgreedAnswer(ctx context.Context, query []byte) ([]byte, error)
	RaiseMinimumSequence(sequence protocol.Sequence)
}

// Config describes the member and the cluster of a Sealer.
type Config struct {
	Member  protocol.MemberID
	Keyring *envelope.Keyring
	Ledger  Ledger
	// Generator has created the first GeneratedCount accounts.
	Generator      payment.AccountGenerator
	GeneratedCount int
}

// Sealer is safe for concurrent use.
type Sealer struct {
	config Config

	mutex       sync.Mutex
	owners      ownerCache
	instruction payment.Instruction
	// gatewayKeys holds the latest gateway key of each member of committee. That of a suspended member is retired.
	committee   *protocol.Committee
	gatewayKeys []protocol.KeyID
}

// New returns a sealer that knows no owner yet.
func New(config Config) *Sealer { return &Sealer{config: config, owners: newOwnerCache(0)} }

// unsealedTransfer is a transfer whose creditor has no known owner.
type unsealedTransfer struct {
	data     *[]byte
	creditor string
}

// SealRequests replaces each transfer of requests, once payment.CompactVersion is active. It waits for f+1 replicas if
// it does not know the owner of a creditor. After an error, requests must not be signed.
func (s *Sealer) SealRequests(ctx context.Context, requests [][][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.adoptLatestEpoch()
	if s.committee.Version < payment.CompactVersion {
		return nil
	}
	var unsealed []unsealedTransfer
	for _, instructions := range requests {
		remaining, err := s.sealForKnownOwners(instructions)
		if err != nil {
			return err
		}
		unsealed = append(unsealed, remaining...)
	}
	for transfers := range slices.Chunk(unsealed, payment.MaxOwnerQueryAccounts) {
		if err := s.sealForQueriedOwners(ctx, transfers); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sealer) adoptLatestEpoch() {
	latest := s.config.Ledger.GetEpochs().Latest()
	if latest == s.committee {
		return
	}
	s.committee = latest
	s.gatewayKeys = make([]protocol.KeyID, latest.MemberCount())
	// A member gains its client key and then its gateway key.
	for key, listed := range latest.ClientKeys {
		s.gatewayKeys[listed.Member] = protocol.KeyID(key)
	}
}

func (s *Sealer) sealForKnownOwners(instructions [][]byte) (unsealed []unsealedTransfer, err error) {
	const typicalGrowth = 40
	size := 0
	for _, data := range instructions {
		size += len(data) + typicalGrowth
	}
	buffer := make([]byte, 0, size)
	for index, data := range instructions {
		if s.instruction.Decode(data) != nil || s.instruction.Kind != payment.KindTransfer {
			continue
		}
		recipient, isKnown := s.findRecipient(&s.instruction.Fields)
		if !isKnown {
			unsealed = append(unsealed, unsealedTransfer{&instructions[index], string(s.instruction.Creditor)})
			continue
		}
		start := len(buffer)
		buffer, err = s.appendInstruction(buffer, recipient)
		if err != nil {
			return nil, err
		}
		instructions[index] = slices.Clip(buffer[start:])
	}
	return unsealed, nil
}

func (s *Sealer) sealForQueriedOwners(ctx context.Context, transfers []unsealedTransfer) error {
	creditors := make([]string, len(transfers))
	for index, transfer := range transfers {
		creditors[index] = transfer.creditor
	}
	recipients, err := s.queryRecipients(ctx, creditors)
	if err != nil {
		return err
	}
	for index, transfer := range transfers {
		_ = s.instruction.Decode(*transfer.data) // sealForKnownOwners has decoded it.
		*transfer.data, err = s.appendInstruction(nil, recipients[index])
		if err != nil {
			return err
		}
	}
	return nil
}

// appendInstruction appends s.instruction, with an envelope for recipient if it needs one.
func (s *Sealer) appendInstruction(buffer []byte, recipient protocol.MemberID) ([]byte, error) {
	if !s.instruction.NeedsEnvelope() {
		return s.instruction.AppendCompact(buffer), nil
	}
	return s.config.Keyring.AppendSealed(buffer, &s.instruction.Fields, s.gatewayKeys[s.config.Member], s.gatewayKeys[recipient])
}
