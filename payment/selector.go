package payment

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// SettledPayment is a payment with the facts of its execution.
type SettledPayment struct {
	Transfer Transfer
	Sequence uint64
	Index    uint32
	// Member signed the payment, and CreditorMember owned its creditor then.
	Member, CreditorMember int
	// Day is the business day on which it executed, or 0 under protocol version 1.
	Day Date
	// ReservationSequence is the block that reserved the payment, or 0 if it settled at once.
	ReservationSequence uint64
	// Sealed is the instruction while Transfer lacks the fields of its envelope.
	Sealed string
	// BankCodes marks the accounts of Transfer whose IBANs OpenEnvelope could not read.
	BankCodes BankCodeAccounts
	// HasHiddenCreditor, which OpenEnvelope sets, means that the ledger got the creditor as a bank code, and so credited
	// its settlement account.
	HasHiddenCreditor bool
}

// OpenEnvelope completes Transfer if opener has a key of its envelope. An account whose IBAN stays hidden is its bank code.
func (p *SettledPayment) OpenEnvelope(opener Opener) error {
	if p.Sealed == "" {
		return nil
	}
	var instruction Instruction
	data := []byte(p.Sealed)
	if err := instruction.Decode(data); err != nil {
		return err
	}
	p.HasHiddenCreditor = instruction.Envelope.HidesCreditor
	if instruction.SelectsCurrentMapping() {
		instruction.HasCreditorMember = true
		instruction.CreditorMember = p.Transfer.Original.Member
	}
	if err := opener.OpenEnvelope(data, &instruction); err != nil {
		return err
	}
	p.Transfer = instruction.CopyTransfer()
	p.BankCodes = BankCodeAccounts{Debtor: instruction.Envelope.HidesDebtor, Creditor: instruction.Envelope.HidesCreditor}
	p.Sealed = ""
	return nil
}

// IsPlaceholderOf reports whether id is what a saved return has in place of account, an IBAN or its bank code, if its
// gateway could not read that IBAN. That is the bank code or, from release v0.5.0, the IBAN with zeros after it.
func IsPlaceholderOf(id, account string) bool {
	bankCode := account
	if IsValidIBAN(account) {
		bankCode = GetBankCode(account)
	}
	return IsValidBankCode(bankCode) && (id == bankCode || id == newPlaceholderIBAN(bankCode))
}

// MayBeSameAccount accepts a bank code for recorded, which is what remains of an IBAN in an envelope that cannot be opened.
func MayBeSameAccount(recorded, submitted string) bool {
	submitted = NormalizeAccountID(submitted)
	return NormalizeAccountID(recorded) == submitted || IsPlaceholderOf(recorded, submitted)
}

// Selector names a payment that a member received, by its position or by any of its identifiers. Every field
// that is set must match the payment's field of the same kind.
type Selector struct {
	// Sequence and Index are the position, unless Sequence is 0.
	Sequence uint64
	Index    uint32
	UETR     string
	// ID is the payer's payment ID.
	ID string
	// TransactionID is the payment's TxId as a statement shows it: Transfer.TransactionID, or else its ID.
	TransactionID string
	InstructionID string
	EndToEndID    string
	// Member is the payer if HasMember is set.
	Member    int
	HasMember bool
	// CreditorMember received the payment if HasCreditorMember is set.
	CreditorMember    int
	HasCreditorMember bool
	// Amount is in minor units.
	Amount int64
	// Debtor paid the payment, and so receives a return.
	Debtor    string
	Creditor  string
	Reference string
	// Date is the payment's settlement date, or the business day on which it executed.
	Date Date
	// DateBlocks, which a gateway sets, holds the blocks of the business day Date. Date then also matches a payment that was
	// reserved on that day, as the document of the reservation states.
	DateBlocks BlockRange
}

// BlockRange holds the blocks from FirstSequence to LastSequence.
type BlockRange struct{ FirstSequence, LastSequence uint64 }

func (s *Selector) matchesDate(settled *SettledPayment) bool {
	reservation := settled.ReservationSequence
	isReservedOnDate := reservation != 0 && s.DateBlocks.FirstSequence <= reservation && reservation <= s.DateBlocks.LastSequence
	return isUnsetOrEqual(s.Date, settled.Transfer.Date) || s.Date == settled.Day || isReservedOnDate
}

