package iso20022

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func formatDeclaredMessage(encoding, paymentID string) string {
	message := editMessage("tx-1", paymentID, "März", "March")
	if encoding == "" {
		return message
	}
	return `<?xml version="1.0" encoding="` + encoding + `"?>` + message
}

func TestEachConcatenatedDocumentIsDecodedOnce(t *testing.T) {
	documents := []string{
		formatDeclaredMessage("ISO-8859-1", "M\xc4RZ"), formatDeclaredMessage("macintosh", "M\x80RZ"),
		formatDeclaredMessage("UTF-8", "MÄRZ"), formatDeclaredMessage("", "MÄRZ"),
	}
	for _, first := range documents {
		for _, second := range documents {
			payments, err := collectPayments(first+second+"\n"+first, euroOptions)
			require.NoError(t, err)
			require.Equal(t, payments[0].ID+payments[1].ID+payments[2].ID, "MÄRZMÄRZMÄRZ")
		}
	}
}

func TestUnicodeUnderAnotherDeclarationIsRefused(t *testing.T) {
	text := formatDeclaredMessage("ISO-8859-1", "MÄRZ")
	for _, saved := range []string{text, "\ufeff" + text, encodeUTF16(t, text)} {
		_, err := collectPayments(saved, euroOptions)
		requireErrorPrefix(t, err, "line 1: the encoding is ambiguous")
	}
}

func TestInvalidBytesAreNotReplaced(t *testing.T) {
	for encoding, expected := range map[string]string{"UTF8": "line 3: invalid XML: invalid UTF-8", "Shift_JIS": "line 3: the text is not valid"} {
		_, err := collectPayments(formatDeclaredMessage(encoding, "M\xffller"), euroOptions)
		requireErrorPrefix(t, err, expected)
	}
}
