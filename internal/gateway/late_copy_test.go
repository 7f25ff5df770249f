package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// recordingProxy keeps a copy of every call with a body, as a TCP sender does until it is acknowledged.
type recordingProxy struct {
	*httptest.Server
	upstream *httputil.ReverseProxy
	// heldText, if it is set, selects the calls that get no answer and reach the gateway only in deliverCopies.
	heldText  atomic.Pointer[string]
	heldCount atomic.Int32

	mutex  sync.Mutex
	copies []*http.Request
}

func startRecordingProxy(t *testing.T, address string) *recordingProxy {
	p := &recordingProxy{upstream: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})}
	p.upstream.Transport = &http.Transport{DisableKeepAlives: true}
	p.upstream.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	p.Server = httptest.NewServer(p)
	t.Cleanup(p.Close)
	return p
}

func (p *recordingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	copied := request.Clone(context.Background())
	copied.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	request.Body, _ = copied.GetBody()
	if len(body) > 0 {
		p.mutex.Lock()
		p.copies = append(p.copies, copied)
		p.mutex.Unlock()
	}
	if text := p.heldText.Load(); text != nil && bytes.Contains(body, []byte(*text)) {
		p.heldCount.Add(1)
		<-request.Context().Done()
		return
	}
	p.upstream.ServeHTTP(writer, request)
}

// deliverCopies sends every recorded call, the latest first, and waits for the answers. It sends each twice.
func (p *recordingProxy) deliverCopies() {
	p.mutex.Lock()
	copies := p.copies
	p.copies = nil
	p.mutex.Unlock()
	for _, copied := range slices.Backward(copies) {
		for range 2 {
			copied.Body, _ = copied.GetBody()
			p.upstream.ServeHTTP(httptest.NewRecorder(), copied)
		}
	}
}

// abandonPayment runs pay until the proxy holds a call with reference, and then cancels it.
func (p *recordingProxy) abandonPayment(t *testing.T, reference string, pay func(context.Context)) {
	p.heldText.Store(&reference)
	stop := runUntilStopped(t, pay)
	require.WaitUntil(t, time.Minute, "the proxy holds the call", func() bool { return p.heldCount.Load() > 0 })
	stop()
	p.heldText.Store(nil)
}

func (c *caller) requireNotFound(path string) {
	c.t.Helper()
	c.requireError(http.MethodGet, path, nil, http.StatusNotFound, api.CodeNotFound, "")
}

func TestLateCopyFromThePaymentClientDoesNotExecuteAfterNotFound(t *testing.T) {
	for _, name := range []string{"ID", "UETR", "restart", "standby"} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer, receiver := cluster.startPayer(), 0
			if name == "standby" {
				receiver = 1
				cluster.startStandby(receiver).waitUntilReady()
			}
			proxy := startRecordingProxy(t, cluster.directories[receiver].Settings.Listen.Gateway)
			member, transfer := cluster.openPaymentClient(proxy.URL), newTransfer("p")
			_, err := member.Pay(t.Context(), newTransfer("before"))
			require.NoError(t, err)
			transfer.UETR, transfer.Reference = getUETR(1), "abandoned"
			proxy.abandonPayment(t, transfer.Reference, func(ctx context.Context) { _, _ = member.Pay(ctx, transfer) })
			if name == "UETR" {
				_, err = cluster.openPaymentClient().FindByUETR(t.Context(), transfer.UETR)
			} else {
				_, err = cluster.openPaymentClient().FindByID(t.Context(), transfer.ID)
			}
			require.ErrorIs(t, err, paymentclient.ErrNotFound)
			if name == "restart" {
				payer.stop()
				cluster.startPayer()
			}
			proxy.deliverCopies()
			cluster.requireTotalPaid(100)
			_, err = member.Pay(t.Context(), transfer)
			require.NoError(t, err)
			cluster.requireTotalPaid(200)
		})
	}
}

func TestLateCopyFromAStoppedStandbyDoesNotExecuteAfterNotFound(t *testing.T) {
	cluster := newScriptedCluster(t)
	proxy := startRecordingProxy(t, cluster.directories[0].Settings.Listen.Gateway)
	cluster.directories[0].Settings.Gateway.AdvertiseAddress = proxy.Listener.Addr().String()
	payer, standby, submitted := cluster.startPayer(), cluster.startStandby(1), newPayment("p", "1")
	submitted.Reference = "abandoned"
	proxy.abandonPayment(t, submitted.Reference, func(ctx context.Context) {
		defer standby.beginPlainCall(formatJSON(submitted), 0).Close()
		<-ctx.Done()
		standby.stop()
	})
	payer.requireNotFound("/v1/payments/p")
	proxy.deliverCopies()
	cluster.requireTotalPaid(0)
	payer.requireSettled(submitted)
}

