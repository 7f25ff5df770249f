package csvfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// The rows above a header are free text. Whatever can be read there as a currency or a date counts as one: a file
// that is refused by mistake only needs a column that states its own.

var (
	titleWordPattern = regexp.MustCompile(`\pL+|\p{Sc}|\(`)
	// wordLikeCodes are ISO 4217 codes that count only after one of currencyMarkers.
	wordLikeCodes   = strings.Fields("ALL BAM BOB CHE COP CUP GEL MAD MOP PEN RON SOS TOP TRY")
	currencyMarkers = strings.Fields("( in en currency code ccy währung")
	// narrowSymbols maps the name of a currency to its narrow symbol in the CLDR, which several currencies may share.
	narrowSymbols = map[string]string{
		"euro": "€", "dollar": "$", "pound": "£", "sterling": "£", "pfund": "£", "yen": "¥", "yuan": "¥", "renminbi": "¥", "rupee": "₹",
		"franc": "CHF", "franken": "CHF", "krona": "kr", "kronor": "kr", "krone": "kr", "kroner": "kr", "kronen": "kr", "zloty": "zł", "złoty": "zł", "zł": "zł",
		"dólar": "$", "dólare": "$", "dollari": "$", "peso": "$", "forint": "Ft", "koruna": "Kč", "rouble": "₽", "ruble": "₽", "shekel": "₪",
		"евро": "€", "руб": "₽", "рублях": "₽", "円": "¥", "元": "¥", "원": "₩",
	}
	// qualifiedCodes maps a word and the narrow symbol after it to the one currency that they name.
	qualifiedCodes = map[string]string{
		"us $": "USD", "canadian $": "CAD", "ca $": "CAD", "australian $": "AUD", "au $": "AUD", "zealand $": "NZD", "nz $": "NZD",
		"singapore $": "SGD", "kong $": "HKD", "hk $": "HKD", "swedish kr": "SEK", "danish kr": "DKK", "norwegian kr": "NOK",
	}
)

// namesOtherCurrency reports whether word, after previousWord in lower case, names a currency that cannot be expected.
func namesOtherCurrency(previousWord, word string, expected payment.Currency) bool {
	symbol, isName := narrowSymbols[strings.TrimSuffix(strings.ToLower(word), "s")]
	if !isName && !currencyNamePattern.MatchString(word) {
		code := strings.ToUpper(word)
		if slices.Contains(currencyMarkers, previousWord) && (word == code || !slices.Contains(wordLikeCodes, code)) {
			word = code
		} else if slices.Contains(wordLikeCodes, code) {
			return false
		}
		return code != expected.Code && namesCurrency(word)
	}
	symbol = cmp.Or(symbol, word)
	if code, isQualified := qualifiedCodes[previousWord+" "+symbol]; isQualified {
		return code != expected.Code
	}
	unit, err := currency.ParseISO(expected.Code)
	return err != nil || symbol != fmt.Sprint(currency.NarrowSymbol(unit))
}

// checkTitleCurrency refuses the first of titleRows that names another currency than expected.
func checkTitleCurrency(titleRows []string, expected payment.Currency) error {
	for index, title := range titleRows {
		previousWord := ""
		for _, word := range titleWordPattern.FindAllString(title, -1) {
			if namesOtherCurrency(previousWord, word, expected) {
				return paymentfile.NewError(index+1, "", "%.40q is not the cluster's currency %s; if the amounts are in %[2]s, state that in a column currency or delete the title", word, expected.Code)
			}
			previousWord = strings.ToLower(word)
		}
	}
	return nil
}
