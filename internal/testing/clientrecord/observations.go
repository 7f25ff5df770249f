package clientrecord

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
)

const (
	statusSettled  = "settled"
	statusRejected = "rejected"
	statusUnknown  = "unknown"

	reasonCancelled             = "cancelled"
	reasonReturnExceedsOriginal = "return_exceeds_original"
	reasonDuplicateID           = "duplicate_id"
	reasonExpiredDate           = "expired_date"
	reasonFutureDate            = "future_date"

	purposeFunding   = "funding"
	purposeDefunding = "defunding"
	purposeReturn    = "return"

	codeNotFound     = "not_found"
	codeUnknownRoute = "unknown_route"
)

// observations is the meaning of a record's exchanges, without their encodings. The promises read only this form, so
// a new route that carries payments needs only an entry in routes.
type observations struct {
	attempts      []*attempt
	lookups       []*lookup
	statusChanges []*statusAccess
	statusReads   []*statusAccess
	// orderedStreams holds the attempts of each payment stream that promises an order.
	orderedStreams [][]*attempt
	streamPages    []*streamPage
	dayReads       []*dayRead
	openings       []*opening
	// unknownAccountReads holds the reads that got 404, by account.
	unknownAccountReads map[string][]*Exchange
}

// attempt is one payment in a request, with what the response says about it.
type attempt struct {
	*Exchange
	payment Payment
	// rowIndex is the index of the payment in its request.
	rowIndex       int
	isCancellation bool
	// outcome has no status if the response reports none, and no position for a refusal.
	outcome Outcome
}

// lookup is a request for the payment with one identifier.
type lookup struct {
	*Exchange
	// identifier is an element of listIdentifiers.
	identifier string
	// isFinalAbsence means a 404 that promises finality.
	isFinalAbsence bool
	// found has no position unless the response is 200.
	found Entry
}

// statusAccess is a change or a read of an account's status.
type statusAccess struct {
	*Exchange
	account, status string
}

// responseBody has the fields of every JSON response.
type responseBody struct {
	Entry
	Code     string
	Outcomes []Entry
	Payments []Entry
	Cursor   string
	Account  string
	Receipt  Entry `json:"payment"`
	Day      struct {
		Members []struct {
			OpeningBalance string `json:"opening_balance"`
			ClosingBalance string `json:"closing_balance"`
		}
	}
}

// routes maps a method and a path, in the syntax of path.Match, to the decoder of such exchanges.
var routes = map[string]func(*observations, *Exchange, *url.URL, *responseBody) error{
	"POST /v1/payments":                (*observations).addPayment,
	"POST /v1/payments/*/cancellation": (*observations).addPayment,
	"POST /v1/cancellations":           (*observations).addPayment,
	"POST /v1/liquidity":               (*observations).addPayment,
	"POST /v1/payment-batches":         (*observations).addBatch,
	"GET /v1/payments":                 (*observations).addLookup,
	"GET /v1/payments/*":               (*observations).addLookup,
	"PUT /v1/accounts/*/status":        (*observations).addStatusChange,
	"GET /v1/accounts/*":               (*observations).addStatusRead,
	"GET /v1/payments/*/receipt":       (*observations).addReceipt,
	"GET " + streamPagePath:            (*observations).addStreamPage,
	"GET /v1/days/*":                   (*observations).addDayReport,
	"POST /v1/accounts":                (*observations).addOpening,
	"POST " + accountBatchesPath:       (*observations).addAccountBatch,
	"GET /v1/business-day":             ignoreExchange,
}

func (o *observations) addExchange(exchange *Exchange) error {
	target, err := url.Parse(exchange.URL)
	if err != nil {
		return err
	}
	isStatement := strings.HasPrefix(target.Path, "/v1/statements/")
	switch {
	case target.Path == paymentStreamPath:
		return o.addPaymentStream(exchange)
	case target.Path == iso20022Path:
		return o.addMessage(exchange)
	case isStatement && exchange.Status == http.StatusOK:
		return o.addStatement(exchange, target)
	case isStatement:
		return nil
	}
	var response responseBody
	if exchange.Status != 0 {
		if err := json.Unmarshal([]byte(exchange.ResponseBody), &response); err != nil {
			return err
		}
	}
	for pattern, decodeExchange := range routes {
		isMatch, err := path.Match(pattern, exchange.Method+" "+target.Path)
		if err != nil {
			return err
		}
		if isMatch {
			return decodeExchange(o, exchange, target, &response)
		}
	}
	return fmt.Errorf("no route matches %s %s", exchange.Method, target.Path)
}

func ignoreExchange(*observations, *Exchange, *url.URL, *responseBody) error { return nil }