// beginPlainCall sends a payment without a fencing token, apart from the last omittedSize bytes of body.
func (c *caller) beginPlainCall(body string, omittedSize int) *net.TCPConn {
	connection, err := net.Dial("tcp", c.gateway.directory.Settings.Listen.Gateway)
	require.NoError(c.t, err)
	_, err = fmt.Fprintf(connection, "POST /v1/payments?timeout_ms=60000 HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\nExpect: 100-continue\r\n"+
		"Authorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", c.token, len(body), body[:len(body)-omittedSize])
	require.NoError(c.t, err)
	_, err = io.ReadFull(connection, make([]byte, len("HTTP/1.1 100 Continue\r\n\r\n")))
	require.NoError(c.t, err)
	return connection.(*net.TCPConn)
}

func TestUploadThatBeganBeforeNotFoundDoesNotExecute(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	for index, receiver := range []*caller{payer, cluster.startStandby(1)} {
		receiver.waitUntilReady()
		submitted := newPayment(fmt.Sprint("p", index), "1")
		connection := receiver.beginPlainCall(formatJSON(submitted), 1)
		defer connection.Close()
		payer.requireNotFound(api.GetPaymentPath(submitted.ID))
		fmt.Fprint(connection, "}")
		answer, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Equal(t, string(answer[:len("HTTP/1.1 307")]), "HTTP/1.1 307")
		cluster.requireTotalPaid(int64(100 * index))
		receiver.requireSettled(submitted)
	}
}

func TestReturnDoesNotExecuteAfterNotFoundWhileItsOriginalIsResolved(t *testing.T) {
	cluster := newScriptedCluster(t)
	original := selectPosition(cluster.startPayer().requireSettled(newPayment("p", "1")))
	payee, reached := cluster.startGateway(1), make(chan struct{})
	payee.waitUntilReady()
	signalReached := sync.OnceFunc(func() { close(reached) })
	cluster.setScript(func(request *protocol.Request) delivery {
		var first payment.Instruction
		if data, _, _ := protocol.CutItem(request.Payload); first.Decode(data) != nil || first.Kind != payment.KindReadPredecessor {
			return executeAndReply
		}
		signalReached()
		return withhold
	})
	connection := payee.beginPlainCall(formatJSON(api.Payment{ID: "refund", Purpose: "return", Amount: "1", Original: &original}), 0)
	defer connection.Close()
	<-reached
	payee.requireNotFound("/v1/payments/refund")
	cluster.setScript(nil)
	cluster.releaseWithheld()
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, string(response[:len("HTTP/1.1 307")]), "HTTP/1.1 307")
	cluster.requireTotalPaid(100)
	payee.requireSettled(api.Payment{ID: "refund", Purpose: "return", Amount: "1", Original: &original})
	cluster.requireTotalPaid(0)
}

func TestLateCopyOfAStatusChangeIsFenced(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	proxy := startRecordingProxy(t, cluster.directories[0].Settings.Listen.Gateway)
	member := cluster.openPaymentClient(proxy.URL)
	for _, status := range []payment.AccountStatus{payment.AccountCreditsBlocked, payment.AccountDebitsBlocked} {
		require.NoError(t, member.SetAccountStatus(t.Context(), getAccountID(0), status))
	}
	proxy.deliverCopies()
	status, err := member.GetAccountStatus(t.Context(), getAccountID(0))
	require.NoError(t, err)
	require.Equal(t, status, payment.AccountDebitsBlocked)
}

func TestLateCopyDoesNotExecuteAfterARefusal(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	proxy := startRecordingProxy(t, cluster.directories[0].Settings.Listen.Gateway)
	client, err := api.NewClient(cluster.directories[0], proxy.URL)
	require.NoError(t, err)
	defer client.Close()
	rows := []api.Payment{cluster.newDatedRow("early", "2", 1), {ID: "refund", Purpose: "return", Amount: "1", Original: &api.Original{ID: "p"}}}
	outcomes, err := client.SubmitBatch(t.Context(), rows)
	require.NoError(t, err)
	require.Equal(t, formatReasons(outcomes), "future_date unknown_original")
	cluster.advanceDays(1)
	cluster.startGateway(1).requireSettled(api.Payment{ID: "p", Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: "1"})
	proxy.deliverCopies()
	cluster.requireTotalPaid(-100)
	outcomes, err = client.SubmitBatch(t.Context(), rows)
	require.NoError(t, err)
	require.Equal(t, formatReasons(outcomes), "settled settled")
}

