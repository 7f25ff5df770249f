package payment

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"strconv"
)

const (
	// TrialAccountCount is the number of generated accounts that are those of GenerateAccount in every cluster.
	TrialAccountCount = 10_000

	// The last serialDigitCount digits of a realistic ID are its index times serialFactor, modulo serialModulus.
	serialDigitCount    = 9
	serialModulus       = 1_000_000_000
	serialFactor        = 618_033_989
	serialInverseFactor = 1_536_909
)

// ibanTemplates have b or B for a digit or letter of the bank code, and n or N for a random digit or
// letter. The serial digits follow.
var ibanTemplates = [...]string{
	"DE00bbbbbbbbn", "FR00bbbbbnnnnnnnnn", "IT00Nbbbbbnnnnnnnn", "ES00bbbbnnnnnnn", "NL00BBBBn", "AT00bbbbbnn", "PT00bbbbnnnnnnnn",
}

// AccountGenerator computes the opening accounts of a cluster that was initialized with an account
// count. It uses only integer arithmetic, since every replica must compute the same state.
type AccountGenerator struct {
	MemberCount int
	// IsRealistic gives the accounts from TrialAccountCount on IBANs of seven countries, with one bank
	// code for each member and country, and log-normal balances.
	IsRealistic bool
}

// IsTrialAccount reports whether the account at index is that of GenerateAccount.
func (g AccountGenerator) IsTrialAccount(index int) bool {
	return !g.IsRealistic || index < TrialAccountCount
}

// AppendID appends the ID of the account at index.
func (g AccountGenerator) AppendID(buffer []byte, index int) []byte {
	if g.IsTrialAccount(index) {
		return AppendGeneratedID(buffer, index)
	}
	// The factor has no divisor in common with 10 or 26, so 10,000 members have distinct codes.
	bankCode := 37_040_044 + 48_271_393*uint64(GetGeneratedOwner(index, g.MemberCount))
	random, start := rand.NewPCG(uint64(index), 1).Uint64(), len(buffer)
	template := ibanTemplates[random>>56%uint64(len(ibanTemplates))]
	buffer = append(buffer, template[:bbanOffset]...)
	for _, placeholder := range []byte(template[bbanOffset:]) {
		switch placeholder {
		case 'b':
			buffer, bankCode = append(buffer, '0'+byte(bankCode%10)), bankCode/10
		case 'B':
			buffer, bankCode = append(buffer, 'A'+byte(bankCode%26)), bankCode/26
		case 'n':
			buffer, random = append(buffer, '0'+byte(random%10)), random/10
		case 'N':
			buffer, random = append(buffer, 'A'+byte(random%26)), random/26
		}
	}
	buffer = append(buffer, make([]byte, serialDigitCount)...)
	id, serial := buffer[start:], uint64(index)*serialFactor
	for offset := range serialDigitCount {
		id[len(id)-1-offset], serial = '0'+byte(serial%10), serial/10
	}
	check := byte(98 - getIBANRemainder(string(id)))
	id[2], id[3] = '0'+check/10, '0'+check%10
	return buffer
}

// FindIndex is the inverse of AppendID.
func (g AccountGenerator) FindIndex(id []byte) (index int, isGenerated bool) {
	serial, err := strconv.ParseUint(string(id[max(0, len(id)-serialDigitCount):]), 10, 64)
	if !bytes.HasPrefix(id, []byte("ZZ")) {
		serial = serial * serialInverseFactor % serialModulus
	}
	var buffer [MaxAccountIDSize]byte
	return int(serial), err == nil && bytes.Equal(id, g.AppendID(buffer[:0], int(serial)))
}

// GetBalance returns the opening balance of the account at index. Realistic balances have a median of
// about a million minor units, and their natural logarithm has a standard deviation of 1.4.
func (g AccountGenerator) GetBalance(index int) int64 {
	if g.IsTrialAccount(index) {
		return GeneratedBalance
	}
	// The binary exponent is binomial, which approximates a normal distribution.
	random := rand.NewPCG(uint64(index), 2).Uint64()
	exponent := 12 + bits.OnesCount64(random&(1<<15-1))
	return int64((random | 1<<63) >> (63 - exponent))
}
