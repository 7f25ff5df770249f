package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// governedCluster is a running cluster of four first members, whose operators use the commands.
type governedCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startGovernedCluster(t *testing.T, joinerCount int) governedCluster {
	t.Parallel()
	c := governedCluster{createClusterWithJoiners(t, 4, joinerCount), t}
	require.NoError(t, c.Start(0, 1, 2, 3))
	c.waitForVoters(0, 1, 2, 3)
	return c
}

func (c governedCluster) getPath(member int, names ...string) string {
	return filepath.Join(config.GetReplicaPath(c.Directory, member), filepath.Join(names...))
}

func (c governedCluster) getArguments(member int, line string) []string {
	return append(strings.Fields(line), "--dir", c.getPath(member))
}

func (c governedCluster) runCommand(member int, line string) string {
	c.t.Helper()
	return requireSuccess(c.t, c.getArguments(member, line)...)
}

// decideProposal lets the first of voters propose and the others approve, and returns the last output.
func (c governedCluster) decideProposal(line string, voters ...int) string {
	c.t.Helper()
	output := c.runCommand(voters[0], "members propose "+line)
	for _, voter := range voters[1:] {
		output = c.runCommand(voter, "members approve "+strings.Fields(output)[0])
	}
	return output
}

func (c governedCluster) listRoles(member int) string {
	var rows []memberRow
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand(member, "members list --json")), &rows))
	var roles []string
	for index, row := range rows {
		require.Equal(c.t, row.ID == index && row.Active == (row.Role != "retired"), true)
		roles = append(roles, row.Role)
	}
	return strings.Join(roles, " ")
}

func (c governedCluster) waitForVoters(ids ...int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*rejoinPromise)
	defer cancel()
	_, err := c.WaitUntil(ctx, ids, func(samples []localcluster.Sample) error {
		for _, sample := range samples {
			if sample.Err != nil || !sample.IsActive() || sample.Epoch != samples[0].Epoch {
				return fmt.Errorf("%s in epoch %d", &sample, sample.Epoch)
			}
		}
		return nil
	})
	require.NoError(c.t, err)
}

// submitPayment pays from the generated account debtor to creditor, and returns the row of the outcome.
func (c governedCluster) submitPayment(member int, id string, debtor, creditor int) string {
	c.t.Helper()
	path := writeTemporaryFile(c.t, fmt.Sprintf("id,debtor,creditor,amount,reference\n%s,%s,%s,1.00,\n",
		id, payment.GenerateAccount(debtor, 4).ID, payment.GenerateAccount(creditor, 4).ID))
	result := runViewsync(c.t, c.getArguments(member, "submit "+path)...)
	_, row, _ := strings.Cut(result.stdout, "\n")
	if row == "" {
		c.t.Fatalf("submit printed no outcome: %s", result.stderr)
	}
	return strings.Join(strings.Split(row, ",")[:5], ",")
}

func TestMembersAreAddedAndRemovedByVote(t *testing.T) {
	c := startGovernedCluster(t, 1)
	requireFailure(t, "expected at least 4", c.getArguments(0, "members propose remove 3")...)
	output := c.runCommand(0, "members propose add "+c.getPath(4, config.DescriptorFileName))
	requireContains(t, output, `Add "member-4"`, "1 of 3 approvals")
	approval := "members approve " + strings.Fields(output)[0]
	requireContains(t, c.runCommand(0, approval), "1 of 3 approvals")
	c.runCommand(1, approval)
	c.runCommand(1, "keys rotate")
	require.Equal(t, c.listRoles(3), "voter voter voter voter")
	requireContains(t, c.runCommand(2, approval), "approved but not complete")

	// A joiner that has not started delays no other change.
	requireContains(t, c.decideProposal("parameter checkpoint_blocks 100", 3, 2, 1, 0), "The proposal is in force")
	require.Equal(t, c.listRoles(3), "voter voter voter voter observer")
	require.NoError(t, c.Start(4))
	c.waitForVoters(0, 4)

	require.NoError(t, c.Stop(2))
	requireFailure(t, "would leave 3 of 5 voters available", c.getArguments(0, "members propose suspend 3")...)
	require.NoError(t, c.Start(2))
	requireContains(t, c.decideProposal("remove 3", 4, 0, 1, 2), "The proposal is in force")
	require.Equal(t, c.listRoles(4), "voter voter voter retired voter")
	requireFailure(t, "retired", c.getArguments(3, "members propose remove 0")...)
	c.Kill(3, 2)
	c.runCommand(0, "members list --save-epochs")
	require.NoError(t, os.Rename(c.getPath(0, config.EpochsFileName), c.getPath(3, config.EpochsFileName)))
	for _, command := range []string{"replica", "gateway"} {
		result := runViewsync(t, c.getArguments(3, command)...)
		requireContains(t, result.stderr, "has left the cluster")
		require.Equal(t, result.exitCode, exitCodePermanent)
	}

	requireContains(t, c.submitPayment(0, "first", 0, 3), "rejected,account_blocked")
	requireFailure(t, "has not left", c.getArguments(0, "members propose motion reassign-accounts 1 4")...)
	requireContains(t, c.decideProposal("motion reassign-accounts 3 4", 0, 1, 4), "Give all accounts of former member 3", "The proposal is in force")
	requireContains(t, c.submitPayment(4, "second", 3, 0), "settled")
	requireContains(t, c.runCommand(4, "export accounts"), ",4,999999900,member-4")
	requireContains(t, c.runCommand(1, "members proposals"), "Remove member 3 (member-3)")
	require.NoError(t, c.Stop(0))
	c.runCommand(0, "verify")
}

