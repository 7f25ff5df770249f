package statement

import (
	"errors"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestAnExpiredDayHasNoStatement(t *testing.T) {
	expired := &payment.Day{Date: 100, IsClosed: true}
	for _, date := range []payment.Date{expired.Date - 1, expired.Date} {
		_, err := ResolveDay(&protocol.Committee{}, expired, date)
		require.Equal(t, errors.Is(err, ErrUnknownDay), true)
		require.ErrorContains(t, err, "have expired")
	}
}
