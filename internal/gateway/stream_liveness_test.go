package gateway

import (
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFollowedStreamEndsOnlyWithoutAWeakQuorum(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	response := gateway.sendRequest(http.MethodGet, "/v1/stream?incoming=true&follow=true", nil)
	defer response.Body.Close()
	timeout := time.AfterFunc(time.Minute, func() { _ = response.Body.Close() })
	defer timeout.Stop()
	decoder := jsontext.NewDecoder(response.Body)
	cluster.stopReplica[2]()
	cluster.stopReplica[3]()
	// The stream is idle for two whole intervals, so it has checked the replicas.
	for startTime := time.Now(); time.Since(startTime) < 7*time.Second; {
		line, err := decoder.ReadValue()
		require.NoError(t, err)
		require.Equal(t, strings.Contains(string(line), `"type":"progress"`), true)
	}
	cluster.stopReplica[1]()
	event := readEvent(t, decoder)
	require.Equal(t, event.Type, api.EventError)
	require.Equal(t, strings.Contains(event.Message, "cannot tell whether"), true)
}

func TestFollowedStreamEndsIfOnlyAStaleReplicaConfirmsThatItIsIdle(t *testing.T) {
	cluster := newScriptedCluster(t)
	response := cluster.startPayer().sendRequest(http.MethodGet, "/v1/stream?incoming=true&follow=true", nil)
	defer response.Body.Close()
	timeout := time.AfterFunc(30*time.Second, func() { _ = response.Body.Close() })
	defer timeout.Stop()
	decoder := jsontext.NewDecoder(response.Body)
	head := cluster.chain.GetLastSequence()
	for progress := (api.StreamEvent{}); progress.NextSequence <= head; {
		require.NoError(t, json.UnmarshalDecode(decoder, &progress))
	}
	cluster.stopReplica[2]()
	cluster.stopReplica[3]()
	cluster.hasStaleOwnReplica.Store(true)
	cluster.firstStored[0].Store(math.MaxUint64)
	cluster.chain.AppendBlock()
	event := readEvent(t, decoder)
	require.Equal(t, event.Type, api.EventError)
	require.Equal(t, strings.Contains(event.Message, "cannot tell whether"), true)
}

// Of the two replicas that deny the next block, one may be cut off and the other Byzantine.
func TestFollowedStreamStaysIdleOnlyBesideAQuorum(t *testing.T) {
	for stoppedCount, expectedType := range map[int]string{1: api.EventProgress, 2: api.EventError} {
		t.Run(expectedType, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			response := cluster.startPayer().sendRequest(http.MethodGet, "/v1/stream?incoming=true&follow=true", nil)
			defer response.Body.Close()
			decoder := jsontext.NewDecoder(response.Body)
			for index := range stoppedCount {
				cluster.stopReplica[replicaCount-1-index]()
			}
			// The first strict check ends with the third idle interval.
			event := api.StreamEvent{Type: api.EventProgress}
			for idleCount := 0; idleCount < 4 && event.Type == api.EventProgress; {
				previousSequence := event.NextSequence
				event = api.StreamEvent{}
				require.NoError(t, json.UnmarshalDecode(decoder, &event))
				if event.NextSequence == previousSequence {
					idleCount++
				}
			}
			require.Equal(t, event.Type, expectedType)
		})
	}
}
