package listener

import (
	"context"
	"io"
	"net"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// inputFixture has a listener whose pools have their minimum sizes.
type inputFixture struct {
	t        *testing.T
	listener *Queueing
}

type meteredPair struct {
	t                *testing.T
	ctx              context.Context
	dialed, accepted net.Conn
}

func newInputFixture(t *testing.T) *inputFixture {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return &inputFixture{t, NewQueueing(socket, func() int { return mediumDivisor * minMediumCount })}
}

func (f *inputFixture) openPair() *meteredPair {
	dialed, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f.t, err)
	accepted, err := f.listener.Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return &meteredPair{f.t, AddToContext(f.t.Context(), accepted), dialed, accepted}
}

// transfer returns the error of reading size bytes in parts of 1 KiB.
func (p *meteredPair) transfer(size int) error {
	part := make([]byte, 1<<10)
	for ; size > 0; size -= len(part) {
		part = part[:min(size, len(part))]
		_, _ = p.dialed.Write(part) // The read reports a closed connection.
		if _, err := io.ReadFull(p.accepted, part); err != nil {
			return err
		}
	}
	return nil
}

func TestFullInputPoolClosesItsOldestConnectionAndNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		isAdmitted           bool
		inputSize, poolLimit int
	}{
		"medium":   {false, smallInputSize + 1, minMediumCount},
		"large":    {false, mediumInputSize + 1, minLargeCount},
		"admitted": {true, mediumInputSize + 1, minAdmittedCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := newInputFixture(t)
			small, uploading := f.openPair(), f.openPair()
			require.NoError(t, small.transfer(smallInputSize-1))
			require.NoError(t, uploading.transfer(mediumInputSize))
			Admit(uploading.ctx)
			require.NoError(t, uploading.transfer(2*mediumInputSize))
			ConsumeInput(uploading.ctx, 2*mediumInputSize)

			var holders []*meteredPair
			for range test.poolLimit + 1 {
				holder := f.openPair()
				if test.isAdmitted {
					Admit(holder.ctx)
				}
				require.NoError(t, holder.transfer(test.inputSize))
				holders = append(holders, holder)
			}
			require.ErrorIs(t, holders[0].transfer(1), net.ErrClosed)
			for _, open := range append(holders[1:], small, uploading) {
				require.NoError(t, open.transfer(1))
			}
		})
	}
}

func TestInputOfACallerWithoutACredentialIsNeverConsumed(t *testing.T) {
	pair := newInputFixture(t).openPair()
	require.NoError(t, pair.transfer(smallInputSize+1))
	ConsumeInput(pair.ctx, mediumInputSize)
	require.Equal(t, HasLargeInput(pair.ctx), true)
	Admit(pair.ctx)
	require.Equal(t, HasLargeInput(pair.ctx), false)
	ChargeInput(pair.ctx)
	require.Equal(t, HasLargeInput(pair.ctx), true)
	require.NoError(t, pair.accepted.Close())
	require.Equal(t, HasLargeInput(pair.ctx), false)
}

func TestHandshakeIsBoundedAndItsVerifiedCertificatesNeedNoPool(t *testing.T) {
	f := newInputFixture(t)
	oversized, verified := f.openPair(), f.openPair()
	LimitHandshake(oversized.accepted)
	require.ErrorIs(t, oversized.transfer(maxVerifiedHandshakeSize+1), errHandshakeTooLarge)

	finish := LimitHandshake(verified.accepted)
	require.NoError(t, verified.transfer(2*smallInputSize))
	finish(smallInputSize + 1)
	require.Equal(t, HasLargeInput(verified.ctx), false)
	require.NoError(t, verified.transfer(2*maxVerifiedHandshakeSize))
}

func TestClientHandshakesFollowTheMemory(t *testing.T) {
	require.Equal(t, divideResources(65_536, 1<<30, 31).ClientHandshakes, 256)
	require.Equal(t, divideResources(65_536, 16<<30, 31).ClientHandshakes, 1024)
}
