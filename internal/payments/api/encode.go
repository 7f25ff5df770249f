package api

import (
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/payment"
)

// TypicalOutcomeSize is that of a settled payment whose ID is a UUID.
const TypicalOutcomeSize = 208

// AppendJSONLine appends the JSON form of body and a line break to buffer. It replaces invalid UTF-8.
func AppendJSONLine(buffer []byte, body any) []byte {
	var encoder OutcomeEncoder
	switch body := body.(type) {
	case *Outcome:
		buffer = encoder.AppendOutcome(slices.Grow(buffer, TypicalOutcomeSize), body)
	case *BatchOutcome:
		buffer = encoder.appendBatch(slices.Grow(buffer, TypicalOutcomeSize*(len(body.Outcomes)+1)), body.Outcomes)
	default:
		encoded, _ := json.Marshal(body, jsontext.AllowInvalidUTF8(true)) // Every body has a JSON form.
		buffer = append(buffer, encoded...)
	}
	return append(buffer, '\n')
}

// OutcomeEncoder produces the same bytes as json.Marshal. It formats a time or a business day only if that differs from
// the previous outcome's. The zero value is ready for use.
type OutcomeEncoder struct {
	time     time.Time
	timeText []byte
	day      payment.Date
	dayText  string
}

func (e *OutcomeEncoder) appendBatch(buffer []byte, outcomes []Outcome) []byte {
	buffer = append(buffer, `{"outcomes":[`...)
	for index := range outcomes {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = e.AppendOutcome(buffer, &outcomes[index])
	}
	return append(buffer, "]}"...)
}

// AppendOutcome appends the JSON form of outcome to buffer.
func (e *OutcomeEncoder) AppendOutcome(buffer []byte, outcome *Outcome) []byte {
	buffer = appendString(buffer, `{"id":`, outcome.ID)
	buffer = appendString(buffer, `,"status":`, outcome.Status)
	if outcome.Reason != "" {
		buffer = appendString(buffer, `,"reason":`, outcome.Reason)
	}
	if outcome.CreditorMember != nil {
		buffer = appendInteger(buffer, `,"creditor_member":`, uint64(*outcome.CreditorMember))
	}
	if outcome.BusinessDay != 0 {
		buffer = appendString(buffer, `,"business_day":`, e.formatDay(outcome.BusinessDay))
	}
	if outcome.Reservation != nil {
		buffer = appendInteger(buffer, `,"reservation":{"sequence":`, uint64(outcome.Reservation.Sequence))
		buffer = append(appendInteger(buffer, `,"index":`, uint64(outcome.Reservation.Index)), '}')
	}
	if outcome.PayeeReason != "" {
		buffer = appendString(buffer, `,"payee_reason":`, outcome.PayeeReason)
	}
	if outcome.Position != nil {
		buffer = appendInteger(buffer, `,"sequence":`, uint64(outcome.Sequence))
		buffer = appendInteger(buffer, `,"index":`, uint64(outcome.Index))
	}
	if !outcome.Time.IsZero() {
		buffer = append(buffer, `,"time":"`...)
		buffer = append(buffer, e.formatTime(outcome.Time)...)
		buffer = append(buffer, '"')
	}
	buffer = append(buffer, `,"repeated":`...)
	buffer = strconv.AppendBool(buffer, outcome.Repeated)
	return append(buffer, '}')
}

func (e *OutcomeEncoder) formatDay(day payment.Date) string {
	if day != e.day {
		e.day = day
		e.dayText = day.String()
	}
	return e.dayText
}

func (e *OutcomeEncoder) formatTime(instant time.Time) []byte {
	if !instant.Equal(e.time) || instant.Location() != e.time.Location() {
		e.time = instant
		e.timeText = instant.AppendFormat(slices.Grow(e.timeText[:0], len(time.RFC3339Nano)), time.RFC3339Nano)
	}
	return e.timeText
}

func appendInteger(buffer []byte, prefix string, value uint64) []byte {
	return strconv.AppendUint(append(buffer, prefix...), value, 10)
}

func appendString(buffer []byte, prefix, text string) []byte {
	buffer = append(buffer, prefix...)
	if countPlainBytes(text) < len(text) {
		buffer, _ = jsontext.AppendQuote(buffer, text) // Its only error reports that it has replaced invalid UTF-8.
		return buffer
	}
	buffer = append(buffer, '"')
	buffer = append(buffer, text...)
	return append(buffer, '"')
}
