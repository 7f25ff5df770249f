package api

import (
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// The paths of the endpoints of acceptance.
const (
	AcceptancePath = "/v1/acceptance"
	DecisionsPath  = "/v1/decisions"
	PositionPath   = "/v1/position"
)

// MaxDecisions is the number of decisions in the largest request.
const MaxDecisions = 10_000

// ResolveDecision rewrites an entry that has ended a reservation as the transfer of its payer, and reports whether it has.
// The position, time and result remain those of the decision, so the entry reads as any other outcome of a payment.
func ResolveDecision(entry *query.Entry) (isResolved bool) {
	decision, isDecision := payment.DecodeDecision(entry.Instruction)
	if !isDecision {
		return false
	}
	result, err := payment.DecodeResult(entry.Result)
	if err != nil || result.Decided.Reservation.Sequence == 0 {
		return false
	}
	entry.Member = protocol.MemberID(result.Decided.Payer)
	entry.Instruction = decision.Transfer
	return true
}

// setAcceptanceFields completes the result of a payment that is or was reserved.
func (r *Result) setAcceptanceFields(decoded *payment.Result) {
	r.CreditorMember = new(protocol.MemberID(decoded.CreditorMember))
	if decoded.Reason == payment.ReasonReserved {
		r.Reason = ""
		return
	}
	reservation := decoded.Decided.Reservation
	r.PayeeReason = decoded.Decided.ReasonCode.String()
	r.Reservation = &Position{Sequence: protocol.Sequence(reservation.Sequence), Index: reservation.Index}
}

// Acceptance is a member's mode, a name from payment.AcceptanceMode.
type Acceptance struct {
	Mode string `json:"mode"`
}

// NewAcceptanceChange returns the request that sets the member's mode.
func NewAcceptanceChange(mode string, result *Acceptance) *Request {
	request := &Request{Method: http.MethodPut, Path: AcceptancePath, Body: Acceptance{Mode: mode}, Result: result, isSetting: true}
	request.MatchResult = func() error {
		if result.Mode != mode {
			return fmt.Errorf("the mode is %.40q, expected %q", result.Mode, mode)
		}
		return nil
	}
	return request
}

// Decision accepts or rejects the payment that was reserved at a position. Only Reason is optional.
type Decision struct {
	Sequence protocol.Sequence `json:"sequence"`
	Index    *uint32           `json:"index"`
	Accept   *bool             `json:"accept"`
	// Reason is a payment.ReasonCode.
	Reason string `json:"reason,omitempty"`
}

// NewDecision returns the decision on the payment that was reserved at position.
func NewDecision(position Position, isAccepted bool, reason string) Decision {
	return Decision{Sequence: position.Sequence, Index: &position.Index, Accept: &isAccepted, Reason: reason}
}

// Parse validates the decision. An error begins with the name of a field.
func (d *Decision) Parse() (decision payment.Decision, err error) {
	switch {
	case d.Sequence == 0:
		return decision, errors.New("sequence is missing or 0")
	case d.Index == nil:
		return decision, errors.New("index is missing")
	case d.Accept == nil:
		return decision, errors.New("accept is missing, expected true or false")
	case *d.Accept && d.Reason != "":
		return decision, errors.New("reason is set, but accept is true")
	case !*d.Accept:
		decision.Verdict = payment.VerdictReject
	}
	decision.Reservation = payment.Position{Sequence: uint64(d.Sequence), Index: *d.Index}
	decision.ReasonCode, err = payment.ParseReasonCode(d.Reason)
	return decision, err
}

// Decisions is the body of a request to DecisionsPath. Its response is a BatchOutcome.
type Decisions struct {
	Decisions DecisionList `json:"decisions"`
}

// NewDecisionsRequest returns the request that submits valid decisions.
func NewDecisionsRequest(decisions []Decision, result *BatchOutcome) *Request {
	request := &Request{Method: http.MethodPost, Path: DecisionsPath, Body: Decisions{Decisions: decisions}, Result: result}
	request.MatchResult = func() error {
		if len(result.Outcomes) != len(decisions) {
			return fmt.Errorf("it has %d outcomes, expected %d", len(result.Outcomes), len(decisions))
		}
		for index := range decisions {
			outcome, expected := &result.Outcomes[index], Position{Sequence: decisions[index].Sequence, Index: *decisions[index].Index}
			if outcome.Reservation == nil || *outcome.Reservation != expected {
				return fmt.Errorf("outcome %d is not that of the reservation at %s", index, FormatPosition(expected))
			}
			if err := outcome.checkStatus(); err != nil {
				return err
			}
		}
		return nil
	}
	return request
}

// MemberPosition describes all accounts of a member as of a position. Amounts are decimals.
type MemberPosition struct {
	Member      protocol.MemberID `json:"member"`
	BusinessDay payment.Date      `json:"business_day"`
	Currency    string            `json:"currency"`
	// Balance includes Reserved.
	Balance     string `json:"balance"`
	NetPosition string `json:"net_position"`
	// Reserved and ReservedCount describe the member's payments that wait for a decision.
	Reserved      string `json:"reserved"`
	ReservedCount uint32 `json:"reserved_count"`
	// IncomingReserved and IncomingReservedCount describe those that wait for the member's own.
	IncomingReserved      string `json:"incoming_reserved"`
	IncomingReservedCount uint32 `json:"incoming_reserved_count"`
	AcceptanceMode        string `json:"acceptance_mode"`
	Position
}

// NewMemberPosition returns the JSON form of the result of payment.AppendReadPosition, which executed at position.
func NewMemberPosition(member protocol.MemberID, result *payment.Result, position Position, currency payment.Currency) *MemberPosition {
	return &MemberPosition{
		Member: member, BusinessDay: result.Today, Currency: currency.Code, Position: position,
		Balance: currency.FormatAmount(result.Balance), NetPosition: currency.FormatAmount(result.Position.NetAmount),
		Reserved: currency.FormatAmount(result.ReservedAmount), ReservedCount: result.Position.OutgoingCount,
		IncomingReserved: currency.FormatAmount(result.Position.IncomingAmount), IncomingReservedCount: result.Position.IncomingCount,
		AcceptanceMode: result.Position.Mode.String(),
	}
}

// NewPositionRequest returns the request that reads the member's position.
func NewPositionRequest(position *MemberPosition) *Request {
	request := &Request{Method: http.MethodGet, Path: PositionPath, Result: position}
	request.MatchResult = func() error {
		if position.Sequence == 0 || position.NetPosition == "" {
			return errors.New("it describes no position")
		}
		return nil
	}
	return request
}

// WaitingStreamPath selects the payments that wait for the member's decision, and all later ones.
const WaitingStreamPath = "/v1/stream?reserved=true&follow=true"
