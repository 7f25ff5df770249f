package api

import (
	"bytes"
	"net/http"
)

// ISO20022Path is the path of the endpoint that takes XML.
const ISO20022Path = "/v1/iso20022"

// The query parameters of ISO20022Path.
const (
	InstantTimeoutParameter    = "instant_timeout_ms"
	IgnoredElementsParameter   = "ignore_elements"
	ShortenReferencesParameter = "shorten_references"
	// ConflictsParameter means that the body is a MessageConflictList. A separate route would not do, because a standby gets no
	// response to an unknown one from a paying gateway of v0.5.0.
	ConflictsParameter = "conflicts"
)

// StatusReport is a pacs.002 document.
type StatusReport []byte

// NewISO20022Request returns the request that sends an XML message. Its attempts share their headers like those of a batch.
func NewISO20022Request(message []byte, report *StatusReport) *Request {
	body := EncodedBatch{body: message, header: http.Header{"Content-Type": {"application/xml"}}}
	return &Request{Method: http.MethodPost, Path: ISO20022Path, Body: body, Result: report, expectedStatus: http.StatusOK}
}

// MaxMessageConflicts is the number of conflicts in the largest request.
const MaxMessageConflicts = 1000

// MessageConflict is a transaction of the message with MessageID that is not the payment which holds its ID or UETR. Exactly one
// of those is set.
type MessageConflict struct {
	MessageID string `json:"message_id"`
	ID        string `json:"id,omitempty"`
	UETR      string `json:"uetr,omitempty"`
}

// NewConflictsRequest returns the request that records conflicts of transactions which were sent as JSON. A gateway of v0.5.0 refuses it.
func NewConflictsRequest(conflicts []MessageConflict) *Request {
	request := &Request{Method: http.MethodPost, Path: ISO20022Path, Body: conflicts, expectedStatus: http.StatusNoContent}
	request.SetParameter(ConflictsParameter, "true")
	return request
}

func (r *response) decodeStatusReport(report *StatusReport) error {
	if r.header.Get(GatewayStatusHeader) == "" || !bytes.HasSuffix(bytes.TrimSpace(r.body), []byte("</Document>")) {
		return r.newInvalidError("its body begins with %.80q, expected a complete pacs.002 from a gateway", r.body)
	}
	*report = r.body
	return nil
}
