package payment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"unsafe"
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

// ibanTemplate describes a BBAN: an optional random letter, the bank code, random digits and the serial digits.
type ibanTemplate struct {
	country                                                   [2]byte
	letterCount, bankCodeKind, bankCodeSize, randomDigitCount uint8
}

const numericBankCode, alphabeticBankCode = 0, 1

var ibanTemplates = [...]ibanTemplate{
	{[2]byte{'D', 'E'}, 0, numericBankCode, 8, 1},
	{[2]byte{'F', 'R'}, 0, numericBankCode, 5, 9},
	{[2]byte{'I', 'T'}, 1, numericBankCode, 5, 8},
	{[2]byte{'E', 'S'}, 0, numericBankCode, 4, 7},
	{[2]byte{'N', 'L'}, 0, alphabeticBankCode, 4, 1},
	{[2]byte{'A', 'T'}, 0, numericBankCode, 5, 2},
	{[2]byte{'P', 'T'}, 0, numericBankCode, 4, 8},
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
	var ids [1]PaddedAccountID
	g.GenerateIDs(ids[:], index)
	return append(buffer, ids[0].Text[:ids[0].Size]...)
}

// PaddedAccountID is an account ID of Size bytes, and zeros.
type PaddedAccountID struct {
	Size byte
	Text [MaxAccountIDSize]byte
}

// GenerateIDs sets ids to those of the accounts from firstIndex on. It adds the check digits in a second pass, because
// reading an ID right after its parts were stored stalls the processor.
func (g AccountGenerator) GenerateIDs(ids []PaddedAccountID, firstIndex int) {
	clear(ids)
	for ; len(ids) > 0 && g.IsTrialAccount(firstIndex); ids, firstIndex = ids[1:], firstIndex+1 {
		ids[0].Size = byte(len(AppendGeneratedID(ids[0].Text[:0], firstIndex)))
	}
	for first := range min(len(ids), g.MemberCount) {
		// The factor has no divisor in common with 10 or 26, so 10,000 members have distinct codes.
		bankCode := 37_040_044 + 48_271_393*uint64(GetGeneratedOwner(firstIndex+first, g.MemberCount))
		bankCodes := [...]uint64{numericBankCode: formatReversedDigits(bankCode), alphabeticBankCode: formatReversedLetters(bankCode)}
		for offset := first; offset < len(ids); offset += g.MemberCount {
			ids[offset].Size = byte(writeRealisticID(&ids[offset].Text, firstIndex+offset, &bankCodes))
		}
	}
	for offset := range ids {
		id := &ids[offset].Text
		remainder, _ := getNumericRemainder(unsafe.String(&id[0], ids[offset].Size))
		id[2], id[3] = '0'+byte(98-remainder)/10, '0'+byte(98-remainder)%10
	}
}

// writeRealisticID writes the ID of the account at index with the check digits 00, and returns its size.
func writeRealisticID(id *[MaxAccountIDSize]byte, index int, bankCodes *[2]uint64) int {
	random, serial := rand.NewPCG(uint64(index), 1).Uint64(), uint64(index)*serialFactor%serialModulus
	template := &ibanTemplates[random>>56%uint64(len(ibanTemplates))]
	// Each part is written at its largest size, and the next part overwrites its excess, since a branch on the template would be mispredicted.
	order := binary.LittleEndian
	id[0], id[1], id[2], id[3], id[bbanOffset] = template.country[0], template.country[1], '0', '0', 'A'+byte(random%26)
	size := bbanOffset + int(template.letterCount)
	order.PutUint64(id[size:], bankCodes[template.bankCodeKind])
	size += int(template.bankCodeSize)
	random = [...]uint64{random, random / 26}[template.letterCount]
	order.PutUint64(id[size:], formatReversedDigits(random))
	id[size+8] = '0' + byte(random/1e8%10)
	size += int(template.randomDigitCount)
	id[size] = '0' + byte(serial/1e8)
	order.PutUint64(id[size+1:], formatEightDigits(serial%1e8))
	return size + serialDigitCount
}

// formatReversedDigits returns the eight lowest digits of number as a little-endian word, the lowest first.
func formatReversedDigits(number uint64) uint64 {
	return bits.ReverseBytes64(formatEightDigits(number % 1e8))
}

// formatReversedLetters is formatReversedDigits for four letters.
func formatReversedLetters(number uint64) uint64 {
	low := uint32(number % (26 * 26 * 26 * 26))
	return 'A'*lowBits + uint64(low%26|low/26%26<<8|low/(26*26)%26<<16|low/(26*26*26)<<24)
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
