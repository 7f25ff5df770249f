package bench

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/payment"
)

// appendRequestBody appends the JSON of one api.Payment, or of an api.Batch of several. It writes only the fields that
// a paymentSource sets, and date.
func appendRequestBody(body []byte, transfers []payment.Transfer, currency payment.Currency, date payment.Date) []byte {
	const typicalPaymentSize = 256
	body = slices.Grow(body, typicalPaymentSize*len(transfers))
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
		body = appendPlainMember(body, `{"id":`, transfer.ID)
		body = appendMember(body, `,"debtor":`, transfer.Debtor)
		body = appendMember(body, `,"creditor":`, transfer.Creditor)
		body = appendPlainMember(body, `,"amount":`, currency.FormatAmount(transfer.Amount))
		body = appendPlainMember(body, `,"currency":`, currency.Code)
		body = appendPlainMember(body, `,"reference":`, transfer.Reference)
		body = appendPlainMember(body, `,"date":`, dateText)
		if transfer.RequiresAcceptance {
			body = appendPlainMember(body, `,"expires_at":`, transfer.ExpiresAt.String())
			body = append(body, `,"requires_acceptance":true`...)
			body = appendPlainMember(body, `,"debtor_name":`, transfer.DebtorName)
			body = appendPlainMember(body, `,"creditor_name":`, transfer.CreditorName)
			body = appendPlainMember(body, `,"debtor_address":`, transfer.DebtorAddress)
			body = appendPlainMember(body, `,"creditor_address":`, transfer.CreditorAddress)
		}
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

// appendPlainMember is appendMember for a value that needs no escape, as all generated text does not.
func appendPlainMember(body []byte, prefix, value string) []byte {
	body = append(body, prefix...)
	body = append(body, '"')
	body = append(body, value...)
	return append(body, '"')
}
