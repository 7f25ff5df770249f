package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// writeCertificate gives directory a certificate that is valid between two times relative to now.
func writeCertificate(t *testing.T, directory *config.Directory, start, end time.Duration) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(start), NotAfter: time.Now().Add(end)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(directory.Path, "certificate.pem"), filepath.Join(directory.Path, "key.pem")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	directory.Settings.Gateway.TLSCertificate, directory.Settings.Gateway.TLSKey = certificatePath, keyPath
}

func TestTLS(t *testing.T) {
	cluster := newScriptedCluster(t)
	plain := *cluster.directories[0]
	for address, expected := range map[string]bool{
		"127.0.0.1:1": true, "[::1]:1": true, "localhost:1": true, "0.0.0.0:1": false, ":1": false, "[::]:1": false, "localhost.example:1": false,
	} {
		if api.IsLoopback(address) != expected {
			t.Errorf("IsLoopback(%q) is not %t", address, expected)
		}
	}
	exposed := plain
	exposed.Settings.Listen.Gateway = strings.Replace(plain.Settings.Listen.Gateway, "127.0.0.1", "0.0.0.0", 1)
	if _, err := Listen(&exposed, newTestOptions()); err == nil || !strings.Contains(err.Error(), "tls_certificate") {
		t.Errorf("Listen on all interfaces without TLS returned %v", err)
	}
	// NewClient makes no connection.
	if _, err := api.NewClient(&plain, "http://gateway.invalid:1"); err == nil || !strings.Contains(err.Error(), "unencrypted") {
		t.Errorf("NewClient of a remote http URL returned %v", err)
	}

	settings := &cluster.directories[0].Settings
	writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
	if outcome, err := cluster.startGateway(0).client.SubmitPayment(t.Context(), newPayment("p", "1")); err != nil || outcome.Status != "settled" {
		t.Errorf("a payment over TLS has outcome %+v and error %v", outcome, err)
	}
	for _, scheme := range []string{"http://", "https://"} {
		untrusting, err := api.NewClient(&plain, scheme+settings.Listen.Gateway)
		require.NoError(t, err)
		if _, err := untrusting.SubmitPayment(t.Context(), newPayment("q", "1")); err == nil {
			t.Errorf("a call to %s without the certificate succeeded", scheme)
		}
	}
	cluster.requireTotalPaid(100)
}

func TestTLSKeyThatOthersCanReadIsRefused(t *testing.T) {
	directory := newScriptedCluster(t).directories[0]
	writeCertificate(t, directory, -time.Hour, time.Hour)
	require.NoError(t, os.Chmod(directory.Settings.Gateway.TLSKey, 0o644))
	_, err := Listen(directory, newTestOptions())
	require.ErrorContains(t, err, "has mode 0644")
}

func TestInvalidCertificateIsAProblemUntilItIsReplaced(t *testing.T) {
	for expected, start := range map[string]time.Duration{"has expired": -2 * time.Hour, "not yet valid": time.Hour} {
		t.Run(expected, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			writeCertificate(t, cluster.directories[0], start, start+time.Hour)
			gateway := cluster.startGateway(0)
			gateway.waitForProblem("gateway_certificate_invalid", expected)
			writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
			gateway.waitUntilHealthy()
			renewed, err := api.NewClient(cluster.directories[0], "")
			require.NoError(t, err)
			defer renewed.Close()
			_, err = renewed.SubmitPayment(t.Context(), newPayment("p", "1"))
			require.NoError(t, err)
		})
	}
}
