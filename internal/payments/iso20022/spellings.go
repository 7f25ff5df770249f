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
			spelling, err := decoder.String(previous)
			if err != nil || spelling == previous || payment.ValidatePaymentID(spelling) != nil {
				break
			}
			spellings = append(spellings, spelling)
			previous = spelling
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

// GetUnconvertedPrefix returns the start of paymentID that each misread spelling shares.
func GetUnconvertedPrefix(paymentID string) string {
	if end := strings.IndexFunc(paymentID, isNotASCII); end >= 0 {
		return paymentID[:end]
	}
	return paymentID
}

// MayBeMisreadAs reports whether a program before protocol version 4 may have read paymentID as savedID, whichever encodings its
// file declared and whichever of its characters were references. It is also true if the search is too long.
func MayBeMisreadAs(paymentID, savedID string) bool {
	if len(savedID) <= len(paymentID) || !strings.HasPrefix(savedID, GetUnconvertedPrefix(paymentID)) {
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
			spelling := next.resolveReferences()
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
