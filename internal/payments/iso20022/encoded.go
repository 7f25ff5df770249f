package iso20022

import (
	"bytes"
	"encoding/base64"
)

// archivePrefixes are the magic numbers of gzip and ZIP.
var archivePrefixes = [][]byte{[]byte("\x1f\x8b\x08"), []byte("PK\x03\x04")}

// hasBase64Message reports whether text is the Base64 of a message, or of an archive that could hold one.
func hasBase64Message(text []byte) bool {
	// Decode skips line breaks but no indentation. After an error, decoded holds the bytes before it.
	decoded, _ := base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(text), nil))
	for _, prefix := range archivePrefixes {
		if bytes.HasPrefix(decoded, prefix) {
			return true
		}
	}
	// Without its zero bytes, a tag in UTF-16 is ASCII.
	return messageTagPattern.Match(bytes.ReplaceAll(decoded, []byte{0}, nil))
}
