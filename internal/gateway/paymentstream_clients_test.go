package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/submit"
	"mirova.example/viewsync/payment"
)

// breakingBody fails once remainingSize bytes have been read.
type breakingBody struct {
	io.ReadCloser
	remainingSize *atomic.Int64
}

func (b breakingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.remainingSize.Add(-int64(count)) < 0 {
		return count / 2, io.ErrUnexpectedEOF
	}
	return count, err
}

// runThroughEachProxy runs test behind nginx, behind a proxy that hides the stream's route as a gateway of v0.4.0 lacks it,
// and behind a full-duplex proxy that must break a stream after breakOffset bytes.
func runThroughEachProxy(t *testing.T, breakOffset int64, test func(t *testing.T, cluster *scriptedCluster, proxyURL string)) {
	for name, directives := range map[string]string{"nginx": "", "unbuffered nginx": "proxy_http_version 1.1; proxy_request_buffering off;"} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			test(t, cluster, cluster.startNginx(cluster.startPayer().baseURL, directives))
		})
	}
	t.Run("unknown route", func(t *testing.T) {
		cluster := newScriptedCluster(t)
		target, err := url.Parse(cluster.startPayer().baseURL)
		require.NoError(t, err)
		var streamCount atomic.Int64
		proxy := httputil.NewSingleHostReverseProxy(target)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == api.PaymentStreamPath {
				streamCount.Add(1)
				request.URL.Path = "/v1/unknown"
				request.Body = http.NoBody
				request.ContentLength = 0
				writer.Header().Set("Connection", "close")
			}
			proxy.ServeHTTP(writer, request)
		}))
		defer server.Close()
		defer server.CloseClientConnections()
		test(t, cluster, server.URL)
		require.Equal(t, streamCount.Load() > 0, true)
	})
	t.Run("broken stream", func(t *testing.T) {
		cluster := newScriptedCluster(t)
		target, err := url.Parse(cluster.startPayer().baseURL)
		require.NoError(t, err)
		var remainingSize atomic.Int64
		remainingSize.Store(breakOffset)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = func(response *http.Response) error {
			if response.Request.URL.Path == api.PaymentStreamPath {
				response.Body = breakingBody{response.Body, &remainingSize}
			}
			return nil
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).EnableFullDuplex() // HTTP/1.1 supports it.
			request.Body = io.NopCloser(request.Body)                 // Close would wait for the next line.
			proxy.ServeHTTP(writer, request)
		}))
		defer server.Close()
		defer server.CloseClientConnections()
		test(t, cluster, server.URL)
		require.Equal(t, remainingSize.Load() < 0, true)
	})
}

func TestConcurrentCallsOfPaySettleOnceOnAPaymentStream(t *testing.T) {
	const callerCount, callCount = 32, 30
	runThroughEachProxy(t, 20_000, func(t *testing.T, cluster *scriptedCluster, proxyURL string) {
		member := cluster.openPaymentClient(proxyURL)
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				for call := range callCount {
					transfer := newTransfer(fmt.Sprint(caller, "-", call))
					outcome, err := member.Pay(t.Context(), transfer)
					if err != nil || outcome.ID != transfer.ID || outcome.Status != payment.StatusSettled {
						t.Errorf("payment %s has the outcome %+v and the error %v, expected it to settle", transfer.ID, outcome, err)
					}
				}
			})
		}
		callers.Wait()
		cluster.requireTotalPaid(callerCount * callCount * 100)
	})
}

func TestSubmitKeepsTheOrderOfAFileOnAPaymentStream(t *testing.T) {
	const rowCount = 12_000
	var content strings.Builder
	content.WriteString("id,debtor,creditor,amount,reference\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "p%d,%s,%s,0.01,%s\n", index, getAccountID(0), getAccountID(1), strings.Repeat("€", 140))
	}
	runThroughEachProxy(t, 300_000, func(t *testing.T, cluster *scriptedCluster, proxyURL string) {
		file, err := submit.Validate(t.Context(), strings.NewReader(content.String()), paymentfile.Options{Currency: modelCurrency})
		require.NoError(t, err)
		gateway, err := api.NewClient(cluster.directories[0], proxyURL)
		require.NoError(t, err)
		defer gateway.Close()
		var outcomes []api.Outcome
		require.NoError(t, file.Send(t.Context(), gateway, nil, time.Minute, func(batch submit.Batch) error {
			outcomes = append(outcomes, batch.Outcomes...)
			return nil
		}))
		require.Equal(t, len(outcomes), rowCount)
		for index, outcome := range outcomes {
			require.Equal(t, outcome.ID+outcome.Status, fmt.Sprint("p", index, payment.StatusSettled))
			require.Equal(t, index == 0 || outcomes[index-1].Precedes(*outcome.Position), true)
		}
		cluster.requireTotalPaid(rowCount)
	})
}
