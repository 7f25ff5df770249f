package api

import (
	"errors"
	"testing"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestOnlyFinalOutcomesArePayments(t *testing.T) {
	transfer, transferErr := payment.AppendTransfer(nil, payment.Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1250})
	funding, fundingErr := payment.AppendTransfer(nil, payment.Transfer{ID: "p", Creditor: "b", Amount: 1250, Purpose: payment.PurposeFunding})
	require.NoError(t, errors.Join(transferErr, fundingErr))
	cancellations, refusals := map[uint8][]byte{}, map[uint8][]byte{}
	for _, version := range []uint8{4, 5} {
		var cancellationErr, refusalErr error
		cancellations[version], cancellationErr = payment.AppendCancellation(nil, transfer, version)
		refusals[version], refusalErr = payment.AppendRefusal(nil, payment.Refusal{Subject: payment.Subject{Text: "p"}}, version)
		require.NoError(t, errors.Join(cancellationErr, refusalErr))
	}
	for name, test := range map[string]struct {
		instruction []byte
		result      payment.Result
		expected    string
	}{
		"settled":                 {transfer, payment.Result{}, "p 12.50 settled "},
		"rejected":                {transfer, payment.Result{Reason: payment.ReasonNotAuthorized}, "p 12.50 rejected not_authorized"},
		"trial load":              {transfer, payment.Result{Reason: payment.ReasonNotAuthorized, IsUnfenced: true}, "p 12.50 rejected not_authorized"},
		"cancelled in version 4":  {cancellations[4], payment.Result{Reason: payment.ReasonInvalidAmount}, "p 12.50 rejected cancelled"},
		"cancelled in version 5":  {cancellations[5], payment.Result{Reason: payment.ReasonCancelled}, "p 12.50 rejected cancelled"},
		"unrecorded cancellation": {cancellations[4], payment.Result{Reason: payment.ReasonInvalidAmount, IsUnfenced: true}, ""},
		"refusal in version 4":    {refusals[4], payment.Result{Reason: payment.ReasonInvalidAmount}, ""},
		"refusal in version 5":    {refusals[5], payment.Result{}, ""},
		"future date":             {transfer, payment.Result{Reason: payment.ReasonFutureDate}, ""},
		"expired date":            {transfer, payment.Result{Reason: payment.ReasonExpiredDate}, ""},
		"superseded gateway":      {transfer, payment.Result{Reason: payment.ReasonNotPayingSession}, ""},
		"before its version":      {cancellations[5], payment.Result{Reason: payment.ReasonMalformed}, ""},
		"excessive return":        {transfer, payment.Result{Reason: payment.ReasonReturnExceedsOriginal}, ""},
		"ID of another agent":     {funding, payment.Result{Reason: payment.ReasonDuplicateID}, ""},
		"funding of a non-agent":  {funding, payment.Result{Reason: payment.ReasonNotAuthorized, IsUnfenced: true}, ""},
	} {
		entry := &query.Entry{Instruction: test.instruction, Result: payment.AppendResult(nil, test.result)}
		ordered, err := DecodeEntry(entry, payment.Currency{Code: "EUR", Exponent: 2}, payment.NoKeys{})
		require.NoError(t, err)
		actual := ""
		if ordered != nil {
			actual = ordered.ID + " " + ordered.Amount + " " + ordered.Status + " " + ordered.Reason
		}
		if actual != test.expected {
			t.Errorf("%s: the entry is shown as %q, expected %q", name, actual, test.expected)
		}
	}
}
