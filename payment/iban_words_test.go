package payment

import (
	"math/big"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestIBANChecksEqualTheirDefinitions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	syntax := regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[A-Z0-9]{11,30}$`)
	for range 50_000 {
		changed := []byte(generateIBAN(random))
		for range random.IntN(3) {
			changed[random.IntN(len(changed))] = byte(random.Uint32())
		}
		id := string(changed[:len(changed)-random.IntN(2)*random.IntN(len(changed)+1)])
		require.Equal(t, mayNeedNormalization(id), strings.ContainsFunc(id, func(character rune) bool { return character <= ' ' || character >= 'a' }))
		require.Equal(t, hasIBANSyntax(id), syntax.MatchString(id))
		numericRemainder, isNumeric := getNumericRemainder(id)
		require.Equal(t, isNumeric, syntax.MatchString(id) && strings.Trim(id[accountNumberOffset:], "0123456789") == "")
		if !hasIBANSyntax(id) {
			require.Equal(t, IsValidIBAN(id), false)
			continue
		}
		var digits []byte
		for _, character := range id[bbanOffset:] + id[:bbanOffset] {
			digits = strconv.AppendInt(digits, int64(strings.IndexRune("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", character)), 10)
		}
		number, _ := new(big.Int).SetString(string(digits), 10)
		require.Equal(t, getIBANRemainder(id), number.Mod(number, big.NewInt(97)).Uint64())
		require.Equal(t, !isNumeric || numericRemainder == number.Uint64(), true)
		require.Equal(t, IsValidIBAN(id), number.Uint64() == 1 && id[2:bbanOffset] >= "02" && id[2:bbanOffset] <= "98")
	}
}
