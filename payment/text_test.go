package payment

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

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

func TestTextIsCheckedAtEveryOffsetOfEverySize(t *testing.T) {
	for size := range 100 {
		for offset := range size + 1 {
			for inserted, expected := range map[string]bool{" ": true, "~": true, "é": true, "€": true, "\x1f": false, "\x7f": false, "\u0085": false, "\xc3": false, "\xff": false, "é\x00": false} {
				for _, prefix := range []string{"", "ß"} {
					text := []byte(prefix + strings.Repeat("a", offset) + inserted + strings.Repeat("a", size-offset))
					if actual := referenceRule.accepts(text, isPrintableASCII(text)); actual != expected {
						t.Fatalf("accepts(%q) = %t, expected %t", text, actual, expected)
					}
				}
			}
		}
	}
}

func TestOmittingTheIDChangesNothingElse(t *testing.T) {
	const uuid = "8a562c67-ca16-48ba-b074-65581be6f011"
	for _, uetr := range []string{"", uuid} {
		encoded, err := AppendTransfer(nil, Transfer{ID: uuid, UETR: uetr, Debtor: "a", Creditor: "b", Amount: 1, Reference: "r"})
		if err != nil {
			t.Fatal(err)
		}
		for mutation := range 256 * len(encoded) {
			mutated := slices.Clone(encoded)
			mutated[mutation/256] = byte(mutation)
			for _, data := range [][]byte{mutated, mutated[:mutation/256+1]} {
				expected, actual := &Instruction{}, &Instruction{MayOmitID: true}
				isValid := expected.Decode(data) == nil
				if (actual.Decode(data) == nil) != isValid {
					t.Fatalf("validity of %x differs, expected %t", data, isValid)
				}
				if expected.ID, actual.ID = nil, nil; isValid && !reflect.DeepEqual(actual.Fields, expected.Fields) {
					t.Fatalf("%x has fields %+v, expected %+v", data, actual.Fields, expected.Fields)
				}
			}
		}
	}
}
