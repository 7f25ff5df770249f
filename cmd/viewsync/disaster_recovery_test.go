package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// memberSites holds the two sites of member 0, which share only the checkpoint directory.
type memberSites struct {
	governedCluster
	first, second *gatewayProcess
	// secondAddresses holds the second site's peer, client, admin and gateway address.
	secondAddresses [config.PortsPerReplica]string
	// replicaPath is the directory in which the cluster starts replica 0.
	replicaPath string
}

// prepareSites starts a cluster and follows "Prepare the second site" in docs/operating/disaster-recovery.md.
func prepareSites(t *testing.T, hasStandby bool) *memberSites {
	created := createCluster(t, 4)
	s := &memberSites{replicaPath: config.GetReplicaPath(created.Directory, 0)}
	getCommand, err := getOwnReplicaCommand()
	require.NoError(t, err)
	s.governedCluster = governedCluster{t: t, Cluster: openCluster(t, created.Directory, func(id int, path string) []string {
		if id == 0 {
			path = s.replicaPath
		}
		return getCommand(id, path)
	})}
	basePort := reserveBasePort(t, 1)
	for offset := range s.secondAddresses {
		s.secondAddresses[offset] = fmt.Sprint("127.0.0.1:", basePort+offset)
	}
	s.first = &gatewayProcess{t: t, path: s.replicaPath, url: "http://" + s.Config.Replicas[0].GatewayAddress}
	s.second = &gatewayProcess{t: t, path: t.TempDir(), url: "http://" + s.secondAddresses[3]}

	settings := fmt.Sprintf("[gateway]\ncheckpoint_directory = %q\ncheckpoint_interval = '1s'\n", t.TempDir())
	require.NoError(t, os.WriteFile(filepath.Join(s.first.path, config.SettingsFileName), []byte(settings), 0o600))
	require.NoError(t, s.Start(s.ListIDs()...))
	s.waitForVoters(s.ListIDs()...)

	runProgram(t, "sh", "-c", `tar -C "$0" --exclude=./data --exclude=./archive -c . | tar -C "$1" -x`, s.first.path, s.second.path)
	settings += fmt.Sprintf("disabled = %t\n[listen]\nadmin = %q\ngateway = %q\n", hasStandby, s.secondAddresses[2], s.secondAddresses[3])
	require.NoError(t, os.WriteFile(filepath.Join(s.second.path, config.SettingsFileName), []byte(settings), 0o600))
	_, s.second.client, err = (&gatewayOptions{directoryPath: s.second.path}).openGateway()
	require.NoError(t, err)
	t.Cleanup(s.second.client.Close)
	if hasStandby {
		s.second.start()
	}
	return s
}

// waitUntilSecondSitePays returns once the second site holds the paying session and has answered the load.
func (s *memberSites) waitUntilSecondSitePays(load *repeatingLoad) {
	// Each of the two senders may still be reading one response of the first site.
	expected := load.batchCount.Load() + 3
	require.WaitUntil(s.t, testTimeout, "the second site pays", func() bool {
		return load.batchCount.Load() >= expected && s.second.getStatus().Role == election.RolePaying
	})
}

// requireFenced restarts the first site from its intact disk, and checks that it neither votes nor pays.
func (s *memberSites) requireFenced(adminAddress string) {
	startProcess(s.t, newViewsyncCommand(s.t, "replica", "--dir", s.first.path))
	firstSite := &localcluster.Cluster{Config: &config.Cluster{Replicas: slices.Clone(s.Config.Replicas)}}
	firstSite.Config.Replicas[0].AdminAddress = adminAddress
	waitForStatus(s.t, firstSite, 0, "replica key has been replaced", `"voting":false`)

	member, err := paymentclient.Open(s.first.path, s.first.url)
	require.NoError(s.t, err)
	defer member.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	transfer := payment.Transfer{ID: "first-site", Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 1}
	if outcome, err := member.Pay(ctx, transfer); err == nil {
		s.t.Errorf("the first site answered %+v with retired keys", outcome)
	}
}

// TestSecondSiteTakesOverUnderLoad follows docs/operating/disaster-recovery.md. With -v it prints the recovery times.
func TestSecondSiteTakesOverUnderLoad(t *testing.T) {
	for name, scenario := range map[string]struct{ hasStandby, firstSiteReturns bool }{
		"standby and a first site that returns":    {true, true},
		"checkpoint and a first site that returns": {false, true},
		"checkpoint and a destroyed first site":    {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := prepareSites(t, scenario.hasStandby)
			load := startRepeatingLoad(newTestContext(t), t, s.Cluster, s.first, s.second)
			load.waitForProgress()
			require.WaitUntil(t, testTimeout, "a checkpoint is committed", func() bool { return s.hasCheckpoint(0) })
			load.waitForProgress()

			lossTime := time.Now()
			s.Kill(0)
			if !scenario.firstSiteReturns {
				require.NoError(t, os.RemoveAll(s.first.path))
			}
			if scenario.hasStandby {
				s.waitUntilSecondSitePays(load)
				t.Logf("the standby pays after %v", time.Since(lossTime))
			}

			if scenario.firstSiteReturns {
				requireSuccess(t, "keys", "rotate", "--dir", s.second.path)
			}
			requireSuccess(t, "members", "announce", s.secondAddresses[0], s.secondAddresses[1], "--dir", s.second.path)
			firstAdminAddress := s.Config.Replicas[0].AdminAddress
			s.Config.Replicas[0].AdminAddress = s.secondAddresses[2]
			s.replicaPath = s.second.path
			load.directory = s.second.path
			require.NoError(t, s.Start(0))
			if !scenario.hasStandby {
				s.waitUntilSecondSitePays(load)
				t.Logf("the restored gateway pays after %v", time.Since(lossTime))
			}
			waitForReadiness(t, s.Cluster, 0, http.StatusOK, "")
			t.Logf("the replica is ready after %v, with %d batches answered", time.Since(lossTime), load.batchCount.Load())

			if scenario.firstSiteReturns {
				s.requireFenced(firstAdminAddress)
			}
			// Without replica 3, no quorum lacks the vote of the second site.
			require.NoError(t, s.Stop(3))
			load.waitForProgress()
			waitForStatus(t, s.Cluster, 0, `"history_complete":true`)
			load.requireExactlyOnce(s.Cluster)
		})
	}
}
