package poller

import (
	"bytes"

	"golang.org/x/net/http/httpguts"
)

// isPlainHeader reports whether net/http accepts header, which fasthttp has parsed, and would find in it only what a Group
// has. fasthttp accepts much that net/http refuses. header includes the request line and the empty line.
func (r *requestReader) isPlainHeader(header []byte) bool {
	requestLine, fields, _ := bytes.Cut(header, []byte("\r\n"))
	if !isPlainRequestLine(requestLine, r.header.RequestURI()) {
		return false
	}
	hostCount := 0
	lengthCount := 0
	for fieldCount := 1; string(fields) != "\r\n"; fieldCount++ {
		var field []byte
		field, fields, _ = bytes.Cut(fields, []byte("\r\n"))
		name, value, hasColon := bytes.Cut(field, []byte(":"))
		if !hasColon || fieldCount > r.config.MaxHeaderFields || !isPlainField(name, value) {
			return false
		}
		switch {
		case isName(name, "Host"):
			hostCount++
			if !httpguts.ValidHostHeader(string(bytes.Trim(value, " "))) {
				return false
			}
		case isName(name, "Content-Length"):
			lengthCount++
		case isName(name, "Transfer-Encoding"), isName(name, "Trailer"), r.isReservedName(name):
			return false
		}
	}
	return hostCount == 1 && lengthCount == 1
}

func isPlainRequestLine(line, target []byte) bool {
	const prefix, suffix = "POST ", " HTTP/1.1"
	isExact := len(line) == len(prefix)+len(target)+len(suffix) && bytes.HasPrefix(line, []byte(prefix)) && bytes.HasSuffix(line, []byte(suffix))
	return isExact && isPrintable(target) && !bytes.ContainsAny(target, " #")
}

func isPlainField(name, value []byte) bool {
	for _, character := range name {
		if !httpguts.IsTokenRune(rune(character)) {
			return false
		}
	}
	return len(name) > 0 && isPrintable(value)
}

// isPrintable reports whether text has no control character.
func isPrintable(text []byte) bool {
	const deleteCharacter = 0x7f
	for _, character := range text {
		if character < ' ' || character == deleteCharacter {
			return false
		}
	}
	return true
}

func isName(name []byte, expected string) bool {
	return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
}

func (r *requestReader) isReservedName(name []byte) bool {
	for _, prefix := range r.config.UnsupportedPrefixes {
		if len(name) >= len(prefix) && isName(name[:len(prefix)], prefix) {
			return true
		}
	}
	return false
}
