package payment

import "testing"

func TestShortcutAcceptsOnlyValidText(t *testing.T) {
	for pair := range 1 << 16 {
		for _, suffix := range []string{"", "a", "\xa9", "é"} {
			text := append([]byte{byte(pair >> 8), byte(pair)}, suffix...)
			if actual, expected := referenceRule.accepts(text, false), referenceRule.findProblem(text) == ""; actual != expected {
				t.Fatalf("accepts(%q) = %t, expected %t", text, actual, expected)
			}
		}
	}
}
