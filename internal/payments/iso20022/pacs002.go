package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	pacs002Namespace = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"
	// The lengths of the schema's Max35Text and Max105Text.
	maxIdentifierLength  = 35
	maxInformationLength = 105

	neverReceivedCode = "AG09"
	// narrativeCode is the status reason code that refers to the additional information.
	narrativeCode        = "NARR"
	repeatedInformation  = "repeated: this is the outcome of an earlier submission; it was not executed again"
	shortenedInformation = "shortened: the creditor has not received all of the remittance information"
	unknownInformation   = "outcome unknown: dated before the duplicate window, or ID in use; it may have settled earlier"
	absentInformation    = api.CodeNotFound + ": this member has sent no such payment"
	duplicateInformation = "duplicate_id: not executed; the ID or UETR belongs to an earlier payment, which may have settled"
)

// Uncertainty is the AddtlInf of a status request that gets PDNG with NARR.
type Uncertainty string

// The causes of uncertainty, apart from NewMismatch.
const (
	UncertainAmbiguous  Uncertainty = "ambiguous: several payments have this OrgnlTxId; state OrgnlUETR, or a payment ID in OrgnlTxId"
	UncertainDirection  Uncertainty = "direction unknown: not among the payments sent; state the MsgId of the sent message in OrgnlMsgId"
	UncertainDate       Uncertainty = "date missing: not found in the duplicate window; state OrgnlTxRef/IntrBkSttlmDt or AccptncDtTm"
	UncertainIncoming   Uncertainty = "incoming: not among the payments sent, but a received one matches; state OrgnlUETR or the accounts"
	UncertainUnsearched Uncertainty = "unsearched: not among the payments sent, and the received ones could not be searched in time; retry"
	UncertainReturn     Uncertainty = "return not found: state its RtrId in OrgnlTxId, look that ID up, or resend the same pacs.004"
	UncertainType       Uncertainty = "unsupported: OrgnlMsgNmId names neither a pacs.008 nor a pacs.004"
	UncertainSpelling   Uncertainty = "misread: an earlier release may have saved this OrgnlTxId in another spelling; resend the message"

	UncertainFormerOwner Uncertainty = "former owner: not among the payments sent, but a former member used this OrgnlTxId; resend the message"
)

// NewMismatch describes a result of Description.FindMismatch.
func NewMismatch(elementName string) Uncertainty {
	return Uncertainty("mismatch: the payment with this identifier is not known to have this " + elementName)
}

// uetrPattern is the schema's UUIDv4Identifier.
var uetrPattern = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

// IsISOIdentifier reports whether identifier has at most the 35 characters of ISO 20022.
func IsISOIdentifier(identifier string) bool {
	return utf8.RuneCountInString(identifier) <= maxIdentifierLength
}

// IsISOUETR reports whether uetr is a UUID of version 4 in lower case, as ISO 20022 requires.
func IsISOUETR(uetr string) bool { return uetrPattern.MatchString(uetr) }

// IsXMLText reports whether text lacks U+FFFE and U+FFFF, the only characters that the ledger accepts and XML does not.
func IsXMLText(text string) bool {
	return !strings.Contains(text, "\ufffe") && !strings.Contains(text, "\uffff")
}

