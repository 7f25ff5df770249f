package gateway

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// interceptingTransport passes each request and its body to intercept, which may modify the request, and then sends it.
type interceptingTransport struct {
	intercept func(*http.Request, []byte)
}

func (i interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	sent := request.Clone(request.Context())
	sent.Body = io.NopCloser(bytes.NewReader(body))
	i.intercept(sent, body)
	return (&http.Transport{DisableKeepAlives: true}).RoundTrip(sent)
}

func (c *caller) newInterceptedClient(intercept func(*http.Request, []byte)) *api.Client {
	return c.client.WithTransport(func(*tls.Config) http.RoundTripper { return interceptingTransport{intercept} })
}

func TestLateCopyOfASettingRequestUndoesNoLaterOne(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, _ := cluster.startMappedBanks()
	var copies []*http.Request
	recorded := gateway.newInterceptedClient(func(request *http.Request, body []byte) {
		copied := request.Clone(t.Context())
		copied.Body = io.NopCloser(bytes.NewReader(body))
		copies = append(copies, copied)
	})
	require.NoError(t, recorded.Send(t.Context(), api.NewAcceptanceChange("automatic", &api.Acceptance{})))
	require.NoError(t, recorded.Send(t.Context(), api.NewSettlementAccountChange(germanBankCode, getAccountID(4), &api.BankCode{})))
	require.NoError(t, gateway.client.Send(t.Context(), api.NewAcceptanceChange("offline", &api.Acceptance{})))
	require.NoError(t, gateway.client.Send(t.Context(), api.NewSettlementAccountChange(germanBankCode, getAccountID(8), &api.BankCode{})))
	for _, copied := range copies {
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(copied)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.Equal(t, gateway.getPosition().AcceptanceMode, "offline")
	gateway.requireSettled(newCustomerPayment("p"))
	require.Equal(t, gateway.getBalance(getAccountID(4))+" "+gateway.getBalance(getAccountID(8)), "10000000.00 9999999.00")
}

func TestSettingWithASequenceIsSuperseded(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	sendChange := func(sequence string, result any) error {
		sequenced := gateway.newInterceptedClient(func(request *http.Request, _ []byte) { request.Header.Set(api.StatusSequenceHeader, sequence) })
		return sequenced.Call(t.Context(), http.MethodPut, api.AcceptancePath, api.Acceptance{Mode: "manual"}, result)
	}
	var issued api.IssuedSequence
	require.NoError(t, sendChange("0", &issued))
	require.Equal(t, gateway.getPosition().AcceptanceMode, "automatic")
	for range 2 {
		require.NoError(t, sendChange(fmt.Sprint(issued.StatusSequence), nil))
		require.Equal(t, gateway.getPosition().AcceptanceMode, "manual")
	}
	gateway.setAcceptance("offline")
	require.Equal(t, api.HasCode(sendChange(fmt.Sprint(issued.StatusSequence), nil), api.CodeStatusSuperseded), true)
	for _, invalid := range []string{"-1", "x", "1000000"} {
		require.Equal(t, api.HasCode(sendChange(invalid, nil), api.CodeInvalidRequest), true)
	}
	require.Equal(t, gateway.getPosition().AcceptanceMode, "offline")
}

func TestConcurrentSettingsAllSucceed(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	// Another setting overtakes the change between its two steps.
	requestCount := 0
	overtaken := gateway.newInterceptedClient(func(*http.Request, []byte) {
		requestCount++
		if requestCount == 2 {
			gateway.setAcceptance("offline")
		}
	})
	require.NoError(t, overtaken.Send(t.Context(), api.NewAcceptanceChange("manual", &api.Acceptance{})))
	require.Equal(t, gateway.getPosition().AcceptanceMode, "manual")
	var calls errgroup.Group
	for range 16 {
		calls.Go(func() error {
			return gateway.client.Send(t.Context(), api.NewAcceptanceChange("offline", &api.Acceptance{}))
		})
	}
	require.NoError(t, calls.Wait())
}

func TestSettingSucceedsAtAGatewayThatIgnoresItsSequence(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	unsequenced := gateway.newInterceptedClient(func(request *http.Request, _ []byte) { request.Header.Del(api.StatusSequenceHeader) })
	require.NoError(t, unsequenced.Send(t.Context(), api.NewAcceptanceChange("manual", &api.Acceptance{})))
	require.Equal(t, gateway.getPosition().AcceptanceMode, "manual")
}

// The copy has the bytes of a new request, which must succeed.
func TestLateCopyOfASettingWithoutASequenceUndoesNoLaterOne(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	delayed := gateway.newInterceptedClient(func(*http.Request, []byte) { gateway.setAcceptance("offline") })
	require.NoError(t, delayed.Call(t.Context(), http.MethodPut, api.AcceptancePath, api.Acceptance{Mode: "automatic"}, nil))
	mode := gateway.getPosition().AcceptanceMode
	knownbug.ExpectFailure(t, "W3502", func(t testing.TB) { require.Equal(t, mode, "offline") })
}