func (o *observations) addPayment(exchange *Exchange, target *url.URL, response *responseBody) error {
	added := &attempt{Exchange: exchange, isCancellation: strings.Contains(target.Path, "/cancellation")}
	if err := json.Unmarshal([]byte(exchange.RequestBody), &added.payment); err != nil {
		return err
	}
	o.attempts = append(o.attempts, added)
	switch {
	case exchange.Status == http.StatusOK && !response.hasPosition():
		return fmt.Errorf("the outcome of %s has no position", added.payment.ID)
	case exchange.Status == http.StatusOK || exchange.Status == http.StatusConflict:
		return added.setOutcome(response.Entry)
	}
	return nil
}

func (o *observations) addBatch(exchange *Exchange, _ *url.URL, response *responseBody) error {
	var request struct{ Payments []Payment }
	if err := json.Unmarshal([]byte(exchange.RequestBody), &request); err != nil {
		return err
	}
	if exchange.Status == http.StatusOK && len(response.Outcomes) != len(request.Payments) {
		return fmt.Errorf("the response has %d outcomes, expected %d", len(response.Outcomes), len(request.Payments))
	}
	for index, row := range request.Payments {
		added := &attempt{Exchange: exchange, payment: row, rowIndex: index}
		o.attempts = append(o.attempts, added)
		if exchange.Status != http.StatusOK {
			continue
		}
		if err := added.setOutcome(response.Outcomes[index]); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) setOutcome(reported Entry) error {
	if reported.ID != a.payment.ID {
		return fmt.Errorf("outcome %d has the ID %q, expected %q", a.rowIndex, reported.ID, a.payment.ID)
	}
	a.outcome = reported.Outcome
	return nil
}

func (o *observations) addLookup(exchange *Exchange, target *url.URL, response *responseBody) error {
	query := target.Query()
	added := &lookup{
		Exchange:       exchange,
		identifier:     cmp.Or(query.Get("id"), query.Get("uetr"), path.Base(target.Path)),
		isFinalAbsence: response.Code == codeNotFound && query.Get("fence") != "false",
	}
	if exchange.Status == http.StatusOK {
		added.found = response.Entry
	}
	o.lookups = append(o.lookups, added)
	return nil
}

func (o *observations) addStatusChange(exchange *Exchange, target *url.URL, _ *responseBody) error {
	var request struct{ Status string }
	if err := json.Unmarshal([]byte(exchange.RequestBody), &request); err != nil {
		return err
	}
	o.statusChanges = append(o.statusChanges, &statusAccess{Exchange: exchange, account: path.Base(path.Dir(target.Path)), status: request.Status})
	return nil
}

func (o *observations) addStatusRead(exchange *Exchange, target *url.URL, response *responseBody) error {
	account := path.Base(target.Path)
	switch exchange.Status {
	case http.StatusOK:
		o.statusReads = append(o.statusReads, &statusAccess{Exchange: exchange, account: account, status: response.Status})
	case http.StatusNotFound:
		o.unknownAccountReads[account] = append(o.unknownAccountReads[account], exchange)
	}
	return nil
}

// mayHaveEffect is false if the response promises that the request changed nothing.
func (e *Exchange) mayHaveEffect() bool {
	return e.Status == 0 || e.Status == http.StatusOK || e.Status == http.StatusGatewayTimeout
}

// hasFencingToken reports whether the request states its age, in the header or in the URL of a redirect.
func (e *Exchange) hasFencingToken() bool {
	return e.RequestHeader.Get(fenceHeader) != "" || strings.Contains(e.URL, "fence=")
}

func (e *Exchange) String() string {
	return fmt.Sprintf("\n\t%s, sent at %v, at gateway-%d from %v to %v: %s %s %v %s -> %d %s", e.Operation, e.SendTime, e.Gateway,
		e.DeliveryTime, e.ResponseTime, e.Method, e.URL, e.RequestHeader, strings.TrimSpace(e.RequestBody), e.Status, strings.TrimSpace(e.ResponseBody))
}

// isRefusal reports whether the outcome is a 409, or its equivalent in a batch, that promises finality.
func (a *attempt) isRefusal() bool {
	isUnknownByRule := a.outcome.Reason == reasonDuplicateID || a.isCancellation && a.outcome.Reason != reasonExpiredDate
	return !a.outcome.hasPosition() && (a.outcome.Status == statusRejected || a.outcome.Status == statusUnknown && isUnknownByRule)
}

// mayHaveExecuted reports whether the attempt can be the one that executed its payment.
func (a *attempt) mayHaveExecuted() bool {
	return !a.isCancellation && a.mayHaveEffect() && !a.isRefusal()
}

// contentKey is equal for two payments of one run if, and only if, they have the same content.
type contentKey struct{ id, reference string }

func (p *Payment) getContentKey() contentKey { return contentKey{p.ID, p.Reference} }

// listIdentifiers returns the ID and any UETR. No ID of a run has the form of a UETR.
func (p *Payment) listIdentifiers() []string {
	if p.UETR == "" {
		return []string{p.ID}
	}
	return []string{p.ID, p.UETR}
}

func (p Position) hasPosition() bool { return p.Sequence != 0 }

func (p Position) isBefore(other Position) bool {
	return p.Sequence < other.Sequence || p.Sequence == other.Sequence && p.Index < other.Index
}
