package iso20022

import (
	"slices"
	"sync"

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
