package payment

// FirstOutcome is the outcome of a funding or defunding that another member, as the settlement agent, executed earlier.
type FirstOutcome struct {
	Execution
	// Result has only Reason, CreditorMember and, from protocol version 4, the business day as Today.
	Result Result
}

// NewRepeatResult returns the result of a transfer that repeats first. Its Reason is ReasonDuplicateID.
//
// Gateways of protocol version 3 refuse an unknown tag, and report any Repeated.Sequence as settled. The values that
// version 4 adds therefore use fields that no other transfer has: Cutoff for the business day, and Generation and
// ClaimSequence for the reason and the sequence of a rejection.
func NewRepeatResult(first FirstOutcome) Result {
	result := Result{Reason: ReasonDuplicateID, CreditorMember: first.Result.CreditorMember, Cutoff: first.Result.Today, Repeated: first.Execution}
	if first.Result.Reason != ReasonNone {
		result.Generation, result.ClaimSequence, result.Repeated.Sequence = uint64(first.Result.Reason), first.Sequence, 0
	}
	return result
}

// GetFirstOutcome is the inverse of NewRepeatResult. Sequence is 0 for any other result of a transfer.
func (result *Result) GetFirstOutcome() FirstOutcome {
	first := FirstOutcome{result.Repeated, Result{Reason: Reason(result.Generation), CreditorMember: result.CreditorMember, Today: result.Cutoff}}
	first.Sequence = max(first.Sequence, result.ClaimSequence)
	return first
}
