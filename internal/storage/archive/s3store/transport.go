package s3store

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxDocumentSize limits a response body that is not object data. A page of 1,000 listed keys is smaller.
const maxDocumentSize = 4 << 20

// checkedTransport turns a response that no S3 service has written into a failed request. The client library derives
// NoSuchKey, AccessDenied and PreconditionFailed from the status alone, and takes any XML for an empty listing, so a
// proxy's error page would otherwise prove that an object is missing.
type checkedTransport struct {
	inner http.RoundTripper
	// awsRegion is empty unless the endpoint is one of AWS. The client library then derives the host from the region,
	// and uses that of us-east-1 for a region that it does not know.
	awsRegion string
}

// RoundTrip implements http.RoundTripper.
func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.awsRegion != "" && !strings.Contains(request.URL.Host, "."+t.awsRegion+".") {
		if request.Body != nil {
			defer request.Body.Close()
		}
		return nil, fmt.Errorf("no AWS endpoint is known for the region %q", t.awsRegion)
	}
	response, err := t.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(request, response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

func checkResponse(request *http.Request, response *http.Response) error {
	isSuccess := response.StatusCode < http.StatusMultipleChoices
	byteRange := request.Header.Get("Range")
	if !isSuccess || byteRange == "" {
		// The client library decodes a document into memory.
		response.Body = http.MaxBytesReader(nil, response.Body, maxDocumentSize)
	}
	switch {
	case !isSuccess && request.Method == http.MethodHead:
		return nil // The response has no body, so GetSize confirms it.
	case !isSuccess:
		return checkDocument(response, "Error")
	case request.Method == http.MethodPost || request.Method == http.MethodDelete:
		return nil // The client library checks the completion of an upload, and the status of a deletion.
	case request.Method == http.MethodGet && byteRange == "":
		return checkDocument(response, "ListBucketResult")
	case response.Header.Get("ETag") == "" || request.Method != http.MethodPut && isHTML(response):
		return newForeignResponseError(response)
	case byteRange != "" && isWholeObject(response) && !strings.HasPrefix(byteRange, "bytes=0-"):
		return fmt.Errorf("the response ignores the Range header %q", byteRange)
	}
	return nil
}

func isWholeObject(response *http.Response) bool {
	return response.StatusCode == http.StatusOK && response.Header.Get("Content-Range") == ""
}

func isHTML(response *http.Response) bool {
	return strings.HasPrefix(response.Header.Get("Content-Type"), "text/html")
}

// checkDocument returns an error unless the body is XML with the root element rootName. The body stays readable.
func checkDocument(response *http.Response, rootName string) error {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{bytes.NewReader(body), response.Body}
	var document struct{ XMLName xml.Name }
	err = xml.Unmarshal(body, &document)
	if err != nil || document.XMLName.Local != rootName {
		return newForeignResponseError(response)
	}
	return nil
}

func newForeignResponseError(response *http.Response) error {
	return fmt.Errorf("the response with status %d and Content-Type %.60q is not from an S3 service", response.StatusCode, response.Header.Get("Content-Type"))
}
