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
)

// StatusReport is a pacs.002 document.
type StatusReport []byte

// NewISO20022Request returns the request that sends an XML message. Its attempts share their headers like those of a batch.
func NewISO20022Request(message []byte, report *StatusReport) *Request {
	body := EncodedBatch{body: message, header: http.Header{"Content-Type": {"application/xml"}}}
	return &Request{Method: http.MethodPost, Path: ISO20022Path, Body: body, Result: report, expectedStatus: http.StatusOK}
}

func (r *response) decodeStatusReport(report *StatusReport) error {
	if r.header.Get(GatewayStatusHeader) == "" || !bytes.HasSuffix(bytes.TrimSpace(r.body), []byte("</Document>")) {
		return r.newInvalidError("its body begins with %.80q, expected a complete pacs.002 from a gateway", r.body)
	}
	*report = r.body
	return nil
}
