package httpserver

import (
	"context"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/network/listener"
)

// unacknowledgedTimeout ends a download whose caller's host has vanished. Small writes fit the socket's buffer,
// so they never reach their deadline.
const unacknowledgedTimeout = 2 * transferTimeout

// serveDownload sends an answer of unknown size, so that the caller's HTTP library detects a truncation. write
// flushes what it writes, and reports whether it has left the answer truncated.
//
// HTTP/1.1 then lacks its last chunk. HTTP/1.0, which nginx speaks by default, ends every such answer by closing the
// connection, so a truncated one must end with a TCP reset instead. SO_LINGER does that even if the process is killed.
func serveDownload(request *http.Request, write func() (isTruncated bool)) {
	connection := listener.GetTCPConnection(request.Context())
	needsReset := connection != nil && !request.ProtoAtLeast(1, 1)
	// The calls below fail only if the connection is closed.
	if connection != nil {
		_ = listener.SetUserTimeout(connection, unacknowledgedTimeout)
	}
	if needsReset {
		_ = connection.SetLinger(0)
	}
	switch isTruncated := write(); {
	case isTruncated:
		if needsReset {
			_ = connection.Close() // The server would first end TLS as if the answer were complete.
		}
		panic(http.ErrAbortHandler)
	case needsReset:
		_ = connection.SetLinger(-1)
	}
}

// download is an answer of any duration. Only its writes have a deadline, and it ends with the caller's token.
type download struct {
	writer   http.ResponseWriter
	caller   *access.Caller
	hasBegun bool
}

func (d *download) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(d.writer).SetWriteDeadline(deadline) // It fails only if the connection is closed.
}

// Write sends data without buffering.
func (d *download) Write(data []byte) (int, error) {
	if err := d.caller.CheckToken(context.Background()); err != nil {
		return 0, err
	}
	d.hasBegun = true
	d.setDeadline(time.Now().Add(transferTimeout))
	defer d.setDeadline(time.Time{})
	size, err := d.writer.Write(data)
	if err != nil {
		return size, err
	}
	return size, http.NewResponseController(d.writer).Flush()
}
