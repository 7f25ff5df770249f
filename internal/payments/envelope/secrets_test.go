package envelope

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func requireOpenError(t *testing.T, keyring *Keyring, sealed []byte, expected error) {
	t.Helper()
	instruction := decodeInstruction(t, sealed)
	require.ErrorIs(t, keyring.OpenEnvelope(sealed, instruction), expected)
	require.Equal(t, instruction.Envelope.State, payment.EnvelopeSealed)
}

func TestUnreadableKeyFileIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster()
		own := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
		foreign := sealTransfer(t, c.newKeyring(0), sampleTransfer, 2)
		keyring, readError := c.newKeyring(1), errors.New("the volume is unavailable")
		findKey := keyring.config.FindPrivateKey
		keyring.config.FindPrivateKey = func([ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) { return nil, readError }
		requireOpenError(t, keyring, own, readError)
		requireState(t, keyring, foreign, payment.EnvelopeSealed)
		keyring.config.FindPrivateKey = findKey
		time.Sleep(retryInterval)
		requireState(t, keyring, own, payment.EnvelopeAbsent)
	})
}

func TestHandoverReplacesAnUnreadableKeyFile(t *testing.T) {
	c := newTestCluster()
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	c.handOver(1, c.addKey(1))
	current := c.addKey(1)
	c.handOver(current.Number-1, current)
	keyring := c.newKeyring(1)
	keyring.config.FindPrivateKey = func(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) {
		if publicKey == c.keys[current.Number].PublicKey {
			return current.Key, nil
		}
		return nil, errors.New("the volume is unavailable")
	}
	requireState(t, keyring, sealed, payment.EnvelopeAbsent)
}

func TestKeyIsMissingOnlyAfterARecentOrderedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster()
		sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
		current := c.addKey(1)
		keyring, barrierError := c.newKeyring(1), errors.New("no quorum")
		var saved []payment.KeyHandover
		barrierCount := 0
		keyring.config.OrderBarrier = func() error {
			barrierCount++
			c.handovers = saved
			return barrierError
		}
		requireOpenError(t, keyring, sealed, barrierError)

		barrierError = nil
		time.Sleep(retryInterval)
		requireState(t, keyring, sealed, payment.EnvelopeUnreadable)
		requireState(t, keyring, sealed, payment.EnvelopeUnreadable)
		require.Equal(t, barrierCount, 2)

		saved = append(saved, NewHandover(protocol.Hash{}, NumberedKey{1, c.privateKeys[1]}, current))
		time.Sleep(PropagationTime)
		requireState(t, keyring, sealed, payment.EnvelopeAbsent)
	})
}

func TestKeyOfTheOtherPartyIsMissingOnlyAfterAnOrderedRead(t *testing.T) {
	c := newTestCluster()
	c.addKey(1)
	sealed := sealTransfer(t, c.newKeyring(0), sampleTransfer, 1)
	keyring, listedKeys := c.newKeyring(0), c.keys
	c.keys = listedKeys[:len(listedKeys)-1]
	keyring.config.OrderBarrier = func() error {
		c.keys = listedKeys
		return nil
	}
	requireState(t, keyring, sealed, payment.EnvelopeAbsent)
}

func TestForgedHandoverDoesNotCount(t *testing.T) {
	c := newTestCluster()
	current := c.addKey(1)
	c.handovers = append(c.handovers, payment.KeyHandover{Key: 1, RecipientKey: 1}, payment.KeyHandover{Key: 1, RecipientKey: current.Number})
	require.Equal(t, IsHandedOver(protocol.Hash{}, c.handovers, &c.keys[1], current), false)
	c.handOver(1, current)
	require.Equal(t, IsHandedOver(protocol.Hash{}, c.handovers, &c.keys[1], current), true)
}