func TestRepeatedProposalCommandLeavesNoOpenProposal(t *testing.T) {
	c := startGovernedCluster(t, 1)
	for _, change := range []string{"motion settlement-agent 3", "add-observer " + c.getPath(4, config.DescriptorFileName)} {
		id := strings.Fields(c.decideProposal(change, 0, 1, 2))[0]
		requireContains(t, c.runCommand(3, "members propose "+change), id, "The proposal is in force")
	}
	leftover := strings.Fields(c.runCommand(3, "members propose motion settlement-agent 03"))[0]
	c.decideProposal("motion settlement-agent none", 0, 1, 2)
	requireFailure(t, "closed by a decision on its subject", c.getArguments(0, "members approve "+leftover)...)
	requireContains(t, c.runCommand(0, "members proposals"), "is done, but a later decision may have overridden it")
}

func TestObserverFollowsWithoutVoting(t *testing.T) {
	c := startGovernedCluster(t, 0)
	path := c.getPath(4)
	requireSuccess(t, "setup", "keys", "--dir", path, "--name", "Auditor", "--host", config.LoopbackHost, "--base-port", strconv.Itoa(reserveBasePort(t, 1)))
	requireContains(t, c.runCommand(4, fmt.Sprintf("setup join --cluster %s/cluster.toml --fingerprint %s", c.Directory, c.Config.Fingerprint)), "not approved these keys yet")
	stopObserver := startProcess(t, newViewsyncCommand(t, "replica", "--dir", path))
	c.decideProposal("add-observer "+c.getPath(4, config.DescriptorFileName), 0, 1, 2)
	outcome := c.submitPayment(0, "audited", 0, 1)
	require.WaitUntil(t, rejoinPromise, "the observer exports the payment", func() bool {
		return strings.Contains(runViewsync(t, c.getArguments(4, "export payments")...).stdout, "audited")
	})
	requireFailure(t, "only voters", c.getArguments(4, "members propose motion trial off")...)
	status := getStatusObjects(t, path)[4]
	require.Equal(t, fmt.Sprint(status["state"], " ", status["voting"], " ", status["quorum"]), "active false 3")
	requireStreamedOutcomes(t, openDirectoryStream(t, path), [][]string{strings.Split(outcome, ",")})

	require.NoError(t, c.Stop(2, 3))
	requireFailure(t, "deadline exceeded", c.getArguments(0, "members propose motion trial off --timeout 2s")...)
	stopObserver()
	c.runCommand(4, "verify")
}

func TestQuorumSuspendsAndReplacesKeys(t *testing.T) {
	c := startGovernedCluster(t, 0)
	outcome := c.submitPayment(3, "before", 3, 0)
	c.decideProposal("suspend 3", 0, 1, 2)
	requireContains(t, c.runCommand(0, "members list"), "suspended")
	requireFailure(t, "retired", c.getArguments(3, "keys rotate")...)

	// The firm has lost its whole directory, and starts again at other addresses.
	c.Kill(3)
	require.NoError(t, os.RemoveAll(c.getPath(3)))
	c.runCommand(3, fmt.Sprint("setup keys --name member-3 --host 127.0.0.1 --base-port ", reserveBasePort(t, 1)))
	c.decideProposal("keys 3 "+c.getPath(3, config.DescriptorFileName), 0, 1, 2)
	requireContains(t, c.runCommand(3, fmt.Sprintf("setup join --cluster %s/cluster.toml --fingerprint %s", c.Directory, c.Config.Fingerprint)), "is member 3")
	require.NoError(t, c.Start(3))
	require.WaitUntil(t, rejoinPromise, "member 3 votes", func() bool { return getStatusObjects(t, c.getPath(0))[3]["condition"] == "available" })
	c.Kill(2)
	require.Equal(t, c.submitPayment(3, "before", 3, 0), outcome)
	requireContains(t, c.submitPayment(3, "after", 3, 0), "settled")
}
