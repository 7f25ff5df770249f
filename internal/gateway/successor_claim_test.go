package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// reassignFormerParticipant admits and removes a participant, and gives its accounts to member 0.
func (c *scriptedCluster) reassignFormerParticipant(version protocol.Version) {
	block := application.Context{Version: int(version), Sequence: uint64(c.chain.GetLastSequence()), Time: c.chain.GetTime()}
	participant := application.Participant{Member: protocol.MaxReplicas, ClientKey: 2 * protocol.MaxReplicas}
	c.ledger.UpdateParticipants(block, []application.Participant{participant})
	participant.IsRemoved = true
	c.ledger.UpdateParticipants(block, []application.Participant{participant})
	c.ledger.ApplyMotion(block, application.Motion{"reassign-accounts", "1024", "0"})
}

// W3003
func TestClaimAfterAReassignmentIsNoContention(t *testing.T) {
	// This covers several updates of the gateway's problems.
	const observationTime = 2 * time.Second
	cluster := newScriptedCluster(t)
	successor := cluster.startPayer()
	successor.requireSettled(newPayment("before", "1"))
	cluster.reassignFormerParticipant(protocol.Version6)
	successor.requireSettled(newPayment("after", "1"))
	require.Equal(t, successor.gateway.elector.GetStatus().ClaimCount >= 2, true)
	for startTime := time.Now(); time.Since(startTime) < observationTime; time.Sleep(observationTime / 20) {
		for _, problem := range callEndpoint[httpserver.Status](successor, http.MethodGet, "/v1/status", nil, http.StatusOK).Problems {
			if problem.Name == "gateway_contention" {
				t.Fatalf("the only gateway of the member reports %v", problem)
			}
		}
	}
}
