package sealing

import (
	"context"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const ibanLikeBankCode = "DE37040044"

// mappedCluster has mapped ibanLikeBankCode, and sends response to payment.AppendQueryIBANLikeAccounts.
type mappedCluster struct {
	*staleCluster
	response []byte
	// refusalCount queries are refused first.
	refusalCount int
	// queries holds all but those for the bank codes.
	queries []string
}

func (c *mappedCluster) QueryAgreedAnswer(_ context.Context, payload []byte) ([]byte, error) {
	if _, isValid := payment.DecodeQueryBankCodes(payload); !isValid {
		if c.refusalCount > 0 {
			c.refusalCount--
			return nil, &query.ApplicationError{Message: "repeat the query"}
		}
		c.queries = append(c.queries, string(payload))
		return c.response, nil
	}
	listed := payment.BankCodeOwner{HasOwner: true, IsMapped: true, Member: 1}
	copy(listed.Code[:], ibanLikeBankCode)
	return payment.EncodeBankCodeListing(&payment.BankCodeListing{Revision: 1, Codes: []payment.BankCodeOwner{listed}}), nil
}

func TestOnlyACompleteListingRefusesAnIDThatResemblesAnIBAN(t *testing.T) {
	const accountID, mistypedID = "DE89370400440532013000-FEE", "DE88370400440532013000"
	for name, test := range map[string]struct {
		response   []byte
		isCustomer []bool
	}{
		"complete":          {payment.EncodeIBANLikeAccounts([]payment.AccountDigest{payment.NewAccountDigest(accountID)}), []bool{false, true}},
		"truncated":         {payment.EncodeIBANLikeAccounts(make([]payment.AccountDigest, payment.MaxIBANLikeAccounts)), []bool{false, false}},
		"replica of v0.5.0": {payment.AppendResult(nil, payment.Result{Reason: payment.ReasonMalformed}), []bool{false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			sealer, stale := startSealer(t)
			committee := fixture.NewCommittee(4)
			committee.Version = protocol.Version5
			stale.epochs = protocol.NewEpochs(committee)
			cluster := &mappedCluster{staleCluster: stale, response: test.response, refusalCount: 2}
			config := sealer.config
			config.Ledger = cluster
			isCustomer, err := New(config).FindCustomers(t.Context(), accountID, mistypedID)
			require.NoError(t, err)
			require.Equal(t, slices.Equal(isCustomer, test.isCustomer), true)
			require.Equal(t, slices.Equal(cluster.queries, []string{"\x24" + ibanLikeBankCode}), true)
		})
	}
}
