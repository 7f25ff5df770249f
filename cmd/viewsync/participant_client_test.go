package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestParticipantsClientFollowsARotationAndReportsASuspension(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, _ := c.admitParticipants()
	opened, err := client.Open(participant.path)
	require.NoError(t, err)
	defer opened.Close()
	submitRead := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := opened.Submit(ctx, payment.AppendReadVersion(nil))
		return err
	}
	require.WaitUntil(t, testTimeout, "the client has a session", func() bool { return submitRead() == nil })
	participant.runCommand("keys rotate")
	require.WaitUntil(t, testTimeout, "the client uses the new key", func() bool { return submitRead() == nil })
	c.decideProposal("suspend 1024", 0, 1, 2)
	require.WaitUntil(t, testTimeout, "the client reports its retired key", func() bool { return errors.Is(submitRead(), client.ErrKeyRetired) })
}
