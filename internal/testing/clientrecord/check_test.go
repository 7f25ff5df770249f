package clientrecord

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// script builds a record in which no two exchanges overlap.
type script struct {
	Record
	t   *testing.T
	now time.Duration
	day int
}

func newScriptPayment(id string) Payment {
	return Payment{ID: id, Reference: id, Debtor: "debtor", Creditor: "creditor", Amount: "0.01"}
}

func (s *script) encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(s.t, err)
	return string(encoded)
}

// sendRequest returns a request that the proxy holds until deliverRequest. header alternates names and values.
func (s *script) sendRequest(method, url string, body any, header ...string) *Exchange {
	s.now++
	exchange := &Exchange{SendTime: s.now, Method: method, URL: url, RequestHeader: http.Header{}, RequestBody: s.encodeJSON(body)}
	for field := range slices.Chunk(header, 2) {
		exchange.RequestHeader.Set(field[0], field[1])
	}
	return exchange
}

func (s *script) deliverRequest(exchange *Exchange, status int, response any) {
	exchange.DeliveryTime = s.now + 1
	s.now += 2
	exchange.ResponseTime = s.now
	exchange.Status = status
	exchange.ResponseBody = s.encodeJSON(response)
	s.Exchanges = append(s.Exchanges, exchange)
}

func (s *script) sendPayment(row Payment, header ...string) *Exchange {
	return s.sendRequest(http.MethodPost, "/v1/payments", row, header...)
}

// settlePayment appends row to the history, and returns its entry.
func (s *script) settlePayment(row Payment) Entry {
	entry := Entry{row, Outcome{Position: Position{Sequence: uint64(len(s.History) + 1)}, Status: statusSettled, BusinessDay: formatDay(s.day)}}
	s.History = append(s.History, entry)
	s.ClosingBalances[row.Debtor]--
	s.ClosingBalances[row.Creditor]++
	return entry
}

func (s *script) completePayment(row Payment) {
	s.deliverRequest(s.sendPayment(row), http.StatusOK, s.settlePayment(row))
}

func (s *script) completeStream(rows []Payment, responses ...any) {
	exchange := s.sendRequest(http.MethodPost, paymentStreamPath, nil)
	s.deliverRequest(exchange, http.StatusOK, nil)
	exchange.RequestBody = ""
	exchange.ResponseBody = ""
	for _, row := range rows {
		exchange.RequestBody += s.encodeJSON(row) + "\n"
	}
	for _, response := range responses {
		exchange.ResponseBody += s.encodeJSON(response) + "\n"
	}
}

// completeTextExchange is for bodies that are not JSON.
func (s *script) completeTextExchange(method, url string, request rawBody, response string) {
	exchange := s.sendRequest(method, url, nil)
	s.deliverRequest(exchange, http.StatusOK, nil)
	exchange.RequestBody = string(request)
	exchange.ResponseBody = response
}

// completeMessage responds to request with one TxInfAndSts.
func (s *script) completeMessage(request rawBody, status string) {
	response := "<Document><FIToFIPmtStsRpt><TxInfAndSts><OrgnlTxId>a</OrgnlTxId>" + status + "</TxInfAndSts></FIToFIPmtStsRpt></Document>"
	s.completeTextExchange(http.MethodPost, iso20022Path, request, response)
}

// readStatement responds with the first entryCount payments of the history.
func (s *script) readStatement(entryCount int, lastEntry, closingBalance string) {
	rows := "entry,,,,,,,,\nopening_balance,,,1.00,,,,,\n"
	for _, entry := range s.History[:entryCount] {
		rows += fmt.Sprintf("debit,,,,%s,,%s,%d,0\ncredit,,,,%[1]s,,%[2]s,%[3]d,0\n", entry.Amount, entry.ID, entry.Sequence)
	}
	s.completeTextExchange(http.MethodGet, "/v1/statements/"+formatDay(s.day), "", rows+lastEntry+",,,"+closingBalance+",,,,,\n")
}

