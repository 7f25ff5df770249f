package gateway

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/testing/require"
)

func TestHeadRequestOfAFollowedStreamEnds(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	// Each call needs the connection of the previous one.
	pooled := gateway.client.WithTransport(func(*tls.Config) http.RoundTripper { return &http.Transport{MaxConnsPerHost: 1} })
	defer pooled.Close()
	for range maxStreams + 1 {
		require.NoError(t, pooled.Call(t.Context(), http.MethodHead, "/v1/stream?follow=true", nil, nil))
	}
}

func TestIdleStreamDoesNotClaimThePayingSession(t *testing.T) {
	cluster := newScriptedCluster(t)
	directory := cluster.newStandbyDirectory(1)
	directory.Settings.Gateway.AdvertiseAddress = cluster.directories[3].Settings.Listen.Gateway
	cluster.directories[0].Settings.Gateway.AdvertiseAddress = directory.Settings.Gateway.AdvertiseAddress
	gateway := cluster.startPayer()
	startGateway(t, directory).requireSettled(newPayment("p", "1"))
	require.WaitUntil(t, 20*time.Second, "the gateway is idle", func() bool { return gateway.getStatus().Role == election.RoleIdle })
	// A stream reads the head in the same way at its start and while it is idle.
	streamed, _ := gateway.readStream("")
	require.Equal(t, streamed, "p")
	require.Equal(t, gateway.getStatus().ClaimCount, 1)
}
