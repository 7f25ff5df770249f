package payment

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

var sampleDetails = Details{
	DebtorName: "Jürgen Müller", CreditorName: "ACME S.A.", DebtorAddress: "Hauptstraße 1, 10115 Berlin, DE", CreditorAddress: "Paris, FR",
	DebtorBIC: "COBADEFFXXX", CreditorBIC: "PSSTFRPP", PurposeCode: "RENT",
}

var transcodedInstruction Instruction

func appendCompactTransfer(buffer []byte, transfer Transfer) ([]byte, error) {
	encoded, err := AppendUnsealedTransfer(make([]byte, 0, 128), transfer)
	if err != nil {
		return buffer, err
	}
	err = transcodedInstruction.Decode(encoded)
	return transcodedInstruction.AppendCompact(buffer), err
}

// nullCipher opens the envelopes of sealWithNullCipher, whose ciphertext is the plaintext.
type nullCipher struct{}

func (nullCipher) OpenEnvelope(data []byte, instruction *Instruction) error {
	if instruction.Envelope.State == EnvelopeSealed {
		instruction.SetPlaintext(data[len(data)-int(instruction.Envelope.SealedSize) : len(data)-EnvelopeTagSize])
	}
	return nil
}

func sealWithNullCipher(t testing.TB, encoded []byte) []byte {
	var instruction Instruction
	require.NoError(t, instruction.Decode(encoded))
	if !instruction.NeedsEnvelope() {
		return instruction.AppendCompact(nil)
	}
	sealed := instruction.AppendPlaintext(instruction.AppendEnvelopeHeader(nil, 65535, 65534, [EnvelopeSaltSize]byte{}))
	return append(sealed, make([]byte, EnvelopeTagSize)...)
}

// reencodeCompact returns the encoding of instruction, which was decoded from the compact transfer data.
func reencodeCompact(instruction *Instruction, data []byte) []byte {
	envelope := instruction.Envelope
	if envelope.State == EnvelopeAbsent {
		return instruction.AppendCompact(nil)
	}
	sealedOffset := len(data) - int(envelope.SealedSize)
	salt := [EnvelopeSaltSize]byte(data[sealedOffset-EnvelopeSaltSize:])
	return append(instruction.AppendEnvelopeHeader(nil, envelope.SenderKey, envelope.RecipientKey, salt), data[sealedOffset:]...)
}

func TestCompactLayoutIsStable(t *testing.T) {
	plain := Transfer{ID: sampleUUID, Debtor: germanIBAN, Creditor: britishIBAN, Amount: 1250, Date: 20826}
	instant := Transfer{ID: "p", Debtor: "a", Creditor: GenerateAccount(258, 1).ID, Amount: 1, HasCreditorMember: true, ExpiresAt: 0x010203040506, Reference: "r", Details: Details{CreditorName: "n"}}
	const instantFields = "02 01 1070 e11061 59 02010000000000 00 0000 060504030201"
	for expected, actual := range map[string][]byte{
		"63 e209 8a562c67ca1648bab07465581be6f011 10 c80faad3326c01 25 8b 04 4e57424b 2397d166b736 5a51": sealWithNullCipher(t, encodeTransfer(t, plain)),
		"78" + instantFields + "72 026e": encodeTransfer(t, instant),
		"7c" + instantFields + "ffff03 feff03 000000000000 72 026e" + strings.Repeat("00", 61+EnvelopeTagSize): sealWithNullCipher(t, encodeTransfer(t, instant)),
	} {
		require.Equal(t, hex.EncodeToString(actual), strings.ReplaceAll(expected, " ", ""))
	}
}

func TestEightDigitsAreFormattedInEveryLane(t *testing.T) {
	for lane := range uint64(10_000) {
		number := lane*10_000 + 9999 - lane
		require.Equal(t, string(binary.LittleEndian.AppendUint64(nil, formatEightDigits(number))), fmt.Sprintf("%08d", number))
	}
}