func (s *script) openAccount() {
	account := map[string]string{"account": "x"}
	s.deliverRequest(s.sendRequest(http.MethodPost, "/v1/accounts?", account), http.StatusCreated, account)
}

func (s *script) refusePayment(row Payment, reason string) {
	s.deliverRequest(s.sendPayment(row), http.StatusConflict, Entry{row, Outcome{Status: statusRejected, Reason: reason}})
}

func (s *script) reportAbsence(url string) {
	s.deliverRequest(s.sendRequest(http.MethodGet, url, nil), http.StatusNotFound, map[string]string{"code": codeNotFound})
}

// advanceDays also makes a payment, from which the checker learns the day.
func (s *script) advanceDays(dayCount int) {
	s.day += dayCount
	s.completePayment(newScriptPayment(formatDay(s.day)))
}

func TestCheckReportsExactlyTheBrokenPromises(t *testing.T) {
	row := newScriptPayment("a")
	second := newScriptPayment("b")
	// payLateCopy holds a request with header across a lookup at url and dayCount closes.
	payLateCopy := func(url string, dayCount int, header ...string) func(*script) {
		return func(s *script) {
			held := s.sendPayment(row, header...)
			s.reportAbsence(url)
			s.advanceDays(dayCount)
			s.deliverRequest(held, http.StatusOK, s.settlePayment(row))
		}
	}
	readAfterLateChange := func(readStatus string, dayCount int) func(*script) {
		return func(s *script) {
			held := s.sendRequest(http.MethodPut, "/v1/accounts/x/status", Outcome{Status: "open"})
			s.deliverRequest(s.sendRequest(http.MethodPut, "/v1/accounts/x/status", Outcome{Status: "blocked"}), http.StatusOK, nil)
			s.advanceDays(dayCount)
			s.deliverRequest(held, 0, nil)
			s.completePayment(row) // Its business day bounds that of the late change.
			s.deliverRequest(s.sendRequest(http.MethodGet, "/v1/accounts/x", nil), http.StatusOK, Outcome{Status: readStatus})
		}
	}
	// reorderDuplicate executes the first row of a batch after the second, once the holder of its ID has expired.
	reorderDuplicate := func(isHolderReported bool, upgradeTime time.Duration) func(*script) {
		return func(s *script) {
			s.UpgradeTime = upgradeTime
			holder := newScriptPayment("holder")
			holder.ID = row.ID
			holder.Date = formatDay(s.day)
			holderStatus := 0
			if isHolderReported {
				holderStatus = http.StatusOK
			}
			s.deliverRequest(s.sendPayment(holder), holderStatus, s.settlePayment(holder))
			rows := []Payment{row, newScriptPayment("b")}
			sendBatch := func() {
				s.deliverRequest(s.sendRequest(http.MethodPost, "/v1/payment-batches", map[string]any{"payments": rows}, batchSequenceHeader, "0"), 0, nil)
			}
			sendBatch()
			s.settlePayment(rows[1])
			s.advanceDays(windowDays + 1)
			sendBatch()
			s.settlePayment(rows[0])
		}
	}
	cases := []struct {
		name, expected string
		buildRecord    func(*script)
	}{
		{"new submission after a 404", "", func(s *script) {
			held := s.sendPayment(row)
			s.reportAbsence("/v1/payments/a")
			s.deliverRequest(held, 0, nil)
			s.completePayment(row)
		}},
		{"late copy on the last day of the window", PromiseFinalAbsence, payLateCopy("/v1/payments?id=a", windowDays)},
		{"late copy after the window", "", payLateCopy("/v1/payments/a", windowDays+1)},
		{"late copy with a token after the window", PromiseFinalAbsence, payLateCopy("/v1/payments/a", windowDays+1, fenceHeader, "0.1")},
		{"late copy after a lookup without a fence", "", payLateCopy("/v1/payments/a?fence=false", 1)},
		{"late copy after a 409 and the window", PromiseFinalRefusal, func(s *script) {
			held := s.sendPayment(row)
			s.refusePayment(row, "unknown_original")
			s.advanceDays(windowDays + 1)
			s.deliverRequest(held, http.StatusOK, s.settlePayment(row))
		}},
		{"payment after its cancellation", PromiseFinalCancellation, func(s *script) {
			cancelled := Outcome{Position: Position{Sequence: 1, Index: 1}, Status: statusRejected, Reason: reasonCancelled}
			s.deliverRequest(s.sendRequest(http.MethodPost, "/v1/cancellations", row), http.StatusOK, Entry{row, cancelled})
			s.completePayment(row)
		}},
		{"ignored late status change", "", readAfterLateChange("blocked", 1)},
		{"executed late status change", PromiseStatusOrder, readAfterLateChange("open", windowDays)},
		{"executed late status change after the window", "", readAfterLateChange("open", windowDays+1)},
		{"second execution", PromiseExecutedOnce, func(s *script) {
			s.settlePayment(row)
			s.completePayment(row)
		}},
		{"execution despite a 412", PromiseRequested, func(s *script) {
			s.deliverRequest(s.sendPayment(row), http.StatusPreconditionFailed, nil)
			s.settlePayment(row)
		}},
		{"lost payment", PromiseTrueOutcomes, func(s *script) {
			s.deliverRequest(s.sendPayment(row), http.StatusOK, Entry{row, Outcome{Position: Position{Sequence: 9}, Status: statusSettled}})
		}},
		{"two first outcomes", PromiseOneFirstOutcome, func(s *script) {
			entry := s.settlePayment(row)
			s.deliverRequest(s.sendPayment(row), http.StatusOK, entry)
			s.deliverRequest(s.sendPayment(row), http.StatusOK, entry)
		}},
		{"duplicate of nothing", PromiseTrueRefusals, func(s *script) { s.refusePayment(row, reasonDuplicateID) }},
		{"future date without a date", PromiseTrueRefusals, func(s *script) { s.refusePayment(row, reasonFutureDate) }},
		{"404 of a settled payment", PromiseFinalAbsence + " " + PromiseTrueAbsence, func(s *script) {
			s.completePayment(row)
			s.reportAbsence("/v1/payments/a")
		}},
		{"reversed batch", PromiseBatchOrder, func(s *script) {
			rows := []Payment{row, newScriptPayment("b")}
			s.deliverRequest(s.sendRequest(http.MethodPost, "/v1/payment-batches", map[string]any{"payments": rows}, batchSequenceHeader, "0"), 0, nil)
			s.settlePayment(rows[1])
			s.settlePayment(rows[0])
		}},
		{"ordered stream", "", func(s *script) {
			s.completeStream([]Payment{row, second}, s.settlePayment(row), s.settlePayment(second))
		}},
		{"reversed stream", PromiseBatchOrder, func(s *script) {
			earlier := s.settlePayment(row)
			s.completeStream([]Payment{second, row}, s.settlePayment(second), earlier)
		}},
		{"execution of a line after the end of its stream", PromiseRequested, func(s *script) {
			s.completeStream([]Payment{row, second}, s.settlePayment(row), responseLine{Code: "unavailable"})
			s.settlePayment(second)
		}},
		{"stream without a response to a line", PromiseValidResponses, func(s *script) { s.completeStream([]Payment{row}) }},
		{"late duplicate of a concurrent holder during an upgrade", "", reorderDuplicate(false, time.Hour)},
		{"late duplicate of a reported holder during an upgrade", PromiseBatchOrder, reorderDuplicate(true, time.Hour)},
		{"late duplicate of a concurrent holder after an upgrade", PromiseBatchOrder, reorderDuplicate(false, 0)},
		{"settled pacs.008", "", func(s *script) {
			s.settlePayment(row)
			s.completeMessage(formatTransfers([]Payment{row}), "<TxSts>ACSC</TxSts><ClrSysRef>2-0</ClrSysRef>")
		}},
		{"lost pacs.008", PromiseTrueOutcomes, func(s *script) {
			s.completeMessage(formatTransfers([]Payment{row}), "<TxSts>ACSC</TxSts><ClrSysRef>2-0</ClrSysRef>")
		}},
		{"late copy after a pacs.028", PromiseFinalAbsence, func(s *script) {
			held := s.sendPayment(row)
			request := formatMessage("FIToFIPmtStsReq", []string{"<TxInf><OrgnlTxId>a</OrgnlTxId></TxInf>"})
			s.completeMessage(request, "<TxSts>RJCT</TxSts><StsRsnInf><AddtlInf>not_found</AddtlInf></StsRsnInf>")
			s.deliverRequest(held, http.StatusOK, s.settlePayment(row))
		}},
		{"outcome for a pacs.028 with another amount", PromiseValidResponses, func(s *script) {
			s.completePayment(row)
			s.completeMessage(formatMessage("FIToFIPmtStsReq", formatMisleadingRequests("a")[:1]), "<TxSts>RJCT</TxSts>")
		}},
		{"AG09 for a return", PromiseValidResponses, func(s *script) {
			request := formatMessage("FIToFIPmtStsReq", formatMisleadingRequests("a")[1:])
			s.completeMessage(request, "<TxSts>RJCT</TxSts><StsRsnInf><AddtlInf>not_found</AddtlInf></StsRsnInf>")
		}},
		{"receipt of no payment", PromiseTrueOutcomes, func(s *script) {
			receipt := map[string]Entry{"payment": {row, Outcome{Position: Position{Sequence: 9}, Status: statusSettled}}}
			s.deliverRequest(s.sendRequest(http.MethodGet, "/v1/payments/a/receipt", nil), http.StatusOK, receipt)
		}},
		{"page with a gap", PromiseTrueOutcomes, func(s *script) {
			s.completePayment(row)
			s.deliverRequest(s.sendRequest(http.MethodGet, streamPagePath, nil), http.StatusOK, map[string]any{"payments": s.History[1:]})
		}},
		{"complete statement", "", func(s *script) { s.readStatement(1, "closing_balance", "1.00") }},
		{"statement with a wrong balance", PromiseTrueDays, func(s *script) { s.readStatement(1, "closing_balance", "0.99") }},
		{"closed statement without a later payment", PromiseTrueDays, func(s *script) {
			s.readStatement(1, "closing_balance", "1.00")
			s.completePayment(row)
		}},
		{"open statement without a later payment", "", func(s *script) {
			s.readStatement(1, "provisional_closing_balance", "1.00")
			s.completePayment(row)
		}},
		{"open statement without a reported payment", PromiseTrueDays, func(s *script) { s.readStatement(0, "provisional_closing_balance", "1.00") }},
		{"second opening", PromiseOpenedOnce, func(s *script) {
			s.openAccount()
			s.openAccount()
		}},
		{"lost account", PromiseOpenedOnce, func(s *script) {
			s.openAccount()
			s.reportAbsence("/v1/accounts/x")
		}},
		{"settlement outside the history", PromiseBalances, func(s *script) { s.ClosingBalances[row.Debtor]-- }},
		{"internal error", PromiseValidResponses, func(s *script) { s.deliverRequest(s.sendPayment(row), http.StatusInternalServerError, nil) }},
	}
	for _, current := range cases {
		t.Run(current.name, func(t *testing.T) {
			s := &script{t: t, day: parseDay("2027-01-08")}
			s.WindowDays = windowDays
			s.OpeningBalances = map[string]int64{row.Debtor: 100, row.Creditor: 0}
			s.ClosingBalances = maps.Clone(s.OpeningBalances)
			s.advanceDays(1)
			current.buildRecord(s)
			brokenPromises := slices.Sorted(maps.Keys(Check(&s.Record).Violations))
			require.Equal(t, strings.Join(brokenPromises, " "), current.expected)
		})
	}
}
