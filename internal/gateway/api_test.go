package gateway

import (
	"net/http"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

func TestEveryRouteNeedsTheToken(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	for _, token := range []string{"", gateway.token[1:], gateway.token + "0"} {
		gateway.token = token
		for _, current := range listRoutes() {
			method, path, _ := strings.Cut(current.pattern, " ")
			gateway.requireError(method, path, nil, http.StatusUnauthorized, api.CodeUnauthorized, "gateway.token")
		}
	}
}

func TestInvalidRequestsSendNothing(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	const valid = `{"id":"p","debtor":"a","creditor":"b","amount":"1"}`
	for body, expected := range map[string]string{
		``:            "not valid JSON",
		`[]`:          "body has the wrong JSON type",
		valid + valid: "not valid JSON",
		`{"id":"p","debtor":"a","creditor":"b","amount":12.5}`:                   "body/amount is not a JSON string",
		`{"id":"p","debtor":"a","creditor":"b"}`:                                 "amount is invalid",
		`{"id":"p","debtor":"a","creditor":"b","amount":"1.005"}`:                "3 decimal places",
		`{"id":"p","debtor":"a","creditor":"b","amount":"1,50"}`:                 "not a decimal",
		`{"id":"p","debtor":"a","creditor":"b","amount":"1","amount":"2"}`:       "duplicate object member",
		`{"id":"p","debtor":"a","creditor":"b","Amount":"1"}`:                    "body/Amount is not a known field",
		`{"id":"p","debtor":"a","creditor":"b","amount":"1","currency":"USD"}`:   "currency is not EUR",
		`{"debtor":"a","creditor":"b","amount":"1"}`:                             "id is empty",
		`{"id":"p\n","debtor":"a","creditor":"b","amount":"1"}`:                  "control character",
		"{\"id\":\"\xff\",\"debtor\":\"a\",\"creditor\":\"b\",\"amount\":\"1\"}": "invalid UTF-8",
		strings.Replace(valid, `"p"`, `"`+strings.Repeat("p", 37)+`"`, 1):        "id has 37 characters",
	} {
		gateway.requireError(http.MethodPost, "/v1/payments", body, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	for body, expected := range map[string]string{
		`{}`:                                   "payments is empty",
		`{"payments":{}}`:                      "body/payments has the wrong JSON type",
		`{"payments":[` + valid:                "not valid JSON",
		`{"payments":[` + valid + `,{}]}`:      "payments[1].amount",
		`{"payments":[` + valid + `,{"x":1}]}`: "body/payments/1/x is not a known field",
	} {
		gateway.requireError(http.MethodPost, "/v1/payment-batches", body, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	for path, expected := range map[string]string{
		"/v1/payments/p?timeout_ms=0": "timeout_ms", "/v1/payments/%FF": "not valid UTF-8", "/v1/accounts/%00": "control character",
		"/v1/stream?from=3": `"from" is unknown`, "/v1/stream?from_sequence=-1": "from_sequence", "/v1/stream?follow=yes": "true or false",
	} {
		gateway.requireError(http.MethodGet, path, nil, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	gateway.requireError(http.MethodPost, "/v1/payments", strings.Repeat(" ", maxBodySize)+valid, http.StatusRequestEntityTooLarge, api.CodeTooLarge, "16384 bytes")
	gateway.requireError(http.MethodPost, "/v1/payment-batches", `{"payments":[`+strings.Repeat("{},", api.MaxBatchPayments)+"{}]}",
		http.StatusRequestEntityTooLarge, api.CodeTooLarge, "10000 payments")
	if sequence := cluster.chain.GetLastSequence(); sequence != 0 {
		t.Errorf("the cluster ordered %d blocks", sequence)
	}
}

func TestBatchOfLargestPaymentsAndRepeatedIDs(t *testing.T) {
	cluster := newScriptedCluster(t)
	payments := newPayments("p", 1500)
	for index := range payments {
		payments[index].Reference = strings.Repeat("𝄞", payment.MaxReferenceLength)
	}
	outcomes := callEndpoint[api.BatchOutcome](cluster.startGateway(0), http.MethodPost, "/v1/payment-batches",
		api.Batch{Payments: append(payments, payments[7], newPayment("p8", "5"))}, http.StatusOK).Outcomes
	requireAscendingOutcomes(t, outcomes[:1500])
	outcomes[7].Repeated = true
	if !reflect.DeepEqual(outcomes[1500], outcomes[7]) || outcomes[1501].Reason != "duplicate_id" {
		t.Errorf("the repeated IDs have outcomes %+v", outcomes[1500:])
	}
	cluster.requireTotalPaid(1500)
}

func TestLookupAndReceiptWithoutTheOwnReplica(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.stopReplica[0]()
	gateway := cluster.startGateway(0)
	for _, id := range []string{"plain", "a/b?c#d e%", "..", "<ü>"} {
		submitted := newPayment(id, "3.00")
		submitted.Currency, submitted.Reference = "EUR", "=1+1"
		position := gateway.requireSettled(submitted)
		found := callEndpoint[api.OrderedPayment](gateway, http.MethodGet, api.GetPaymentPath(id), nil, http.StatusOK)
		if found.Payment != submitted || found.Position != position || found.Status != "settled" || *found.CreditorMember != 1 {
			t.Errorf("lookup of %q returned %+v", id, found)
		}
		found.BusinessDay = 0
		proof := callEndpoint[receipt.Receipt](gateway, http.MethodGet, api.GetPaymentPath(id)+"/receipt", nil, http.StatusOK)
		if _, err := proof.Verify(protocol.NewEpochs(gateway.gateway.server.Committee), gateway.gateway.server.Currency); err != nil || !reflect.DeepEqual(proof.Payment, found) {
			t.Errorf("receipt %+v of %q has error %v", proof, id, err)
		}
	}
	gateway.requireError(http.MethodGet, "/v1/payments/absent", nil, http.StatusNotFound, api.CodeNotFound, "")
	gateway.requireError(http.MethodGet, "/v1/payments/absent/receipt", nil, http.StatusNotFound, api.CodeNotFound, "")
}

func TestAccounts(t *testing.T) {
	cluster := newScriptedCluster(t)
	owner, other := cluster.startGateway(0), cluster.startGateway(1)
	request := api.AccountRequest{Account: "savings"}
	if account := callEndpoint[api.Account](owner, http.MethodPost, "/v1/accounts", request, http.StatusCreated); account.Balance != "0.00" {
		t.Errorf("the new account is %+v", account)
	}
	position := other.requireSettled(api.Payment{ID: "p", Debtor: getAccountID(1), Creditor: "savings", ExpectedCreditorMember: new(protocol.MemberID(0)), Amount: "7.05"})
	for _, account := range []api.Account{
		callEndpoint[api.Account](owner, http.MethodGet, "/v1/accounts/savings", nil, http.StatusOK),
		callEndpoint[api.Account](owner, http.MethodPost, "/v1/accounts", request, http.StatusOK),
	} {
		if account.Balance != "7.05" || account.Currency != "EUR" || account.Sequence <= position.Sequence {
			t.Errorf("after a payment at %v the account is %+v", position, account)
		}
	}
	other.requireError(http.MethodPost, "/v1/accounts", request, http.StatusConflict, "account_exists", "")
	other.requireError(http.MethodGet, "/v1/accounts/savings", nil, http.StatusForbidden, "not_authorized", "")
	other.requireError(http.MethodGet, "/v1/accounts/absent", nil, http.StatusNotFound, "unknown_account", "")
}

func TestReadsAreRateLimitedAndPaymentsAreNot(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	gateway.requireSettled(newPayment("p", "1"))
	for _, limit := range []*rate.Limiter{gateway.gateway.server.ReadLimit, gateway.gateway.server.ReceiptLimit} {
		limit.SetBurst(0)
	}
	for _, path := range []string{"/v1/payments/p", "/v1/payments/p/receipt", "/v1/accounts/a", "/v1/stream"} {
		gateway.requireError(http.MethodGet, path, nil, http.StatusTooManyRequests, api.CodeRateLimited, "a second")
	}
	gateway.requireSettled(newPayment("q", "1"))
}