// generateIBAN returns a valid IBAN of any packed country, whose last letter has any position.
func generateIBAN(random *rand.Rand) string {
	country := packedCountries[random.IntN(len(ibanFormats)+1)]
	bban := make([]byte, country.ibanSize-bbanOffset)
	prefixSize, digits := random.IntN(2)*random.IntN(len(bban)+1), []string{"0", "9", "0123456789"}[random.IntN(3)]
	for index := range bban {
		bban[index] = digits[random.IntN(len(digits))]
		if index < prefixSize && random.IntN(2) == 0 {
			bban[index] = 'A' + byte(random.IntN(26))
		}
	}
	return NewIBAN(string(binary.LittleEndian.AppendUint16(nil, country.code)), string(bban))
}

func TestEveryValidIBANIsPacked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		iban := generateIBAN(random)
		for id, isPacked := range map[string]bool{iban: true, iban[:2] + "99" + iban[bbanOffset:]: false, iban[:len(iban)-1]: false} {
			packed := appendPackedAccount(nil, []byte(id))
			text, size := cutPackedAccount(packed, new(identifierBuffer))
			require.Equal(t, string(text), id)
			require.Equal(t, size, len(packed))
			require.Equal(t, packed[0] != formIdentifier, isPacked)
		}
	}
}

func generateCompactTransfer(random *rand.Rand) Transfer {
	generateAccount := func() string { return []string{generateIBAN(random), generateIdentifier(random)}[random.IntN(2)] }
	transfer := Transfer{
		ID: generateIdentifier(random), Debtor: generateAccount(), Creditor: generateAccount(), Amount: 1 + random.Int64()>>random.IntN(64),
		Reference: generateIdentifier(random), Date: Date(random.IntN(2) * random.IntN(1<<16)), InstructionID: generateIdentifier(random),
	}
	switch random.IntN(5) {
	case 0:
		transfer.Purpose = PurposeReturn
		transfer.Original = Original{Sequence: 1, ID: "p", Amount: 1}
	case 1:
		transfer.Purpose = PurposeFunding
		transfer.Debtor = ""
	case 2:
		transfer.ExpiresAt = Deadline(random.Int64N(int64(maxDeadline)))
	case 3:
		transfer.Details = sampleDetails
		for _, field := range transfer.ListFields() {
			*field = (*field)[:random.IntN(2)*len(*field)]
		}
	}
	return transfer
}

func TestEveryLayoutOfATransferHasTheSameContent(t *testing.T) {
	random, validCount := rand.New(rand.NewPCG(1, 3)), 0
	for range 3000 {
		transfer := generateCompactTransfer(random)
		compact, err := appendCompactTransfer(nil, transfer)
		if transfer.Validate() != nil {
			continue
		}
		require.NoError(t, err)
		validCount++
		encoded := encodeTransfer(t, transfer)
		cancellation, err := AppendCancellation(nil, encoded, CompactVersion)
		require.NoError(t, err)
		transfer.Reference += "!"
		other := encodeTransfer(t, transfer)
		for _, stored := range [][]byte{compact, sealWithNullCipher(t, encoded), sealWithNullCipher(t, cancellation)} {
			opened, err := OpenTransfer(stored, nullCipher{})
			require.NoError(t, err)
			require.Equal(t, CompareContent(opened, encoded), ContentEqual)
			require.Equal(t, CompareContent(opened, other), ContentDiffers)
			for range 20 {
				mutated := bytes.Clone(stored)
				mutated[random.IntN(len(mutated))] ^= byte(random.IntN(256))
				requireCanonicalIfTransfer(t, mutated)
				requireCanonicalIfTransfer(t, mutated[:random.IntN(len(mutated))])
			}
		}
	}
	require.Equal(t, validCount > 1000, true)
}

func TestSealedEnvelopeHidesOnlyThePrivateFields(t *testing.T) {
	sealed, changed := sealWithNullCipher(t, encodeTransfer(t, fullTransfer)), fullTransfer
	changed.Reference = "other"
	require.Equal(t, CompareContent(sealed, encodeTransfer(t, changed)), ContentUnknown)
	changed.Amount++
	require.Equal(t, CompareContent(sealed, encodeTransfer(t, changed)), ContentDiffers)
}

