package statement

// The ledger holds no payments, so it cannot check the link of a return, and a member that signs without a gateway can state any.
// The payer therefore compares each return with its own payments. See journal/bugs/w2007-false-returns.md.

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// A return is real money, so its check may delay a stream or statement only within a budget of time.
const (
	returnCheckTimeout = time.Second
	maxCheckBudget     = 3 * time.Second
	// Each return adds budgetPerReturn, and the time between two of them adds one part in budgetShare.
	budgetPerReturn = 2 * time.Millisecond
	budgetShare     = 4
	// deadlineMargin is the end of a page's time, which is left to its documents and its response.
	deadlineMargin = 2 * time.Second
	// minCheckBudget keeps a check from starting that would time out.
	minCheckBudget = 100 * time.Millisecond
)

// returnHistory holds the member's payments and the returns that it has received. An error makes a return unchecked.
type returnHistory interface {
	// setPage takes the argument of ReturnChecker.SetPage.
	setPage(entries []query.Entry)
	// readOriginal returns the settled payment of the member at position, or nil if there is none.
	readOriginal(ctx context.Context, position payment.Position) (*sentPayment, error)
	// listReturns returns the received returns that name original, up to and including the one at last.
	listReturns(ctx context.Context, original, last payment.Position) ([]receivedReturn, error)
	// queryBankCodes returns the response to payment.AppendQueryBankCodes, as of block sequence or a later one.
	queryBankCodes(ctx context.Context, sequence protocol.Sequence) ([]byte, error)
}

// ReturnChecker checks the returns of one stream or statement. It is for one goroutine.
type ReturnChecker struct {
	history returnHistory
	opener  payment.Opener
	decoder entryDecoder
	// budget is the time that checks may take, as of budgetTime.
	budget     time.Duration
	budgetTime time.Time

	// formerMembers reflects at least the blocks up to formerMembersSequence.
	formerMembers         []payment.FormerMember
	formerMembersSequence protocol.Sequence
}

// NewReturnChecker returns a checker for the member of the index, whose keys opener holds.
func (s *Source) NewReturnChecker(opener payment.Opener) *ReturnChecker {
	return newReturnChecker(s.newOriginalReader(), s.Index.member, opener)
}

func newReturnChecker(history returnHistory, member protocol.MemberID, opener payment.Opener) *ReturnChecker {
	return &ReturnChecker{history: history, opener: opener, decoder: entryDecoder{member: member}, budget: maxCheckBudget, budgetTime: time.Now()}
}

// SetPage announces the entries that CheckEntry receives next, so that their returns share reads. It changes no verdict.
// It does nothing if c is nil.
func (c *ReturnChecker) SetPage(entries []query.Entry) {
	if c != nil {
		c.history.setPage(entries)
	}
}

func getPosition(entry *query.Entry) payment.Position {
	return payment.Position{Sequence: uint64(entry.Sequence), Index: entry.Index}
}

// isReceivedReturn reports whether the entry that decodeEntry has just selected is a return to the member.
func (d *entryDecoder) isReceivedReturn() bool {
	return d.instruction.Purpose == payment.PurposeReturn && d.creditorMember == int(d.member)
}

// CheckEntry returns api.OrderedPayment.ReturnWarning for entry.
func (c *ReturnChecker) CheckEntry(ctx context.Context, entry query.Entry) string {
	if !c.decoder.decodeEntry(&entry) || !c.decoder.isReceivedReturn() {
		return ""
	}
	startTime := time.Now()
	c.budget = min(c.budget+budgetPerReturn+startTime.Sub(c.budgetTime)/budgetShare, maxCheckBudget)
	defer func() {
		c.budgetTime = time.Now()
		c.budget -= c.budgetTime.Sub(startTime)
	}()
	timeout := min(c.budget, returnCheckTimeout)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, (time.Until(deadline)-deadlineMargin)/budgetShare)
	}
	if timeout < minCheckBudget {
		return api.ReturnUnchecked
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	warning, err := c.checkReturn(ctx, &entry, c.decoder.instruction.CopyOriginal())
	if err != nil {
		return api.ReturnUnchecked
	}
	return warning
}

func (c *ReturnChecker) checkReturn(ctx context.Context, returned *query.Entry, link payment.Original) (warning string, _ error) {
	position := payment.Position{Sequence: link.Sequence, Index: link.Index}
	if link.Sequence == 0 || position.Compare(getPosition(returned)) >= 0 {
		return api.ReturnUnknownOriginal, nil
	}
	// The index has no payments of a former owner of the member's accounts.
	if member := int(c.decoder.member); link.Member != member {
		if isInherited, err := c.haveSameOwner(ctx, link.Member, member, returned.Sequence); isInherited || err != nil {
			return api.ReturnUnchecked, err
		}
		return api.ReturnUnknownOriginal, nil
	}
	original, err := c.history.readOriginal(ctx, position)
	if original == nil || original.id != link.ID {
		return api.ReturnUnknownOriginal, err
	}
	if isDebtor, err := c.creditsDebtor(returned, original); !isDebtor {
		return api.ReturnUnknownOriginal, err
	}
	payee, remaining := original.payee, original.amount
	if isPayee, err := c.haveSameOwner(ctx, int(returned.Member), payee, returned.Sequence); !isPayee {
		return api.ReturnUnknownOriginal, err
	}
	received, err := c.history.listReturns(ctx, position, getPosition(returned))
	for _, current := range received {
		// A third member's return leaves the payee's limit as it is.
		if isPayee, err := c.haveSameOwner(ctx, int(current.sender), payee, returned.Sequence); err != nil {
			return "", err
		} else if isPayee {
			remaining -= current.amount
		}
		if remaining < 0 {
			return api.ReturnExceedsOriginal, nil
		}
	}
	return "", err
}

// creditsDebtor reports whether returned, which c.decoder holds, goes to the account that paid original. A bank code stands for any
// IBAN under it, because either member may be unable to open an envelope.
func (c *ReturnChecker) creditsDebtor(returned *query.Entry, original *sentPayment) (bool, error) {
	if c.decoder.instruction.Envelope.HidesCreditor {
		if err := c.opener.OpenEnvelope(returned.Instruction, &c.decoder.instruction); err != nil {
			return false, err
		}
	}
	creditor, debtor := string(c.decoder.instruction.Creditor), original.debtor
	if original.sealed != nil {
		sent := &c.decoder.instruction
		_ = sent.Decode(original.sealed) // decodeOriginal has decoded it.
		if err := c.opener.OpenEnvelope(original.sealed, sent); err != nil {
			return false, err
		}
		debtor = string(sent.Account)
	}
	return payment.MayBeSameAccount(creditor, debtor) || payment.MayBeSameAccount(debtor, creditor), nil
}

// haveSameOwner reports whether one member owns the accounts of both, in block sequence or a later one.
func (c *ReturnChecker) haveSameOwner(ctx context.Context, first, second int, sequence protocol.Sequence) (bool, error) {
	if first == second {
		return true, nil
	}
	if sequence > c.formerMembersSequence {
		response, err := c.history.queryBankCodes(ctx, sequence)
		if err != nil {
			return false, err
		}
		listing, err := payment.DecodeBankCodeListing(response)
		if err != nil {
			return false, err
		}
		c.formerMembers, c.formerMembersSequence = listing.FormerMembers, sequence
	}
	return c.getOwner(first) == c.getOwner(second), nil
}

func (c *ReturnChecker) getOwner(member int) int {
	for _, former := range c.formerMembers {
		if int(former.Member) == member {
			return int(former.Owner)
		}
	}
	return member
}
