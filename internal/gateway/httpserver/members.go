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

// listingWorkerCount bounds the requests that read the list of members or the report of a day.
const listingWorkerCount = 32

func (s *Server) getMembers(ctx context.Context, writer http.ResponseWriter, _ *http.Request) error {
	if err := waitForRateLimit(ctx, s.ReceiptLimit); err != nil {
		return err
	}
	// The ordered read makes the queries reflect every earlier vote.
	if _, _, err := s.Acceptance.ReadPosition(ctx); err != nil {
		return err
	}
	return s.serveListing(ctx, writer, func() (any, error) { return s.readMembers(ctx) })
}

// serveListing responds with the result of read, whose size grows with the number of members. It holds a worker until
// the response is encoded, after which unsentResponses counts it.
func (s *Server) serveListing(ctx context.Context, writer http.ResponseWriter, read func() (any, error)) error {
	var content []byte
	err := s.listingWorkers.RunTask(ctx, func() error {
		body, err := read()
		if err == nil {
			content = api.AppendJSONLine(nil, body)
		}
		return err
	})
	if err == nil {
		writeContent(writer, http.StatusOK, "application/json", content)
	}
	return err
}

func (s *Server) readMembers(ctx context.Context) (*api.Members, error) {
	bankCodes, err := s.queryBankCodes(ctx)
	if err != nil {
		return nil, err
	}
	members, err := s.listMembers(ctx)
	if err != nil {
		return nil, err
	}
	for index := range members {
		setBankCodes(&members[index], bankCodes[members[index].ID])
	}
	return &api.Members{Members: members}, nil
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
