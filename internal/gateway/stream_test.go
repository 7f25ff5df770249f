package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// readEvent returns the next event that is not a progress event.
func readEvent(t *testing.T, decoder *jsontext.Decoder) api.StreamEvent {
	t.Helper()
	document, _ := loadOpenAPI()
	for {
		line, err := decoder.ReadValue()
		require.NoError(t, err)
		var event api.StreamEvent
		var generic any
		require.NoError(t, errors.Join(json.Unmarshal(line, &event), json.Unmarshal(line, &generic)))
		require.NoError(t, document.Components.Schemas["StreamEvent"].Value.VisitJSON(generic))
		if event.Type != api.EventProgress {
			return event
		}
	}
}

func (c *caller) readStream(parameters string) (ids string, end api.StreamEvent) {
	c.t.Helper()
	response := c.sendRequest(http.MethodGet, "/v1/stream?"+parameters, nil)
	defer response.Body.Close()
	decoder := jsontext.NewDecoder(response.Body)
	for end = readEvent(c.t, decoder); end.Type == api.EventPayment; end = readEvent(c.t, decoder) {
		ids += end.ID
	}
	if end.Type != api.EventEnd {
		c.t.Fatalf("the stream ended with %+v", end)
	}
	return ids, end
}

// formatStart returns the parameters that start a stream at a position of the gateway's cluster.
func (c *caller) formatStart(sequence protocol.Sequence, index uint32) string {
	return fmt.Sprintf("from_sequence=%d&from_index=%d&fingerprint=%x", sequence, index, c.gateway.server.Committee.ClusterID[:])
}

func TestStreamSelectsAndResumes(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startGateway(0), cluster.startGateway(1)
	toSelf := api.Payment{ID: "c", Debtor: getAccountID(0), Creditor: getAccountID(4), Amount: "1"}
	outcomes, err := payer.client.SubmitBatch(t.Context(), []api.Payment{newPayment("a", "1"), newPayment("b", "0"), toSelf, newPayment("d", "1")})
	require.NoError(t, err)
	// The payee's own replica has installed a snapshot and lacks these blocks.
	cluster.firstStored[1].Store(uint64(cluster.chain.GetLastSequence()) + 1)
	payer.requireSettled(newPayment("e", "1"))

	for parameters, expected := range map[string]string{
		"": "abcde", "incoming=true": "ade",
		payee.formatStart(outcomes[1].Sequence, outcomes[1].Index+1): "cde",
	} {
		if actual, _ := payee.readStream(parameters); actual != expected {
			t.Errorf("stream %q has payments %q, expected %q", parameters, actual, expected)
		}
	}
	// Member 0 as creditor has the same result bytes as no creditor.
	actual, end := payer.readStream("incoming=true")
	if actual != "c" {
		t.Errorf("member 0 has incoming payments %q, expected c", actual)
	}

	response := payee.sendRequest(http.MethodGet, "/v1/stream?follow=true&"+payee.formatStart(end.NextSequence, 0), nil)
	defer response.Body.Close()
	decoder := jsontext.NewDecoder(response.Body)
	for _, id := range []string{"f", "g"} {
		position := payer.requireSettled(newPayment(id, "2"))
		if event := readEvent(t, decoder); event.ID != id || event.Position != position || event.Amount != "2.00" {
			t.Errorf("the followed stream has %+v, expected payment %s at %v", event.OrderedPayment, id, position)
		}
	}
	payee.stop()
	if event := readEvent(t, decoder); event.Type != api.EventError {
		t.Errorf("the stream of a stopped gateway ended with %+v", event)
	}
	if _, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the body ended with %v, expected truncation", err)
	}
}

func TestResumedStreamRepeatsNoPaymentAfterAProgressEvent(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	outcomes, err := gateway.client.SubmitBatch(t.Context(), []api.Payment{newPayment("a", "1"), newPayment("b", "1")})
	require.NoError(t, err)
	response := gateway.sendRequest(http.MethodGet, "/v1/stream?"+gateway.formatStart(outcomes[0].Sequence, outcomes[0].Index+1), nil)
	defer response.Body.Close()
	for decoder := jsontext.NewDecoder(response.Body); decoder.PeekKind() == jsontext.KindBeginObject; {
		var event api.StreamEvent
		require.NoError(t, json.UnmarshalDecode(decoder, &event))
		if event.Type == api.EventPayment {
			continue
		}
		if repeated, _ := gateway.readStream(gateway.formatStart(event.NextSequence, 0)); strings.Contains(repeated, "a") {
			t.Errorf("resuming after %+v gives payments %q, expected none before b", event, repeated)
		}
		if event.Type == api.EventEnd {
			return
		}
	}
	t.Error("the stream has no end event")
}

