package payment

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// requireCanonicalOrMalformed copies the decoded bytes of a compact transfer, so it misses a decoder that accepts an
// invalid field or a second encoding of the details. This test encodes from a validated Transfer, as for version 2.
func TestMutatedCompactTransferIsTheEncodingOfAValidTransfer(t *testing.T) {
	random := rand.New(rand.NewPCG(17, 50))
	decodedCount := 0
	for range 2000 {
		encoded, err := appendCompactTransfer(nil, generateCompactTransfer(random))
		if err != nil {
			continue
		}
		for range 50 {
			mutated := bytes.Clone(encoded)
			mutated[random.IntN(len(mutated))] = byte(random.Uint32())
			if random.IntN(4) == 0 {
				mutated = mutated[:random.IntN(len(mutated))]
			}
			if requireValidatedEncoding(t, mutated) {
				decodedCount++
			}
		}
	}
	require.Equal(t, decodedCount > 10_000, true)
}

// requireValidatedEncoding checks data if it is a compact transfer, and reports whether it is one.
func requireValidatedEncoding(t *testing.T, data []byte) (isCompact bool) {
	var instruction Instruction
	if instruction.Decode(data) != nil || instruction.Kind != KindTransfer || instruction.Version != CompactVersion || instruction.IsCancellation {
		return false
	}
	transfer := instruction.CopyTransfer()
	transfer.Debtor = cmp.Or(string(instruction.DebtorSpelling), transfer.Debtor)
	encoded, err := appendCompactTransfer(nil, transfer)
	isSealed := instruction.Envelope.State != EnvelopeAbsent
	if err != nil || !isSealed && !bytes.Equal(encoded, data) {
		t.Fatalf("%q was encoded again as %q with error %v", data, encoded, err)
	}
	return true
}
