package signing

import (
	"fmt"
	"testing"
)

func newChecks(count, keyCount int) []Check {
	checks := make([]Check, count)
	for index := range checks {
		keyIndex := index % keyCount
		key := NewPrivateKey([32]byte{byte(keyIndex), byte(keyIndex >> 8)})
		digest := Digest{byte(index), byte(index >> 8)}
		checks[index] = Check{Key: key.PublicKey(), Digest: digest, Signature: key.Sign(digest)}
	}
	return checks
}

func BenchmarkVerify(b *testing.B) {
	for _, size := range []struct{ count, keyCount int }{{1, 1}, {2, 2}, {3, 2}, {4, 2}, {10, 2}, {16, 2}, {64, 2}, {128, 2}, {512, 2}, {3, 3}, {21, 21}, {67, 67}, {201, 201}} {
		b.Run(fmt.Sprintf("signatures=%d/keys=%d", size.count, size.keyCount), func(b *testing.B) {
			verifier, checks := NewVerifier(), newChecks(size.count, size.keyCount)
			verifier.Verify(checks...)
			b.ReportAllocs()
			for b.Loop() {
				if !verifier.Verify(checks...) {
					b.Fatal("valid signatures were rejected")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size.count), "µs/signature")
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key := NewPrivateKey([32]byte{1})
	for b.Loop() {
		key.Sign(Digest{})
	}
}
