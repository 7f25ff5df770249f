// Package envelope encrypts the reference and the details of a payment for its two members. docs/reference/receipt-format.md specifies the
// construction, and journal/private-details.md has the alternatives.
package envelope

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"mirova.example/viewsync/payment"
)

// zeroNonce is the nonce of every encryption, since each key encrypts one plaintext.
var zeroNonce [chacha20poly1305.NonceSize]byte

// PaymentKey opens the envelope of one instruction, and no other. A receipt discloses it.
type PaymentKey [chacha20poly1305.KeySize]byte

func newAEAD(key *[chacha20poly1305.KeySize]byte) cipher.AEAD {
	aead, _ := chacha20poly1305.New(key[:]) // It fails only for another key size.
	return aead
}

// computeTag hashes the key and the header with the AEAD's tag. That alone could be valid under a second key, so that a
// payer could show a second plaintext.
func (k *PaymentKey) computeTag(header, aeadTag []byte) [payment.EnvelopeTagSize]byte {
	const typicalInputSize = 256
	input := append(make([]byte, 0, typicalInputSize), k[:]...)
	input = append(input, aeadTag...)
	digest := sha256.Sum256(append(input, header...))
	return [payment.EnvelopeTagSize]byte(digest[:])
}

// sealPlaintext encrypts buffer from plaintextOffset on, and appends the tag.
func (k *PaymentKey) sealPlaintext(buffer, header []byte, plaintextOffset int) []byte {
	tagOffset := len(buffer)
	buffer = slices.Grow(buffer, payment.EnvelopeTagSize)
	buffer = newAEAD((*[chacha20poly1305.KeySize]byte)(k)).Seal(buffer[:plaintextOffset], zeroNonce[:], buffer[plaintextOffset:], nil)
	tag := k.computeTag(header, buffer[tagOffset:])
	return append(buffer[:tagOffset], tag[:]...)
}

// OpenEnvelope implements payment.Opener.
func (k *PaymentKey) OpenEnvelope(data []byte, instruction *payment.Instruction) error {
	if instruction.Envelope.State != payment.EnvelopeSealed {
		return nil
	}
	tagOffset := len(data) - payment.EnvelopeTagSize
	ciphertext := data[len(data)-int(instruction.Envelope.SealedSize) : tagOffset]
	size := len(ciphertext)
	// The AEAD's tag is not transmitted. A stream cipher's encryption also decrypts, and encrypting again yields that tag.
	aead := newAEAD((*[chacha20poly1305.KeySize]byte)(k))
	buffer := slices.Grow(instruction.PlaintextBuffer[:0], 2*size+aead.Overhead())
	buffer = aead.Seal(buffer, zeroNonce[:], ciphertext, nil)
	buffer = aead.Seal(buffer[:size], zeroNonce[:], buffer[:size], nil)
	instruction.PlaintextBuffer = buffer
	expectedTag := k.computeTag(getHeader(data, instruction), buffer[2*size:])
	if hmac.Equal(expectedTag[:], data[tagOffset:]) {
		instruction.SetPlaintext(buffer[:size])
	} else {
		instruction.SetPlaintext(nil)
	}
	return nil
}

func getHeader(data []byte, instruction *payment.Instruction) []byte {
	return payment.GetEnvelopeHeader(data, int(instruction.Envelope.SealedSize))
}

// pairKey derives the payment keys from one sender's key to one recipient's. It is safe for concurrent use.
type pairKey struct{ expanders sync.Pool }

// expander computes the first block of HKDF-Expand. It keeps the keyed HMAC state, which hkdf.Expand would compute again.
type expander struct {
	mac    hash.Hash
	buffer [sha256.Size]byte
}

func newPairKey(pseudorandomKey []byte) *pairKey {
	return &pairKey{sync.Pool{New: func() any { return &expander{mac: hmac.New(sha256.New, pseudorandomKey)} }}}
}

func (p *pairKey) derivePaymentKey(header []byte) PaymentKey {
	e := p.expanders.Get().(*expander)
	defer p.expanders.Put(e)
	e.mac.Reset()
	e.mac.Write(header)
	e.mac.Write(append(e.buffer[:0], 1))
	return PaymentKey(e.mac.Sum(e.buffer[:0]))
}
