// Package clientrecord runs clients against real gateway and replica processes under faults, records every request
// and response, and checks the record against the promises of docs/integrating/api.md. docs/internals/client-record.md is its manual.
//
// The package declares its own JSON types and header names, so that it shares no mistake with the gateway.
package clientrecord

import (
	"encoding/json"
	"net/http"
	"os"
	"sync"
	"time"
)

// Record is all that Check knows about a run. Its times are durations since the start of the run, on one monotonic clock.
type Record struct {
	WindowDays int
	// ProtocolVersion is that of the cluster at the end of the run.
	ProtocolVersion int
	// UpgradeTime is the time from which no gateway of the last release was running.
	UpgradeTime time.Duration
	Exchanges   []*Exchange
	Reports     []Report
	Faults      []Fault
	// History holds the member's payments in order, from the stream at the end of the run.
	History []Entry
	// OpeningBalances and ClosingBalances map accounts to minor units.
	OpeningBalances, ClosingBalances map[string]int64
}

// Exchange is one delivery of a request to a gateway, with the gateway's response.
type Exchange struct {
	// Operation is shared by the attempts of one submission, and begins with the name of its client.
	Operation string
	Gateway   int
	// SendTime is when the proxy received the request. All copies of a request share it.
	SendTime, DeliveryTime, ResponseTime time.Duration

	Method, URL   string
	RequestHeader http.Header
	RequestBody   string

	// Status is 0 if the gateway sent no complete response.
	Status         int
	ResponseHeader http.Header
	ResponseBody   string
}

// Report is an outcome that a client program printed.
type Report struct {
	Operation string
	Payment   Payment
	Outcome   Outcome
}

// Fault is the start of an injected fault. Check ignores it.
type Fault struct {
	Time        time.Duration
	Description string
}

// Payment is a payment or a return. In one run, payments with the same ID and Reference have the same content.
type Payment struct {
	ID           string   `json:"id"`
	Debtor       string   `json:"debtor,omitempty"`
	Creditor     string   `json:"creditor,omitempty"`
	Amount       string   `json:"amount"`
	Reference    string   `json:"reference"`
	Date         string   `json:"date,omitempty"`
	UETR         string   `json:"uetr,omitempty"`
	Purpose      string   `json:"purpose,omitempty"`
	ReturnReason string   `json:"return_reason,omitempty"`
	Original     Original `json:"original,omitzero"`
}

// Original names the payment that a return reverses.
type Original struct {
	ID string `json:"id"`
}

// Position is the index of an instruction in the order. The zero value means none.
type Position struct {
	Sequence uint64 `json:"sequence"`
	Index    uint32 `json:"index"`
}

// Outcome is what a response or the history says about a payment.
type Outcome struct {
	Position
	Status      string `json:"status"`
	Reason      string `json:"reason,omitempty"`
	BusinessDay string `json:"business_day,omitempty"`
	Repeated    bool   `json:"repeated,omitempty"`
}

// Entry is a payment with its outcome, as in a lookup or the stream.
type Entry struct {
	Payment
	Outcome
}

// Save writes the record to path as JSON.
func (r *Record) Save(path string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// LoadRecord is the inverse of Record.Save.
func LoadRecord(path string) (*Record, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record := &Record{}
	return record, json.Unmarshal(content, record)
}

// recorder builds a Record. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	record    Record
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) addExchange(exchange *Exchange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Exchanges = append(r.record.Exchanges, exchange)
}

func (r *recorder) addReport(report Report) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Reports = append(r.record.Reports, report)
}

func (r *recorder) addFault(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Faults = append(r.record.Faults, Fault{Time: r.getTime(), Description: description})
}