func TestStreamRefusesAPositionThatTheClusterHasNotReached(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	position := gateway.requireSettled(newPayment("p", "1"))
	for parameters, expected := range map[string]string{
		gateway.formatStart(1000, 0):              "has only reached",
		gateway.formatStart(position.Sequence, 2): "executed 1 instructions",
	} {
		for _, path := range []string{"/v1/stream?", "/v1/stream?follow=true&", "/v1/stream/page?"} {
			gateway.requireError(http.MethodGet, path+parameters, nil, http.StatusBadRequest, "invalid_cursor", expected)
		}
	}
}

func TestStreamRefusesTheCursorOfAnotherCluster(t *testing.T) {
	first, second := newScriptedCluster(t).startGateway(0), startScriptedCluster(t, nil).startGateway(0)
	_, end := first.readStream("")
	first.requireSettled(newPayment("a", "1"))
	for _, submitted := range newPayments("p", 10) {
		second.requireSettled(submitted)
	}
	second.requireError(http.MethodGet, "/v1/stream?cursor="+end.Cursor, nil, http.StatusBadRequest, api.CodeInvalidCursor, "is from cluster")
	first.requireError(http.MethodGet, "/v1/stream/page?cursor="+end.Cursor[2:], nil, http.StatusBadRequest, api.CodeInvalidCursor, "expected the cursor")
	ids, _ := first.readStream("cursor=" + end.Cursor)
	require.Equal(t, ids, "a")

	plain, scoped := fmt.Sprint("from_sequence=", end.NextSequence), second.newScopedCaller(access.ScopeReadOwn)
	named := fmt.Sprintf("%s&fingerprint=%x", plain, first.gateway.server.Committee.ClusterID[:])
	for _, path := range []string{"/v1/stream?", "/v1/stream/page?"} {
		scoped.requireError(http.MethodGet, path+plain, nil, http.StatusBadRequest, api.CodeInvalidCursor, "may be from another cluster")
		scoped.requireError(http.MethodGet, path+named, nil, http.StatusBadRequest, api.CodeInvalidCursor, "is from cluster")
		second.requireError(http.MethodGet, path+named, nil, http.StatusBadRequest, api.CodeInvalidCursor, "is from cluster")
	}
	ids, _ = first.newScopedCaller(access.ScopeReadOwn).readStream(named)
	require.Equal(t, ids, "a")
}

func TestPagesHoldEveryPaymentOnce(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	for _, prefix := range []string{"a", "b"} {
		_, err := gateway.client.SubmitBatch(t.Context(), newPayments(prefix, 3))
		require.NoError(t, err)
	}
	for limit := 1; limit <= 7; limit++ {
		var ids string
		for page, start := (api.StreamPage{}), ""; !page.IsLast; start = "&cursor=" + page.Cursor {
			page = callEndpoint[api.StreamPage](gateway, http.MethodGet, fmt.Sprint("/v1/stream/page?limit=", limit, start), nil, http.StatusOK)
			require.Equal(t, len(page.Payments) <= limit, true)
			for _, ordered := range page.Payments {
				ids += ordered.ID
			}
		}
		require.Equal(t, ids, "a0a1a2b0b1b2")
	}
}

func TestOwnStreamHasThePaymentsOfVersion1(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		toSelf, rejected := newTransfer("b"), newTransfer("c")
		toSelf.Creditor, rejected.Amount = getAccountID(4), 0
		for _, transfer := range []payment.Transfer{newTransfer("a"), toSelf, rejected} {
			c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), transfer)
		}
	})
	for member, expected := range []string{"abc b", "a a", " "} {
		own := cluster.startGateway(member).newScopedCaller(access.ScopeReadOwn)
		all, _ := own.readStream("")
		incoming, _ := own.readStream("incoming=true")
		require.Equal(t, all+" "+incoming, expected)
	}
}
