package iso20022

import (
	"cmp"
	"io"
	"slices"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// reference is a transaction or a group of a pacs.002 or pacs.028, which refers to an earlier payment.
type reference struct {
	line int
	// The description of a group has only its message.
	Description
	// status is TxSts. reasonCode is the first Cd of the transaction, or else of its group.
	status, reasonCode string
	hasReason          bool
	// uetr and transactionID are as the message has them.
	uetr, transactionID string
	// group is never nil. It is empty for a transaction of a message without a group.
	group *groupFields
}

// groupFields are the elements that only a group has.
type groupFields struct {
	status     string
	count, sum xmlField
	// detailedStatuses holds each DtldSts whose DtldNbOfTxs is not zero.
	detailedStatuses []string
}

// referenceList holds the references of one message.
type referenceList struct {
	maxCount             int
	groups, transactions []reference
	// detailedStatuses belongs to the open group.
	detailedStatuses []string
}

// readReferences reads one message with layout, and returns from one to maxCount references.
func readReferences(input io.Reader, options paymentfile.Options, layout *messageLayout, maxCount int) ([]reference, error) {
	// Neither message can be postponed, so its envelope may have any date.
	options.GetToday = func() (payment.Date, error) { return payment.CurrentDay, nil }
	list := &referenceList{maxCount: maxCount}
	reader := newPacsReader(input, options, layout)
	reader.references = list
	if err := reader.readMessages(options); err != nil {
		return nil, err
	}
	switch {
	case len(list.groups)+len(list.transactions) == 0:
		return nil, paymentfile.NewError(1, layout.transactionElement, "is missing")
	case len(list.transactions) == 0:
		return list.groups, nil
	case len(list.groups) > 1:
		return nil, paymentfile.NewError(list.groups[1].line, layout.groupElement, "is repeated, expected at most one beside %s", layout.transactionElement)
	case len(list.groups) == 0:
		return list.transactions, nil
	}
	for index := range list.transactions {
		if err := list.transactions[index].inheritGroup(&list.groups[0], layout); err != nil {
			return nil, err
		}
	}
	return list.transactions, nil
}

// inheritGroup completes a transaction with the elements of its group, and refuses one that names another message.
func (r *reference) inheritGroup(group *reference, layout *messageLayout) error {
	r.MessageID = cmp.Or(r.MessageID, group.MessageID)
	if r.MessageID != group.MessageID {
		return paymentfile.NewError(r.line, "OrgnlMsgId", "is %.40q, but that of %s is %.40q", r.MessageID, layout.groupElement, group.MessageID)
	}
	r.MessageName = cmp.Or(r.MessageName, group.MessageName)
	if groupType := findMessageType(group.MessageName); groupType != "" && findMessageType(r.MessageName) != groupType {
		return paymentfile.NewError(r.line, "OrgnlMsgNmId", "is %.40q, but that of %s is %.40q", r.MessageName, layout.groupElement, group.MessageName)
	}
	r.reasonCode = cmp.Or(r.reasonCode, group.reasonCode)
	r.hasReason = r.hasReason || group.hasReason
	r.group = group.group
	return nil
}

// addOtherReferenceElement is addOtherElement for a pacs.002 or pacs.028.
func (r *pacsReader) addOtherReferenceElement(relativePath []string, text []byte, line int) {
	switch {
	case len(relativePath) == 2 && relativePath[1] == "NbOfTxsPerSts":
		status := r.fields[detailedStatusField].text
		// A list that is longer than acceptingStatuses already contradicts an acceptance.
		isNew := !slices.Contains(r.references.detailedStatuses, status) && len(r.references.detailedStatuses) <= len(acceptingStatuses)
		if isNew && r.fields[detailedCountField].text != "0" {
			r.references.detailedStatuses = append(r.references.detailedStatuses, status)
		}
		r.fields[detailedCountField] = xmlField{}
		r.fields[detailedStatusField] = xmlField{}
	case len(relativePath) > 2 && relativePath[1] == "OrgnlTxRef" && len(text) > 0:
		path := relativePath[2:]
		// Later versions have the elements of a customer inside Pty.
		if len(path) > 1 && path[1] == "Pty" {
			path = slices.Concat(path[:1], path[2:min(len(path), maxDetailDepth+1)])
		}
		r.details.addElement(path, text, line)
	}
}

// completeReference adds the open element with name, which is a transaction or a group.
func (r *pacsReader) completeReference(name string) error {
	description, err := r.readDescription()
	if err != nil {
		return err
	}
	completed := reference{
		line: r.transactionLine, Description: description, uetr: r.fields[uetrField].text, transactionID: r.fields[transactionIDField].text,
		status:     r.fields[statusField].text,
		reasonCode: r.chooseField("", returnReasonField, groupReasonField).text,
		hasReason:  r.chooseField("", returnReasonField, otherReasonField, groupReasonField, groupOtherReasonField).text != "",
		group: &groupFields{
			status: r.fields[groupStatusField].text, count: r.fields[groupCountField], sum: r.fields[groupSumField], detailedStatuses: r.references.detailedStatuses,
		},
	}
	r.references.detailedStatuses = nil
	list := &r.references.transactions
	if name == r.layout.groupElement {
		list = &r.references.groups
	}
	if len(*list) == r.references.maxCount {
		return paymentfile.NewError(r.transactionLine, name, "occurs more than %d times", r.references.maxCount)
	}
	*list = append(*list, completed)
	return nil
}
