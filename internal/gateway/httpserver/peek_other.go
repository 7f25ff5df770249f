//go:build !unix

package httpserver

import "net"

func hasPendingConnection(*net.TCPListener) bool { return false }

func peekInput(*net.TCPConn, int) string { return "" }
