package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *scriptedCluster, *caller)) {
	for _, hasTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("TLS=%t", hasTLS), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			if hasTLS {
				writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
			}
			test(t, cluster, cluster.startGateway(0))
		})
	}
}

// startStreamingNginx puts the configuration of docs/integrating/payment-stream.md in front of c.
func (c *caller) startStreamingNginx(cluster *scriptedCluster) {
	settings := &c.gateway.directory.Settings
	upstream := "grpc://" + settings.Listen.Gateway
	if settings.Gateway.TLSCertificate != "" {
		upstream = "grpcs://" + settings.Listen.Gateway
	}
	c.baseURL = cluster.startNginxWithLocations(
		"location = /v1/payment-stream { grpc_pass " + upstream + "; postpone_output 0; client_max_body_size 0; client_body_timeout 130s; grpc_read_timeout 130s; }")
}

func TestPaymentStreamIsFullDuplexBehindNginx(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		gateway.startStreamingNginx(cluster)
		stream := gateway.openRawStream("")
		stream.writeText(encodeLines(newPayment("first", "1")))
		stream.requireLines("settled")
		// Both directions exceed the buffers of the sockets and the windows of HTTP/2 and of the stream.
		payments := newPayments("p", 40_000)
		go func() {
			_, err := io.WriteString(stream.body, encodeLines(payments...))
			stream.body.CloseWithError(err)
		}()
		time.Sleep(500 * time.Millisecond)
		stream.requireOrderedOutcomes(payments)
		stream.requireEnd()
		cluster.requireTotalPaid(100 + int64(len(payments)))
	})
}

func TestStoppingGatewayEndsAPaymentStreamBehindNginx(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	gateway.startStreamingNginx(cluster)
	stream := gateway.openRawStream("")
	stream.writeText(encodeLines(newPayment("first", "1")))
	stream.requireLines("settled")
	gateway.stop()
	require.Equal(t, stream.requireLines(api.CodeUnavailable)[0].Line, 0)
}

func TestOtherRoutesUseOnlyHTTP1(t *testing.T) {
	cluster := newScriptedCluster(t)
	writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
	gateway := cluster.startGateway(0)
	for offersHTTP1, expectedStatus := range map[bool]int{true: http.StatusOK, false: http.StatusBadRequest} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(offersHTTP1)
		transport.Protocols.SetHTTP2(true)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+cluster.directories[0].Settings.Listen.Gateway+"/v1/status", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+gateway.token)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		transport.CloseIdleConnections()
		require.Equal(t, response.StatusCode, expectedStatus)
		require.Equal(t, response.ProtoMajor == 1, offersHTTP1)
	}
}
