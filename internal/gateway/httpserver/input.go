package httpserver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
)

// maxHeaderFields bounds the memory of a waiting request, which is about 100 bytes for each field however short.
const maxHeaderFields = 100

// meterInput tells the listener which input the requests of a connection have consumed.
func meterInput(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		if request.ProtoMajor == 2 {
			// Its caller can queue thousands of control frames.
			defer listener.ChargeInput(ctx)
		}
		fieldCount, headerSize := measureHeader(request)
		if fieldCount > maxHeaderFields {
			// The server keeps the request while it discards the body.
			request.Header = http.Header{}
			writer.Header().Set("Connection", "close")
			setCommonHeaders(writer.Header(), http.StatusRequestHeaderFieldsTooLarge)
			writeError(writer, newError(http.StatusRequestHeaderFieldsTooLarge, api.CodeTooLarge, fmt.Sprintf("the request has %d header fields, expected at most %d", fieldCount, maxHeaderFields)))
			return
		}
		listener.ConsumeInput(ctx, headerSize)
		if request.Body == http.NoBody {
			handler.ServeHTTP(writer, request)
			return
		}
		// The server inspects the type of the original body.
		metered := *request
		body := &meteredBody{ReadCloser: request.Body, ctx: ctx}
		metered.Body = body
		handler.ServeHTTP(writer, &metered)
		if unreadSize := request.ContentLength - body.readSize.Load(); unreadSize > 0 && request.ProtoMajor == 1 {
			listener.DiscardInput(ctx, int(min(unreadSize, maxBatchBodySize)))
		}
	})
}

// measureHeader counts the names that the field Trailer declares as fields too.
func measureHeader(request *http.Request) (fieldCount, size int) {
	size = len(request.RequestURI) + len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			fieldCount++
			size += len(name) + len(value)
		}
	}
	return fieldCount + len(request.Trailer), size
}

type meteredBody struct {
	io.ReadCloser
	ctx      context.Context
	readSize atomic.Int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.readSize.Add(int64(size))
	listener.ConsumeInput(b.ctx, size)
	return size, err
}
