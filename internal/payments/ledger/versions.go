package ledger

import "mirova.example/viewsync/payment"

// Each constant is the protocol version that introduced one rule of the ledger. Code compares a version only
// with these constants. History is replayed under the version that executed it, so the rules of a released
// version never change: a new rule gets a new constant in the unreleased version.
const (
	// Version 2 is release v0.2.0.

	// versionState adds everything in state, such as paying sessions, dates and business days.
	versionState = 2

	// Version 3 is release v0.3.0.

	// versionRecovery adds checkpoint hashes, and links each member's undated transfers.
	versionRecovery = 3
	// versionUndatedBusinessDay puts the business day in the result of an undated transfer.
	versionUndatedBusinessDay = 3
	// versionReturnRules limits the age of a return's original, and follows reassigned accounts.
	versionReturnRules = 3
	// versionZoneRuleCheck refuses a schedule whose zone rule crosses the year.
	versionZoneRuleCheck = 3

	// Version 4 is release v0.4.0.

	// versionLiquidityFilters holds the identifiers of rejected and of evicted fundings and defundings.
	versionLiquidityFilters = 4
	// versionStatusOrder keeps a status change from undoing a later one.
	versionStatusOrder = 4
	// versionUndatedReturns keeps the ID of a return of the version 2 form for ever.
	versionUndatedReturns = 4
	// versionHiddenAccounts keeps a refused opening from revealing another member's account.
	versionHiddenAccounts = 4
	// versionReadVersion adds payment.KindReadVersion.
	versionReadVersion = 4

	// Version 5 is release v0.5.0.

	// versionStoredVersion puts state.version in snapshots. The length of an earlier snapshot implies it.
	versionStoredVersion = 5
	// versionCancellations adds every instruction whose Version is 5: cancellations, refusal records, payment.KindFindLiquidity,
	// and compact transfers with their deadlines and envelopes.
	versionCancellations = payment.CancellationVersion
	// versionRecordGroups hashes the records of a whole request as a payment.RecordGroup.
	versionRecordGroups = payment.GroupVersion
	// versionCleanLiquidity refuses a new funding or defunding that may have an unclean ID from a gateway of v0.4.0.
	versionCleanLiquidity = 5
	// versionEnvelopes adds the handovers of keys, and the queries for the owners of creditors.
	versionEnvelopes = payment.CompactVersion
	// versionAcceptance adds reservations and settlement accounts.
	versionAcceptance = payment.AcceptanceVersion

	// Version 6 is not released. Gateways of v0.5.0 run under it, so it adds no instruction, reason or field of a result.

	// versionMappingMoves lets every mapped bank code move, limits the mappings, and debits a return to the
	// settlement account that received its original.
	versionMappingMoves = 6
	// versionCurrentMapping lets a return debit the current settlement account instead.
	versionCurrentMapping = payment.CurrentMappingVersion
	// versionAccountDigests adds payment.KindQueryAccountDigests.
	versionAccountDigests = payment.AccountDigestVersion
	// versionLatestKeys refuses an envelope for any key of a member with a replica but its latest.
	versionLatestKeys = 6
	// versionPrivateLiquidity tells a participant nothing about fundings and defundings.
	versionPrivateLiquidity = 6
	// versionUndatedCancellations keeps the ID of a cancellation for ever, unless that is an expiry.
	versionUndatedCancellations = 6
	// versionOutcomeRetention keeps the ID of a reserved payment for the window after the day of its decision.
	versionOutcomeRetention = 6
	// versionDeadlineTolerance adds maxBlockTimeLag to the latest deadline of a payment that requires acceptance.
	versionDeadlineTolerance = 6
	// versionInheritedReservations lets the new owner of a former payer's accounts see and release its reservations.
	versionInheritedReservations = 6
	// versionAbandonedReservations releases an overdue reservation whose record has expired, without a decision.
	versionAbandonedReservations = 6
	// versionSuccessorClaim makes the new owner of a former member's accounts claim its paying session again.
	versionSuccessorClaim = 6
	// versionUnassignedDebtors gives no final outcome to a payment from an account of a former member, which may have sent it already.
	versionUnassignedDebtors = 6
	// versionConcurrentSettings orders two changes of one setting that have read the same block.
	versionConcurrentSettings = 6
	// versionMaskedLinks hides the distance in each payment.Link under the linkKey.
	versionMaskedLinks = 6
	// versionLiquiditySearch lets an agent that has searched history pass the filters of evicted transfers.
	versionLiquiditySearch = payment.LiquiditySearchVersion
	// versionRevocations holds each member's latest revocations of API tokens.
	versionRevocations = 6
)

// versionMigrations holds what must happen to the state, once, when a version activates.
var versionMigrations = map[int]func(*state, *table){
	versionLiquidityFilters: func(s *state, _ *table) {
		s.liquidity.createFilters(&s.calendar)
		s.boundUnheldRejections()
	},
	versionAcceptance: func(s *state, t *table) { s.bankCodes = accountOwners{t, s.directory}.scanBankCodes() },
}

// raiseVersion runs the migration of each version above s.version, up to and including version.
func (s *state) raiseVersion(version int, t *table) {
	for s.version < version {
		s.version++
		if migrate := versionMigrations[s.version]; migrate != nil {
			migrate(s, t)
		}
	}
}
