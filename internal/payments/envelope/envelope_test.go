package envelope

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var sampleTransfer = payment.Transfer{
	ID: "8a562c67-ca16-48ba-b074-65581be6f011", Debtor: "DE89370400440532013000", Creditor: "GB29NWBK60161331926819", Amount: 1250,
	Reference: "Invoice 2027-0001 of order 1234", ExpiresAt: 1, Details: payment.Details{DebtorName: "Jürgen Müller", CreditorBIC: "NWBKGB2L"},
}

// testCluster is a KeyDirectory and a ledger of handovers. It begins with the gateway key m of each member m below 3.
type testCluster struct {
	keys        []ListedKey
	privateKeys []ed25519.PrivateKey
	handovers   []payment.KeyHandover
	queryError  error
	// formerMembers holds the members that have left.
	formerMembers []protocol.MemberID
}

func newTestCluster() *testCluster {
	c := &testCluster{}
	for member := range protocol.MemberID(3) {
		c.addKey(member)
	}
	return c
}

func (c *testCluster) addKey(member protocol.MemberID) NumberedKey {
	number := payment.KeyNumber(len(c.keys))
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, ed25519.SeedSize))
	c.keys = append(c.keys, ListedKey{Number: number, Member: member, PublicKey: signing.PublicKey(key.Public().(ed25519.PublicKey))})
	c.privateKeys = append(c.privateKeys, key)
	return NumberedKey{number, key}
}

func (c *testCluster) handOver(earlier payment.KeyNumber, current NumberedKey) {
	c.handovers = append(c.handovers, NewHandover(protocol.Hash{}, NumberedKey{earlier, c.privateKeys[earlier]}, current))
}

func (c *testCluster) FindKey(number payment.KeyNumber) (ListedKey, bool, error) {
	if int(number) >= len(c.keys) {
		return ListedKey{}, false, nil
	}
	return c.keys[number], true, nil
}

func (c *testCluster) FindHolder(number payment.KeyNumber) (KeyHolder, bool, error) {
	key, exists, err := c.FindKey(number)
	return KeyHolder{Member: key.Member, MayHaveLeft: slices.Contains(c.formerMembers, key.Member)}, exists, err
}

func (c *testCluster) FindGatewayKey(member protocol.MemberID) (payment.KeyNumber, bool, error) {
	for _, key := range slices.Backward(c.keys) {
		if key.Member == member {
			return key.Number, true, nil
		}
	}
	return 0, false, nil
}

// newKeyring returns a keyring whose only key file holds the current key of member.
func (c *testCluster) newKeyring(member protocol.MemberID) *Keyring {
	number, _, _ := c.FindGatewayKey(member)
	return NewKeyring(Config{
		Member: member, Keys: c,
		FindPrivateKey: func(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) {
			if c.keys[number].PublicKey != publicKey {
				return nil, nil
			}
			return c.privateKeys[number], nil
		},
		QueryLedger: func([]byte) ([]byte, error) { return payment.EncodeHandovers(c.handovers), c.queryError },
	})
}

func decodeInstruction(t testing.TB, data []byte) *payment.Instruction {
	instruction := new(payment.Instruction)
	require.NoError(t, instruction.Decode(data))
	return instruction
}

func sealTransfer(t testing.TB, keyring *Keyring, transfer payment.Transfer, recipient protocol.MemberID) []byte {
	plain, err := payment.AppendUnsealedTransfer(nil, transfer)
	require.NoError(t, err)
	sealed, err := keyring.AppendSealed(nil, &decodeInstruction(t, plain).Fields, recipient)
	require.NoError(t, err)
	return sealed
}

// requireState opens sealed, which holds sampleTransfer.
func requireState(t *testing.T, opener payment.Opener, sealed []byte, expected payment.EnvelopeState) {
	t.Helper()
	instruction := decodeInstruction(t, sealed)
	require.NoError(t, opener.OpenEnvelope(sealed, instruction))
	require.Equal(t, instruction.Envelope.State, expected)
	require.Equal(t, instruction.CopyTransfer() == sampleTransfer, expected == payment.EnvelopeAbsent)
}

func TestOnlyItsTwoMembersOpenAnEnvelope(t *testing.T) {
	c := newTestCluster()
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	require.Equal(t, bytes.Contains(sealed, []byte("Invoice")), false)
	require.Equal(t, bytes.Equal(sealed, sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)), false)
	requireState(t, c.newKeyring(0), sealed, payment.EnvelopeAbsent)
	requireState(t, c.newKeyring(1), sealed, payment.EnvelopeAbsent)
	requireState(t, c.newKeyring(1), payment.AppendExpiry(nil, sealed), payment.EnvelopeAbsent)
	requireState(t, c.newKeyring(2), sealed, payment.EnvelopeSealed)

	toNoMember := sealTransfer(t, c.newKeyring(0), sampleTransfer, 9)
	requireState(t, c.newKeyring(0), toNoMember, payment.EnvelopeAbsent)
	requireState(t, c.newKeyring(1), toNoMember, payment.EnvelopeSealed)
}

func TestPaymentKeyOpensOneEnvelope(t *testing.T) {
	keyring := newTestCluster().newKeyring(0)
	sealed := sealTransfer(t, keyring, sampleTransfer, 1)
	key, exists, err := keyring.FindPaymentKey(sealed, decodeInstruction(t, sealed))
	require.NoError(t, err)
	require.Equal(t, exists, true)
	requireState(t, &key, sealed, payment.EnvelopeAbsent)
	requireState(t, &key, sealTransfer(t, keyring, sampleTransfer, 1), payment.EnvelopeUnreadable)
}

