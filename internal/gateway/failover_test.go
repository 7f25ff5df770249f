package gateway

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// newStandbyDirectory returns a directory for a further gateway of member 0, which listens on the
// gateway address of member addressIndex.
func (c *scriptedCluster) newStandbyDirectory(addressIndex int) *config.Directory {
	return c.newGatewayDirectory(0, c.directories[addressIndex].Settings.Listen.Gateway)
}

func (c *scriptedCluster) newGatewayDirectory(member int, address string) *config.Directory {
	standby := *c.directories[member]
	standby.Path, standby.Settings.Listen.Gateway = c.t.TempDir(), address
	standby.Settings.Gateway.AdvertiseAddress = ""
	for _, name := range []string{config.GatewayKeyFileName, config.GatewayTokenFileName} {
		require.NoError(c.t, os.Link(filepath.Join(c.directories[member].Path, name), filepath.Join(standby.Path, name)))
	}
	return &standby
}

func (c *scriptedCluster) startStandby(addressIndex int) *caller {
	return startGateway(c.t, c.newStandbyDirectory(addressIndex))
}

// advertiseRelay makes other gateways reach that of directory through a relay. After the returned function
// has been called, the relay accepts connections and discards what they send, like a failed link.
func advertiseRelay(t *testing.T, directory *config.Directory) (cutLink func()) {
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = relay.Close() })
	directory.Settings.Gateway.AdvertiseAddress = relay.Addr().String()
	connected, cutLink := context.WithCancel(t.Context())
	go func() {
		for inbound, err := relay.Accept(); err == nil; inbound, err = relay.Accept() {
			go relayConnection(connected, inbound, directory.Settings.Listen.Gateway)
		}
	}()
	return cutLink
}

func relayConnection(connected context.Context, inbound net.Conn, address string) {
	defer inbound.Close()
	if outbound, err := new(net.Dialer).DialContext(connected, "tcp", address); err == nil {
		defer outbound.Close()
		context.AfterFunc(connected, func() { _ = outbound.Close() })
		go func() { _, _ = io.Copy(inbound, outbound) }()
		// AfterFunc runs asynchronously, so a call that follows the cut could otherwise pass.
		for buffer := make([]byte, 32<<10); ; {
			size, err := inbound.Read(buffer)
			if err != nil || connected.Err() != nil {
				break
			}
			_, _ = outbound.Write(buffer[:size])
		}
	}
	_, _ = io.Copy(io.Discard, inbound)
}

func (c *caller) getStatus() election.Status { return c.gateway.elector.GetStatus() }

// waitUntilReconciled makes no call.
func (c *caller) waitUntilReconciled(position api.Position) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "the outbox is reconciled", func() bool { return c.getStatus().ReconciledSequence >= position.Sequence })
}

func (c *caller) requireFound(paymentID string, expected api.Position) {
	c.t.Helper()
	require.Equal(c.t, callEndpoint[api.OrderedPayment](c, http.MethodGet, api.GetPaymentPath(paymentID), nil, http.StatusOK).Position, expected)
}

func TestEveryGatewayFindsThePaymentsOfTheOthers(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateways := []*caller{cluster.startGateway(0), cluster.startStandby(1), cluster.startStandby(2)}
	for round := range 6 {
		id := fmt.Sprint("p", round)
		gateways[(round+1)%3].requireError(http.MethodGet, api.GetPaymentPath(id), nil, http.StatusNotFound, api.CodeNotFound, "")
		position := gateways[round%3].requireSettled(newPayment(id, "1"))
		for _, gateway := range gateways {
			gateway.requireFound(id, position)
		}
	}
	cluster.requireTotalPaid(600)
}

func TestSupersededGatewayFindsThePaymentOfItsSuccessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	cutLink := advertiseRelay(t, cluster.directories[0])
	first, second := cluster.startGateway(0), cluster.startStandby(1)
	first.requireSettled(newPayment("before", "1"))
	// No replica tells the first gateway that it has been superseded.
	cluster.hasStaleQueries.Store(true)
	cutLink()
	first.requireFound("after", second.requireSettled(newPayment("after", "1")))
}

// submitThroughAll sends the same payments through every gateway at once, in batches of different sizes.
func submitThroughAll(t *testing.T, gateways []*caller, payments []api.Payment) {
	var group sync.WaitGroup
	outcomes := make([][]api.Outcome, len(gateways))
	for index, gateway := range gateways {
		group.Go(func() {
			for batch := range slices.Chunk(payments, 10+index) {
				answer, err := gateway.client.SubmitBatch(t.Context(), batch)
				if err != nil {
					t.Error(err)
				}
				outcomes[index] = append(outcomes[index], answer...)
			}
		})
	}
	group.Wait()
	isReportedNew := make([]bool, len(payments))
	for _, reported := range outcomes {
		require.Equal(t, len(reported), len(payments))
		requireAscendingOutcomes(t, reported)
		for index, outcome := range reported {
			require.Equal(t, *outcome.Position, *outcomes[0][index].Position)
			if !outcome.Repeated && isReportedNew[index] {
				t.Fatalf("two outcomes of payment %s are not marked as repeated", outcome.ID)
			}
			isReportedNew[index] = isReportedNew[index] || !outcome.Repeated
		}
	}
}

