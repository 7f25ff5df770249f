package gateway

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func (c *caller) waitUntilRefused() {
	c.t.Helper()
	require.WaitUntil(c.t, 20*time.Second, "the token is refused", func() bool {
		return c.getStatusCode(http.MethodGet, "/openapi.yaml") == http.StatusUnauthorized
	})
}

// revokeToken ends the token of a caller that newScopedCaller has returned for scope.
func (c *caller) revokeToken(scope access.Scope) {
	require.NoError(c.t, access.Store{Directory: c.gateway.directory}.RevokeToken(string(scope)))
	c.waitUntilRefused()
}

func TestBodyThatFollowsARevocationPaysNothing(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer().newScopedCaller(access.ScopePay)
	payer.requireSettled(newPayment("before", "1"))
	body, err := json.Marshal(newPayment("after", "1"))
	require.NoError(t, err)
	connection, err := net.Dial("tcp", strings.TrimPrefix(payer.baseURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	answers := bufio.NewReader(connection)
	readStatus := func() int {
		response, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	fmt.Fprintf(connection, "POST /v1/payments HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", payer.token, len(body))
	require.Equal(t, readStatus(), http.StatusContinue)
	payer.revokeToken(access.ScopePay)
	fmt.Fprintf(connection, "%s", body)
	require.Equal(t, readStatus(), http.StatusUnauthorized)
	cluster.requireTotalPaid(100)
}

func TestRevocationReachesTheOtherGatewayAndOutlastsItsRestart(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, directory := cluster.startPayer(), cluster.newStandbyDirectory(1)
	atPayer, atStandby := map[access.Scope]*caller{}, map[access.Scope]*caller{}
	for _, scope := range []access.Scope{access.ScopePay, access.ScopeReadAll, access.ScopeMonitor} {
		atPayer[scope] = payer.newScopedCaller(scope)
	}
	payer.copyTokens(directory)
	standby := startGateway(t, directory)
	standby.waitUntilReady()
	for scope, original := range atPayer {
		atStandby[scope] = new(*standby)
		atStandby[scope].token = original.token
		require.Equal(t, atStandby[scope].getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusOK)
	}
	atPayer[access.ScopePay].revokeToken(access.ScopePay)
	atStandby[access.ScopePay].waitUntilRefused()
	atStandby[access.ScopeReadAll].revokeToken(access.ScopeReadAll)
	atPayer[access.ScopeReadAll].waitUntilRefused()

	require.WaitUntil(t, time.Minute, "the standby has stored both revocations", func() bool {
		files, _ := os.ReadDir(filepath.Join(filepath.Dir(directory.GetAccessLogPath()), "revoked"))
		return len(files) == 2
	})
	standby.stop()
	payer.stop()
	startGateway(t, directory)
	require.Equal(t, atStandby[access.ScopePay].getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusUnauthorized)
	require.Equal(t, atStandby[access.ScopeMonitor].getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusOK)
}

func TestRevocationAtThePayerRefusesACallThatPrecedesTheNextProbe(t *testing.T) {
	cluster := newScriptedCluster(t)
	first, directory := cluster.startPayer().newScopedCaller(access.ScopePay), cluster.newStandbyDirectory(1)
	first.copyTokens(directory)
	standby := startGateway(t, directory)
	revoked := *standby
	revoked.token = first.token
	revoked.requireSettled(newPayment("before", "1"))
	hash := sha256.Sum256([]byte(first.token))
	first.gateway.authenticator.Revocations.Merge(hash[:])
	revoked.requireError(http.MethodPost, "/v1/payments", newPayment("after", "4"), http.StatusUnauthorized, api.CodeUnauthorized, "")
	standby.requireSettled(newPayment("valid", "2"))
	cluster.requireTotalPaid(300)
}

// copyTokens gives directory the token files of the gateway of c.
func (c *caller) copyTokens(directory *config.Directory) {
	require.NoError(c.t, os.CopyFS(filepath.Join(directory.Path, access.DirectoryName), os.DirFS(filepath.Join(c.gateway.directory.Path, access.DirectoryName))))
}

func TestRevocationReachesAGatewayWhileNoneIsPaying(t *testing.T) {
	cluster := newScriptedCluster(t)
	first, directory := cluster.startGateway(0).newScopedCaller(access.ScopePay), cluster.newStandbyDirectory(1)
	first.copyTokens(directory)
	second := *startGateway(t, directory)
	second.token = first.token
	require.Equal(t, second.getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusOK)
	first.revokeToken(access.ScopePay)
	second.waitUntilRefused()
}

func TestCallThatWaitsForThePayerEndsWithARevocationThere(t *testing.T) {
	cluster := newScriptedCluster(t)
	first, directory := cluster.startPayer().newScopedCaller(access.ScopePay), cluster.newStandbyDirectory(1)
	first.copyTokens(directory)
	first.revokeToken(access.ScopePay)
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	standby := startGateway(t, directory)
	revoked := *standby
	revoked.token = first.token
	// The call is refused in any order of events. The delay lets it pass the checks that precede the first probe.
	defer time.AfterFunc(500*time.Millisecond, func() {
		cluster.setScript(nil)
		cluster.releaseWithheld()
	}).Stop()
	revoked.requireError(http.MethodPost, "/v1/payments", newPayment("p", "1"), http.StatusUnauthorized, api.CodeUnauthorized, "")
	standby.requireSettled(newPayment("q", "2"))
	cluster.requireTotalPaid(200)
}

func TestRevocationReachesAnIdleGatewayAfterAPartition(t *testing.T) {
	cluster := newScriptedCluster(t)
	var isHealed atomic.Bool
	settings := &cluster.directories[0].Settings
	settings.Gateway.AdvertiseAddress = strings.TrimPrefix(startProxy(t, func() string {
		if isHealed.Load() {
			return settings.Listen.Gateway
		}
		return cluster.directories[3].Settings.Listen.Gateway
	}, nil), "http://")
	first, directory := cluster.startPayer().newScopedCaller(access.ScopePay), cluster.newStandbyDirectory(1)
	first.copyTokens(directory)
	position := first.requireSettled(newPayment("p", "1"))
	second := *startGateway(t, directory)
	second.token = first.token
	second.waitUntilReconciled(position)
	require.Equal(t, second.getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusOK)
	isHealed.Store(true)
	first.revokeToken(access.ScopePay)
	second.waitUntilRefused()
	require.WaitUntil(t, 20*time.Second, "the gateway is a standby", func() bool { return second.getStatus().Role == election.RoleStandby })
	require.Equal(t, second.getStatus().ClaimCount, 0)
}

func TestStartingGatewayLearnsOfRevocationsBeforeItAnswers(t *testing.T) {
	cluster := newScriptedCluster(t)
	first, directory := cluster.startPayer().newScopedCaller(access.ScopePay), cluster.newStandbyDirectory(1)
	first.copyTokens(directory)
	standby, known := startGateway(t, directory), newPayment("p", "1")
	standby.waitUntilReconciled(first.requireSettled(known))
	standby.stop()
	// The record of the revocation is withheld too, so the ledger's response lacks it and only the paying gateway can disclose it.
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	first.revokeToken(access.ScopePay)
	startTime := time.Now()
	standby = startGateway(t, directory)
	revoked := *standby
	revoked.token = first.token
	repeat := revoked.sendRequest(http.MethodPost, "/v1/payments?timeout_ms=700", known)
	require.NoError(t, repeat.Body.Close())
	if status := revoked.getStatusCode(http.MethodGet, "/openapi.yaml?timeout_ms=1"); time.Since(startTime) < election.DiscoveryTimeout {
		require.Equal(t, repeat.StatusCode, http.StatusGatewayTimeout)
		require.Equal(t, status, http.StatusServiceUnavailable)
	}
	// Without a quorum, the wait ends by itself.
	require.Equal(t, standby.submitPayment(known, http.StatusOK).Repeated, true)
	cluster.setScript(nil)
	cluster.releaseWithheld()
	revoked.waitUntilRefused()
}

// isDisconnected reports whether connection has been closed or reset, even if input is still unread.
func isDisconnected(connection *net.TCPConn) bool {
	raw, err := connection.SyscallConn()
	if err != nil {
		return true
	}
	var peerError error
	err = raw.Control(func(descriptor uintptr) { _, peerError = syscall.Getpeername(int(descriptor)) })
	return err != nil || peerError != nil
}

func TestRevocationResetsAReadWithUnsentData(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	payer.submitBatches(10)
	reader := payer.newScopedCaller(access.ScopeReadAll)
	// The first write of a stream exceeds this receive buffer, so data is unsent however early the revocation comes.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
		})
	}}
	openStream := func(token string) *net.TCPConn {
		connection, err := dialer.Dial("tcp", strings.TrimPrefix(payer.baseURL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		fmt.Fprintf(connection, "GET /v1/stream?follow=true HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n\r\n", token)
		_, err = io.CopyN(io.Discard, connection, 4096)
		require.NoError(t, err)
		return connection.(*net.TCPConn)
	}
	valid, revoked := openStream(payer.token), openStream(reader.token)
	reader.revokeToken(access.ScopeReadAll)
	require.WaitUntil(t, 20*time.Second, "the connection is reset", func() bool { return isDisconnected(revoked) })
	require.Equal(t, isDisconnected(valid), false)
}

func TestCallsEndAndReportAStalledReadOfTheTokenFiles(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	revoked := payer.newScopedCaller(access.ScopePay)
	revoked.requireSettled(newPayment("before", "1"))
	// A read of a FIFO blocks while it has a writer.
	path := filepath.Join(payer.gateway.directory.Path, access.DirectoryName, "stalled.toml")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	payer.waitForProblem("gateway_cannot_pay", "token files")
	require.NoError(t, access.Store{Directory: payer.gateway.directory}.RevokeToken(string(access.ScopePay)))
	for _, sender := range []*caller{payer, revoked} {
		sender.requireError(http.MethodPost, "/v1/payments?timeout_ms=1", newPayment("stalled", "1"), http.StatusServiceUnavailable, api.CodeUnavailable, "token files")
	}
	standby.requireSettled(newPayment("forwarded", "1"))

	require.NoError(t, errors.Join(os.Remove(path), pipe.Close()))
	revoked.waitUntilRefused()
	payer.requireSettled(newPayment("after", "1"))
	cluster.requireTotalPaid(300)
}
