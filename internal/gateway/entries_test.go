//go:build linux

package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/submit"
	"mirova.example/viewsync/payment"
)

// paymentEntry sends one payment, and resends it after stale_fence as the manual asks. It returns an error code, or the
// status, the reason and whether the outcome is repeated.
type paymentEntry func(api.Payment) string

// paymentEntries holds a constructor for each way of sending a payment.
var paymentEntries = map[string]func(*scriptedCluster, *caller) paymentEntry{
	"single": func(_ *scriptedCluster, c *caller) paymentEntry {
		return func(sent api.Payment) string {
			return summarizeLine(decodeLine(c.t, c.postBody(api.PaymentsPath, sent)))
		}
	},
	"batch":             newBatchEntry,
	"kept-alive":        newKeptAliveEntry,
	"sequential stream": newStreamEntry(api.OrderSequential),
	"strict stream":     newStreamEntry(api.OrderStrict),
	"unordered stream":  newStreamEntry(api.OrderNone),
	"ISO 20022":         newMessageEntry,
	"CSV file":          newFileEntry(formatCSVFile),
	"pacs.008 file":     newFileEntry(formatPaymentMessage),
}

func TestEveryEntryGivesTheSameAnswers(t *testing.T) {
	for name, newEntry := range paymentEntries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
				gateway = gateway.newLimitedCaller("limited", 2*payment.GeneratedBalance, getAccountID(0))
				// The readers of documents refuse a future date before anything is sent.
				futureDateAnswer := "rejected future_date"
				if strings.HasSuffix(name, "file") || name == "ISO 20022" {
					futureDateAnswer = api.CodeInvalidRequest
				}
				checkEntry(t, cluster, gateway, newEntry(cluster, gateway), futureDateAnswer)
			})
		})
	}
}

func checkEntry(t *testing.T, cluster *scriptedCluster, gateway *caller, send paymentEntry, futureDateAnswer string) {
	withUETR := func(id string) api.Payment {
		sent := newPayment(id, "1")
		sent.UETR = isoUETR
		return sent
	}
	unknownCreditor := newPayment("unknown-creditor", "1")
	unknownCreditor.Creditor = getAccountID(accountCount)
	gateway.requireNotFound("/v1/payments/looked-up")
	cancelled := newPayment("cancelled", "7")
	gateway.cancelPayment(cancelled, http.StatusOK, "cancelled")
	cancelled.Amount = "1"
	for _, testCase := range []struct {
		sent     api.Payment
		expected string
	}{
		{newPayment("new", "1"), "settled"},
		{newPayment("new", "1"), "settled repeated"},
		{newPayment("new", "2"), "unknown duplicate_id"},
		{withUETR("first-uetr"), "settled"},
		{withUETR("second-uetr"), "unknown duplicate_id"},
		{cancelled, "unknown duplicate_id"},
		{newPayment("looked-up", "1"), "settled"},
		{newPayment("uncovered", "15000000"), "rejected insufficient_funds"},
		{newPayment("uncovered", "15000000"), "rejected insufficient_funds repeated"},
		{unknownCreditor, "rejected unknown_account"},
		{cluster.newDatedRow("today", "1", 0), "settled"},
		{cluster.newDatedRow("today", "2", 0), "unknown duplicate_id"},
		{cluster.newDatedRow("oldest", "1", -windowDays), "settled"},
		{cluster.newDatedRow("expired", "1", -windowDays-1), "unknown expired_date"},
		{cluster.newDatedRow("future", "1", 1), futureDateAnswer},
		{newPayment("future", "1"), "settled"},
		{newPayment("over-limit", "20000001"), api.CodeTokenLimitExceeded},
		{newPayment("fraction", "1.00001"), api.CodeInvalidRequest},
		{newPayment("NULL", "1"), api.CodeInvalidRequest},
		{newPayment("hidden\u200b", "1"), api.CodeInvalidRequest},
		{newPayment(strings.Repeat("x", 37), "1"), api.CodeInvalidRequest},
	} {
		if actual := send(testCase.sent); actual != testCase.expected {
			t.Errorf("%s gets %q, expected %q", formatJSON(testCase.sent), actual, testCase.expected)
		}
	}
	// A kept-alive connection has already sent this payment.
	gateway.submitPayment(newPayment("first", "1"), http.StatusOK)
	cluster.requireTotalPaid(700)
}

