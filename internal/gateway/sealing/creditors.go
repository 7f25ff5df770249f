package sealing

import (
	"context"
	"fmt"

	"mirova.example/viewsync/payment"
)

// queryCreditors returns an element for each of accounts. Before payment.CreditorQueryVersion, none has RequiresMember.
func (s *Sealer) queryCreditors(ctx context.Context, accounts []string) ([]payment.Creditor, error) {
	appendQuery, decodeResponse := payment.AppendQueryCreditors, payment.DecodeCreditors
	if s.getVersion() < payment.CreditorQueryVersion {
		appendQuery, decodeResponse = payment.AppendQueryOwners, decodeOwners
	}
	response, err := s.config.Ledger.QueryAgreedAnswer(ctx, appendQuery(nil, accounts))
	if err != nil {
		return nil, fmt.Errorf("read the owners of %d creditors: %w", len(accounts), err)
	}
	creditors, err := decodeResponse(response)
	if err != nil || len(creditors) != len(accounts) {
		return nil, fmt.Errorf("the ledger has listed %d owners, expected %d", len(creditors), len(accounts))
	}
	return creditors, nil
}

func decodeOwners(response []byte) (creditors []payment.Creditor, _ error) {
	owners, err := payment.DecodeOwners(response)
	for _, owner := range owners {
		creditors = append(creditors, payment.Creditor{Owner: owner})
	}
	return creditors, err
}

// getPayee returns the member that transfer establishes as the owner of creditor, or payment.NoMember.
func getPayee(transfer *payment.Instruction, creditor payment.Creditor) int {
	if creditor.RequiresMember && !transfer.HasCreditorMember {
		return payment.NoMember
	}
	return int(creditor.Owner)
}
