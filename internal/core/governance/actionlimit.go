package governance

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// actionLimit is the token bucket of one member's actions, which is (*budgets)[index].actions.
type actionLimit struct {
	budgets *[]budget
	// budgetCount is the length of budgets after storeBudget.
	index, budgetCount int
	interval           time.Duration
	burst              int
}

// findNextBudget returns the budget after count tokens are taken at now, and whether it has them.
func (l actionLimit) findNextBudget(now protocol.Timestamp, count int) (next budget, hasTokens bool) {
	if l.index < len(*l.budgets) {
		next = (*l.budgets)[l.index]
	}
	for range count {
		if !takeToken(&next.actions, now, l.interval, l.burst) {
			return next, false
		}
	}
	return next, true
}

func (l actionLimit) storeBudget(next budget) {
	*l.budgets = slices.Concat(*l.budgets, make([]budget, l.budgetCount-len(*l.budgets)))
	(*l.budgets)[l.index] = next
}

// isCompleteRotation reports whether the action has the size of a rotation of all keys.
func (a *Action) isCompleteRotation() bool {
	return a.Change != nil && a.Change.Kind == KindRotate && len(a.Change.ClientKeys) == maxClientKeyCount && len(a.Signatures) == 2+maxClientKeyCount
}

// authorizeAction charges limit for the action of request, which is nil if it is malformed, and checks the signatures of authority and of a
// rotation's new keys.
//
// The holder of a leaked client key must not use up the tokens that the rotation of that key needs. From version 6 on, a complete rotation
// therefore has a second burst, and is charged only if authority has signed it. The weight of its request pays for that one check.
func authorizeAction(context Context, request *protocol.Request, action *Action, authority signing.PublicKey, limit actionLimit, tokenCount int) Refusal {
	hasReserve := context.hasVersion6() && action != nil && action.isCompleteRotation()
	if hasReserve {
		limit.burst *= 2
	}
	next, hasTokens := limit.findNextBudget(context.Time, tokenCount)
	if !hasTokens {
		return RefusalRateLimit
	}
	if !hasReserve {
		limit.storeBudget(next)
	}
	if action == nil {
		return RefusalMalformed
	}
	statement := action.getStatement(context.Committee, Slot{request.Key, request.Session, request.Number})
	if !action.isSignedBy(context.Committee, authority, statement) {
		return RefusalUnauthorized
	}
	if hasReserve {
		limit.storeBudget(next)
	}
	if !action.hasValidFurtherSignatures(context.Committee, statement) {
		return RefusalUnauthorized
	}
	return RefusalNone
}
