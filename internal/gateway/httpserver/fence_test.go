package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFailedTokenCheckAfterAnAttemptDeniesNoEffect(t *testing.T) {
	for mayHaveExecuted, expectedStatus := range map[bool]int{false: http.StatusUnauthorized, true: http.StatusGatewayTimeout} {
		x := &exchange{writer: httptest.NewRecorder(), mayHaveExecuted: mayHaveExecuted}
		x.attempt.CheckCaller = func(context.Context) error { return errors.New("the token was revoked") }
		failure, _ := errors.AsType[*api.Error](x.convertError(x.attempt.VerifyCaller(t.Context())))
		require.Equal(t, failure.HTTPStatus, expectedStatus)
		require.Equal(t, strings.Contains(failure.Message, "nothing was sent"), !mayHaveExecuted)
	}
}

func TestMalformedFenceHeadersAreRefused(t *testing.T) {
	for name, cases := range map[string]map[string]bool{
		api.FenceHeader:         {"0.0": true, "ffffffffffffffff.-12": true, "0": false, "1.2x": false, "1.2.3": false},
		api.BatchSequenceHeader: {"0": true, "7": true, "7.AQ.EA": true, ".AQ": false, "-1": false},
		api.BusinessDayHeader:   {"2027-01-08": true, "today": false},
	} {
		for value, isValid := range cases {
			_, err := parseAttempt(&http.Request{URL: &url.URL{}, Header: http.Header{name: {value}}})
			require.Equal(t, err == nil, isValid)
		}
	}
}

func FuzzParseAttempt(f *testing.F) {
	f.Add("0.5", "7.AQ", "2027-01-08", "fence=3")
	f.Fuzz(func(t *testing.T, token, batchSequence, businessDay, query string) {
		header := http.Header{api.FenceHeader: {token}, api.BatchSequenceHeader: {batchSequence}, api.BusinessDayHeader: {businessDay}}
		attempt, err := parseAttempt(&http.Request{URL: &url.URL{RawQuery: query}, Header: header})
		if err != nil {
			require.Equal(t, api.IsRetryable(err), false)
			return
		}
		require.Equal(t, attempt.Token.IsPresent || token == "", true)
		if attempt.Token == dispatch.ForeignToken {
			return
		}
		clear(header)
		setResendHeaders(header, &dispatch.StaleError{Sequence: attempt.Token.Sequence, Pin: attempt.Pin})
		resent, err := parseAttempt(&http.Request{URL: &url.URL{}, Header: header})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(resent.Token.Sequence, resent.Pin), fmt.Sprint(attempt.Token.Sequence, attempt.Pin))
	})
}
