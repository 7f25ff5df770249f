package bench

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/valyala/fastjson"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// checkedOutcome holds the fields of an api.Outcome that the generator checks.
type checkedOutcome struct {
	// isConsistent means that the outcome has the ID of its payment, the status of its reason, and a creditor's member if it settled or was reserved.
	isConsistent bool
	result       payment.Result
	businessDay  payment.Date
	// position is zero if the outcome has none. It is that of the reservation if isReserved is set.
	position   api.Position
	isRepeated bool
	isReserved bool
}

// newCheckedOutcome converts an outcome whose ID has been checked.
func newCheckedOutcome(outcome *api.Outcome) checkedOutcome {
	checked := checkedOutcome{businessDay: outcome.BusinessDay, isRepeated: outcome.Repeated}
	checked.result.Reason = outcome.GetReason()
	checked.isConsistent = isConsistent(checked.result.Reason, outcome.Status, outcome.CreditorMember != nil, false)
	if outcome.CreditorMember != nil {
		checked.result.CreditorMember = int(*outcome.CreditorMember)
	}
	if outcome.Position != nil {
		checked.position = *outcome.Position
	}
	return checked
}

func isConsistent(reason payment.Reason, status string, hasCreditorMember, isReserved bool) bool {
	return status == reason.Status() && hasCreditorMember == (reason == payment.ReasonNone || isReserved)
}

// outcomeDecoder parses responses with a library that the gateway does not use, at a fifth of the cost of json/v2.
type outcomeDecoder struct {
	parser fastjson.Parser
	// day is the value of dayText, the last business day that was parsed.
	day     payment.Date
	dayText string
}

// outcomeDecoders keeps the memory of few parsers in the CPU's cache, whatever the number of connections.
var outcomeDecoders = sync.Pool{New: func() any { return new(outcomeDecoder) }}

// decodeOutcomes decodes the response to appendRequestBody for transfers, into the memory of outcomes.
func decodeOutcomes(outcomes []checkedOutcome, body []byte, transfers []payment.Transfer) ([]checkedOutcome, error) {
	decoder := outcomeDecoders.Get().(*outcomeDecoder)
	defer outcomeDecoders.Put(decoder)
	root, err := decoder.parser.ParseBytes(body)
	if err != nil {
		return nil, err
	}
	values := []*fastjson.Value{root}
	if len(transfers) > 1 {
		values = root.GetArray("outcomes")
	}
	outcomes = outcomes[:0]
	if len(values) != len(transfers) {
		return outcomes, nil
	}
	for index, value := range values {
		outcome, err := decoder.decodeOutcome(value, transfers[index].ID)
		if err != nil {
			return nil, fmt.Errorf("outcome %d: %w", index, err)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

func (d *outcomeDecoder) decodeOutcome(value *fastjson.Value, expectedID string) (checkedOutcome, error) {
	outcome := checkedOutcome{isRepeated: value.GetBool("repeated")}
	position := cmp.Or(value.Get("reservation"), value)
	outcome.isReserved = position != value
	outcome.position.Sequence = protocol.Sequence(position.GetUint64("sequence"))
	outcome.position.Index = uint32(position.GetUint("index"))
	outcome.result.Reason = api.Result{Reason: string(value.GetStringBytes("reason"))}.GetReason()
	creditorMember := value.Get("creditor_member")
	if creditorMember != nil {
		member, err := creditorMember.Int()
		if err != nil {
			return checkedOutcome{}, err
		}
		outcome.result.CreditorMember = member
	}
	outcome.isConsistent = string(value.GetStringBytes("id")) == expectedID &&
		isConsistent(outcome.result.Reason, string(value.GetStringBytes("status")), creditorMember != nil, outcome.isReserved)
	if text := value.GetStringBytes("business_day"); len(text) > 0 {
		if string(text) != d.dayText {
			day, err := payment.ParseDate(string(text))
			if err != nil {
				return checkedOutcome{}, err
			}
			d.day = day
			d.dayText = string(text)
		}
		outcome.businessDay = d.day
	}
	return outcome, nil
}
