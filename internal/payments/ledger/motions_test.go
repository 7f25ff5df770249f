package ledger

import (
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func (h *harness) applyMotion(words string) {
	h.Helper()
	_, err := h.ledger.DescribeMotion(h.block, strings.Fields(words))
	require.NoError(h, err)
	h.ledger.ApplyMotion(h.block, strings.Fields(words))
}

func (h *harness) retireMembers(members ...int) {
	h.epoch.RetiredMembers = members
	h.ledger.BeginEpoch(h.epoch)
}

func TestAccountsOfALeaverAreBlockedUntilReassigned(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true, BankCodes: map[string]int{"GBNWBK": 1}}).beginVersion2()
	first, third := h.openSession(0, 1), h.openSession(4, 1)
	debit := encodePayment(payment.Transfer{Debtor: getGeneratedID(1), Creditor: getGeneratedID(0)})
	h.retireMembers(1)
	first.requireReason(plainPayment, payment.ReasonAccountBlocked)
	third.requireReason(debit, payment.ReasonNotAuthorized)

	h.applyMotion("reassign-accounts 1 2")
	require.Equal(t, third.execute(encodeRead(getGeneratedID(1))).Balance, payment.GeneratedBalance)
	require.Equal(t, first.requireReason(plainPayment, payment.ReasonNone).CreditorMember, 2)
	third.requireReason(debit, payment.ReasonNone)
	third.requireReason(encodeOpen(britishIBAN), payment.ReasonNone)

	h.retireMembers(1, 2)
	first.requireReason(plainPayment, payment.ReasonAccountBlocked)
	h.applyMotion("reassign-accounts 2 0")
	first.requireReason(debit, payment.ReasonNone)
	require.Equal(t, slices.Collect(h.ledger.ListAccounts())[1].Member, 0)
}

func TestMotionsChangeBankCodesWindowAndTrial(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true, DuplicateWindowDays: 7}).beginVersion2()
	s := h.openSession(0, 1)
	h.applyMotion("trial off")
	s.requireReason(plainPayment, payment.ReasonNotPayingSession)
	h.applyMotion("bank-code DE37040044 0")
	h.applyMotion("bank-code GBNWBK 0")
	h.applyMotion("bank-code GBNWBK none")
	s.requireReason(encodeOpen(germanIBAN), payment.ReasonNone)
	s.requireReason(encodeOpen(britishIBAN), payment.ReasonBankCodeNotOwned)
	h.applyMotion("duplicate-window 2")
	h.block.Time = h.block.Time.AddDate(0, 0, 1)
	require.Equal(t, s.execute(payment.AppendReadPayer(nil)).Cutoff, firstDay-1)
}

func TestInvalidMotionsAreRefused(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	h.retireMembers(1)
	for _, words := range []string{
		"unknown", "trial", "trial maybe", "duplicate-window 0", "duplicate-window 367", "bank-code DE1 0", "bank-code GBNWBK 1",
		"bank-code GBNWBK 3", "reassign-accounts 0 2", "reassign-accounts 1 1", "reassign-accounts -1 0",
	} {
		if _, err := h.ledger.DescribeMotion(h.block, strings.Fields(words)); err == nil {
			t.Errorf("motion %q was accepted", words)
		}
	}
}

func TestMotionsShareASubjectOnlyIfOneOverridesTheOther(t *testing.T) {
	groups := [][]string{
		{"account-quota 1 5", "account-quota 01 6", "account-quota +1 7"}, {"account-quota 2 5"},
		{"bank-code GBNWBK 1", "bank-code GBNWBK none"}, {"bank-code DE37040044 1"},
		{"close-time 18:00 UTC0", "close-time 17:00 EDT4"}, {"duplicate-window 1", "duplicate-window 2"},
		{"reassign-accounts 1 0", "reassign-accounts 1 2"}, {"reassign-accounts 2 0"},
		{"settlement-agent 1", "settlement-agent none"}, {"trial on", "trial off"},
	}
	ledger, subjects := New(Config{}), map[string]bool{}
	for _, group := range groups {
		expected := ledger.GetMotionSubject(strings.Fields(group[0]))
		for _, motion := range group[1:] {
			require.Equal(t, ledger.GetMotionSubject(strings.Fields(motion)), expected)
		}
		subjects[expected] = true
	}
	require.Equal(t, len(subjects), len(groups))
}
