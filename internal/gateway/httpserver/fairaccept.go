package httpserver

import (
	"net"
	"net/netip"
	"sync"
)

// classPrefixSize tells "POST /v1/decisions" from "POST /v1/payments". With TLS it ends before the random bytes of the
// first message, whose size differs among programs.
const classPrefixSize = 11

// connectionClass is shared by the connections of one pool.
type connectionClass struct {
	address netip.Addr
	// prefix is empty while the caller has sent nothing.
	prefix string
}

func getConnectionClass(connection *net.TCPConn) connectionClass {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	return connectionClass{address: address.AddrPort().Addr(), prefix: peekInput(connection, classPrefixSize)}
}

// fairListener serves a backlog of connections round-robin by class, so that a payee's stream and its decisions do not wait
// behind thousands of retried payments. A queued connection has no goroutine and no buffer. It is safe for concurrent use.
type fairListener struct {
	*net.TCPListener

	mutex  sync.Mutex
	queues map[connectionClass][]*net.TCPConn
	// classes holds the keys of queues, in the order of their turns.
	classes     []connectionClass
	queuedCount int
}

func newFairListener(inner *net.TCPListener) *fairListener {
	return &fairListener{TCPListener: inner, queues: map[connectionClass][]*net.TCPConn{}}
}

// queueBacklog takes connections from the kernel's queue until it holds maxCount. It must not run concurrently with Accept.
func (l *fairListener) queueBacklog(maxCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.queuedCount < maxCount && hasPendingConnection(l.TCPListener) {
		connection, err := l.AcceptTCP()
		if err != nil {
			return // Accept meets a lasting error again.
		}
		l.addConnection(getConnectionClass(connection), connection)
	}
}

// addConnection needs the mutex.
func (l *fairListener) addConnection(class connectionClass, connection *net.TCPConn) {
	if len(l.queues[class]) == 0 {
		l.classes = append(l.classes, class)
	}
	l.queues[class] = append(l.queues[class], connection)
	l.queuedCount++
}

// takeConnection returns nil if no connection is queued.
func (l *fairListener) takeConnection() *net.TCPConn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.classes) > 0 {
		class := l.classes[0]
		connection := l.queues[class][0]
		l.queues[class] = l.queues[class][1:]
		l.queuedCount--
		current := class
		if class.prefix == "" {
			current = getConnectionClass(connection)
		}
		if len(l.queues[class]) == 0 {
			delete(l.queues, class)
			l.classes = l.classes[1:]
		} else if current == class {
			l.classes = append(l.classes[1:], class)
		}
		if current == class {
			return connection
		}
		l.addConnection(current, connection)
	}
	return nil
}

func (l *fairListener) Accept() (net.Conn, error) {
	if connection := l.takeConnection(); connection != nil {
		return connection, nil
	}
	return l.TCPListener.Accept()
}

func (l *fairListener) Close() error {
	err := l.TCPListener.Close()
	for connection := l.takeConnection(); connection != nil; connection = l.takeConnection() {
		_ = connection.Close() // Nothing was written to it.
	}
	return err
}
