package poller

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

// Group holds the requests of one tick that have the same query, the same values of Config.HeaderNames and the same
// client certificate.
type Group struct {
	Query  string
	Header http.Header
	// TLS is that of the first request.
	TLS       *tls.ConnectionState
	StartTime time.Time
	Requests  []Request
}

// Request is a complete request that waits for Respond or Release.
type Request struct {
	Body []byte
	// message is the request as it was received.
	message    []byte
	connection *connection
	// hasEnded is set by the first of Respond, Release and abort. The connection may then have a later request.
	hasEnded atomic.Bool
}

// GetRemoteAddress returns the equivalent of http.Request.RemoteAddr.
func (r *Request) GetRemoteAddress() string { return r.connection.remoteAddress }

// Release lets the http.Server serve the request, unless its caller has gone.
func (r *Request) Release() {
	if !r.hasEnded.Swap(true) {
		r.connection.releaseRequest(r.message)
	}
}

func (r *Request) abort() {
	if !r.hasEnded.Swap(true) {
		r.connection.abort()
	}
}

// Respond sends a response without blocking. It keeps no reference to body.
func (r *Request) Respond(header *ResponseHeader, body []byte) {
	header.fields.SetContentLength(len(body))
	header.message = append(header.fields.AppendBytes(header.message[:0]), body...)
	if !r.hasEnded.Swap(true) {
		r.connection.writeResponse(header.message, header.fields.ConnectionClose())
	}
}

// ResponseHeader serves any number of responses, one at a time.
type ResponseHeader struct {
	fields  fasthttp.ResponseHeader
	message []byte
}

// NewResponseHeader copies the first value of each name in header.
func NewResponseHeader(status int, header http.Header) *ResponseHeader {
	const typicalMessageSize = 512
	created := &ResponseHeader{message: make([]byte, 0, typicalMessageSize)}
	created.fields.SetStatusCode(status)
	for name, values := range header {
		created.fields.Set(name, values[0])
	}
	return created
}

type parseResult int

const (
	resultDelivered parseResult = iota
	resultIncomplete
	resultUnsupported
)

// requestReader sorts the requests of a tick into groups.
type requestReader struct {
	config *Config
	groups map[string]*Group
	// The remaining fields are reused for each request. buffer is larger than any request that is delivered.
	buffer   []byte
	source   bytes.Reader
	buffered *bufio.Reader
	header   fasthttp.RequestHeader
	groupKey []byte
}

func newRequestReader(config *Config) *requestReader {
	return &requestReader{
		config: config, groups: map[string]*Group{},
		buffer: make([]byte, config.MaxHeaderSize+config.MaxBodySize+1), buffered: bufio.NewReaderSize(nil, config.MaxHeaderSize),
	}
}

// parseRequest delivers input if it is exactly one supported request. A header that arrives in parts is unsupported.
func (r *requestReader) parseRequest(origin *connection, input []byte, now time.Time) parseResult {
	r.source.Reset(input)
	r.buffered.Reset(&r.source)
	if r.header.Read(r.buffered) != nil {
		return resultUnsupported
	}
	path, query, _ := bytes.Cut(r.header.RequestURI(), []byte("?"))
	bodySize := r.buffered.Buffered() + r.source.Len()
	switch {
	case !r.header.IsPost() || string(path) != r.config.Path || !r.hasSimpleFraming() || bodySize > r.header.ContentLength():
		return resultUnsupported
	case !r.isPlainHeader(input[:len(input)-bodySize]):
		return resultUnsupported
	case bodySize < r.header.ContentLength():
		return resultIncomplete
	}
	message := bytes.Clone(input)
	group := r.findGroup(origin, query, now)
	group.Requests = append(group.Requests, Request{Body: message[len(message)-bodySize:], message: message, connection: origin})
	return resultDelivered
}

// hasSimpleFraming reports whether a small body of a stated size follows the header at once, on a persistent connection.
func (r *requestReader) hasSimpleFraming() bool {
	isPersistent := r.header.IsHTTP11() && !r.header.ConnectionClose()
	hasSmallBody := r.header.ContentLength() > 0 && r.header.ContentLength() <= r.config.MaxBodySize
	return isPersistent && hasSmallBody && len(r.header.Peek(fasthttp.HeaderExpect)) == 0
}

// findGroup returns the group of the request in r.header, which it creates if necessary.
func (r *requestReader) findGroup(origin *connection, query []byte, now time.Time) *Group {
	r.groupKey = append(r.groupKey[:0], query...)
	for _, name := range r.config.HeaderNames {
		r.groupKey = append(append(r.groupKey, '\n'), r.header.Peek(name)...)
	}
	r.groupKey = append(append(r.groupKey, '\n'), origin.chainHash...)
	group := r.groups[string(r.groupKey)]
	if group != nil {
		return group
	}
	group = &Group{Query: string(query), Header: http.Header{}, TLS: origin.tlsState, StartTime: now}
	for _, name := range r.config.HeaderNames {
		if value := r.header.Peek(name); len(value) > 0 {
			group.Header[name] = []string{string(value)}
		}
	}
	r.groups[string(r.groupKey)] = group
	return group
}
