package iso20022

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// acceptingStatuses are the codes with which the payee's bank accepts a payment in one scheme or another.
var acceptingStatuses = strings.Fields("ACCP ACTC ACSP ACWP ACSC ACCC")

// Decision is one status of a pacs.002.
type Decision struct {
	payment.Decision
	description Description
	line        int
}

// CheckTransfer returns a *paymentfile.Error if the status describes another payment than reserved, which its OrgnlMsgId names.
func (d *Decision) CheckTransfer(reserved *payment.Transfer, currency payment.Currency) error {
	if name := d.description.FindMismatch(reserved, currency); name != "" {
		return paymentfile.NewError(d.line, name, "is not that of the payment that OrgnlMsgId names")
	}
	return nil
}

// ReadDecisions reads a pacs.002 whose statuses name documents of FormatIncoming. It skips ignoredElements, as ReadPayments
// does. An error in the content is a *paymentfile.Error.
func ReadDecisions(input io.Reader, clusterID protocol.Hash, ignoredElements []string) ([]Decision, error) {
	checker := newDecisionChecker(ignoredElements)
	references, err := readReferences(input, checker.reader, checker)
	if err := cmp.Or(err, checker.envelope.endFile()); err != nil {
		return nil, err
	}
	decisions := make([]Decision, len(references))
	verdicts := map[payment.Position]payment.Verdict{}
	for index, status := range references {
		decision, err := status.parseDecision(clusterID)
		if err != nil {
			return nil, err
		}
		if earlier, exists := verdicts[decision.Reservation]; exists && earlier != decision.Verdict {
			return nil, paymentfile.NewError(status.line, "TxSts", "contradicts an earlier status with the same OrgnlMsgId")
		}
		verdicts[decision.Reservation] = decision.Verdict
		decisions[index] = Decision{Decision: decision, description: status.getDescription(), line: status.line}
	}
	return decisions, nil
}

func (r *reference) parseDecision(clusterID protocol.Hash) (payment.Decision, error) {
	messageID := r.fields["OrgnlMsgId"]
	positionText, hasPrefix := strings.CutPrefix(messageID, getMessageIDPrefix(clusterID))
	position, err := api.ParsePosition(positionText)
	if !hasPrefix || err != nil || position.Sequence == 0 {
		return payment.Decision{}, paymentfile.NewError(r.line, "OrgnlMsgId", "is %.40q, expected the MsgId of a pacs.008 from this cluster's stream", messageID)
	}
	groupStatus := r.fields["GrpSts"]
	status := cmp.Or(r.fields["TxSts"], groupStatus)
	isAccepted := slices.Contains(acceptingStatuses, status)
	switch {
	case !isAccepted && status != "RJCT":
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %.40q, expected RJCT or one of %s", status, strings.Join(acceptingStatuses, ", "))
	case groupStatus != "" && slices.Contains(acceptingStatuses, groupStatus) != isAccepted:
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %s, but GrpSts is %.40q", status, groupStatus)
	case isAccepted && r.fields["TxSts"] == "" && r.fields["Cd"]+r.fields["Prtry"] != "":
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is missing beside a reason, which may be that of a rejection")
	}
	decision := api.NewDecision(position, isAccepted, "")
	if !isAccepted {
		decision.Reason = r.fields["Cd"]
	}
	parsed, err := decision.Parse()
	if err != nil {
		return parsed, paymentfile.NewError(r.line, "StsRsnInf/Rsn/Cd", "is invalid: %v", err)
	}
	return parsed, nil
}
