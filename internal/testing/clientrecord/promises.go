package clientrecord

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

// The names of the promises. docs/internals/client-record.md states each.
const (
	PromiseValidResponses    = "valid-responses"
	PromiseExecutedOnce      = "executed-once"
	PromiseRequested         = "requested"
	PromiseTrueOutcomes      = "true-outcomes"
	PromiseOneFirstOutcome   = "one-first-outcome"
	PromiseTrueRefusals      = "true-refusals"
	PromiseTrueAbsence       = "true-absence"
	PromiseFinalCancellation = "final-cancellation"
	PromiseFinalAbsence      = "final-404"
	PromiseFinalRefusal      = "final-409"
	PromiseBatchOrder        = "batch-order"
	PromiseStatusOrder       = "status-order"
	PromiseBalances          = "balances"
	PromiseTrueDays          = "true-days"
	PromiseOpenedOnce        = "opened-once"
)

var promises = []struct {
	name  string
	check func(*checker)
}{
	{PromiseValidResponses, (*checker).checkStatusCodes},
	{PromiseExecutedOnce, (*checker).checkExecutedOnce},
	{PromiseRequested, (*checker).checkRequested},
	{PromiseTrueOutcomes, (*checker).checkOutcomes},
	{PromiseTrueOutcomes, (*checker).checkStreamPages},
	{PromiseOneFirstOutcome, (*checker).checkFirstOutcomes},
	{PromiseTrueRefusals, (*checker).checkRefusalReasons},
	{PromiseTrueAbsence, (*checker).checkAbsences},
	{PromiseFinalCancellation, (*checker).checkFinalCancellations},
	{PromiseFinalAbsence, (*checker).checkFinalAbsences},
	{PromiseFinalRefusal, (*checker).checkFinalRefusals},
	{PromiseBatchOrder, (*checker).checkBatchOrder},
	{PromiseBatchOrder, (*checker).checkStreamOrder},
	{PromiseStatusOrder, (*checker).checkStatusOrder},
	{PromiseBalances, (*checker).checkBalances},
	{PromiseTrueDays, (*checker).checkDayReads},
	{PromiseOpenedOnce, (*checker).checkOpenings},
}

