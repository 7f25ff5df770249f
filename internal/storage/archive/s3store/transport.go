package s3store

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// maxDocumentSize limits a response body that is not object data. A page of 1,000 listed keys is smaller.
const maxDocumentSize = 4 << 20

// checkedTransport checks what the client library does not: the size of an XML document, which it decodes into
// memory, and that object data starts at the requested offset.
type checkedTransport struct{ inner http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	switch byteRange := request.Header.Get("Range"); {
	case byteRange == "" || response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent:
		response.Body = http.MaxBytesReader(nil, response.Body, maxDocumentSize)
	case response.StatusCode == http.StatusOK && response.Header.Get("Content-Range") == "" && !strings.HasPrefix(byteRange, "bytes=0-"):
		return nil, errors.Join(fmt.Errorf("the response ignores the Range header %q", byteRange), response.Body.Close())
	}
	return response, nil
}