func (c *scriptedCluster) dropSomeReplies() {
	random := rand.New(rand.NewPCG(5, 6))
	c.setScript(func(*protocol.Request) delivery {
		if random.IntN(10) == 0 {
			return executeWithoutReply
		}
		return executeAndReply
	})
}

func TestTwoGatewaysOfOneMemberPayOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.dropSomeReplies()
	submitThroughAll(t, []*caller{cluster.startGateway(0), cluster.startStandby(1)}, newPayments("p", 300))
	cluster.requireTotalPaid(300)
}

func TestGatewaysThatCannotReachEachOtherPayOnceAndReportIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.dropSomeReplies()
	var gateways []*caller
	for _, directory := range []*config.Directory{cluster.directories[0], cluster.newStandbyDirectory(1)} {
		directory.Settings.Gateway.AdvertiseAddress = cluster.directories[3].Settings.Listen.Gateway
		gateways = append(gateways, startGateway(t, directory))
	}
	submitThroughAll(t, gateways, newPayments("p", 300))
	for index, submitted := range newPayments("alternating", 3) {
		gateways[index%2].requireSettled(submitted)
	}
	cluster.requireTotalPaid(303)
	gateways[0].waitForWarning("gateway_contention")
}

func TestGatewaysDoNotInterruptEachOther(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS: ", usesTLS), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			if usesTLS {
				writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
			}
			gateways := []*caller{cluster.startGateway(0), cluster.startStandby(1), cluster.startStandby(2)}
			const callCount = 30
			for index, submitted := range newPayments("p", callCount) {
				_, err := gateways[index%3].client.SubmitPayment(t.Context(), submitted)
				require.NoError(t, err)
			}
			cluster.requireTotalPaid(callCount)
			// One claim is expected. A starved machine can delay a probe, which causes another.
			if claimCount := gateways[0].getStatus().ClaimCount + gateways[1].getStatus().ClaimCount + gateways[2].getStatus().ClaimCount; claimCount > 3 {
				t.Errorf("%d alternating calls caused %d claims", callCount, claimCount)
			}
		})
	}
}

func TestStandbyCompletesABatchThatThePayerBegan(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent: ", isSilent), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			var failPayer func()
			if isSilent {
				failPayer = advertiseRelay(t, cluster.directories[0])
			}
			payer, standby := cluster.startGateway(0), cluster.startStandby(1)
			if payer.waitUntilReady(); !isSilent {
				failPayer = payer.stop
			}
			standby.waitUntilReady()
			cluster.withholdPayment("p1000")
			var outcomes []api.Outcome
			failures := make(chan error)
			go func() {
				var err error
				outcomes, err = standby.client.SubmitBatch(t.Context(), newPayments("p", 3000))
				failures <- err
			}()
			cluster.waitForRequests(3)
			failPayer()
			require.NoError(t, <-failures)
			requireAscendingOutcomes(t, outcomes)
			cluster.replayRequests()
			cluster.requireTotalPaid(3000)
			require.Equal(t, standby.getStatus().Role, election.RolePaying)
		})
	}
}

func TestPaymentReportedAbsentIsNotMadeByTheSupersededGateway(t *testing.T) {
	cluster := newScriptedCluster(t)
	cutLink := advertiseRelay(t, cluster.directories[0])
	first, second := cluster.startGateway(0), cluster.startStandby(1)
	first.waitUntilReady()
	cluster.treatPayments(withhold)
	first.requireUnknownOutcome(newPayment("p", "1"))
	cluster.waitForRequests(1)
	cutLink()
	second.requireError(http.MethodGet, "/v1/payments/p", nil, http.StatusNotFound, api.CodeNotFound, "")
	cluster.setScript(nil)
	cluster.releaseWithheld()
	first.requireSettled(newPayment("q", "2"))
	cluster.requireTotalPaid(200)
}

func TestIdleStandbyTakesOverWithoutHistory(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startGateway(0), cluster.startStandby(1)
	position := payer.requireSettled(newPayment("p", "1"))
	standby.waitUntilReconciled(position)
	payer.stop()
	cluster.pruneHistory()
	standby.requireSettled(newPayment("q", "1"))
	require.Equal(t, standby.requireSettled(newPayment("p", "1")), position)
	cluster.requireTotalPaid(200)
}

func TestStandbyThatCannotReconcileFindsTheNextPayer(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startGateway(0)
	payer.requireSettled(newPayment("p", "1"))
	payer.stop()
	cluster.pruneHistory()
	payer = cluster.startPayer()
	standby := cluster.startStandby(1)
	standby.requireSettled(newPayment("q", "1"))
	payer.stop()
	cluster.startPayer()
	standby.requireSettled(newPayment("r", "1"))
	cluster.requireTotalPaid(300)
}

func TestGatewayWithoutAnOutboxOrHistoryPaysThroughAnother(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startGateway(0)
	position := payer.requireSettled(newPayment("p", "1"))
	payer.stop()
	cluster.pruneHistory()
	cluster.startGateway(0).waitUntilReady()
	standby := cluster.startStandby(1)
	require.Equal(t, standby.requireSettled(newPayment("p", "1")), position)
	standby.requireSettled(newPayment("q", "1"))
	standby.waitForWarning("gateway_standby_behind")
	cluster.requireTotalPaid(200)
}
