package payment

import (
	"bytes"
	"testing"
)

func FuzzLiquidityLookup(f *testing.F) {
	f.Add(AppendLiquidityLookup(nil, Subject{Kind: SubjectPaymentID, Text: "rtgs-1"}))
	f.Add(AppendQueryLiquidity(nil, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		subject, isValid := DecodeLiquidityLookup(data)
		if !isValid {
			return
		}
		if encoded := AppendLiquidityLookup(nil, subject); !bytes.Equal(encoded, data) {
			t.Fatalf("subject %+v is encoded as %x, expected %x", subject, encoded, data)
		}
		if new(Instruction).Decode(data) == nil {
			t.Fatalf("query %x is also an instruction", data)
		}
	})
}
