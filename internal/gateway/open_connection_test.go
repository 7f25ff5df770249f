package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// plainConnection makes calls without a fencing token on one connection.
type plainConnection struct {
	*caller
	socket  net.Conn
	answers *bufio.Reader
}

func (c *caller) dialPlainConnection() *plainConnection {
	socket, err := net.Dial("tcp", c.gateway.apiListener.Addr().String())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = socket.Close() })
	return &plainConnection{c, socket, bufio.NewReader(socket)}
}

// openPlainConnection returns once the gateway has answered a call on the connection.
func (c *caller) openPlainConnection() *plainConnection {
	opened := c.dialPlainConnection()
	opened.requireStatus("GET /readyz", "", http.StatusNoContent)
	return opened
}

func (c *plainConnection) requireStatus(route, body string, expectedStatus int) (isClosed bool) {
	c.t.Helper()
	status, isClosed := c.sendRequest(route, body)
	require.Equal(c.t, status, expectedStatus)
	return isClosed
}

func (c *plainConnection) sendRequest(route, body string) (status int, isClosed bool) {
	c.t.Helper()
	_, err := fmt.Fprintf(c.socket, "%s?timeout_ms=60000 HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", route, c.token, len(body), body)
	require.NoError(c.t, err)
	response, err := http.ReadResponse(c.answers, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, response.Close
}

// A gateway cannot tell a call that is written after the 404 from one that TCP retransmits then.
func TestCallOnAConnectionThatWasIdleDuringNotFoundIsRefusedOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	for index, receiver := range []*caller{payer, cluster.startStandby(1)} {
		connection, fencedID := receiver.openPlainConnection(), fmt.Sprint("fenced-", index)
		unrelated := receiver.openPlainConnection()
		payer.requireNotFound(api.GetPaymentPath(fencedID))
		require.Equal(t, connection.requireStatus("POST /v1/payments", formatJSON(newPayment(fencedID, "1")), http.StatusServiceUnavailable), false)
		cluster.requireTotalPaid(int64(200 * index))
		connection.requireStatus("POST /v1/payments", formatJSON(newPayment(fencedID, "1")), http.StatusOK)
		unrelated.requireStatus("POST /v1/payments", formatJSON(newPayment(fmt.Sprint("unrelated-", index), "1")), http.StatusOK)
	}
}

func TestPaymentFollowsItsLookupOnTheSameConnection(t *testing.T) {
	cluster := newScriptedCluster(t)
	for index, receiver := range []*caller{cluster.startPayer(), cluster.startStandby(1)} {
		connection, submitted := receiver.openPlainConnection(), newPayment(fmt.Sprint("p", index), "1")
		connection.requireStatus("GET "+api.GetPaymentPath(submitted.ID), "", http.StatusNotFound)
		connection.requireStatus("POST /v1/payments", formatJSON(submitted), http.StatusOK)
	}
}

func TestStatusChangeOnAConnectionThatWasIdleDuringALaterOneIsRefused(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	connection := payer.openPlainConnection()
	// The second refusal closes the connection.
	for _, expectedIsClosed := range []bool{false, true} {
		require.Equal(t, payer.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
		require.Equal(t, connection.requireStatus("PUT "+api.GetAccountStatusPath(getAccountID(0)), `{"status": "open"}`, http.StatusServiceUnavailable), expectedIsClosed)
	}
	payer.requireOutcomes("account_blocked", newPayment("p", "1"))
}

func TestRetryOnAnotherIdleConnectionIsAccepted(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	first, second, body := payer.openPlainConnection(), payer.openPlainConnection(), formatJSON(newPayment("p", "1"))
	payer.requireNotFound(api.GetPaymentPath("p"))
	first.requireStatus("POST /v1/payments", body, http.StatusServiceUnavailable)
	status, _ := second.sendRequest("POST /v1/payments", body)
	knownbug.ExpectFailure(t, "L531", func(t testing.TB) { require.Equal(t, status, http.StatusOK) })
	first.requireStatus("POST /v1/payments", body, http.StatusOK)
}

func TestLookupBeforeEachAttemptDoesNotStarveAPaymentOnARefilledPool(t *testing.T) {
	cluster := newScriptedCluster(t)
	for index, receiver := range []*caller{cluster.startPayer(), cluster.startStandby(1)} {
		// pool is a FIFO queue of idle connections.
		var pool []*plainConnection
		takeConnection := func() (taken *plainConnection) {
			if len(pool) == 0 {
				return receiver.dialPlainConnection()
			}
			taken, pool = pool[0], pool[1:]
			return taken
		}
		sendRequest := func(connection *plainConnection, route, body string) int {
			status, isClosed := connection.sendRequest(route, body)
			if !isClosed {
				pool = append(pool, connection)
			}
			return status
		}
		sendConcurrentCalls := func() {
			for _, connection := range []*plainConnection{takeConnection(), takeConnection(), takeConnection()} {
				require.Equal(t, sendRequest(connection, "GET /readyz", ""), http.StatusNoContent)
			}
		}
		submitted, refusalCount := newPayment(fmt.Sprint("p", index), "1"), 0
		for ; refusalCount <= drainRefusalCount; refusalCount++ {
			sendConcurrentCalls()
			require.Equal(t, sendRequest(takeConnection(), "GET "+api.GetPaymentPath(submitted.ID), ""), http.StatusNotFound)
			if sendRequest(takeConnection(), "POST /v1/payments", formatJSON(submitted)) == http.StatusOK {
				break
			}
		}
		require.Equal(t, refusalCount, drainRefusalCount)
		cluster.requireTotalPaid(int64(100 * (index + 1)))
		sendConcurrentCalls()
		require.Equal(t, len(pool), 3)
	}
}

func TestDrainCoversOneHostUntilItsCallPassesOrStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table refusedCalls
		slowKey, fastKey := refusedCallKey{"a", 1}, refusedCallKey{"a", 2}
		for range drainRefusalCount {
			require.Equal(t, table.isDraining("a"), false)
			time.Sleep(time.Minute)
			table.recordAttempt(slowKey, true)
		}
		for range drainRefusalCount {
			table.recordAttempt(fastKey, true)
		}
		table.recordAttempt(fastKey, false)
		time.Sleep(2 * time.Minute)
		require.Equal(t, table.isDraining("a"), true)
		require.Equal(t, table.isDraining("b"), false)
		time.Sleep(2 * time.Minute)
		require.Equal(t, table.isDraining("a"), false)
		for _, isFenced := range []bool{true, false} {
			table.recordAttempt(slowKey, isFenced)
			require.Equal(t, table.isDraining("a"), isFenced)
		}
	})
}

func TestRefusalsOfDifferentCallsBeginNoDrainAndUseBoundedMemory(t *testing.T) {
	var table refusedCalls
	for digest := range uint64(maxRefusedCallEntries + 1) {
		table.recordAttempt(refusedCallKey{"a", digest}, true)
		require.Equal(t, table.isDraining("a"), false)
	}
	require.Equal(t, len(table.calls), 1)
}
