package payment

import (
	"bytes"
	"testing"
)

func FuzzLiquidityPositions(f *testing.F) {
	f.Add([]byte{})
	f.Add(AppendResult(nil, Result{Reason: ReasonMalformed}))
	f.Add(EncodeLiquidityListing(LiquidityListing{HasEvicted: true, IsAgent: true}))
	f.Add(EncodeLiquidityListing(LiquidityListing{Positions: []LiquidityPosition{{Sequence: 7, Index: 2}, {Sequence: 9}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		listing, err := DecodeLiquidityListing(data)
		if err == nil && !bytes.Equal(EncodeLiquidityListing(listing), data) {
			t.Errorf("%x decodes to %v, which has another encoding", data, listing)
		}
	})
}
