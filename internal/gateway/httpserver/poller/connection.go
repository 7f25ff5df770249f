package poller

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// connection is one adoption of a socket. It ends with one call of close or release.
type connection struct {
	poller *Poller
	// stream is the top layer above socket, such as TLS.
	stream        net.Conn
	socket        *socket
	remoteAddress string
	// tlsState is nil without TLS. chainHash identifies the verified client certificate, and is empty without one.
	tlsState  *tls.ConnectionState
	chainHash []byte

	// mutex guards the remaining fields, and all use of stream.
	mutex sync.Mutex
	// isWatched is false after the end, and while further input waits for the response to a request.
	isWatched bool
	// hasRequest is true from the delivery of a request until its Respond or Release.
	hasRequest bool
	isClosed   bool
	// isNew is true until the first event, which needs no input in the kernel, because net/http or TLS may have buffered some.
	isNew bool
	// input has been read from stream, and is no part of a delivered request.
	input        []byte
	adoptionTime time.Time
	// waitStartTime is that of the first byte of input, or else of the last response.
	waitStartTime time.Time
}

// handleInput follows a readiness event that was fetched after now.
func (c *connection) handleInput(reader *requestReader, hasPeerClosed bool, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The event may be that of an earlier connection with the same descriptor. Otherwise the next tick repeats it.
	if !c.isWatched || !c.adoptionTime.Before(now) {
		return
	}
	if hasPeerClosed {
		c.close()
		return
	}
	if c.isNew {
		c.isNew = false
		c.poller.ready.watchOnlyInput(c.socket.descriptor)
	}
	input, err := c.readAvailable(reader.buffer)
	if err != nil {
		c.close()
		return
	}
	isBufferFull := len(input) == len(reader.buffer)
	input = trimLineBreaks(input)
	result := resultUnsupported
	switch {
	case len(c.socket.unsent) > 0 || isBufferFull:
	case len(input) == 0:
		c.input = nil
		return
	case !c.hasRequest:
		result = reader.parseRequest(c, input, now)
	}
	if result == resultDelivered {
		c.hasRequest = true
		c.input = nil
		return
	}
	if len(c.input) == 0 {
		c.waitStartTime = now
	}
	c.input = bytes.Clone(input)
	switch {
	case c.hasRequest:
		c.poller.unwatchConnection(c)
	case result == resultUnsupported:
		c.release()
	}
}

// trimLineBreaks removes the empty lines that some callers send after a body. See RFC 9112, section 2.2.
func trimLineBreaks(input []byte) []byte { return bytes.TrimLeft(input, "\r\n") }

// readAvailable returns c.input and all further input, or as much as buffer holds.
func (c *connection) readAvailable(buffer []byte) ([]byte, error) {
	size := copy(buffer, c.input)
	c.socket.mayHaveInput = true
	for size < len(buffer) {
		readSize, err := c.stream.Read(buffer[size:])
		size += readSize
		if readSize > 0 {
			c.socket.undeliveredSize = 0
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if err != nil {
			return nil, err
		}
	}
	return buffer[:size], nil
}

func (c *connection) writeResponse(response []byte, isLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	c.hasRequest = false
	c.waitStartTime = time.Now()
	_, err := c.stream.Write(response)
	if err != nil || isLast {
		c.close()
	} else if !c.isWatched || len(c.socket.unsent) > 0 {
		c.release()
	}
}

func (c *connection) releaseRequest(message []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.input = slices.Concat(message, c.input)
		c.release()
	}
}

// abort closes the connection after a panic.
func (c *connection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.close()
	}
}

func (c *connection) applyTimeouts(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waitDuration := now.Sub(c.waitStartTime)
	switch {
	case !c.isWatched || c.hasRequest:
	case len(c.input) > 0 && waitDuration > partialRequestTimeout:
		c.release()
	case waitDuration > c.poller.config.IdleTimeout:
		c.close()
	}
}

// close and release need the mutex.
func (c *connection) close() {
	c.poller.unwatchConnection(c)
	c.isClosed = true
	_ = c.stream.Close() // Nothing depends on the delivery of a TLS alert.
}

func (c *connection) release() {
	c.poller.unwatchConnection(c)
	go c.poller.returnConnection(&returnedConnection{Conn: c.stream, input: c.input})
}
