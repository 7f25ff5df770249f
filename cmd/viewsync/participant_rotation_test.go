package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestParticipantsGatewayProvesItsOutboxAfterARotationWithoutARestart(t *testing.T) {
	// The gateway reports gateway_cannot_pay after 3 s.
	const observationTime = 4 * time.Second
	c := startGovernedCluster(t, 0)
	first, second, _ := c.admitParticipants()
	first.kill()
	logFile, err := os.CreateTemp(t.TempDir(), "log")
	require.NoError(t, err)
	defer logFile.Close()
	command := newViewsyncCommand(t, first.getArguments("gateway")...)
	command.Stderr = logFile
	require.NoError(t, command.Start())
	defer func() { _ = errors.Join(command.Process.Kill(), command.Wait()) }() // Wait reports the signal.

	requireOutcome(t, first.Client, second.newTransferTo("before", first.account, 1), payment.ReasonNone, false)
	// Only a session with requests fails before the gateway has the new key.
	loadContext, stopLoad := context.WithCancel(newTestContext(t))
	defer stopLoad()
	go func() {
		for number := 0; wait.Sleep(loadContext, time.Millisecond) == nil; number++ {
			_, _ = first.Pay(loadContext, second.newTransferTo(fmt.Sprint("load-", number), first.account, 1))
		}
	}()
	first.runCommand("keys rotate")
	time.Sleep(observationTime)
	stopLoad()
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	_, afterRotation, isVerified := strings.Cut(string(log), "gateway is verifying an outbox that its key has not signed")
	if !isVerified || strings.Contains(afterRotation, "gateway_cannot_pay") || strings.Count(string(log), "gateway listening") != 1 {
		t.Errorf("the log is %s, expected one start and a proof of the outbox, without gateway_cannot_pay", log)
	}
	requireOutcome(t, first.Client, second.newTransferTo("before", first.account, 1), payment.ReasonNone, true)
}
