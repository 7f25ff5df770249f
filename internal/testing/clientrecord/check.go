package clientrecord

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Result is the verdict on a record.
type Result struct {
	// CaseCounts has, for the name of each promise, the number of cases in the record that tested it.
	CaseCounts map[string]int
	// Violations has, for the name of each broken promise, a description of each case that broke it.
	Violations map[string][]string
	// KnownIssueCounts has, for an ID of the known issues in README.md, the number of cases that showed it. They are not in Violations.
	KnownIssueCounts map[string]int
}

// checker holds a record and its indexes.
type checker struct {
	*Record
	observations
	// executions holds the entries of the history that use up their identifiers, except cancellations.
	executions           []*Entry
	executionsByContent  map[contentKey]*Entry
	attemptsByContent    map[contentKey][]*attempt
	attemptsByIdentifier map[string][]*attempt
	absencesByIdentifier map[string][]fence
	// dayProofTimes has for each day the earliest time at which a response showed that it had begun, and dayOpenTimes
	// the latest time at which it cannot have closed yet.
	dayProofTimes, dayOpenTimes map[int]time.Duration

	promise string
	result  Result
}

// Check compares record with every promise.
func Check(record *Record) Result {
	c := &checker{Record: record, promise: PromiseValidResponses}
	c.result = Result{CaseCounts: map[string]int{}, Violations: map[string][]string{}, KnownIssueCounts: map[string]int{}}
	c.unknownAccountReads = map[string][]*Exchange{}
	for _, exchange := range record.Exchanges {
		err := c.addExchange(exchange)
		c.checkCase(err == nil, "%v: %v", err, exchange)
	}
	c.buildIndexes()
	c.boundDays()
	for _, promise := range promises {
		c.promise = promise.name
		promise.check(c)
	}
	return c.result
}

// checkCase counts one case of the current promise, and reports it unless the promise holds.
func (c *checker) checkCase(holds bool, format string, arguments ...any) {
	c.result.CaseCounts[c.promise]++
	if !holds {
		c.result.Violations[c.promise] = append(c.result.Violations[c.promise], fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) buildIndexes() {
	c.attemptsByContent = map[contentKey][]*attempt{}
	c.attemptsByIdentifier = map[string][]*attempt{}
	for _, current := range c.attempts {
		key := current.payment.getContentKey()
		c.attemptsByContent[key] = append(c.attemptsByContent[key], current)
		for _, identifier := range current.payment.listIdentifiers() {
			c.attemptsByIdentifier[identifier] = append(c.attemptsByIdentifier[identifier], current)
		}
	}
	c.absencesByIdentifier = map[string][]fence{}
	for _, current := range c.lookups {
		if current.isFinalAbsence {
			c.absencesByIdentifier[current.identifier] = append(c.absencesByIdentifier[current.identifier], fence{Exchange: current.Exchange})
		}
	}
	c.executionsByContent = map[contentKey]*Entry{}
	ignoredReasons := []string{reasonCancelled, reasonFutureDate, reasonExpiredDate, reasonDuplicateID, reasonReturnExceedsOriginal, "not_authorized"}
	for index := range c.History {
		entry := &c.History[index]
		if !slices.Contains(ignoredReasons, entry.Reason) {
			c.executions = append(c.executions, entry)
			c.executionsByContent[entry.getContentKey()] = entry
		}
	}
}

// boundDays derives the days from the record alone, so that no promise depends on the clocks of the replicas.
func (c *checker) boundDays() {
	c.dayProofTimes = map[int]time.Duration{}
	for _, current := range c.attempts {
		day := parseDay(current.outcome.BusinessDay)
		earliest, isKnown := c.dayProofTimes[day]
		if !isKnown || current.ResponseTime < earliest {
			c.dayProofTimes[day] = current.ResponseTime
		}
	}
	c.dayOpenTimes = map[int]time.Duration{}
	for _, entry := range c.executions {
		var deliveryTimes []time.Duration
		for _, current := range c.attemptsByContent[entry.getContentKey()] {
			deliveryTimes = append(deliveryTimes, current.DeliveryTime)
		}
		if len(deliveryTimes) > 0 {
			day := parseDay(entry.BusinessDay)
			c.dayOpenTimes[day] = max(c.dayOpenTimes[day], slices.Min(deliveryTimes))
		}
	}
}

// getEarliestDay returns a lower bound of the ledger's business day at instant.
func (c *checker) getEarliestDay(instant time.Duration) int {
	earliestDay := 0
	for day, proofTime := range c.dayProofTimes {
		if proofTime <= instant {
			earliestDay = max(earliestDay, day)
		}
	}
	return earliestDay
}

// getLatestDay returns an upper bound of the ledger's business day at instant.
func (c *checker) getLatestDay(instant time.Duration) int {
	latestDay := math.MaxInt32
	for day, openTime := range c.dayOpenTimes {
		if openTime >= instant {
			latestDay = min(latestDay, day)
		}
	}
	return latestDay
}

// isHeld reports whether entry still holds its identifiers on day.
func (c *checker) isHeld(entry *Entry, day int) bool {
	return entry.Date == "" || day <= parseDay(entry.BusinessDay)+c.WindowDays
}

// fence is an exchange whose response promises that earlier requests have no effect from then on.
type fence struct {
	*Exchange
	// isPermanent means that the promise outlasts the duplicate window, even for a request without a fencing token.
	isPermanent bool
}

// isFenced reports whether later promises that request has no effect on day. Without a fencing token, that promise
// needs every gateway to be upgraded.
func (c *checker) isFenced(request *Exchange, later fence, day int) bool {
	if request.SendTime >= later.SendTime {
		return false
	}
	if request.hasFencingToken() {
		return true
	}
	isRecordHeld := later.isPermanent || day <= c.getEarliestDay(later.DeliveryTime)+c.WindowDays
	return isRecordHeld && later.DeliveryTime >= c.UpgradeTime
}

// forbidsExecution reports whether the 404 or 409 of later promises that request did not cause entry. A response from
// after the expiry of entry says nothing about entry.
func (c *checker) forbidsExecution(later fence, request *Exchange, entry *Entry) bool {
	return c.isFenced(request, later, parseDay(entry.BusinessDay)) && c.isHeld(entry, c.getLatestDay(later.ResponseTime))
}
