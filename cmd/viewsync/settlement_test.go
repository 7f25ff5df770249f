package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/chaos/network"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// routePeerLinks makes each replica dial each peer at the address that getAddress returns.
func routePeerLinks(t *testing.T, cluster *localcluster.Cluster, getAddress func(network.Link) string) {
	for _, id := range cluster.ListIDs() {
		require.NoError(t, localcluster.RewriteAddresses(config.GetReplicaPath(cluster.Directory, id), func(peer *config.Replica) {
			peer.PeerAddress = getAddress(network.Link{From: id, To: peer.ID})
		}))
	}
}

// startProxiedCluster returns a running cluster, and a function that cuts the links for which isCut holds, both ways.
func startProxiedCluster(t *testing.T, replicaCount int) (_ *localcluster.Cluster, cutLinks func(isCut func(from, to int) bool)) {
	cluster := createCluster(t, replicaCount)
	var ports []uint16
	for _, replica := range cluster.Config.Replicas {
		ports = append(ports, netip.MustParseAddrPort(replica.PeerAddress).Port())
	}
	proxy, err := network.NewProxy(t.Context(), ports)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, proxy.Close()) })
	routePeerLinks(t, cluster, func(link network.Link) string { return proxy.GetAddress(link).String() })
	startAllReplicas(t, cluster)
	return cluster, func(isCut func(from, to int) bool) {
		cuts := network.Cuts{}
		for from := range replicaCount {
			for to := range replicaCount {
				cuts[network.Link{From: from, To: to}] = isCut(from, to) || isCut(to, from)
			}
		}
		require.NoError(t, proxy.SetCuts(t.Context(), cuts))
	}
}

// postPayment returns the status code of a payment through the gateway of member 0.
func postPayment(t *testing.T, cluster *localcluster.Cluster, index int, timeout time.Duration) int {
	t.Helper()
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 0))
	require.NoError(t, err)
	token, err := directory.ReadGatewayToken()
	require.NoError(t, err)
	url := fmt.Sprintf("http://%s/v1/payments?timeout_ms=%d", directory.Self.GatewayAddress, timeout.Milliseconds())
	response, err := http.DefaultClient.Do(newPaymentRequest(t.Context(), url, token, 0, index))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func waitForStatus(t *testing.T, cluster *localcluster.Cluster, id int, expectedParts ...string) (status admin.Status) {
	t.Helper()
	require.WaitUntil(t, detectionTimeout, fmt.Sprintf("the status of replica %d contains %q", id, expectedParts), func() bool {
		_, body := getAdminPath(cluster, id, "/v1/status")
		return !slices.ContainsFunc(expectedParts, func(part string) bool { return !strings.Contains(body, part) }) && json.Unmarshal([]byte(body), &status) == nil
	})
	return status
}

// requireSettlementWithoutAQuorum checks replica 0 while the cluster is idle, and after a payment.
func requireSettlementWithoutAQuorum(t *testing.T, cluster *localcluster.Cluster) {
	if status := waitForStatus(t, cluster, 0, "quorum_unavailable"); status.Settlement == admin.SettlementHalted {
		t.Errorf("settlement is %s, expected running or unknown", status.Settlement)
	}
	waitForStatus(t, cluster, 0, `"settlement":"running"`)
	require.Equal(t, postPayment(t, cluster, 0, detectionTimeout), http.StatusOK)
	output := requireSuccess(t, "status", "--dir", config.GetReplicaPath(cluster.Directory, 0))
	if requireContains(t, output, "Settlement: running."); strings.Contains(output, "NO QUORUM") || strings.Contains(output, "gateway_cannot_pay") {
		t.Errorf("the status denies that payments settle:\n%s", output)
	}
}

func TestPartlyCutOffReplicaReportsThatPaymentsSettle(t *testing.T) {
	t.Parallel()
	cluster, cutLinks := startProxiedCluster(t, 7)
	cutLinks(func(from, to int) bool { return from == 0 && to <= 3 })
	requireSettlementWithoutAQuorum(t, cluster)
}

func TestReplicaWithRefusedLinksReportsThatPaymentsSettle(t *testing.T) {
	t.Parallel()
	cluster, firstClosedPort := createCluster(t, 4), reserveBasePort(t, 4)
	routePeerLinks(t, cluster, func(link network.Link) string {
		if (link.From == 0) != (link.To == 0) {
			return fmt.Sprint("127.0.0.1:", firstClosedPort+link.To)
		}
		return cluster.Config.Replicas[link.To].PeerAddress
	})
	require.NoError(t, cluster.Start(1, 2, 3))
	waitForReadiness(t, cluster, 1, http.StatusOK, "")
	require.NoError(t, cluster.Start(0))
	requireSettlementWithoutAQuorum(t, cluster)
}

func TestIdleClusterWithoutAQuorumReportsAHalt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	cluster.Kill(2)
	cluster.Pause(3)
	waitForStatus(t, cluster, 0, `"settlement":"halted"`, "settlement_halted")
	require.Equal(t, postPayment(t, cluster, 0, time.Second), http.StatusGatewayTimeout)
	cluster.Resume(3)
	waitForStatus(t, cluster, 0, `"settlement":"running"`, `"problems":[]`)
}

func TestReplicaThatAloneHearsAQuorumReportsAHalt(t *testing.T) {
	t.Parallel()
	cluster, cutLinks := startProxiedCluster(t, 7)
	require.Equal(t, postPayment(t, cluster, 0, detectionTimeout), http.StatusOK)
	center := (waitForStatus(t, cluster, 0).Leader + 6) % 7
	cutLinks(func(from, to int) bool { return from != center && to != center })
	require.Equal(t, postPayment(t, cluster, 1, time.Second), http.StatusGatewayTimeout)
	waitForStatus(t, cluster, center, `"settlement":"halted"`, `"available_count":7`)
}

func TestRestartWithoutAQuorumNamesTheMissingMembers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7)
	cluster.Kill(cluster.ListIDs()...)
	require.NoError(t, cluster.Start(0, 1, 2, 3))
	waitForStatus(t, cluster, 0, `"settlement":"halted"`, "4 replicas are reachable from this one, expected a quorum of 5: "+cluster.Config.Replicas[4].Name)
	for _, directory := range []string{cluster.Directory, config.GetReplicaPath(cluster.Directory, 0)} {
		requireContains(t, requireSuccess(t, "status", "--dir", directory), "Reachable: 4 of 7. Quorum: 5. NO QUORUM: 1 missing. Settlement: halted.")
	}
	require.Equal(t, postPayment(t, cluster, 0, time.Second), http.StatusGatewayTimeout)
	require.NoError(t, cluster.Start(6))
	require.Equal(t, postPayment(t, cluster, 0, detectionTimeout), http.StatusOK)
	waitForStatus(t, cluster, 0, `"settlement":"running"`, `"problems":[]`)
}
