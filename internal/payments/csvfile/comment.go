package csvfile

import (
	"bytes"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// commentMarkers begin a comment in the files that people edit by hand.
var commentMarkers = []string{"#", "//", "--", "/*", "<!--", ";", "%"}

// findCommentMarker returns the comment marker that begins value, or an empty string.
func findCommentMarker(value string) string {
	value = strings.TrimSpace(value)
	for _, marker := range commentMarkers {
		if strings.HasPrefix(value, marker) {
			return marker
		}
	}
	return ""
}

// refuseComment refuses a row whose first field begins with a comment marker and has no quotes. Skipping the row
// would lose a payment whose ID is #1001, and reading it would pay one that was commented out.
func refuseComment(firstField string, rawRow []byte, line int) error {
	marker := findCommentMarker(firstField)
	if marker == "" || bytes.HasPrefix(bytes.TrimSpace(rawRow), []byte(`"`)) {
		return nil
	}
	return paymentfile.NewError(line, "", "the row may be commented out with %q, but CSV has no comments; delete it, or enclose its first value in quotes", marker)
}
