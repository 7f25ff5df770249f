package httpserver

import (
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
)

// applicationProtocols is in the order of the gateway's preference, so a caller gets HTTP/2 only if it offers nothing
// else, as nginx's grpc_pass does. That is nginx's only full-duplex HTTP proxy.
var applicationProtocols = []string{"http/1.1", "http/1.0", "h2"}

// maxHTTP2FrameSize is the least that the protocol allows. A connection keeps a buffer for its largest frame.
const maxHTTP2FrameSize = 16 << 10

// enableHTTP2 also accepts HTTP/2 without TLS. The connection limit then still bounds the requests in progress.
func enableHTTP2(server *http.Server) {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 1, MaxReadFrameSize: maxHTTP2FrameSize, WriteByteTimeout: transferTimeout}
}

// checkHTTPVersion keeps other routes off HTTP/2, because they use their connection to report a truncation or a revocation.
func checkHTTPVersion(request *http.Request) error {
	if request.ProtoMajor == 2 && request.URL.Path != api.PaymentStreamPath {
		return newError(http.StatusBadRequest, api.CodeInvalidRequest, "only "+api.PaymentStreamPath+" accepts HTTP/2, expected HTTP/1.1")
	}
	return nil
}
