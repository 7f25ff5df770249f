package ledger

// Rules are the parameters of a ledger from protocol version 2 on.
type Rules struct {
	// IsTrial lets sessions pay without a claim, and members open accounts under unassigned bank codes.
	// A payment ID can then settle twice, so it is only for clusters whose money is not real. Benchmarks
	// need it, because they pay through many sessions per member. See journal/ledger-version-2.md.
	// It enters the replicated state when version 2 begins.
	IsTrial bool
	// HasRealisticAccounts selects the realistic accounts of payment.AccountGenerator.
	HasRealisticAccounts bool

	// The remaining fields enter the replicated state when version 2 begins.

	// Schedule must be valid for NewDayClock.
	Schedule Schedule
	// DuplicateWindowDays is the number of days before the current one that a transfer may be dated.
	DuplicateWindowDays int
	// BankCodes gives the owners of bank codes. Any other belongs to the one member that has accounts under it.
	BankCodes map[string]int
}
