package listener

import (
	"errors"
	"net"
	"time"
)

// acceptRetryDelay spaces retries after an accept error, such as exhausted file descriptors or socket buffers.
const acceptRetryDelay = 20 * time.Millisecond

// RetryAccept calls accept until it returns a connection, or net.ErrClosed.
func RetryAccept[Connection net.Conn](accept func() (Connection, error)) (Connection, error) {
	for {
		connection, err := accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		time.Sleep(acceptRetryDelay)
	}
}
