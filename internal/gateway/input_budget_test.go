package gateway

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRequestWithTooManyHeaderFieldsIsRefused(t *testing.T) {
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	configuration := root.NewClientConfig(root.Issue(t, time.Hour))
	for fieldCount, expectedStatus := range map[int]int{90: http.StatusOK, 101: http.StatusRequestHeaderFieldsTooLarge} {
		connection := gateway.dialTLS(configuration)
		connection.sendText(strings.Replace(gateway.formatPayment("", "p", "1"), "\r\n", "\r\n"+strings.Repeat("A: b\r\n", fieldCount), 1))
		response, err := http.ReadResponse(connection.responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, response.StatusCode, expectedStatus)
	}
}

func TestHTTP2ConnectionAdmitsOnlySmallFrames(t *testing.T) {
	const frameHeaderSize, maxFrameSizeSetting = 9, 5
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	configuration := root.NewClientConfig(nil)
	configuration.NextProtos = []string{"h2"}
	connection := gateway.dialTLS(configuration)
	connection.sendText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	header := make([]byte, frameHeaderSize)
	_, err := io.ReadFull(connection.responses, header)
	require.NoError(t, err)
	settings := make([]byte, header[2])
	_, err = io.ReadFull(connection.responses, settings)
	require.NoError(t, err)
	require.Equal(t, bytes.Contains(settings, binary.BigEndian.AppendUint32([]byte{0, maxFrameSizeSetting}, 16<<10)), true)
}

func TestOversizedClientChainIsRefusedAndALargeBatchIsNot(t *testing.T) {
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	configuration := root.NewClientConfig(root.Issue(t, time.Hour))
	connection := gateway.dialTLS(configuration)
	connection.sendText(gateway.formatRequest("POST "+api.BatchesPath, formatJSON(api.Batch{Payments: newPayments("p", 2000)})))
	connection.requireResponse(http.StatusOK, "settled")

	chain, err := configuration.GetClientCertificate(nil)
	require.NoError(t, err)
	chain.Certificate = slices.Repeat(chain.Certificate, 40)
	padded := gateway.dialTLS(configuration)
	_, _ = padded.connection.Write([]byte(gateway.formatPayment("", "padded", "1"))) // The gateway may have closed the connection.
	_, err = padded.responses.ReadByte()
	require.Equal(t, err != nil, true)
}
