package iso20022

import (
	"math/rand/v2"
	"strings"
	"testing"

	"mirova.example/viewsync/payment"
)

// H3821
func TestCorrectIDIsNoMisreadSpellingOfAnother(t *testing.T) {
	for paymentID, savedID := range map[string]string{
		"Арендаофисазамесяцмай":     "Арендаофисазамесяцсентябрь",
		"Арендная-плата-за-месяц-1": "Арендная-плата-за-месяц-10",
		"Μισθοδοσία-Οκτωβρίου-2026": "Μισθοδοσία-Σεπτεμβρίου-2026",
		"株式会社山田商事東京本店事務所家賃二月分":      "株式会社山田商事東京本店事務所家賃十一月分",
		"BÜRO-1": "BÜRO-1-NACHZAHLUNG-FÜR-SEPTEMBER",
	} {
		if MayBeMisreadAs(paymentID, savedID) {
			t.Errorf("MayBeMisreadAs(%q, %q) is true, expected false", paymentID, savedID)
		}
	}
}

func TestEachMisreadSpellingHasAConvertedCharacter(t *testing.T) {
	random, encodings := rand.New(rand.NewPCG(1, 2)), listDeclarableEncodings()
	alphabet := []rune("aZ1-/ ?@_ÄÖÜßéàÅРК衡ÁÃłčАрендсяΜισθ€工资十月株式会社한글אב")
	for range 20_000 {
		var paymentID string
		var text misreadText
		for range 1 + random.IntN(4) {
			character := string(alphabet[random.IntN(len(alphabet))])
			paymentID += character
			if random.IntN(4) == 0 {
				text = misreadText{text.markup + string(referenceMarker), text.references + character}
			} else {
				text.markup += character
			}
		}
		for range 1 + random.IntN(3) {
			text.markup, _ = encodings[random.IntN(len(encodings))].NewDecoder().String(text.markup) // It replaces invalid input.
		}
		if paymentID != strings.TrimSpace(paymentID) {
			continue
		}
		savedID := strings.TrimSpace(text.resolveReferences())
		if actual, expected := GetUnconvertedText(savedID), GetUnconvertedText(paymentID); actual != expected {
			t.Errorf("GetUnconvertedText(%q) is %q, expected %q as for %q", savedID, actual, expected, paymentID)
		}
		if savedID != paymentID && payment.ValidatePaymentID(savedID) == nil && (!HasMisreadLength(paymentID, savedID) || !hasConvertedCharacter(paymentID, savedID)) {
			t.Errorf("%q is not recognized as the source of %q", paymentID, savedID)
		}
	}
}