// Validate returns a *FieldError unless the selector can name a payment.
func (s *Selector) Validate() error {
	const memberProblem = "is outside the range 0 to 65535, or is set without "
	switch {
	case s.Sequence == 0 && (s.Index != 0 || len(s.ListIdentifiers()) == 0):
		return &FieldError{Field: "original", Problem: "needs a sequence and index, or one of uetr, id, transaction_id, instruction_id and end_to_end_id"}
	case !isValidMember(s.Member, s.HasMember):
		return &FieldError{Field: "original.member", Problem: memberProblem + "HasMember"}
	case !isValidMember(s.CreditorMember, s.HasCreditorMember):
		return &FieldError{Field: "original.creditor_member", Problem: memberProblem + "HasCreditorMember"}
	case s.UETR != "" && !isUUID([]byte(strings.ToLower(s.UETR))):
		return &FieldError{Field: "original.uetr", Problem: "is not a UUID"}
	}
	validateOptional := func(rule textRule, field, text string) error {
		rule.minLength = 0
		return rule.validate("original."+field, text)
	}
	return cmp.Or(
		validateOptional(paymentIDRule, "id", s.ID), validateOptional(paymentIDRule, "transaction_id", s.TransactionID),
		validateOptional(paymentIDRule, "instruction_id", s.InstructionID), validateOptional(paymentIDRule, "end_to_end_id", s.EndToEndID),
		validateOptional(accountIDRule, "debtor", NormalizeAccountID(s.Debtor)), validateOptional(accountIDRule, "creditor", NormalizeAccountID(s.Creditor)),
		validateOptional(referenceRule, "reference", s.Reference),
	)
}

func isValidMember(member int, isSet bool) bool {
	return member == 0 || isSet && member > 0 && member <= math.MaxUint16
}

// ListIdentifiers returns the identifiers that are set, the most selective first. The UETR is in lower case.
func (s *Selector) ListIdentifiers() []string {
	identifiers := []string{strings.ToLower(s.UETR), s.ID, s.TransactionID, s.InstructionID, s.EndToEndID}
	return slices.DeleteFunc(identifiers, func(identifier string) bool { return identifier == "" })
}

// getNormalized returns the selector with one spelling of each field.
func (s *Selector) getNormalized() Selector {
	normalized := *s
	normalized.UETR, normalized.Reference = strings.ToLower(s.UETR), collapseSpaces(s.Reference)
	normalized.Debtor, normalized.Creditor = NormalizeAccountID(s.Debtor), NormalizeAccountID(s.Creditor)
	return normalized
}

// collapseSpaces removes the differences that XML readers and writers make in white space.
func collapseSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

func isUnsetOrEqual[T comparable](expected, actual T) bool {
	var unset T
	return expected == unset || expected == actual
}

// matchesIdentifier is isUnsetOrEqual that also accepts actual without the surrounding spaces, which the XML reader removes.
func matchesIdentifier(expected, actual string) bool {
	return isUnsetOrEqual(expected, actual) || expected == strings.TrimSpace(actual)
}

// Matches reports whether everything that the selector says is true of settled.
func (s *Selector) Matches(settled *SettledPayment) bool {
	expected, actual := s.getNormalized(), &settled.Transfer
	if !s.matchesPositionMemberAndAmount(settled) || s.HasCreditorMember && s.CreditorMember != settled.CreditorMember ||
		!isUnsetOrEqual(expected.Debtor, NormalizeAccountID(actual.Debtor)) || !isUnsetOrEqual(expected.Creditor, NormalizeAccountID(actual.Creditor)) ||
		!isUnsetOrEqual(expected.Reference, collapseSpaces(actual.Reference)) || !isUnsetOrEqual(s.ID, actual.ID) {
		return false
	}
	if settled.Day == 0 {
		// Protocol version 1 stored no date, and one identifier of any kind as the ID.
		identifiers := s.ListIdentifiers()
		return len(identifiers) == 0 || slices.Contains(identifiers, actual.ID) || strings.EqualFold(s.UETR, actual.ID)
	}
	return isUnsetOrEqual(expected.UETR, actual.UETR) && matchesIdentifier(s.TransactionID, cmp.Or(actual.TransactionID, actual.ID)) &&
		matchesIdentifier(s.InstructionID, actual.InstructionID) && matchesIdentifier(s.EndToEndID, actual.EndToEndID) &&
		s.matchesDate(settled)
}

func (s *Selector) matchesPositionMemberAndAmount(settled *SettledPayment) bool {
	return (s.Sequence == 0 || s.Sequence == settled.Sequence && s.Index == settled.Index) &&
		(!s.HasMember || s.Member == settled.Member) && isUnsetOrEqual(s.Amount, settled.Transfer.Amount)
}

// MatchedInVersion2 reports whether a gateway of protocol version 2 could have selected settled. It compared only the
// position, the member, the amount, and one identifier with those of every kind.
func (s *Selector) MatchedInVersion2(settled *SettledPayment) bool {
	actual, identifier := &settled.Transfer, s.ID
	if s.UETR == "" {
		identifier = cmp.Or(s.ListIdentifiers()...)
	}
	return s.matchesPositionMemberAndAmount(settled) && (s.UETR == "" || strings.EqualFold(s.UETR, actual.UETR) || strings.EqualFold(s.UETR, actual.ID)) &&
		slices.Contains([]string{"", actual.ID, actual.TransactionID, actual.InstructionID, actual.EndToEndID}, identifier)
}