// validStatuses are those that a valid request with a valid token may get.
var validStatuses = []int{
	0, http.StatusOK, http.StatusAccepted, http.StatusTemporaryRedirect, http.StatusNotFound, http.StatusConflict,
	http.StatusPreconditionFailed, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

func (c *checker) checkStatusCodes() {
	for _, exchange := range c.Exchanges {
		isNewRequest := strings.Contains(exchange.URL, "fence=") || strings.Contains(exchange.URL, "/cancellation") ||
			strings.HasPrefix(exchange.URL, paymentStreamPath) || strings.HasPrefix(exchange.URL, accountBatchesPath)
		if isNewRequest && exchange.DeliveryTime < c.UpgradeTime {
			continue
		}
		isValid := slices.Contains(validStatuses, exchange.Status)
		switch exchange.Status {
		case http.StatusCreated:
			isValid = strings.HasPrefix(exchange.URL, "/v1/accounts?")
		case http.StatusBadRequest:
			// A future date refuses a whole ISO 20022 message.
			isValid = strings.HasPrefix(exchange.URL, iso20022Path) && strings.Contains(exchange.ResponseBody, "is after the business day")
		case http.StatusNotFound:
			isValid = exchange.Method == http.MethodGet
		case http.StatusTemporaryRedirect:
			isValid = exchange.Method == http.MethodPost && exchange.RequestHeader.Get(fenceHeader) == ""
		case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
			isValid = exchange.ResponseHeader.Get("Retry-After") != ""
		}
		c.checkCase(isValid, "the status is not documented for this request, or lacks Retry-After: %v", exchange)
	}
}

func (c *checker) checkExecutedOnce() {
	holders := map[string]*Entry{}
	for _, entry := range c.executions {
		for _, identifier := range entry.listIdentifiers() {
			holder := holders[identifier]
			isFree := holder == nil || holder.getContentKey() != entry.getContentKey() && !c.isHeld(holder, parseDay(entry.BusinessDay))
			c.checkCase(isFree, "%s executed as %+v and again as %+v", identifier, holder, entry)
			holders[identifier] = entry
		}
	}
}

func (c *checker) checkRequested() {
	for _, entry := range c.executions {
		attempts := c.attemptsByContent[entry.getContentKey()]
		isRequested := slices.ContainsFunc(attempts, func(cause *attempt) bool {
			return cause.mayHaveExecuted() && matchesRequest(entry.Payment, cause.payment)
		})
		c.checkCase(isRequested, "no request can have executed %+v: %v", entry, attempts)
	}
}

// matchesRequest ignores the accounts of a return, which the gateway takes from the original.
func matchesRequest(executed, requested Payment) bool {
	if requested.Purpose == purposeReturn {
		requested.Debtor = executed.Debtor
		requested.Creditor = executed.Creditor
	}
	return executed == requested
}

// claim is an ordered outcome that a gateway or a client program reported.
type claim struct {
	Entry
	// source is printed in a violation.
	source any
}

func (c *checker) listClaims() []claim {
	var claims []claim
	addResponse := func(entry Entry, exchange *Exchange) {
		// To a released gateway, a cancellation is a payment with an invalid amount. No client sends such an amount.
		if entry.Reason == "invalid_amount" && exchange.DeliveryTime < c.UpgradeTime {
			entry.Reason = reasonCancelled
		}
		claims = append(claims, claim{entry, exchange})
	}
	for _, current := range c.attempts {
		addResponse(Entry{current.payment, current.outcome}, current.Exchange)
	}
	for _, current := range c.lookups {
		addResponse(current.found, current.Exchange)
	}
	for _, report := range c.Reports {
		claims = append(claims, claim{Entry{report.Payment, report.Outcome}, report})
	}
	return slices.DeleteFunc(claims, func(current claim) bool {
		return !current.hasPosition() && current.Status != statusSettled && current.Reason != reasonCancelled
	})
}

func (c *checker) checkOutcomes() {
	for _, current := range c.listClaims() {
		if current.Reason == reasonCancelled {
			continue
		}
		entry := c.executionsByContent[current.getContentKey()]
		isTrue := entry != nil && entry.Position == current.Position && entry.Status == current.Status && entry.Reason == current.Reason
		c.checkCase(isTrue, "the history has %+v for %s, against %+v", entry, current.ID, current.source)
	}
	for _, current := range c.lookups {
		if current.Status == http.StatusOK {
			c.checkCase(slices.Contains(current.found.listIdentifiers(), current.identifier), "the lookup found another payment: %v", current)
		}
	}
}

func (c *checker) checkFirstOutcomes() {
	firstOutcomes := map[Position]*attempt{}
	for _, current := range c.attempts {
		if current.outcome.hasPosition() && !current.outcome.Repeated {
			other := firstOutcomes[current.outcome.Position]
			c.checkCase(other == nil, "two outcomes of %s are not repeated: %v%v", current.payment.ID, other, current)
			firstOutcomes[current.outcome.Position] = current
		}
	}
}

func (c *checker) checkRefusalReasons() {
	for _, current := range c.attempts {
		day := parseDay(current.payment.Date)
		switch current.outcome.Reason {
		case reasonFutureDate:
			// The retry of a batch repeats the refusal of an earlier attempt.
			firstSendTime := current.SendTime
			for _, other := range c.attemptsByContent[current.payment.getContentKey()] {
				if other.Operation == current.Operation {
					firstSendTime = min(firstSendTime, other.SendTime)
				}
			}
			c.checkCase(day > c.getEarliestDay(firstSendTime), "the date of %s had opened: %v", current.payment.ID, current)
		case reasonExpiredDate:
			// Returns and fundings get this reason for other causes too.
			mayHaveExpired := current.payment.Purpose != "" || day != 0 && day+c.WindowDays < c.getLatestDay(current.ResponseTime)
			c.checkCase(mayHaveExpired, "the date of %s had not expired: %v", current.payment.ID, current)
		case reasonDuplicateID:
			c.checkCase(c.hasConflict(current), "no other payment has an identifier of %s: %v", current.payment.ID, current)
		}
	}
}

// hasConflict reports whether other content can have taken an identifier of refused. To a released gateway, a
// cancellation is other content.
func (c *checker) hasConflict(refused *attempt) bool {
	for _, identifier := range refused.payment.listIdentifiers() {
		for _, other := range c.attemptsByIdentifier[identifier] {
			isOtherContent := other.payment != refused.payment || other.isCancellation && refused.DeliveryTime < c.UpgradeTime
			if isOtherContent && other.DeliveryTime < refused.ResponseTime {
				return true
			}
		}
	}
	return false
}

func (c *checker) checkAbsences() {
	for _, absence := range c.lookups {
		if !absence.isFinalAbsence {
			continue
		}
		attempts := c.attemptsByIdentifier[absence.identifier]
		wasPresent := slices.ContainsFunc(attempts, func(earlier *attempt) bool {
			wasReported := earlier.outcome.hasPosition() && earlier.ResponseTime < absence.DeliveryTime
			return wasReported && c.isHeld(&Entry{earlier.payment, earlier.outcome}, c.getLatestDay(absence.ResponseTime))
		})
		c.checkCase(!wasPresent, "%s had an outcome before its 404: %v%v", absence.identifier, absence, attempts)
	}
}

func (c *checker) checkFinalCancellations() {
	positions := map[contentKey]Position{}
	for _, current := range c.listClaims() {
		if current.Reason != reasonCancelled {
			continue
		}
		key := current.getContentKey()
		attempts := c.attemptsByContent[key]
		if !positions[key].hasPosition() {
			positions[key] = current.Position
		}
		wasRequested := slices.ContainsFunc(attempts, func(other *attempt) bool { return other.isCancellation && other.mayHaveEffect() })
		entry := c.executionsByContent[key]
		c.checkCase(wasRequested && entry == nil && positions[key] == current.Position,
			"%s is cancelled at %v, expected a request for that, one position and no execution (%+v): %v", current.ID, current.Position, entry, attempts)
	}
}

func (c *checker) checkFinalAbsences() {
	for _, attempts := range c.attemptsByContent {
		c.checkLateCopies(attempts, c.listAbsences(attempts[0].payment))
	}
}

// checkFinalRefusals includes the 404s of a refused payment, because the two kinds together may fence every attempt.
func (c *checker) checkFinalRefusals() {
	for _, attempts := range c.attemptsByContent {
		var refusals []fence
		for _, current := range attempts {
			if current.isRefusal() {
				refusals = append(refusals, fence{Exchange: current.Exchange, isPermanent: current.outcome.Reason != reasonFutureDate})
			}
		}
		if len(refusals) > 0 {
			c.checkLateCopies(attempts, slices.Concat(refusals, c.listAbsences(attempts[0].payment)))
		}
	}
}

func (c *checker) listAbsences(row Payment) []fence {
	return slices.Concat(c.absencesByIdentifier[row.ID], c.absencesByIdentifier[row.UETR])
}

// checkLateCopies requires that the payment of attempts executed only if an attempt was free of all fences. A payment
// that satisfies this counts as a case only if a request for it was delivered after a fence that it preceded.
func (c *checker) checkLateCopies(attempts []*attempt, fences []fence) {
	entry := c.executionsByContent[attempts[0].payment.getContentKey()]
	holds := entry == nil || len(fences) == 0
	hasLateCopy := false
	for _, current := range attempts {
		isLate := func(later fence) bool {
			return current.SendTime < later.SendTime && current.DeliveryTime > later.ResponseTime
		}
		forbidsEntry := func(later fence) bool { return c.forbidsExecution(later, current.Exchange, entry) }
		hasLateCopy = hasLateCopy || slices.ContainsFunc(fences, isLate)
		holds = holds || current.mayHaveExecuted() && !slices.ContainsFunc(fences, forbidsEntry)
	}
	if hasLateCopy || !holds {
		c.checkCase(holds, "a late copy executed %+v; negative responses: %v\nattempts: %v", entry, fences, attempts)
	}
}

// checkBatchOrder covers the batches with batchSequenceHeader. It skips a row that another submission may have executed.
func (c *checker) checkBatchOrder() {
	var previous *Entry
	for _, current := range c.attempts {
		if current.rowIndex == 0 {
			previous = nil
		}
		key := current.payment.getContentKey()
		entry := c.executionsByContent[key]
		isShared := slices.ContainsFunc(c.attemptsByContent[key], func(other *attempt) bool {
			return other.Operation != current.Operation && other.mayHaveExecuted()
		})
		if entry == nil || isShared || current.RequestHeader.Get(batchSequenceHeader) == "" {
			continue
		}
		switch {
		case previous == nil:
		case entry.isBefore(previous.Position) && c.isUnmarkedDuplicate(previous):
			c.result.KnownIssueCounts["W61"]++
		default:
			c.checkCase(previous.isBefore(entry.Position), "%+v executed after the later row %+v: %v", previous, entry, c.attemptsByContent[key])
		}
		previous = entry
	}
}

// isUnmarkedDuplicate reports whether entry can have been refused as duplicate_id while a released gateway was running,
// for a holder that had no outcome when the attempt was sent. batchSequenceHeader does not list such a refusal.
func (c *checker) isUnmarkedDuplicate(entry *Entry) bool {
	return slices.ContainsFunc(c.attemptsByContent[entry.getContentKey()], func(current *attempt) bool {
		return current.DeliveryTime < c.UpgradeTime && c.hasConcurrentHolder(current)
	})
}

func (c *checker) hasConcurrentHolder(refused *attempt) bool {
	wasReported := func(earlier *attempt) bool {
		return earlier.outcome.hasPosition() && earlier.ResponseTime < refused.SendTime
	}
	for _, identifier := range refused.payment.listIdentifiers() {
		for _, other := range c.attemptsByIdentifier[identifier] {
			mayHold := other.payment != refused.payment && other.DeliveryTime < refused.ResponseTime
			key := other.payment.getContentKey()
			if mayHold && c.executionsByContent[key] != nil && !slices.ContainsFunc(c.attemptsByContent[key], wasReported) {
				return true
			}
		}
	}
	return false
}

func (c *checker) checkStatusOrder() {
	changesByAccount := map[string][]*statusAccess{}
	for _, change := range c.statusChanges {
		if change.mayHaveEffect() {
			changesByAccount[change.account] = append(changesByAccount[change.account], change)
		}
	}
	for _, read := range c.statusReads {
		candidates := c.listVisibleChanges(read, changesByAccount[read.account])
		isExplained := slices.ContainsFunc(candidates, func(change *statusAccess) bool { return change.status == read.status })
		c.checkCase(isExplained, "the read %v\nshows none of the changes that can be in force: %v", read, candidates)
	}
}

// listVisibleChanges returns the changes that read may show: those that no acknowledged later change has fenced.
func (c *checker) listVisibleChanges(read *statusAccess, changes []*statusAccess) []*statusAccess {
	var acknowledged, visible []*statusAccess
	for _, change := range slices.Backward(changes) {
		if change.Status == http.StatusOK && change.ResponseTime < read.DeliveryTime {
			acknowledged = append(acknowledged, change)
		}
	}
	if len(acknowledged) == 0 {
		visible = append(visible, &statusAccess{Exchange: &Exchange{Operation: "genesis"}, status: "open"})
	}
	for _, change := range changes {
		if change.DeliveryTime > read.ResponseTime {
			continue
		}
		isReplaced := slices.ContainsFunc(acknowledged, func(later *statusAccess) bool {
			hadCompleted := change.Status == http.StatusOK && change.ResponseTime < later.SendTime
			return hadCompleted || c.isFenced(change.Exchange, fence{Exchange: later.Exchange}, c.getLatestDay(change.ResponseTime))
		})
		if !isReplaced {
			visible = append(visible, change)
		}
	}
	return visible
}

// checkBalances shows that the history is complete: a settlement that the stream omitted would change a balance.
func (c *checker) checkBalances() {
	expected := maps.Clone(c.OpeningBalances)
	for _, entry := range c.executions {
		if entry.Status != statusSettled {
			continue
		}
		amount, err := parseAmount(entry.Amount)
		if err != nil {
			c.checkCase(false, "%+v: %v", entry, err)
		}
		if entry.Purpose != purposeFunding {
			expected[entry.Debtor] -= amount
		}
		if entry.Purpose != purposeDefunding {
			expected[entry.Creditor] += amount
		}
	}
	c.checkCase(maps.Equal(c.ClosingBalances, expected), "the balances are %v, expected %v", c.ClosingBalances, expected)
}
