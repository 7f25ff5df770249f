package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestParticipantsGatewayPaysAfterARotationWithoutARestart(t *testing.T) {
	// The gateway reports gateway_cannot_pay after 3 s.
	const observationTime = 4 * time.Second
	c := startGovernedCluster(t, 0)
	first, second, _ := c.admitParticipants()
	first.kill()
	readLog, _ := first.startLoggedGateway()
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
	log := readLog()
	_, afterRotation, hasMoved := strings.Cut(log, "moved to the participant's new key")
	if !hasMoved || strings.Contains(afterRotation, "gateway_cannot_pay") || strings.Count(log, "gateway listening") != 1 {
		t.Errorf("the log is %s, expected one start and a change of the key, without gateway_cannot_pay", log)
	}
	requireOutcome(t, first.Client, second.newTransferTo("before", first.account, 1), payment.ReasonNone, true)
}

// The holder of the suspended key may have written the outbox that the gateway has opened.
func TestParticipantsGatewayProvesItsOutboxAfterASuspension(t *testing.T) {
	c := startGovernedCluster(t, 0)
	first, second, _ := c.admitParticipants()
	first.kill()
	_, stopGateway := first.startLoggedGateway()
	before := second.newTransferTo("before", first.account, 1)
	requireOutcome(t, first.Client, before, payment.ReasonNone, false)
	stopGateway()
	readLog, _ := first.startLoggedGateway()
	requireOutcome(t, first.Client, before, payment.ReasonNone, true)

	c.decideProposal("suspend 1024", 0, 1, 2)
	restored := createParticipantKeys(t, "first")
	c.decideProposal("keys 1024 "+restored.getDescriptorPath(), 0, 1, 2)
	require.NoError(t, os.Rename(filepath.Join(restored.path, config.GatewayKeyFileName), filepath.Join(first.path, config.GatewayKeyFileName)))
	requireOutcome(t, first.Client, second.newTransferTo("after", first.account, 1), payment.ReasonNone, false)
	requireOutcome(t, second.Client, first.newTransferTo("received", second.account, 1), payment.ReasonNone, false)
	_, afterChange, _ := strings.Cut(readLog(), "moved to the participant's new key")
	requireContains(t, afterChange, "gateway is verifying an outbox that its key has not signed")
	returned, err := first.ReturnPayment(newTestContext(t), payment.Return{ID: "returned", Original: payment.Selector{ID: "received"}, Amount: 1})
	require.NoError(t, err)
	require.Equal(t, returned.Reason, payment.ReasonNone)
}

// startLoggedGateway returns functions that read the log of the gateway, and that stop it after it has synced its outbox.
func (p *testParticipant) startLoggedGateway() (readLog func() string, stop func()) {
	logFile, err := os.CreateTemp(p.t.TempDir(), "log")
	require.NoError(p.t, err)
	command := newViewsyncCommand(p.t, p.getArguments("gateway")...)
	command.Stderr = logFile
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() { _ = errors.Join(command.Process.Kill(), command.Wait(), logFile.Close()) }) // Wait reports the signal.
	readLog = func() string {
		log, err := os.ReadFile(logFile.Name())
		require.NoError(p.t, err)
		return string(log)
	}
	return readLog, func() {
		require.NoError(p.t, command.Process.Signal(os.Interrupt))
		require.NoError(p.t, command.Wait())
	}
}
