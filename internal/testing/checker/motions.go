package checker

import (
	"errors"
	"maps"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// noOwner is the declared owner of a bank code that a motion has unassigned.
const noOwner = -1

// motions implements governance.Motions on the checker's ledger.
type motions struct{ *replay }

func (m motions) DescribeMotion(_ protocol.MemberID, words []string) (string, error) {
	if m.planMotion(words) == nil {
		return "", errors.New("the motion is invalid")
	}
	return "", nil
}

func (m motions) ApplyMotion(_ protocol.MemberID, words []string) {
	m.ledger.findRejectionPartitions(m.committee.Version)
	m.ledger.advanceDay(&ledgerCall{committee: m.committee, position: position{sequence: m.sequence}, time: m.blockTime})
	m.planMotion(words)()
}

func (motions) GetMotionSubject(words []string) string {
	if len(words) == 2 || words[0] == "close-time" {
		return words[0]
	}
	return words[0] + " " + strings.TrimLeft(words[1], "+-0")
}

// planMotion returns the effect of a valid motion, or nil.
func (m motions) planMotion(words []string) func() {
	l, numbers := m.ledger, make([]int, len(words))
	for index, word := range words {
		var err error
		if numbers[index], err = strconv.Atoi(word); err != nil {
			numbers[index] = noOwner
		}
	}
	isMotion := func(name string, argumentCount int) bool { return words[0] == name && len(words) == 1+argumentCount }
	exists := func(member int) bool { return member >= 0 && member < m.committee.MemberCount() }
	isActive := func(member int) bool { return exists(member) && m.committee.IsActive(protocol.MemberID(member)) }
	switch {
	case isMotion("bank-code", 2) && payment.IsValidBankCode(words[1]) && (words[2] == "none" || isActive(numbers[2])):
		return func() {
			codes := map[string]int{}
			maps.Copy(codes, l.rules.BankCodes)
			codes[words[1]], l.rules.BankCodes = numbers[2], codes
		}
	case isMotion("duplicate-window", 1) && numbers[1] >= 1 && numbers[1] <= 366:
		return func() { l.rules.DuplicateWindowDays = numbers[1] }
	case isMotion("reassign-accounts", 2) && exists(numbers[1]) && !isActive(numbers[1]) && l.getOwner(numbers[1]) == numbers[1] && isActive(numbers[2]):
		return func() {
			balance := l.sumBalancesByOwner()[numbers[1]]
			l.day.reassigned[numbers[1]] -= balance
			l.day.reassigned[numbers[2]] += balance
			l.successors[numbers[1]] = numbers[2]
			if m.committee.Version >= protocol.Version6 {
				l.getPayer(numbers[2]).isStopped = true
			}
		}
	case isMotion("account-quota", 2) && isActive(numbers[1]) && numbers[2] >= 0 && numbers[2] <= 500_000_000:
		return func() { l.quotas[numbers[1]] = numbers[2] }
	case isMotion("settlement-agent", 1) && (words[1] == "none" || isActive(numbers[1])):
		return func() { l.agent = numbers[1] }
	case isMotion("close-time", 2) && l.clock.DaySeconds == 0:
		minutes, timeError := ledger.ParseCloseTime(words[1])
		clock, err := ledger.NewDayClock(ledger.Schedule{ZoneRule: words[2], MinutesBeforeMidnight: minutes})
		if err == nil && timeError == nil && (m.committee.Version < protocol.Version3 || clock.CheckTransitions() == nil) {
			return func() { l.clock = clock }
		}
	case isMotion("trial", 1) && (words[1] == "on" || words[1] == "off"):
		return func() { l.rules.IsTrial = words[1] == "on" }
	}
	return nil
}

// getOwner returns the member that now owns what member owned.
func (l *sequentialLedger) getOwner(member int) int {
	if successor, isReassigned := l.successors[member]; isReassigned {
		return l.getOwner(successor)
	}
	return member
}
