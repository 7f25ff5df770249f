package payment

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// generateReferenceID is the definition of a realistic ID, which the genesis state of existing clusters depends on.
// b or B is a digit or letter of the bank code, and n or N a random digit or letter.
func generateReferenceID(index, memberCount int) string {
	templates := []string{"DEbbbbbbbbn", "FRbbbbbnnnnnnnnn", "ITNbbbbbnnnnnnnn", "ESbbbbnnnnnnn", "NLBBBBn", "ATbbbbbnn", "PTbbbbnnnnnnnn"}
	bankCode, random := 37_040_044+48_271_393*uint64(index%memberCount), rand.NewPCG(uint64(index), 1).Uint64()
	template := templates[random>>56%uint64(len(templates))]
	var bban []byte
	for _, placeholder := range template[2:] {
		switch placeholder {
		case 'b':
			bban, bankCode = append(bban, '0'+byte(bankCode%10)), bankCode/10
		case 'B':
			bban, bankCode = append(bban, 'A'+byte(bankCode%26)), bankCode/26
		case 'n':
			bban, random = append(bban, '0'+byte(random%10)), random/10
		case 'N':
			bban, random = append(bban, 'A'+byte(random%26)), random/26
		}
	}
	for divisor := uint64(100_000_000); divisor > 0; divisor /= 10 {
		bban = append(bban, '0'+byte(uint64(index)*618_033_989/divisor%10))
	}
	return NewIBAN(template[:2], string(bban))
}

func TestRealisticIDsEqualTheirDefinition(t *testing.T) {
	for _, memberCount := range []int{1, 4, 31, MaxMemberCount} {
		generator := AccountGenerator{MemberCount: memberCount, IsRealistic: true}
		ids := make([]PaddedAccountID, 200)
		generator.GenerateIDs(ids, TrialAccountCount-3)
		for offset, id := range ids {
			require.Equal(t, string(bytes.TrimRight(id.Text[:], "\x00")), string(generator.AppendID(nil, TrialAccountCount-3+offset)))
		}
		for index := TrialAccountCount; index < 1<<40; index += 1 + index/5000 {
			require.Equal(t, string(generator.AppendID(nil, index)), generateReferenceID(index, memberCount))
		}
	}
}

func BenchmarkGenerate100IDs(b *testing.B) {
	generator, buffer := AccountGenerator{MemberCount: 31, IsRealistic: true}, make([]PaddedAccountID, 100)
	for index := TrialAccountCount; b.Loop(); index += len(buffer) {
		generator.GenerateIDs(buffer, index)
	}
}

func BenchmarkIsValidIBAN(b *testing.B) {
	ids := make([]string, 1<<16)
	for index := range ids {
		ids[index] = generateReferenceID(index, 31)
	}
	for index := 0; b.Loop(); index++ {
		IsValidIBAN(ids[uint16(index)])
	}
}