func TestInvalidDeadlinesAndDetailsAreRefusedByName(t *testing.T) {
	for expected, change := range map[string]func(*Transfer){
		"debtor_name has 141 characters":               func(transfer *Transfer) { transfer.DebtorName = strings.Repeat("é", 141) },
		"creditor_name contains the control character": func(transfer *Transfer) { transfer.CreditorName = "a\nb" },
		"debtor_bic is not a BIC":                      func(transfer *Transfer) { transfer.DebtorBIC = "COBADEFFX" },
		"purpose_code has 5 characters":                func(transfer *Transfer) { transfer.PurposeCode = "SALAR" },
		"debtor_address brings the reference and the details to 2104 bytes": func(transfer *Transfer) {
			transfer.DebtorAddress = strings.Repeat("界", MaxAddressLength)
		},
		"expires_at is not a time": func(transfer *Transfer) { transfer.ExpiresAt = -1 },
		"expires_at is set in a funding": func(transfer *Transfer) {
			*transfer = Transfer{Purpose: PurposeFunding, ID: "f", Creditor: "a", ExpiresAt: 1}
		},
	} {
		transfer := fullTransfer
		change(&transfer)
		require.ErrorContains(t, transfer.Validate(), expected)
	}
}

func TestDeadlineIsRoundedDownAndInclusive(t *testing.T) {
	deadline, err := ParseDeadline("2027-01-08T13:00:07.1239+01:00")
	require.NoError(t, err)
	require.Equal(t, deadline.String(), "2027-01-08T12:00:07.123Z")
	instant := time.Date(2027, 1, 8, 12, 0, 7, 123e6, time.UTC)
	require.Equal(t, deadline.HasPassed(instant), false)
	require.Equal(t, deadline.HasPassed(instant.Add(1)), true)
	for _, text := range []string{"2027-01-08T12:00:07", "2027-01-08", "1970-01-01T00:00:00Z", "9999-12-31T23:59:59-01:00"} {
		_, err := ParseDeadline(text)
		require.ErrorContains(t, err, "expires_at is not a time in RFC 3339")
	}
}

func TestCompactCodecDoesNotAllocate(t *testing.T) {
	instant := fullTransfer
	instant.ExpiresAt = 1
	instant.Details = sampleDetails
	instruction, buffer := new(Instruction), make([]byte, 0, 1024)
	for _, transfer := range []Transfer{fullTransfer, instant} {
		sealed := sealWithNullCipher(t, encodeTransfer(t, transfer))
		require.Equal(t, testing.AllocsPerRun(10, func() {
			encoded, _ := AppendUnsealedTransfer(buffer, transfer)
			require.NoError(t, instruction.Decode(sealed))
			require.NoError(t, instruction.Decode(encoded))
			instruction.AppendCompact(encoded)
		}), 0)
	}
}

// FuzzCompactTransfer also opens each envelope, whose plaintext a faulty payer controls.
func FuzzCompactTransfer(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 4))
	for range 40 {
		if encoded, err := appendCompactTransfer(nil, generateCompactTransfer(random)); err == nil {
			f.Add(encoded)
			f.Add(sealWithNullCipher(f, encoded))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requireCanonicalIfTransfer(t, data)
		var instruction Instruction
		if instruction.Decode(data) == nil && instruction.Kind == KindTransfer && instruction.Version == CompactVersion {
			require.NoError(t, nullCipher{}.OpenEnvelope(data, &instruction))
			require.NoError(t, instruction.CopyTransfer().Validate())
		}
	})
}

// requireCanonicalIfTransfer skips data that a mutation has turned into another kind of instruction.
func requireCanonicalIfTransfer(t *testing.T, data []byte) {
	var instruction Instruction
	if instruction.Decode(data) != nil || instruction.Kind == KindTransfer {
		requireCanonicalOrMalformed(t, data)
	}
}

func TestDetailsAreNeverEncodedForDirectSigning(t *testing.T) {
	_, err := AppendTransfer(nil, Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1, Details: Details{DebtorAddress: "Paris"}})
	require.ErrorContains(t, err, "debtor_address is private")
}