func TestLateCopyWithoutAFencingTokenDoesNotExecuteAfterNotFound(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, proxy := cluster.startPayer(), startRecordingProxy(t, cluster.directories[0].Settings.Listen.Gateway)
	member := cluster.openPaymentClient(proxy.URL)
	proxy.abandonPayment(t, "abandoned", func(ctx context.Context) { _, _ = member.Pay(ctx, newTransfer("abandoned")) })
	payer.requireNotFound("/v1/payments/abandoned")
	proxy.copies[0].Header.Del(api.FenceHeader)
	proxy.deliverCopies()
	payer.requireNotFound("/v1/payments/abandoned")
	cluster.requireTotalPaid(0)
	payer.requireSettled(newPayment("abandoned", "1"))
}

func TestLateCopyDoesNotExecuteAfterDuplicateID(t *testing.T) {
	for _, name := range []string{"ID", "UETR", "standby"} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			holder, duplicate := cluster.newDatedRow("p", "1", 0), newPayment("p", "2")
			if name == "UETR" {
				const uetr = "eb6305c9-1f7f-49de-aed0-16487c27b42d"
				duplicate.ID, duplicate.UETR, holder.UETR = "q", uetr, uetr
			}
			cluster.startPayer().requireSettled(holder)
			directory := cluster.directories[0]
			if name == "standby" {
				directory = cluster.newStandbyDirectory(1)
				startGateway(t, directory).waitUntilReady()
			}
			proxy := startRecordingProxy(t, directory.Settings.Listen.Gateway)
			client, err := api.NewClient(directory, proxy.URL)
			require.NoError(t, err)
			defer client.Close()
			requireReason := func(expected string) {
				outcomes, err := client.SubmitBatch(t.Context(), []api.Payment{duplicate})
				require.NoError(t, err)
				require.Equal(t, formatReasons(outcomes), expected)
			}
			requireReason("duplicate_id")
			cluster.advanceDays(windowDays + 1)
			proxy.deliverCopies()
			cluster.requireTotalPaid(100)
			requireReason("settled")
		})
	}
}

func TestLateCopyOfAFundingDoesNotExecuteAfterNotAuthorized(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	proxy := startRecordingProxy(t, cluster.directories[0].Settings.Listen.Gateway)
	client, err := api.NewClient(cluster.directories[0], proxy.URL)
	require.NoError(t, err)
	defer client.Close()
	funding := api.Payment{Purpose: "funding", ID: "f", Creditor: getAccountID(1), Amount: "5"}
	var refused, resubmitted api.Outcome
	require.NoError(t, client.Call(t.Context(), http.MethodPost, api.LiquidityPath, funding, &refused))
	require.Equal(t, refused.Reason, "not_authorized")
	cluster.nameAgent("0")
	proxy.deliverCopies()
	cluster.requireTotalPaid(0)
	require.NoError(t, client.Call(t.Context(), http.MethodPost, api.LiquidityPath, funding, &resubmitted))
	cluster.requireTotalPaid(500)
}

func TestLateCopyOfAReturnDoesNotExecuteAfterReturnExceedsOriginal(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	cluster.startGateway(1).requireSettled(api.Payment{ID: "shared", Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: "1"})
	cluster.advanceDays(windowDays)
	proxy := startRecordingProxy(t, cluster.directories[0].Settings.Listen.Gateway)
	client, err := api.NewClient(cluster.directories[0], proxy.URL)
	require.NoError(t, err)
	defer client.Close()
	submitted := newReturn("r", "2", api.Original{ID: "shared"})
	refused, err := client.SubmitPayment(t.Context(), submitted)
	require.NoError(t, err)
	require.Equal(t, refused.Reason, "return_exceeds_original")
	cluster.advanceDays(1)
	cluster.startGateway(2).requireSettled(api.Payment{ID: "shared", Debtor: getAccountID(2), Creditor: getAccountID(0), Amount: "2"})
	proxy.deliverCopies()
	resubmitted, err := client.SubmitPayment(t.Context(), submitted)
	require.NoError(t, err)
	require.Equal(t, resubmitted.Status, payment.StatusSettled)
	require.Equal(t, resubmitted.Repeated, false)
}
