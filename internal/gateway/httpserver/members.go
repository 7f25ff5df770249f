package httpserver

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

func (s *Server) getMembers(ctx context.Context, writer http.ResponseWriter, _ *http.Request) error {
	if err := waitForRateLimit(ctx, s.ReceiptLimit); err != nil {
		return err
	}
	// The ordered read makes the queries reflect every earlier vote.
	if _, _, err := s.Acceptance.ReadPosition(ctx); err != nil {
		return err
	}
	bankCodes, err := s.queryBankCodes(ctx)
	if err != nil {
		return err
	}
	members, err := s.listMembers(ctx)
	if err != nil {
		return err
	}
	for index := range members {
		setBankCodes(&members[index], bankCodes[members[index].ID])
	}
	writeBody(writer, http.StatusOK, &api.Members{Members: members})
	return nil
}

func (s *Server) queryBankCodes(ctx context.Context) (map[protocol.MemberID][]payment.BankCodeOwner, error) {
	var listing *payment.BankCodeListing
	response, err := s.Reader.QueryAgreedAnswer(ctx, payment.AppendQueryBankCodes(nil, 0))
	if err == nil {
		listing, err = payment.DecodeBankCodeListing(response)
	}
	if err != nil {
		return nil, fmt.Errorf("read the bank codes: %w", err)
	}
	codes := map[protocol.MemberID][]payment.BankCodeOwner{}
	for _, listed := range listing.Codes {
		if member := protocol.MemberID(listed.Member); listed.HasOwner {
			codes[member] = append(codes[member], listed)
		}
	}
	return codes, nil
}

func setBankCodes(member *api.Member, codes []payment.BankCodeOwner) {
	for _, listed := range codes {
		code := string(bytes.TrimRight(listed.Code[:], "\x00"))
		member.BankCodes = append(member.BankCodes, code)
		if listed.IsMapped {
			member.MappedBankCodes = append(member.MappedBankCodes, code)
		}
	}
	slices.Sort(member.BankCodes)
	slices.Sort(member.MappedBankCodes)
}

// listMembers returns the members without their bank codes, as of the reader's latest query.
func (s *Server) listMembers(ctx context.Context) (members []api.Member, _ error) {
	participants, err := s.Reader.ListParticipants(ctx)
	epochs := s.Reader.GetEpochs()
	for _, described := range s.Directory.Cluster.WithEpochs(epochs).ListMembers() {
		id := protocol.MemberID(described.ID)
		members = append(members, api.Member{ID: id, Name: described.Name, Active: epochs.Latest().IsActive(id)})
	}
	for index, participant := range participants {
		id := epochs.Latest().GetFirstParticipant() + protocol.MemberID(index)
		members = append(members, api.Member{ID: id, Name: participant.Name, Active: participant.Status != protocol.ParticipantRemoved})
	}
	return members, err
}
