package signing

import (
	"bytes"
	standard "crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"
	"testing"

	"github.com/hdevalence/ed25519consensus"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// requireAgreement compares check, alone and in groups, with an independent ZIP-215 implementation.
func requireAgreement(t *testing.T, verifier Verifier, valid []Check, check Check) (isValid bool) {
	t.Helper()
	expected := ed25519consensus.Verify(check.Key[:], check.Digest[:], check.Signature[:])
	unlisted := check
	unlisted.IsKeyUnlisted = true
	for index, checks := range [][]Check{{unlisted}, {unlisted, unlisted, unlisted}, {check}, {check, check, check}, append(slices.Clone(valid), check), append([]Check{check}, valid...)} {
		if actual := verifier.Verify(checks...); actual != expected {
			t.Fatalf("group %d with %v: valid is %v, expected %v", index, check, actual, expected)
		}
	}
	return expected
}

func compressPoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

// listEdgeEncodings returns the eight points of small order and every encoding with y at least the
// field prime, each with both signs.
func listEdgeEncodings() [][32]byte {
	var encodings [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, compressPoint(point))
	}
	for lowByte := 0xed; lowByte <= 0xff; lowByte++ {
		encoding := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		encoding[0], encoding[31] = byte(lowByte), 0x7f
		encodings = append(encodings, encoding)
	}
	for _, encoding := range slices.Clone(encodings) {
		if encoding[31] ^= 0x80; !slices.Contains(encodings, encoding) {
			encodings = append(encodings, encoding)
		}
	}
	return encodings
}

func TestSmallOrderAndNonCanonicalPoints(t *testing.T) {
	verifier, valid, validCount := NewVerifier(), newChecks(2, 2), 0
	for _, key := range listEdgeEncodings() {
		for _, r := range listEdgeEncodings() {
			check := Check{Key: key, Digest: Digest{1}}
			copy(check.Signature[:], r[:])
			if requireAgreement(t, verifier, valid, check) {
				validCount++
			}
		}
	}
	// ZIP-215 lists 14 encodings of small-order points, and accepts every pair with s = 0.
	if validCount != 14*14 {
		t.Fatalf("%d pairs are valid, expected %d", validCount, 14*14)
	}
}

func TestPointsWithSmallOrderComponentAreValid(t *testing.T) {
	verifier, valid := NewVerifier(), newChecks(2, 2)
	secret, nonce := scalar.NewFromUint64(0x123456789), scalar.NewFromUint64(0xabcdef)
	encode := func(factor *scalar.Scalar, torsion *curve.EdwardsPoint) [32]byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
		return compressPoint(point.Add(point, torsion))
	}
	for _, keyTorsion := range curve.EIGHT_TORSION {
		for _, nonceTorsion := range curve.EIGHT_TORSION {
			check, r := Check{Key: encode(secret, keyTorsion), Digest: Digest{2}}, encode(nonce, nonceTorsion)
			hash := sha512.Sum512(slices.Concat(r[:], check.Key[:], check.Digest[:]))
			s, err := scalar.NewFromBytesModOrderWide(hash[:])
			if err != nil {
				t.Fatal(err)
			}
			copy(check.Signature[:], r[:])
			if err := s.Mul(s, secret).Add(s, nonce).ToBytes(check.Signature[32:]); err != nil {
				t.Fatal(err)
			}
			if !requireAgreement(t, verifier, valid, check) {
				t.Fatalf("%v is invalid, expected valid", check)
			}
		}
	}
}

func TestEveryFlippedBitIsInvalid(t *testing.T) {
	verifier, valid := NewVerifier(), newChecks(2, 1)
	original := slices.Concat(valid[0].Key[:], valid[0].Digest[:], valid[0].Signature[:])
	for bit := range 8 * len(original) {
		data := slices.Clone(original)
		data[bit/8] ^= 1 << (bit % 8)
		if requireAgreement(t, verifier, valid, Check{Key: PublicKey(data), Digest: Digest(data[32:]), Signature: Signature(data[64:])}) {
			t.Fatalf("signature is valid with bit %d flipped", bit)
		}
	}
}

func TestScalarPlusGroupOrderIsInvalid(t *testing.T) {
	valid := newChecks(2, 1)
	check, carry := valid[0], 0
	var order [32]byte
	if err := scalar.BASEPOINT_ORDER.ToBytes(order[:]); err != nil {
		t.Fatal(err)
	}
	for index, value := range order {
		carry += int(check.Signature[32+index]) + int(value)
		check.Signature[32+index], carry = byte(carry), carry>>8
	}
	if requireAgreement(t, NewVerifier(), valid, check) {
		t.Fatal("a non-canonical s is valid")
	}
}

// Exchanging two values of s keeps their sum, so only distinct coefficients detect it.
func TestErrorsThatCancelAreInvalid(t *testing.T) {
	for first := range minGroupSize {
		checks, original := newChecks(minGroupSize, 1), newChecks(minGroupSize, 1)
		second := (first + 1) % minGroupSize
		copy(checks[first].Signature[32:], original[second].Signature[32:])
		copy(checks[second].Signature[32:], original[first].Signature[32:])
		if NewVerifier().Verify(checks...) {
			t.Fatalf("signatures %d and %d are valid with exchanged scalars", first, second)
		}
	}
}

func TestOneInvalidSignatureAtAnyIndex(t *testing.T) {
	verifier := NewVerifier()
	var group sync.WaitGroup
	for _, keyCount := range []int{1, 3, maxTermCount} {
		group.Go(func() {
			checks := newChecks(maxTermCount+1, keyCount)
			for _, count := range []int{0, 1, 2, maxTermCount/2 - 1, maxTermCount / 2, maxTermCount - 3, maxTermCount - 2, len(checks)} {
				if !verifier.Verify(checks[:count]...) {
					t.Errorf("%d valid signatures by %d keys are invalid", count, keyCount)
				}
			}
			for index := range checks {
				checks[index].Digest[5] ^= 1
				if verifier.Verify(checks...) {
					t.Errorf("%d keys: an invalid signature at index %d was accepted", keyCount, index)
				}
				checks[index].Digest[5] ^= 1
			}
		})
	}
	group.Wait()
}

func TestSignMatchesStandardLibrary(t *testing.T) {
	seed, digest := [32]byte{7}, Digest{9}
	expected := standard.Sign(standard.NewKeyFromSeed(seed[:]), digest[:])
	if actual := NewPrivateKey(seed).Sign(digest); !bytes.Equal(actual[:], expected) {
		t.Fatalf("signature is %x, expected %x", actual, expected)
	}
}

func FuzzVerify(f *testing.F) {
	valid := newChecks(2, 1)
	f.Add(valid[0].Key[:], valid[0].Signature[:])
	for _, encoding := range listEdgeEncodings() {
		f.Add(encoding[:], encoding[:])
	}
	f.Fuzz(func(t *testing.T, key, signature []byte) {
		check := Check{Digest: valid[0].Digest}
		copy(check.Key[:], key)
		copy(check.Signature[:], signature)
		requireAgreement(t, NewVerifier(), valid, check)
	})
}
