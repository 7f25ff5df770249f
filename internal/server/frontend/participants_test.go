package frontend_test

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

func startWithParticipants(t *testing.T, count int, hooks frontendtest.Hooks) *frontendtest.Cluster {
	options := config.NewInitOptions(4)
	options.ParticipantCount, options.Protocol.BaseTimeout.Duration = count, time.Minute // No stream becomes idle.
	return frontendtest.Start(t, options, hooks)
}

func dialAsParticipant(t *testing.T, cluster *frontendtest.Cluster, index int) *rawClient {
	path := cluster.Config.GetGenesisMemberPath(cluster.Directory, cluster.Config.Participants[index].ID)
	key, err := config.ReadPrivateKey(filepath.Join(path, config.ClientKeyFileName))
	require.NoError(t, err)
	c := dialWithKey(t, cluster, key)
	c.key, c.publicKey = protocol.GetParticipantKey(index, 0), new(signing.PublicKey(config.GetPublicKey(key)))
	return c
}

func TestParticipantSignsOnlyForItsOwnNumberAndWithinItsLimits(t *testing.T) {
	cluster := startWithParticipants(t, 2, frontendtest.Hooks{})
	f, other := cluster.GetFrontend(0), dialAsParticipant(t, cluster, 1)
	for name, send := range map[string]func(*rawClient){
		"another participant's request": func(c *rawClient) { c.sendMessage(other.newSubmit(0, 1, 1)) },
		"another participant's number": func(c *rawClient) {
			c.key = other.key
			c.sendMessage(c.newSubmit(0, 1, 1))
		},
		"another participant's public key": func(c *rawClient) {
			c.signer, c.publicKey = other.signer, other.publicKey
			c.sendMessage(c.newSubmit(0, 1, 1))
		},
		"oversized request": func(c *rawClient) { c.sendMessage(c.newSubmit(0, 1, protocol.MaxParticipantRequestSize)) },
		"oversized frame":   func(c *rawClient) { c.Send(clientapi.Encode(&clientapi.Announce{Size: 1 << 17})) },
	} {
		expected := f.Counters.InvalidInputs.Load() + 1
		send(dialAsParticipant(t, cluster, 0))
		require.WaitUntil(t, testTimeout, name+" is counted", func() bool { return f.Counters.InvalidInputs.Load() == expected })
	}
	other.sendMessage(other.newSubmit(0, 1, 1))
	require.WaitUntil(t, testTimeout, "only the valid request is accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 1 })
}

func TestFloodingParticipantsDelayAnotherByOneTurnEachAndNoMemberWithAReplica(t *testing.T) {
	const flooderCount, requestCount = 30, 10
	var isQuotaFull atomic.Bool
	var mutex sync.Mutex
	var acceptedKeys []protocol.KeyID
	isQuotaFull.Store(true)
	cluster := startWithParticipants(t, flooderCount+1, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if isQuotaFull.Load() && requests[0].Key.IsParticipant() {
			return 0, frontend.ErrOverloaded
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, request := range requests {
			acceptedKeys = append(acceptedKeys, request.Key)
		}
		return len(requests), nil
	}})
	findIndex := func(c *rawClient) (index int) {
		require.WaitUntil(t, testTimeout, "the request is accepted", func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			index = slices.Index(acceptedKeys, c.key)
			return index >= 0
		})
		return index
	}
	for index := range flooderCount {
		flooder := dialAsParticipant(t, cluster, index)
		for number := range uint64(requestCount) {
			flooder.sendMessage(flooder.newSubmit(0, number+1, 14<<10))
		}
		flooder.synchronize()
	}
	voter, light := dialAsMember(t, cluster, 1), dialAsParticipant(t, cluster, flooderCount)
	for _, c := range []*rawClient{light, voter} {
		c.sendMessage(c.newSubmit(0, 1, 1))
		c.synchronize()
	}
	require.Equal(t, findIndex(voter), 0)
	isQuotaFull.Store(false)
	if index := findIndex(light); index > 3*flooderCount {
		t.Errorf("the light participant's request has index %d, expected at most %d", index, 3*flooderCount)
	}
}
