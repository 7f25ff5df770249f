package payment

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// ValidateNewPaymentID is the rule for the ID of a new payment at every entry. It returns a *FieldError
// unless paymentID satisfies ValidatePaymentID, equals its CleanPaymentID and is no marker of a missing value.
//
// Two spellings of one ID would pay twice, and two payments with one marker would pay once. Releases up to
// v0.4.0 saved such IDs, so an entry accepts an ID that fails this rule if a payment is saved under exactly that
// spelling. The ledger never applies the rule.
func ValidateNewPaymentID(paymentID string) error {
	if err := ValidatePaymentID(paymentID); err != nil {
		return err
	}
	if problem := findSpellingProblem(paymentID); problem != "" {
		return &FieldError{Field: "id", Problem: problem}
	}
	if IsMissingValueMarker(paymentID) {
		return &FieldError{Field: "id", Problem: "marks a missing value, expected a unique ID for each payment"}
	}
	return nil
}

// CleanPaymentID returns the spelling that all variants of paymentID share: in NFC, and without invisible
// characters, surrounding spaces or a spreadsheet's text formula. It returns paymentID if nothing else remains.
//
// The result is a key for finding a saved payment. Never send it in place of paymentID: a v0.4.0 gateway
// would pay both.
func CleanPaymentID(paymentID string) string {
	if IsCleanASCII(paymentID) {
		return paymentID
	}
	cleaned := strings.Trim(strings.Map(replaceInvisibleCharacter, paymentID), " ")
	for isTextFormula(cleaned) {
		cleaned = strings.Trim(cleaned[len(`="`):len(cleaned)-len(`"`)], " ")
	}
	if cleaned == "" {
		return paymentID
	}
	return norm.NFC.String(cleaned)
}

// findSpellingProblem names a part of paymentID that CleanPaymentID changes, or returns an empty string.
func findSpellingProblem(paymentID string) string {
	if IsCleanASCII(paymentID) {
		return ""
	}
	for _, character := range paymentID {
		if replaceInvisibleCharacter(character) != character {
			return fmt.Sprintf("contains the invisible character %U", character)
		}
	}
	switch {
	case hasSurroundingSpaces(paymentID):
		return "has leading or trailing spaces"
	case isTextFormula(paymentID):
		return "is a spreadsheet's text formula, expected the text between its quotes"
	case !norm.NFC.IsNormalString(paymentID):
		return "is not in the Unicode normal form NFC"
	}
	return ""
}

// IsCleanASCII reports whether text is ASCII and its own CleanPaymentID, as nearly every ID is. It needs no Unicode table,
// so the ledger may apply it.
func IsCleanASCII(text string) bool {
	return isPrintableASCII([]byte(text)) && !hasSurroundingSpaces(text) && !isTextFormula(text)
}

func hasSurroundingSpaces(text string) bool {
	return strings.HasPrefix(text, " ") || strings.HasSuffix(text, " ")
}

// isTextFormula reports whether text has the form ="0042", with which an export keeps leading zeros in a spreadsheet.
func isTextFormula(text string) bool {
	rest, hasPrefix := strings.CutPrefix(text, `="`)
	return hasPrefix && strings.HasSuffix(rest, `"`)
}

// replaceInvisibleCharacter is a mapping for strings.Map, which drops a character for a negative result.
func replaceInvisibleCharacter(character rune) rune {
	switch {
	case unicode.Is(zeroWidthCharacters, character):
		return -1
	case unicode.Is(blankCharacters, character):
		return ' '
	}
	return character
}

// Gateways store CleanPaymentID as an index key. The tables are literal, because those of package unicode
// change between Go releases.
var (
	// zeroWidthCharacters holds Unicode's Default_Ignorable_Code_Point and the annotation characters U+FFF9 to U+FFFB.
	zeroWidthCharacters = &unicode.RangeTable{
		R16: []unicode.Range16{
			{Lo: 0x00ad, Hi: 0x00ad, Stride: 1},
			{Lo: 0x034f, Hi: 0x034f, Stride: 1},
			{Lo: 0x061c, Hi: 0x061c, Stride: 1},
			{Lo: 0x115f, Hi: 0x1160, Stride: 1},
			{Lo: 0x17b4, Hi: 0x17b5, Stride: 1},
			{Lo: 0x180b, Hi: 0x180f, Stride: 1},
			{Lo: 0x200b, Hi: 0x200f, Stride: 1},
			{Lo: 0x202a, Hi: 0x202e, Stride: 1},
			{Lo: 0x2060, Hi: 0x206f, Stride: 1},
			{Lo: 0x3164, Hi: 0x3164, Stride: 1},
			{Lo: 0xfe00, Hi: 0xfe0f, Stride: 1},
			{Lo: 0xfeff, Hi: 0xfeff, Stride: 1},
			{Lo: 0xffa0, Hi: 0xffa0, Stride: 1},
			{Lo: 0xfff0, Hi: 0xfffb, Stride: 1},
		},
		R32: []unicode.Range32{
			{Lo: 0x1bca0, Hi: 0x1bca3, Stride: 1},
			{Lo: 0x1d173, Hi: 0x1d17a, Stride: 1},
			{Lo: 0xe0000, Hi: 0xe0fff, Stride: 1},
		},
	}
	// blankCharacters holds Unicode's White_Space from U+00A0 on, and the blank Braille pattern.
	blankCharacters = &unicode.RangeTable{
		R16: []unicode.Range16{
			{Lo: 0x00a0, Hi: 0x00a0, Stride: 1},
			{Lo: 0x1680, Hi: 0x1680, Stride: 1},
			{Lo: 0x2000, Hi: 0x200a, Stride: 1},
			{Lo: 0x2028, Hi: 0x2029, Stride: 1},
			{Lo: 0x202f, Hi: 0x202f, Stride: 1},
			{Lo: 0x205f, Hi: 0x205f, Stride: 1},
			{Lo: 0x2800, Hi: 0x2800, Stride: 1},
			{Lo: 0x3000, Hi: 0x3000, Stride: 1},
		},
	}
)

const (
	nilUUID = "00000000-0000-0000-0000-000000000000"
	// maxMarkerSize is the size of the longest case of IsMissingValueMarker.
	maxMarkerSize = len("NOTAPPLICABLE")
)

// IsMissingValueMarker reports whether text is what a payment system, database, programming language or
// spreadsheet writes for a missing value. It ignores case, word separators and brackets.
func IsMissingValueMarker(text string) bool {
	// A spreadsheet shows #### in a column that is too narrow.
	if text == nilUUID || strings.Trim(text, "-?#") == "" {
		return true
	}
	folded := make([]byte, 0, maxMarkerSize+1)
	for index := 0; index < len(text) && len(folded) <= maxMarkerSize; index++ {
		switch character := text[index]; character {
		case ' ', '_', '-', '(', ')', '<', '>', '[', ']':
		default:
			if 'a' <= character && character <= 'z' {
				character -= 'a' - 'A'
			}
			folded = append(folded, character)
		}
	}
	switch string(folded) {
	case "NOTPROVIDED", "NOTAVAILABLE", "NOTAPPLICABLE", "NONREF", "NOREF", "N/A", "N.A.", "NA",
		"NULL", `\N`, "NIL", "NONE", "NAN", "UNDEFINED", "OBJECTOBJECT",
		"#N/A", "#NULL!", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#DIV/0!", "#SPILL!", "#CALC!", "#ERROR!",
		"#NV", "#BEZUG!", "#WERT!", "#ZAHL!", "#N/D", "#N/B", "#VALEUR!", "#NOM?":
		return true
	}
	return false
}