var nonXMLReplacer = strings.NewReplacer(`\`, `\\`, "\ufffe", `\ufffe`, "\uffff", `\uffff`)

// EscapeNonXMLText returns text unchanged if IsXMLText accepts it, and otherwise with reversible backslash escapes.
func EscapeNonXMLText(text string) string {
	if IsXMLText(text) {
		return text
	}
	return nonXMLReplacer.Replace(text)
}

// reasonCodes maps reasons to ISO 20022 external status reason codes.
var reasonCodes = map[payment.Reason]string{
	payment.ReasonInvalidAmount:          "AM12",
	payment.ReasonUnknownAccount:         "AC01",
	payment.ReasonNotAuthorized:          "AG01",
	payment.ReasonInsufficientFunds:      "AM04",
	payment.ReasonDuplicateID:            "AM05",
	payment.ReasonAccountBlocked:         "AC06",
	payment.ReasonAccountClosed:          "AC04",
	payment.ReasonReturnExceedsOriginal:  "AM09",
	payment.ReasonCancelled:              "DS02",
	payment.ReasonExpired:                "AB06",
	payment.ReasonRejectedByPayee:        "MS03",
	payment.ReasonPayeeOffline:           "AB08",
	payment.ReasonMalformed:              "FF01",
	payment.ReasonFutureDate:             "DT01",
	payment.ReasonAmbiguousAccount:       "AC01",
	payment.ReasonWrongCreditorMember:    "RC04",
	payment.ReasonCreditorMemberRequired: "RC04",
}

var (
	documentElement = xml.StartElement{Name: xml.Name{Space: pacs002Namespace, Local: "Document"}}
	reportElement   = xml.StartElement{Name: xml.Name{Local: "FIToFIPmtStsRpt"}}
)

type groupHeader struct {
	XMLName      xml.Name `xml:"GrpHdr"`
	MessageID    string   `xml:"MsgId"`
	CreationTime string   `xml:"CreDtTm"`
}

type originalGroup struct {
	MessageID   string `xml:"OrgnlMsgId"`
	MessageName string `xml:"OrgnlMsgNmId"`
}

type reasonCode struct {
	Code string `xml:"Cd"`
}

type statusReason struct {
	Reason      *reasonCode `xml:"Rsn"`
	Information string      `xml:"AddtlInf"`
}

// transactionStatus lists its fields in the order of the schema.
type transactionStatus struct {
	XMLName           xml.Name       `xml:"TxInfAndSts"`
	OriginalGroup     *originalGroup `xml:"OrgnlGrpInf"`
	InstructionID     string         `xml:"OrgnlInstrId,omitempty"`
	EndToEndID        string         `xml:"OrgnlEndToEndId,omitempty"`
	TransactionID     string         `xml:"OrgnlTxId,omitempty"`
	UETR              string         `xml:"OrgnlUETR,omitempty"`
	Status            string         `xml:"TxSts"`
	Reasons           []statusReason `xml:"StsRsnInf"`
	AcceptanceTime    string         `xml:"AccptncDtTm,omitempty"`
	ClearingReference string         `xml:"ClrSysRef,omitempty"`
}

// StatusReportWriter writes a pacs.002.001.10 payment status report.
type StatusReportWriter struct {
	encoder *xml.Encoder
}

// NewStatusReportWriter begins a report whose messageID has at most 35 characters.
func NewStatusReportWriter(output io.Writer, messageID string, creationTime time.Time) (*StatusReportWriter, error) {
	if _, err := io.WriteString(output, xml.Header); err != nil {
		return nil, err
	}
	encoder := xml.NewEncoder(output)
	encoder.Indent("", "  ")
	err := errors.Join(
		encoder.EncodeToken(documentElement),
		encoder.EncodeToken(reportElement),
		encoder.Encode(groupHeader{MessageID: messageID, CreationTime: creationTime.UTC().Format(time.RFC3339)}),
	)
	return &StatusReportWriter{encoder: encoder}, err
}

// Outcome is what a status report says about a payment.
type Outcome struct {
	Reason payment.Reason
	// PayeeReason is the code with which the payee has rejected the payment, or empty.
	PayeeReason string
	// IsUnknown means that the payment may have settled earlier, whatever Reason is.
	IsUnknown  bool
	IsRepeated bool
	// IsPending means that the payment has no final outcome yet, and IsAbsent that the gateway has never received it.
	IsPending, IsAbsent bool
	// Uncertainty, unless it is empty, says why a status request gets no final status.
	Uncertainty Uncertainty
	// Sequence is zero if the payment has no position.
	Sequence uint64
	Index    uint32
	Time     time.Time
}

// NewOutcome converts the outcome of a payment or of a decision.
func NewOutcome(outcome *api.Outcome) Outcome {
	converted := Outcome{
		Reason: outcome.GetReason(), PayeeReason: outcome.PayeeReason, Time: outcome.Time,
		IsUnknown: outcome.Status == api.StatusUnknown, IsRepeated: outcome.Repeated,
	}
	if outcome.Position != nil {
		converted.Sequence = uint64(outcome.Sequence)
		converted.Index = outcome.Index
	}
	return converted
}

// WriteStatus reports the outcome of one payment.
func (w *StatusReportWriter) WriteStatus(reported *paymentfile.Payment, outcome Outcome) error {
	var status transactionStatus
	switch {
	case outcome.IsPending:
		status.Status = "PDNG"
	case outcome.IsAbsent:
		status.Status = "RJCT"
		status.Reasons = []statusReason{{Reason: &reasonCode{Code: neverReceivedCode}, Information: absentInformation}}
	case outcome.Uncertainty != "":
		status.setUnknown(string(outcome.Uncertainty))
	case outcome.Reason == payment.ReasonNotReserved:
		status.setUnknown(outcome.Reason.String())
	case outcome.IsUnknown && outcome.Reason == payment.ReasonDuplicateID:
		status.Status = "PDNG"
		status.Reasons = []statusReason{{Reason: &reasonCode{Code: reasonCodes[outcome.Reason]}, Information: duplicateInformation}}
	case outcome.IsUnknown:
		status.setUnknown(unknownInformation)
	case outcome.PayeeReason == neverReceivedCode: // From the gateway, that code means that the payment was never sent.
		status.Status = "RJCT"
		status.Reasons = []statusReason{{Reason: &reasonCode{Code: narrativeCode}, Information: outcome.Reason.String() + ": the payee's code is " + neverReceivedCode}}
	case outcome.Reason != payment.ReasonNone:
		status.Status = "RJCT"
		code := cmp.Or(outcome.PayeeReason, reasonCodes[outcome.Reason], narrativeCode)
		status.Reasons = []statusReason{{Reason: &reasonCode{Code: code}, Information: outcome.Reason.String()}}
	default:
		status.Status, status.AcceptanceTime = "ACSC", paymentfile.FormatTime(outcome.Time)
	}
	if outcome.IsRepeated {
		status.Reasons = append(status.Reasons, statusReason{Information: repeatedInformation})
	}
	if reported.HasShortenedReference && status.Status == "ACSC" {
		status.Reasons = append(status.Reasons, statusReason{Information: shortenedInformation})
	}
	if outcome.Sequence > 0 {
		status.ClearingReference = fmt.Sprintf("%d-%d", outcome.Sequence, outcome.Index)
	}
	status.setIdentifiers(reported)
	return w.encoder.Encode(status)
}

func (s *transactionStatus) setUnknown(information string) {
	s.Status = "PDNG"
	s.Reasons = []statusReason{{Reason: &reasonCode{Code: narrativeCode}, Information: information}}
}

// setIdentifiers repeats the identifiers of reported. The readers accept some that the schema does
// not, such as a UUID in TxId. Those become additional information, so the report stays valid.
func (s *transactionStatus) setIdentifiers(reported *paymentfile.Payment) {
	keepIfValid := func(name, value string, isValid bool) string {
		if isValid && IsXMLText(value) || value == "" {
			return value
		}
		s.Reasons = append(s.Reasons, statusReason{Information: fmt.Sprintf("%.*s", maxInformationLength, name+" "+EscapeNonXMLText(value))})
		return ""
	}
	keepIfShort := func(name, value string) string {
		return keepIfValid(name, value, IsISOIdentifier(value))
	}
	original := &reported.Original
	if *original == (paymentfile.OriginalIDs{}) {
		s.TransactionID = keepIfShort("id", reported.ID)
		return
	}
	if messageID := keepIfShort("MsgId", original.MessageID); messageID != "" {
		s.OriginalGroup = &originalGroup{MessageID: messageID, MessageName: original.MessageName}
	}
	s.InstructionID = keepIfShort("InstrId", original.InstructionID)
	s.EndToEndID = keepIfShort("EndToEndId", original.EndToEndID)
	s.TransactionID = keepIfShort("TxId", original.TransactionID)
	s.UETR = keepIfValid("UETR", original.UETR, IsISOUETR(original.UETR))
}

// Close ends the report. It does not close the output.
func (w *StatusReportWriter) Close() error {
	return errors.Join(
		w.encoder.EncodeToken(reportElement.End()),
		w.encoder.EncodeToken(documentElement.End()),
		w.encoder.EncodeToken(xml.CharData("\n")),
		w.encoder.Close(),
	)
}
