package iso20022

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// acceptanceDayMargin bounds the number of days by which a business day differs from the date of the same instant in any time zone.
const acceptanceDayMargin = 2

// Description holds everything that a status or a status request says about its payment and that the ledger can hold. An empty
// field says nothing.
type Description struct {
	// MessageID and MessageName are OrgnlMsgId and OrgnlMsgNmId.
	MessageID, MessageName string
	// Selector has no Amount, since that of a rejected payment may be zero. Its UETR is in lower case.
	Selector payment.Selector
	// Amount is in minor units, if HasAmount is set.
	Amount    int64
	HasAmount bool
	// acceptanceDate is the date of AccptncDtTm.
	acceptanceDate payment.Date
	details        [len(payment.DetailNames)]string
}

// readDescription returns the description in the open transaction or group.
func (r *pacsReader) readDescription() (Description, error) {
	description := Description{
		MessageID:   r.chooseField("", originalMessageIDField, groupMessageIDField).text,
		MessageName: r.chooseField("", originalMessageNameField, groupMessageNameField).text,
		HasAmount:   r.fields[amountField].text != "",
	}
	for index, field := range r.details {
		description.details[index] = field.text
	}
	if err := r.readSelector(&description.Selector, map[string]xmlField{}); err != nil {
		return description, err
	}
	description.Selector.UETR = strings.ToLower(description.Selector.UETR)
	for _, account := range []*string{&description.Selector.Debtor, &description.Selector.Creditor} {
		if strings.EqualFold(*account, placeholderID) {
			*account = ""
		}
	}
	var amountError, dateError error
	if description.HasAmount {
		description.Amount, amountError = r.parseAmountField(r.fields[amountField])
	}
	acceptanceTime := r.fields[acceptanceTimeField]
	acceptanceTime.text, _, _ = strings.Cut(acceptanceTime.text, "T")
	description.acceptanceDate, dateError = parseOriginalDate(acceptanceTime)
	return description, cmp.Or(amountError, dateError)
}

// SavedPayment is what a gateway knows about the payment that a description may name. A zero field is unknown.
type SavedPayment struct {
	payment.Transfer
	// IsSealed means that Transfer lacks the fields of its envelope.
	IsSealed bool
	Position payment.Position
	// Payer and Payee are member numbers, or payment.NoMember.
	Payer, Payee int
	// Day is a business day that a description may state in place of Transfer.Date.
	Day payment.Date
	// Time is that of the payment's block.
	Time time.Time
}

// DecodeSavedPayment returns the transfer or cancellation in encoded, without the facts of its execution.
func DecodeSavedPayment(encoded []byte, opener payment.Opener) (*SavedPayment, error) {
	opened, err := payment.OpenTransfer(encoded, opener)
	if err != nil {
		return nil, err
	}
	var instruction payment.Instruction
	if err := instruction.Interpret(opened); err != nil {
		return nil, err
	}
	saved := &SavedPayment{Transfer: instruction.CopyTransfer(), IsSealed: instruction.Envelope.State != payment.EnvelopeAbsent, Payer: payment.NoMember, Payee: payment.NoMember}
	if saved.HasCreditorMember {
		saved.Payee = saved.CreditorMember
	}
	return saved, nil
}

// hasID is matchesText for the payment ID, of which an earlier release may have saved an unclean spelling.
func (p *SavedPayment) hasID(stated string) bool {
	return matchesText(stated, p.ID) || stated == payment.CleanPaymentID(p.ID)
}

