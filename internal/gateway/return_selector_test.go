package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
)

func TestEveryFieldThatDescribesTheOriginalMustMatch(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, paid, now := cluster.startGateway(0), newIncomingPayment("p", 1), cluster.chain.GetTime()
	paid.UETR, paid.TransactionID, paid.InstructionID, paid.EndToEndID, paid.Reference = getUETR(1), "t", "i", "e", "rent  May"
	position := cluster.startGateway(1).requireSettled(paid)
	for _, isByPosition := range []bool{false, true} {
		complete := api.Original{
			ID: "p", UETR: strings.ToUpper(paid.UETR), TransactionID: "t", InstructionID: "i", EndToEndID: "e", Reference: "rent May", Amount: "10.00",
			Member: new(protocol.MemberID(1)), CreditorMember: new(protocol.MemberID(0)), Debtor: strings.ToLower(paid.Debtor), Creditor: paid.Creditor, Date: now.Format(time.DateOnly),
		}
		if isByPosition {
			complete.Sequence, complete.Index = position.Sequence, &position.Index
		}
		for _, changeField := range []func(*api.Original){
			func(o *api.Original) { o.ID = "t" },
			func(o *api.Original) { o.UETR = getUETR(2) },
			func(o *api.Original) { o.TransactionID = "p" },
			func(o *api.Original) { o.InstructionID = "e" },
			func(o *api.Original) { o.EndToEndID = "i" },
			func(o *api.Original) { o.Reference = "rent June" },
			func(o *api.Original) { o.Amount = "9" },
			func(o *api.Original) { o.Member = o.CreditorMember },
			func(o *api.Original) { o.CreditorMember = o.Member },
			func(o *api.Original) { o.Debtor = getAccountID(5) },
			func(o *api.Original) { o.Creditor = getAccountID(4) },
			func(o *api.Original) { o.Date = now.AddDate(0, 0, -1).Format(time.DateOnly) },
		} {
			changed := complete
			changeField(&changed)
			payee.requireOutcomes("unknown_original", newReturn("refused", "1", changed))
		}
		payee.requireOutcomes("settled", newReturn(fmt.Sprint(isByPosition), "1", complete))
	}
}

// The index omits the shared identifier of the later payments, so a match among the others need not be the only one.
func TestIdentifierThatTooManyPaymentsShareSelectsNone(t *testing.T) {
	cluster := newScriptedCluster(t)
	payments := make([]api.Payment, 2*incomingindex.MaxPaymentsPerIdentifier)
	for index := range payments {
		payments[index] = newIncomingPayment(fmt.Sprint("p", index), 1)
		payments[index].InstructionID, payments[index].EndToEndID = "1", fmt.Sprint("e", index)
	}
	payments[0].Amount, payments[2000].Amount = "7", "7"
	cluster.startGateway(1).submitBatch(payments...)
	cluster.startGateway(0).requireOutcomes("ambiguous_original settled",
		newReturn("a", "1", api.Original{InstructionID: "1", Amount: "7"}), newReturn("b", "1", api.Original{InstructionID: "1", EndToEndID: "e2000"}))
}