func summarizeLine(line responseLine) string {
	words := []string{line.Code, line.Status, line.Reason}
	if line.Repeated {
		words = append(words, "repeated")
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func decodeLine(t *testing.T, body []byte) (line responseLine) {
	require.NoError(t, json.Unmarshal(body, &line))
	return line
}

func newBatchEntry(_ *scriptedCluster, c *caller) paymentEntry {
	return func(sent api.Payment) string {
		body := c.postBody(api.BatchesPath, api.Batch{Payments: []api.Payment{sent, newOwnPayment("last")}})
		var batch api.BatchOutcome
		require.NoError(c.t, json.Unmarshal(body, &batch))
		if len(batch.Outcomes) == 0 {
			return summarizeLine(decodeLine(c.t, body))
		}
		return summarizeLine(responseLine{Outcome: batch.Outcomes[0]})
	}
}

func newKeptAliveEntry(_ *scriptedCluster, c *caller) paymentEntry {
	connection := c.openPolledConnection(1)
	return func(sent api.Payment) string {
		for target := "payments"; ; {
			connection.sendText(c.formatRequest("POST /v1/"+target, formatJSON(sent)))
			response, err := http.ReadResponse(connection.responses, httptest.NewRequest(http.MethodPost, api.PaymentsPath, nil))
			require.NoError(c.t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(c.t, errors.Join(err, response.Body.Close()))
			target = response.Header.Get("Location")
			if target == "" {
				return summarizeLine(decodeLine(c.t, body))
			}
		}
	}
}

func newStreamEntry(order api.StreamOrder) func(*scriptedCluster, *caller) paymentEntry {
	return func(_ *scriptedCluster, c *caller) paymentEntry {
		return func(sent api.Payment) string {
			for streamed := (api.StreamedPayment{Payment: sent}); ; {
				stream := c.openRawStream("?order=" + string(order))
				stream.writeText(encodeLines(api.StreamedPayment{Payment: newOwnPayment("neighbor"), Fence: streamed.Fence}, streamed))
				require.NoError(c.t, stream.body.Close())
				require.Equal(c.t, stream.readLine().Status, payment.StatusSettled)
				line := stream.readLine()
				if line.Code != api.CodeStaleFence {
					return summarizeLine(line)
				}
				streamed.Fence = line.Fence
			}
		}
	}
}

func formatPaymentMessage(sent api.Payment) string {
	formatOptional := func(name, text string) string {
		if text == "" {
			return ""
		}
		return "<" + name + ">" + text + "</" + name + ">"
	}
	return formatTransferMessage(fmt.Sprintf(`<CdtTrfTxInf><PmtId><TxId>%s</TxId>%s</PmtId><IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>%s`+
		"<DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct></CdtTrfTxInf>",
		sent.ID, formatOptional("UETR", sent.UETR), sent.Amount, formatOptional("IntrBkSttlmDt", sent.Date), sent.Debtor, sent.Creditor))
}

func newMessageEntry(_ *scriptedCluster, c *caller) paymentEntry {
	// A report has the code of a reason before its name, and describes expired_date in a sentence.
	translator := strings.NewReplacer("ACSC", "settled", "RJCT", "rejected", "PDNG", "unknown", "NARR outcome", "expired_date",
		" AM04", "", " AM05", "", " AC01", "")
	return func(sent api.Payment) string {
		body := c.postBody(api.ISO20022Path, formatPaymentMessage(sent))
		if body[0] == '{' {
			return summarizeLine(decodeLine(c.t, body))
		}
		return translator.Replace(strings.TrimPrefix(summarizeReport(c.t, body), sent.ID+" "))
	}
}

func formatCSVFile(sent api.Payment) string {
	return "id,debtor,creditor,amount,date,uetr\n" + strings.Join([]string{sent.ID, sent.Debtor, sent.Creditor, sent.Amount, sent.Date, sent.UETR}, ",") + "\n"
}

func newFileEntry(formatFile func(api.Payment) string) func(*scriptedCluster, *caller) paymentEntry {
	return func(cluster *scriptedCluster, c *caller) paymentEntry {
		client, err := api.NewClientWithToken(c.baseURL, c.token, nil)
		require.NoError(c.t, err)
		c.t.Cleanup(client.Close)
		epochs := protocol.NewEpochs(cluster.directories[0].Cluster.ToProtocol())
		options := paymentfile.Options{Currency: payment.Currency{Code: "EUR", Exponent: 2}}
		options.GetToday = func() (payment.Date, error) { return payment.GetDate(cluster.chain.GetTime()), nil }
		return func(sent api.Payment) (summary string) {
			file, err := submit.Validate(c.t.Context(), strings.NewReader(formatFile(sent)), options)
			if err == nil {
				err = file.Send(c.t.Context(), client, epochs, time.Minute, func(batch submit.Batch) error {
					summary = summarizeLine(responseLine{Outcome: batch.Outcomes[0]})
					return nil
				})
			}
			if _, isInvalid := errors.AsType[*paymentfile.Error](err); isInvalid {
				return api.CodeInvalidRequest
			}
			if failure, isResponse := errors.AsType[*api.Error](err); isResponse {
				return failure.Code
			}
			require.NoError(c.t, err)
			return summary
		}
	}
}