func TestEveryChangedByteMakesAnEnvelopeUnreadable(t *testing.T) {
	keyring := newTestCluster().newKeyring(0)
	sealed := sealTransfer(t, keyring, sampleTransfer, 1)
	for offset := range sealed {
		changed := bytes.Clone(sealed)
		changed[offset] ^= 1
		var instruction payment.Instruction
		if instruction.Decode(changed) != nil {
			continue
		}
		require.NoError(t, keyring.OpenEnvelope(changed, &instruction))
		require.Equal(t, instruction.Envelope.State == payment.EnvelopeAbsent, false)
	}
}

// The test follows docs/reference/receipt-format.md with the libraries' plain functions.
func TestEnvelopeFollowsItsSpecification(t *testing.T) {
	c := newTestCluster()
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	shared, err := deriveSecret(c.privateKeys[0]).ECDH(deriveSecret(c.privateKeys[1]).PublicKey())
	require.NoError(t, err)
	plaintext := make([]byte, 64)
	copy(plaintext, sampleTransfer.Reference+"\x01Jürgen Müller\x06NWBKGB2L")
	header := sealed[:len(sealed)-len(plaintext)-payment.EnvelopeTagSize]
	material := slices.Concat([]byte("viewsync envelope 1"), shared, c.keys[0].PublicKey[:], c.keys[1].PublicKey[:])
	key, err := hkdf.Key(sha256.New, material, make([]byte, len(protocol.Hash{})), string(header), chacha20poly1305.KeySize)
	require.NoError(t, err)
	aead, err := chacha20poly1305.New(key)
	require.NoError(t, err)
	output := aead.Seal(nil, make([]byte, chacha20poly1305.NonceSize), plaintext, nil)
	tag := sha256.Sum256(slices.Concat(key, output[len(plaintext):], header))
	require.Equal(t, bytes.Equal(sealed, slices.Concat(header, output[:len(plaintext)], tag[:payment.EnvelopeTagSize])), true)
}

func TestHandoversOpenTheEnvelopesOfEarlierKeys(t *testing.T) {
	c := newTestCluster()
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	second := c.addKey(1)
	c.handOver(second.Number, c.addKey(1))
	requireState(t, c.newKeyring(1), sealed, payment.EnvelopeUnreadable)
	c.handOver(1, second)
	requireState(t, c.newKeyring(1), sealed, payment.EnvelopeAbsent)

	c.queryError = errors.New("no quorum")
	require.ErrorIs(t, c.newKeyring(1).OpenEnvelope(sealed, decodeInstruction(t, sealed)), c.queryError)
	requireState(t, c.newKeyring(0), sealed, payment.EnvelopeAbsent)
}

func TestSuccessorOpensTheEnvelopesOfAFormerMember(t *testing.T) {
	c := newTestCluster()
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	c.formerMembers = append(c.formerMembers, 1)
	current := NumberedKey{2, c.privateKeys[2]}
	c.handovers = append(c.handovers, NewHandover(protocol.Hash{}, NumberedKey{1, c.privateKeys[2]}, current))
	requireState(t, c.newKeyring(2), sealed, payment.EnvelopeSealed)
	c.handOver(1, current)
	requireState(t, c.newKeyring(2), sealed, payment.EnvelopeAbsent)
}

func TestKeyOfSmallOrderDisclosesNothing(t *testing.T) {
	c := newTestCluster()
	c.keys[1].PublicKey = signing.PublicKey{1}
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	requireState(t, c.newKeyring(0), sealed, payment.EnvelopeAbsent)
	// Every secret shares zeros with that key.
	material := slices.Concat([]byte("viewsync envelope 1"), make([]byte, 32), c.keys[0].PublicKey[:], c.keys[1].PublicKey[:])
	guessed, err := hkdf.Key(sha256.New, material, make([]byte, len(protocol.Hash{})), string(getHeader(sealed, decodeInstruction(t, sealed))), len(PaymentKey{}))
	require.NoError(t, err)
	requireState(t, (*PaymentKey)(guessed), sealed, payment.EnvelopeUnreadable)
}

// The payer chooses the plaintext, and any bytes after the header.
func FuzzOpenEnvelope(f *testing.F) {
	keyring := newTestCluster().newKeyring(1)
	sealed := sealTransfer(f, newTestCluster().newKeyring(0), sampleTransfer, 1)
	header := getHeader(sealed, decodeInstruction(f, sealed))
	key, _, _ := keyring.FindPaymentKey(sealed, decodeInstruction(f, sealed))
	f.Add([]byte("reference\x01name\x00\x00"))
	f.Add([]byte("\x02b\x01a\x0adigest\x08\x09\xff\xfe\x00"))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		data := key.sealPlaintext(slices.Concat(header, plaintext), header, len(header))
		var instruction payment.Instruction
		if instruction.Decode(data) != nil {
			return
		}
		require.NoError(t, keyring.OpenEnvelope(data, &instruction))
		require.Equal(t, instruction.Envelope.State == payment.EnvelopeSealed, false)
		require.NoError(t, instruction.CopyTransfer().Validate())
	})
}

func BenchmarkEnvelope(b *testing.B) {
	keyring, transfer := newTestCluster().newKeyring(0), sampleTransfer
	transfer.Details = payment.Details{}
	sealed := sealTransfer(b, keyring, transfer, 1)
	instruction := decodeInstruction(b, sealed)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			_ = instruction.Decode(sealed)
			_ = keyring.OpenEnvelope(sealed, instruction)
		}
	})
	b.Run("seal", func(b *testing.B) {
		require.NoError(b, keyring.OpenEnvelope(sealed, instruction))
		buffer := make([]byte, 0, 512)
		for b.Loop() {
			_, _ = keyring.AppendSealed(buffer, &instruction.Fields, 1)
		}
	})
}