// FindMismatch returns the name of the first stated element that is not known to be true of saved, or an empty string.
func (d *Description) FindMismatch(saved *SavedPayment) string {
	stated := &d.Selector
	for _, fact := range []struct {
		name   string
		isTrue bool
	}{
		{"OrgnlTxId", saved.hasID(stated.TransactionID) || matchesText(stated.TransactionID, saved.TransactionID)},
		// Protocol version 1 stored a UETR only as the ID.
		{"OrgnlUETR", stated.UETR == "" || strings.EqualFold(stated.UETR, cmp.Or(saved.UETR, saved.ID))},
		{"OrgnlInstrId", matchesText(stated.InstructionID, saved.InstructionID)},
		{"OrgnlEndToEndId", matchesText(stated.EndToEndID, saved.EndToEndID)},
		{"ClrSysRef", stated.Sequence == 0 || saved.Position == payment.Position{Sequence: stated.Sequence, Index: stated.Index}},
		{"OrgnlTxRef/IntrBkSttlmAmt", !d.HasAmount || d.Amount == saved.Amount},
		{"OrgnlTxRef/IntrBkSttlmDt", stated.Date == 0 || stated.Date == saved.Date || stated.Date == saved.Day},
		{"AccptncDtTm", d.matchesAcceptanceDate(saved)},
		{"OrgnlTxRef/DbtrAcct", matchesText(payment.NormalizeAccountID(stated.Debtor), payment.NormalizeAccountID(saved.Debtor))},
		{"OrgnlTxRef/CdtrAcct", matchesText(payment.NormalizeAccountID(stated.Creditor), payment.NormalizeAccountID(saved.Creditor))},
		{"OrgnlTxRef/DbtrAgt", !stated.HasMember || stated.Member == saved.Payer},
		{"OrgnlTxRef/CdtrAgt", !stated.HasCreditorMember || stated.CreditorMember == saved.Payee},
		{"OrgnlTxRef/RmtInf", matchesText(stated.Reference, saved.Reference)},
	} {
		if !fact.isTrue {
			return fact.name
		}
	}
	return d.findDetailMismatch(saved)
}

// nonXMLCharacters replaces what XML cannot hold as xml.EscapeText does.
var nonXMLCharacters = strings.NewReplacer("\ufffe", "\ufffd", "\uffff", "\ufffd")

// matchesText reports whether stated is empty or is saved as a document has it. XML readers change white space.
func matchesText(stated, saved string) bool {
	return stated == "" || paymentfile.NormalizeSpaces(stated) == paymentfile.NormalizeSpaces(nonXMLCharacters.Replace(saved))
}

// matchesAcceptanceDate compares AccptncDtTm, which the ledger does not store, with the time of the payment's block. A payment
// may execute days later, so a later block contradicts only a description that has no settlement date or UETR to identify it.
func (d *Description) matchesAcceptanceDate(saved *SavedPayment) bool {
	if d.acceptanceDate == 0 {
		return true
	}
	delayDays := int(payment.GetDate(saved.Time)) - int(d.acceptanceDate)
	isIdentified := d.Selector.Date != 0 || d.Selector.UETR != ""
	return !saved.Time.IsZero() && delayDays >= -acceptanceDayMargin && (isIdentified || delayDays <= acceptanceDayMargin)
}

// detailElements names the element of each of payment.DetailNames.
var detailElements = map[string]string{
	"debtor_name": "Dbtr/Nm", "debtor_address": "Dbtr/PstlAdr", "debtor_bic": "DbtrAgt", "purpose_code": "Purp",
	"creditor_name": "Cdtr/Nm", "creditor_address": "Cdtr/PstlAdr", "creditor_bic": "CdtrAgt",
}

// findDetailMismatch skips a detail that the payer has left out, since a scheme may oblige a bank to add one such as its BIC.
func (d *Description) findDetailMismatch(saved *SavedPayment) string {
	for index, savedText := range saved.ListFields() {
		stated := d.details[index]
		if stated == "" || *savedText == "" && !saved.IsSealed {
			continue
		}
		name := payment.DetailNames[index]
		characters := []rune(*savedText)
		// WriteParty cuts a long address.
		spellings := []string{normalizeDetail(name, *savedText), normalizeDetail(name, string(characters[:min(len(characters), maxAddressLength)]))}
		if !slices.Contains(spellings, normalizeDetail(name, stated)) {
			return "OrgnlTxRef/" + detailElements[name]
		}
	}
	return ""
}

// normalizeDetail keeps the letters and digits of the detail with name, because documents divide an address in different ways.
// A BIC of eight characters stands for the branch XXX.
func normalizeDetail(name, text string) string {
	const shortBICLength = 8
	if strings.HasSuffix(name, "_bic") && len(text) == shortBICLength {
		text += "XXX"
	}
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Letter, unicode.Digit) {
			return unicode.ToUpper(character)
		}
		return -1
	}, text)
}
