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

// statusReportLayout is pacs.002.
var statusReportLayout = messageLayout{
	name: "pacs.002", element: "FIToFIPmtStsRpt", groupElement: "OrgnlGrpInfAndSts", transactionElement: "TxInfAndSts",
	fieldPaths: addOriginalPaths("TxInfAndSts", [fieldCount][]string{
		groupMessageIDField:      {"OrgnlGrpInfAndSts", "OrgnlMsgId"},
		groupMessageNameField:    {"OrgnlGrpInfAndSts", "OrgnlMsgNmId"},
		groupCountField:          {"OrgnlGrpInfAndSts", "OrgnlNbOfTxs"},
		groupSumField:            {"OrgnlGrpInfAndSts", "OrgnlCtrlSum"},
		groupStatusField:         {"OrgnlGrpInfAndSts", "GrpSts"},
		groupReasonField:         {"OrgnlGrpInfAndSts", "StsRsnInf", "Rsn", "Cd"},
		groupOtherReasonField:    {"OrgnlGrpInfAndSts", "StsRsnInf", "Rsn", "Prtry"},
		detailedCountField:       {"OrgnlGrpInfAndSts", "NbOfTxsPerSts", "DtldNbOfTxs"},
		detailedStatusField:      {"OrgnlGrpInfAndSts", "NbOfTxsPerSts", "DtldSts"},
		originalMessageIDField:   {"TxInfAndSts", "OrgnlGrpInf", "OrgnlMsgId"},
		originalMessageNameField: {"TxInfAndSts", "OrgnlGrpInf", "OrgnlMsgNmId"},
		statusField:              {"TxInfAndSts", "TxSts"},
		returnReasonField:        {"TxInfAndSts", "StsRsnInf", "Rsn", "Cd"},
		otherReasonField:         {"TxInfAndSts", "StsRsnInf", "Rsn", "Prtry"},
		amountField:              {"TxInfAndSts", "OrgnlTxRef", "IntrBkSttlmAmt"},
	}),
}

// Decision is one status of a pacs.002.
type Decision struct {
	payment.Decision
	description Description
	// controlSum is OrgnlCtrlSum.
	controlSum xmlField
	line       int
}

// NeedsEntry reports whether CheckTransfer needs the Payer or the Day of reserved, which its transfer does not hold.
func (d *Decision) NeedsEntry(reserved *SavedPayment) bool {
	stated := &d.description.Selector
	return stated.HasMember || stated.Date != 0 && stated.Date != reserved.Date
}

// CheckTransfer returns a *paymentfile.Error if the status describes another payment than reserved, which its OrgnlMsgId names.
func (d *Decision) CheckTransfer(reserved *SavedPayment, currency payment.Currency) error {
	const problem = "is not that of the payment that OrgnlMsgId names"
	if name := d.description.FindMismatch(reserved); name != "" {
		return paymentfile.NewError(d.line, name, problem)
	}
	sum, err := currency.ParseAmount(strings.TrimPrefix(d.controlSum.text, "+"))
	if d.controlSum.text != "" && (err != nil || sum != reserved.Amount) {
		return paymentfile.NewError(d.controlSum.line, d.controlSum.name, problem)
	}
	return nil
}

// ReadDecisions reads a pacs.002 whose statuses name documents of FormatIncoming. It uses ClusterID, Currency and IgnoredElements
// of options. An error in the content is a *paymentfile.Error.
func ReadDecisions(input io.Reader, options paymentfile.Options) ([]Decision, error) {
	references, err := readReferences(input, options, &statusReportLayout, api.MaxDecisions)
	if err != nil {
		return nil, err
	}
	decisions := make([]Decision, len(references))
	verdicts := map[payment.Position]payment.Verdict{}
	for index, status := range references {
		decision, err := status.parseDecision(options.ClusterID)
		if err != nil {
			return nil, err
		}
		if earlier, exists := verdicts[decision.Reservation]; exists && earlier != decision.Verdict {
			return nil, paymentfile.NewError(status.line, "TxSts", "contradicts an earlier status with the same OrgnlMsgId")
		}
		verdicts[decision.Reservation] = decision.Verdict
		decisions[index] = Decision{Decision: decision, description: status.Description, controlSum: status.group.sum, line: status.line}
	}
	return decisions, nil
}

func (r *reference) parseDecision(clusterID protocol.Hash) (payment.Decision, error) {
	messageID := r.MessageID
	positionText, hasPrefix := strings.CutPrefix(messageID, getMessageIDPrefix(clusterID))
	position, err := api.ParsePosition(positionText)
	if !hasPrefix || err != nil || position.Sequence == 0 {
		return payment.Decision{}, paymentfile.NewError(r.line, "OrgnlMsgId", "is %.40q, expected the MsgId of a pacs.008 from this cluster's stream", messageID)
	}
	groupStatus := r.group.status
	status := cmp.Or(r.status, groupStatus)
	isAccepted := slices.Contains(acceptingStatuses, status)
	contradictsStatus := func(other string) bool { return slices.Contains(acceptingStatuses, other) != isAccepted }
	switch {
	case cmp.Or(findMessageType(r.MessageName), transferLayout.name) != transferLayout.name:
		return payment.Decision{}, paymentfile.NewError(r.line, "OrgnlMsgNmId", "is %.40q, expected %s", r.MessageName, IncomingTransferName)
	case r.group.count.text != "" && strings.TrimLeft(r.group.count.text, "0") != "1":
		return payment.Decision{}, paymentfile.NewError(r.group.count.line, r.group.count.name, "is %.40q, but the original message has one transaction", r.group.count.text)
	case !isAccepted && status != "RJCT":
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %.40q, expected RJCT or one of %s", status, strings.Join(acceptingStatuses, ", "))
	case slices.ContainsFunc(r.group.detailedStatuses, contradictsStatus):
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %s, but NbOfTxsPerSts counts another status", status)
	case groupStatus != "" && contradictsStatus(groupStatus):
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %s, but GrpSts is %.40q", status, groupStatus)
	case isAccepted && r.status == "" && r.hasReason:
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is missing beside a reason, which may be that of a rejection")
	}
	decision := api.NewDecision(position, isAccepted, "")
	if !isAccepted {
		decision.Reason = r.reasonCode
	}
	parsed, err := decision.Parse()
	if err != nil {
		return parsed, paymentfile.NewError(r.line, "StsRsnInf/Rsn/Cd", "is invalid: %v", err)
	}
	return parsed, nil
}
