package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// detailPaths maps an element of CdtTrfTxInf in pacs.008 to its name in payment.DetailNames. Versions before 3 call BICFI BIC.
var detailPaths = map[string]string{
	"Dbtr/Nm": "debtor_name", "Dbtr/PstlAdr": "debtor_address", "DbtrAgt/FinInstnId/BICFI": "debtor_bic", "DbtrAgt/FinInstnId/BIC": "debtor_bic",
	"Cdtr/Nm": "creditor_name", "Cdtr/PstlAdr": "creditor_address", "CdtrAgt/FinInstnId/BICFI": "creditor_bic", "CdtrAgt/FinInstnId/BIC": "creditor_bic",
	"Purp/Cd": "purpose_code",
}

// maxDetailDepth is the length of the longest key of detailPaths.
const maxDetailDepth = 3

// detailFields holds the elements of a transaction's payment.Details, in the order of payment.DetailNames.
type detailFields [len(payment.DetailNames)]xmlField

// addElement keeps the text of the element at path, which is relative to CdtTrfTxInf, if that is a detail. The parts of an
// address, apart from its type, are joined by commas.
func (d *detailFields) addElement(path []string, text []byte, line int) {
	if len(path) > 2 && path[1] == "PstlAdr" && path[2] != "AdrTp" {
		path = path[:2]
	}
	if len(text) == 0 || len(path) < 2 || len(path) > maxDetailDepth {
		return
	}
	name := strings.Join(path, "/")
	index := slices.Index(payment.DetailNames[:], detailPaths[name])
	if index < 0 {
		return
	}
	field, value := &d[index], paymentfile.NormalizeSpaces(string(text))
	switch {
	case value == "":
	case field.line == 0:
		*field = xmlField{name: name, text: value, line: line}
	case len(field.text) <= payment.MaxDetailsSize: // A longer text is refused anyway.
		field.appendText(", ", value)
	}
}

// addUnreadRemittance keeps the first element of RmtInf that has text and is no field. path is relative to the parent of RmtInf.
func (r *pacsReader) addUnreadRemittance(path []string, text []byte, line int) {
	if r.unreadRemittance.line != 0 || len(path) == 0 || path[0] != "RmtInf" || len(bytes.TrimSpace(text)) == 0 {
		return
	}
	// CdtrRefInf/Tp only classifies the reference.
	if !slices.Contains(path, "CdtrRefInf") {
		const maxNameDepth = 3
		r.unreadRemittance = xmlField{name: strings.Join(path[:min(len(path), maxNameDepth)], "/"), line: line}
	}
}

// findLostRemittance returns an element of the open payment's RmtInf whose text reference lacks, or an empty field.
func (r *pacsReader) findLostRemittance(reference xmlField) xmlField {
	if creditorReference := r.fields[creditorReferenceField]; !strings.Contains(reference.text, creditorReference.text) {
		return creditorReference
	}
	return r.unreadRemittance
}

// isLostPartyElement reports whether the element at path, which is relative to its message, describes a customer in a way that
// payment.Details cannot hold.
func isLostPartyElement(path []string) bool {
	if path[0] != transferLayout.transactionElement {
		return false
	}
	switch name := getAncestor(path, 0); len(path) {
	case 2:
		return name == "UltmtDbtr" || name == "UltmtCdtr" || name == "InitgPty"
	case 3:
		return (path[1] == "Dbtr" || path[1] == "Cdtr") && name != "Nm" && name != "PstlAdr"
	}
	return false
}

// readDetails sets the details of a transfer that is otherwise valid, if the cluster carries them.
func (r *pacsReader) readDetails(transfer *payment.Transfer) (areOmitted bool, _ error) {
	if r.details == (detailFields{}) {
		return false, nil
	}
	if carriesDetails, err := r.carriesDetails(); !carriesDetails {
		return true, err
	}
	for index, text := range transfer.ListFields() {
		*text = r.details[index].text
	}
	cause, isInvalid := errors.AsType[*payment.FieldError](transfer.Validate())
	if !isInvalid {
		return false, nil
	}
	field := r.details[slices.Index(payment.DetailNames[:], cause.Field)]
	return false, newRefusal(strings.Split(field.name, "/"), field.line, cause.Problem)
}

// markLostParty lets completed only repeat a saved payment if its payee would miss an element although the cluster carries details.
func (c *elementChecker) markLostParty(completed *paymentfile.Payment) error {
	refusal := c.lostPartyError
	if refusal == nil {
		return nil
	}
	c.lostPartyError = nil
	carriesDetails, err := c.reader.carriesDetails()
	if carriesDetails {
		completed.RepeatOnlyError = cmp.Or(completed.RepeatOnlyError, refusal)
	} else {
		completed.HasOmittedDetails = true
	}
	return err
}
