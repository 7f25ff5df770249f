package clientrecord

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	for name, builds := range map[string]Builds{
		"current":          {},
		"released-gateway": {ReleasedReplicaCount: 1, ReleasedGatewayCount: 1},
		"released-replica": {ReleasedReplicaCount: 1},
		"upgrade":          {ReleasedReplicaCount: 1, ReleasedGatewayCount: 2, Upgrades: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Builds: builds, Clients: append(listHTTPClients(), NewSubmitClient("submit", getBinary(t)))}
			if builds != (Builds{}) {
				options.ReleaseBinary = getReleaseBinary(t)
				releasedClient := NewSubmitClient("released", options.ReleaseBinary)
				options.Clients = append(options.Clients, releasedClient, releasedClient, releasedClient)
			}
			groupedClients := []ClientKind{StreamClient, StreamClient, RedirectClient.WithKeepAlive(), FenceClient.WithKeepAlive()}
			options.Clients = append(options.Clients, slices.Repeat(groupedClients, (*clientsFlag+3)/4)...)
			options.Clients = append(options.Clients, slices.Repeat([]ClientKind{BackOfficeClient}, (*clientsFlag+5)/6)...)
			if builds == (Builds{}) {
				options.Clients = append(options.Clients, slices.Repeat([]ClientKind{ISO20022Client}, (*clientsFlag+2)/3)...)
			}
			options.Clients = append(options.Clients, ListRareCaseClients()...)
			runSeeds(t, options, func(t *testing.T, record *Record) {
				result := checkPromises(t, record)
				if !builds.Upgrades {
					require.Equal(t, record.ProtocolVersion < int(protocol.MaxVersion), builds.ReleasedReplicaCount > 0)
				}
				for _, promise := range promises {
					if result.CaseCounts[promise.name] == 0 {
						t.Errorf("the run has no case of the promise %s", promise.name)
					}
				}
			})
		})
	}
}

func TestPromisesHoldOnAFailingDisk(t *testing.T) {
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope") // A kernel without Yama has no such restriction.
	if _, err := exec.LookPath("strace"); err != nil || os.Geteuid() != 0 && len(scope) > 0 && scope[0] != '0' {
		t.Skip("strace is missing or may not attach")
	}
	options := Options{FailsDisks: true, hasRealDays: true, Clients: slices.Repeat([]ClientKind{LateCopyClient, SharedIDClient}, 2**clientsFlag)}
	runSeeds(t, options, func(t *testing.T, record *Record) {
		require.Equal(t, checkPromises(t, record).CaseCounts[PromiseFinalAbsence] > 0, true)
		require.Equal(t, slices.ContainsFunc(record.Faults, func(fault Fault) bool { return strings.HasPrefix(fault.Description, diskFaultName) }), true)
	})
}

func TestPythonExampleUnderFaults(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	options := Options{Clients: slices.Repeat([]ClientKind{NewPythonClient("../../../examples/python/pay.py")}, *clientsFlag)}
	runSeeds(t, options, func(t *testing.T, record *Record) {
		checkPromises(t, record)
		reasonCounts := map[string]int{}
		for _, report := range record.Reports {
			reasonCounts[report.Outcome.Reason]++
			if !report.Outcome.hasPosition() {
				t.Errorf("the example printed %+v, expected an ordered outcome", report)
			}
		}
		t.Logf("outcomes by reason: %v", reasonCounts)
		require.Equal(t, reasonCounts[reasonCancelled] > 0, true)
		for _, exchange := range record.Exchanges {
			require.Equal(t, len(exchange.RequestHeader), 0)
		}
	})
}
