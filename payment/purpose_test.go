package payment

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"reflect"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestEveryPurposeHasOneEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var instruction Instruction
	for _, transfer := range []Transfer{
		{Purpose: PurposeFunding, ID: "f", Creditor: "a", Amount: 5, Reference: "text"},
		{Purpose: PurposeDefunding, ID: "d", Debtor: "a", Amount: 5, Date: 9},
		{Purpose: PurposeReturn, ID: "r", Debtor: "a", Creditor: "b", Amount: 5, Original: Original{7, 1, 2, "p", 9, "AC04"}},
	} {
		encoded, err := AppendTransfer(nil, transfer)
		require.NoError(t, err)
		require.NoError(t, instruction.Decode(encoded))
		require.Equal(t, instruction.CopyTransfer(), transfer)
		for range 20_000 {
			mutated := bytes.Clone(encoded[:len(encoded)-random.IntN(2)*random.IntN(len(encoded))])
			if mutated[random.IntN(len(mutated))] = byte(random.Uint32()); instruction.Decode(mutated) != nil || instruction.Purpose == PurposePayment {
				continue
			}
			actual, err := AppendTransfer(nil, instruction.CopyTransfer())
			require.NoError(t, err)
			require.Equal(t, string(actual), string(mutated))
		}
	}
}

// The ledger's state holds a hash of this content, so it may never differ from the result of AppendTransfer.
func FuzzLiquidityContentEqualsTheEncodingOfItsTransfer(f *testing.F) {
	const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"
	for _, transfer := range []Transfer{
		{Purpose: PurposeFunding, ID: "f", Creditor: "a", Amount: -5, Reference: "Zürich"},
		{Purpose: PurposeFunding, ID: uetr, UETR: uetr, Creditor: "GB29NWBK60161331926819", EndToEndID: " e ", Date: 9},
		{Purpose: PurposeDefunding, ID: "d12", Debtor: "de89 3704 0044 0532 0130 00", Amount: 5, InstructionID: "d12", TransactionID: "t", HasCreditorMember: true},
	} {
		encoded, err := AppendTransfer(nil, transfer)
		require.NoError(f, err)
		compact, err := appendCompactTransfer(nil, transfer)
		require.NoError(f, err)
		for _, data := range [][]byte{encoded, compact} {
			f.Add(data)
			f.Add(append([]byte{byte(cancellationTag)}, data...))
			f.Add(AppendFindLiquidity(nil, data))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var instruction Instruction
		if instruction.Decode(data) == nil && instruction.Purpose.IsLiquidity() {
			expected, err := AppendTransfer(nil, instruction.CopyTransfer())
			require.NoError(t, err)
			require.Equal(t, string(instruction.AppendLiquidityContent(nil)), string(expected))
		}
	})
}

func TestDigestOfADayCoversEveryByte(t *testing.T) {
	day := &Day{
		Date: 20826, IsClosed: true, FirstSequence: 3, LastSequence: 900, CloseTime: 1 << 60, HasFlows: true,
		Members: []MemberDay{{Opening: 5, Reassigned: -5}, {Funded: Turnover{1, 2, 3}}}, Flows: []Flow{{1, 0, Turnover{4, 5, 6}}},
	}
	day.FlowsDigest = sha256.Sum256(AppendFlows(nil, day.Flows))
	encoded := AppendDay(nil, day)
	decoded, err := DecodeDay(encoded)
	require.NoError(t, err)
	require.Equal(t, reflect.DeepEqual(decoded, day), true)
	for bit := range 8 * len(encoded) {
		mutated := bytes.Clone(encoded)
		mutated[bit/8] ^= 1 << (bit % 8)
		for _, data := range [][]byte{mutated, encoded[:bit/8]} {
			if other, err := DecodeDay(data); err == nil && other.HasFlows && other.GetDigest() == day.GetDigest() {
				t.Fatalf("%x has the digest of %x", data, encoded)
			}
		}
	}
}
