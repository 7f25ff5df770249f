package bench

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// appendRequestBody appends the JSON of one api.Payment, or of an api.Batch of several. It writes only the fields that
// a paymentSource sets, and date.
func appendRequestBody(body []byte, transfers []payment.Transfer, currency payment.Currency, date payment.Date) []byte {
	isBatch := len(transfers) > 1
	if isBatch {
		body = append(body, `{"payments":[`...)
	}
	dateText := date.String()
	for index := range transfers {
		transfer := &transfers[index]
		if index > 0 {
			body = append(body, ',')
		}
		body = appendMember(body, `{"id":`, transfer.ID)
		body = appendMember(body, `,"debtor":`, transfer.Debtor)
		body = appendMember(body, `,"creditor":`, transfer.Creditor)
		body = appendMember(body, `,"amount":`, currency.FormatAmount(transfer.Amount))
		body = appendMember(body, `,"currency":`, currency.Code)
		body = appendMember(body, `,"reference":`, transfer.Reference)
		body = appendMember(body, `,"date":`, dateText)
		body = append(body, '}')
	}
	if isBatch {
		body = append(body, "]}"...)
	}
	return body
}

func appendMember(body []byte, prefix, value string) []byte {
	body, _ = jsontext.AppendQuote(append(body, prefix...), value) // Generated text and account IDs are valid UTF-8.
	return body
}

// checkedOutcome holds the fields of an api.Outcome that the generator checks. Its Position is zero if it has none.
type checkedOutcome struct {
	ID string `json:"id"`
	api.Result
	api.Position
	Repeated bool `json:"repeated"`
}

// decodeOutcomes decodes the response to appendRequestBody for paymentCount payments, into the memory of outcomes.
func decodeOutcomes(outcomes []checkedOutcome, body []byte, paymentCount int) ([]checkedOutcome, error) {
	if paymentCount == 1 {
		outcomes = append(outcomes[:0], checkedOutcome{})
		return outcomes, json.Unmarshal(body, &outcomes[0])
	}
	batch := struct {
		Outcomes []checkedOutcome `json:"outcomes"`
	}{outcomes[:0]}
	err := json.Unmarshal(body, &batch)
	return batch.Outcomes, err
}
