package main

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// M3404
func TestParticipantsStreamContinuesAcrossARotation(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, payer := c.admitParticipants()
	directory, err := config.LoadDirectory(participant.path)
	require.NoError(t, err)
	token, err := directory.ReadGatewayToken()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(newTestContext(t), http.MethodGet, "http://"+directory.Settings.Listen.Gateway+"/v1/stream?follow=true", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	events := bufio.NewScanner(response.Body)
	scanUntil := func(text string) bool {
		for events.Scan() {
			if strings.Contains(events.Text(), text) {
				return true
			}
		}
		return false
	}
	require.Equal(t, scanUntil("for opening"), true)
	participant.runCommand("keys rotate")
	requireOutcome(t, payer, participant.newTransferTo("later", payment.GenerateAccount(0, 4).ID, 1), payment.ReasonNone, false)
	require.Equal(t, scanUntil("for later"), true)

	// H3983: the session that has ordered the stream's first read has ended with the key.
	positionRequest := request.Clone(request.Context())
	positionRequest.URL.Path, positionRequest.URL.RawQuery = "/v1/position", ""
	position, err := http.DefaultClient.Do(positionRequest)
	require.NoError(t, err)
	defer position.Body.Close()
	require.Equal(t, position.StatusCode, http.StatusOK)
}
