package payment

import (
	"bytes"
	"testing"
)

func FuzzLiquidityPositions(f *testing.F) {
	f.Add([]byte{})
	f.Add(AppendResult(nil, Result{Reason: ReasonMalformed}))
	f.Add(EncodeLiquidityPositions(nil))
	f.Add(EncodeLiquidityPositions([]LiquidityPosition{{Sequence: 7, Index: 2, Date: 20000}, {Sequence: 9}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		positions, err := DecodeLiquidityPositions(data)
		if err == nil && !bytes.Equal(EncodeLiquidityPositions(positions), data) {
			t.Errorf("%x decodes to %v, which has another encoding", data, positions)
		}
	})
}
