package iso20022

import (
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/transform"

	"mirova.example/viewsync/payment"
)

// listDeclarableEncodings returns the encodings other than Unicode that a document can declare.
var listDeclarableEncodings = sync.OnceValue(func() []encoding.Encoding {
	all := slices.Concat(charmap.All, japanese.All, korean.All, simplifiedchinese.All, traditionalchinese.All)
	return slices.DeleteFunc(all, func(candidate encoding.Encoding) bool {
		_, err := htmlindex.Name(candidate)
		return err != nil
	})
})

// ListMisreadSpellings returns each valid ID as which a program before protocol version 4 may have read paymentID, if the
// declarations of its file named at most one encoding other than UTF-8.
func ListMisreadSpellings(paymentID string) (spellings []string) {
	for _, declared := range listDeclarableEncodings() {
		decoder, previous := declared.NewDecoder(), paymentID
		for range maxStackedEncodings {
			converted, err := decoder.String(previous)
			spelling := strings.TrimSpace(converted)
			if err != nil || converted == previous || payment.ValidatePaymentID(spelling) != nil {
				break
			}
			spellings = append(spellings, spelling)
			previous = converted
		}
	}
	slices.Sort(spellings)
	return slices.Compact(spellings)
}

const (
	// referenceMarker stands for a character reference, which no conversion changes.
	referenceMarker = '\x01'
	// maxSpellingCount bounds the search of MayBeMisreadAs to a few seconds.
	maxSpellingCount = 50_000
)

// misreadText is an ID in the course of its conversions. references holds the character of each referenceMarker.
type misreadText struct{ markup, references string }

func (t misreadText) resolveReferences() string {
	resolved := t.markup
	for _, character := range t.references {
		resolved = strings.Replace(resolved, string(referenceMarker), string(character), 1)
	}
	return resolved
}

func isNotASCII(character rune) bool { return character >= utf8.RuneSelf }

// getASCIIPrefix returns text up to its first character that is not ASCII.
func getASCIIPrefix(text string) string {
	if end := strings.IndexFunc(text, isNotASCII); end >= 0 {
		return text[:end]
	}
	return text
}

// GetUnconvertedText returns the characters of paymentID that each misread spelling shares: its ASCII prefix, and the later digits and
// punctuation. A conversion may take any other character as the second byte of its predecessor.
func GetUnconvertedText(paymentID string) string {
	const minTrailingByte = 0x40
	prefix := getASCIIPrefix(paymentID)
	return prefix + strings.Map(func(character rune) rune {
		if character >= minTrailingByte {
			return -1
		}
		return character
	}, paymentID[len(prefix):])
}

// HasMisreadLength reports whether savedID is long enough to be a misread spelling of paymentID. A conversion lengthens an ID, but
// the XML reader then removed a space at its end, into which some encodings convert each of spaceBytes.
func HasMisreadLength(paymentID, savedID string) bool {
	const spaceBytes = "\x9a\xa0\xa1"
	if len(savedID) != len(paymentID) || savedID == paymentID {
		return len(savedID) > len(paymentID)
	}
	return strings.IndexByte(spaceBytes, paymentID[len(paymentID)-1]) >= 0
}

// hasConvertedCharacter reports whether savedID equals paymentID up to a character of which it has a conversion.
func hasConvertedCharacter(paymentID, savedID string) bool {
	savedID += "\u00a0" // The XML reader may have removed it.
	for offset, character := range paymentID {
		if !strings.HasPrefix(savedID, paymentID[:offset]) {
			break
		}
		if isNotASCII(character) && startsWithConversion(savedID[offset:], character) {
			return true
		}
	}
	return false
}

// startsWithConversion reports whether text may start with the result of one or more conversions of character. It reverts them,
// which has few branches, because each must give UTF-8.
func startsWithConversion(text string, character rune) bool {
	for texts, index := []string{text}, 0; index < len(texts); index++ {
		// No encoder reverts the result of invalid input, or that of 0x80 in Shift JIS.
		if strings.ContainsAny(texts[index], "\uFFFD\u0080") {
			return true
		}
		for _, declared := range listDeclarableEncodings() {
			encoded, _, _ := transform.String(declared.NewEncoder(), texts[index]) // An error ends the result early.
			// The rest of text may be from character references.
			reverted, _, _ := transform.String(encoding.UTF8Validator, encoded)
			if strings.HasPrefix(reverted, string(character)) {
				return true
			}
			if getASCIIPrefix(reverted) == "" && !slices.Contains(texts, reverted) {
				texts = append(texts, reverted)
			}
		}
	}
	return false
}

// MayBeMisreadAs reports whether a program before protocol version 4 may have read paymentID as savedID, whichever encodings its
// file declared and whichever of its characters were references. It is also true if savedID is garbled and the search is too long.
func MayBeMisreadAs(paymentID, savedID string) bool {
	if !HasMisreadLength(paymentID, savedID) || !hasConvertedCharacter(paymentID, savedID) {
		return false
	}
	texts := []misreadText{{}}
	for _, character := range paymentID {
		for index, text := range texts {
			texts[index].markup += string(character)
			if isNotASCII(character) && strings.ContainsRune(savedID, character) && len(texts) < maxSpellingCount {
				texts = append(texts, misreadText{text.markup + string(referenceMarker), text.references + string(character)})
			}
		}
	}
	isListed := map[misreadText]bool{}
	for index := 0; index < len(texts); index++ {
		for _, declared := range listDeclarableEncodings() {
			markup, err := declared.NewDecoder().String(texts[index].markup)
			next := misreadText{markup, texts[index].references}
			spelling := strings.TrimSpace(next.resolveReferences())
			// No conversion shortens a text.
			if err != nil || len(spelling) > len(savedID) || isListed[next] {
				continue
			}
			if spelling == savedID || len(texts) >= maxSpellingCount {
				return true
			}
			isListed[next] = true
			texts = append(texts, next)
		}
	}
	return false
}
