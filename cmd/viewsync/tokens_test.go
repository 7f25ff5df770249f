package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/auditfile"
	"mirova.example/viewsync/internal/testing/authority"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func (g *gatewayProcess) createToken(name string, flags ...string) string {
	return strings.TrimSpace(requireSuccess(g.t, append([]string{"tokens", "create", "--dir", g.path, "--scopes", "pay", name}, flags...)...))
}

// startGatewayWithClientCA starts a gateway of member 0 that requires certificates from root.
func startGatewayWithClientCA(t *testing.T, cluster *localcluster.Cluster, root *authority.Certificate) *gatewayProcess {
	g := createGatewayDirectory(t, cluster, 0)
	address := strings.TrimPrefix(g.url, "http://")
	g.url = "https://" + address
	server, client := root.Issue(t, time.Hour), root.Issue(t, time.Hour)
	settings := fmt.Appendf(nil, "[listen]\ngateway = %q\n[gateway]\ntls_certificate = %q\ntls_key = %q\nclient_ca = %q\nclient_certificate = %q\nclient_key = %q\n",
		address, server.Path, server.KeyPath, root.Path, client.Path, client.KeyPath)
	require.NoError(t, os.WriteFile(filepath.Join(g.path, config.SettingsFileName), settings, 0o600))
	return g.openClientAndStart()
}

// tokenLoad pays 1.00 and 1.01 alternately from enough goroutines for paymentclient to use a stream.
type tokenLoad struct {
	settledCount, refusedCount atomic.Int64
	senders                    sync.WaitGroup
	// settledIDs has the ID of each settled payment as a key. unknownIDs has those of 1.00 whose resend got 401, so
	// that their first attempt may have settled.
	settledIDs, unknownIDs sync.Map
}

// startTokenLoad runs until the token gets 401. The token allows at most 1.00, and each ID begins with name.
func startTokenLoad(ctx context.Context, t *testing.T, name string, configuration paymentclient.Config) *tokenLoad {
	const senderCount = 40
	configuration.Currency, _ = payment.LookupCurrency("EUR") // The code is valid.
	member, err := paymentclient.New(configuration)
	require.NoError(t, err)
	load := &tokenLoad{}
	t.Cleanup(member.Close)
	t.Cleanup(load.senders.Wait)
	for sender := range senderCount {
		load.senders.Go(func() {
			for index := 0; ; index++ {
				amount := int64(100 + index%2)
				id := fmt.Sprint(name, "-", sender, "-", index)
				outcome, err := member.Pay(ctx, payment.Transfer{
					ID: id, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID,
					Amount: amount, Reference: "private reference",
				})
				switch {
				case amount == 100 && errors.Is(err, paymentclient.ErrOutcomeUnknown) && strings.Contains(err.Error(), api.CodeUnauthorized):
					load.unknownIDs.Store(id, true)
					return
				case api.HasCode(err, api.CodeUnauthorized):
					return
				case amount == 100 && outcome.Status == payment.StatusSettled:
					load.settledIDs.Store(id, true)
					load.settledCount.Add(1)
				case amount == 101 && (errors.Is(err, paymentclient.ErrRefused) || errors.Is(err, paymentclient.ErrOutcomeUnknown)) && ctx.Err() == nil:
					load.refusedCount.Add(1)
				default:
					t.Errorf("a payment of %d has the outcome %+v and the error %v", amount, outcome, err)
					return
				}
			}
		})
	}
	return load
}

func TestTokenRestrictionsHoldUnderLoad(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	root := authority.New(t)
	payer := startGatewayWithClientCA(t, cluster, root)
	require.NoError(t, payer.client.SendWithRetries(newTestContext(t), &api.Request{Method: "GET", Path: "/readyz"}))
	standby := startGatewayWithClientCA(t, cluster, root)
	require.WaitUntil(t, testTimeout, "the second gateway is a standby", func() bool { return standby.getStatus().Role == election.RoleStandby })

	debtor := payment.GenerateAccount(0, 4).ID
	certificate := root.Issue(t, time.Hour)
	loads := map[string]*tokenLoad{}
	for name, gateway := range map[string]*gatewayProcess{"direct": payer, "forwarded": standby} {
		secret := gateway.createToken(name, "--expires", "4s", "--max-amount", "1.00", "--accounts", "other,"+debtor, "--certificate", certificate.Path)
		loads[name] = startTokenLoad(newTestContext(t), t, name, paymentclient.Config{URLs: []string{gateway.url}, Token: secret, TLS: root.NewClientConfig(certificate)})
	}
	requireContains(t, requireSuccess(t, "tokens", "list", "--dir", payer.path), "1.00", debtor)
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(standby.createToken("files", "--accounts", "other", "--certificate", certificate.Path)), 0o600))
	submit := []string{"submit", "--dir", standby.path, "--token-file", tokenPath, newPaymentFile(t, "file-", 10, "").path}
	requireFailure(t, "another client certificate", submit...)
	requireFailure(t, api.CodeTokenLimitExceeded, append(submit, "--client-certificate", certificate.Path, "--client-key", certificate.KeyPath)...)

	for name, load := range loads {
		load.senders.Wait()
		if load.settledCount.Load() == 0 || load.refusedCount.Load() == 0 {
			t.Errorf("token %s has %d settled and %d refused payments, expected some of each", name, load.settledCount.Load(), load.refusedCount.Load())
		}
	}
	requireContains(t, fmt.Sprint(standby.getStatus().Problems), "gateway_token_expiring", "token forwarded expire")
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	rows := parseRows(t, requireSuccess(t, "export", "payments", "--dir", config.GetReplicaPath(cluster.Directory, 0)), paymentHeader)
	tokenNames := readAuditedTokens(t, payer, standby)
	var settledRowCount int64
	for _, row := range rows {
		id := row[3]
		name := strings.Split(id, "-")[0]
		require.Equal(t, tokenNames[id], name)
		_, isSettled := loads[name].settledIDs.LoadAndDelete(id)
		_, isUnknown := loads[name].unknownIDs.LoadAndDelete(id)
		if isSettled {
			settledRowCount++
		} else if !isUnknown {
			t.Errorf("the payment %s was refused, or is in the export twice", id)
		}
	}
	require.Equal(t, settledRowCount, loads["direct"].settledCount.Load()+loads["forwarded"].settledCount.Load())
}

// readAuditedTokens returns the token of each payment ID in the audit logs of gateways.
func readAuditedTokens(t *testing.T, gateways ...*gatewayProcess) map[string]string {
	tokenNames := map[string]string{}
	for _, gateway := range gateways {
		for _, line := range auditfile.ReadLines(t, filepath.Join(gateway.path, config.DataDirectoryName, "audit")) {
			for _, subject := range line.Subjects {
				if line.Action == "transfer" {
					tokenNames[subject] = line.Token
				}
			}
		}
	}
	return tokenNames
}

func TestAuditLogHasEveryPaymentAfterFailures(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	gateway := startGatewayProcess(t, cluster)
	load := startRepeatingLoad(newTestContext(t), t, cluster, gateway)
	load.waitForProgress()
	gateway.kill()
	gateway.start()
	load.waitForProgress()
	gateway.limitFileSize(0)
	gateway.waitForWriteFailure()
	gateway.limitFileSize(unix.RLIM_INFINITY)
	load.waitForProgress()
	load.requireExactlyOnce(cluster)
	gateway.kill()
	tokenNames := readAuditedTokens(t, gateway)
	for _, outcome := range load.outcomes[0] {
		require.Equal(t, tokenNames[outcome.ID], config.GatewayTokenFileName)
	}
}

func TestInvalidRestrictionCreatesNoToken(t *testing.T) {
	path := config.GetReplicaPath(createCluster(t, 4).Directory, 0)
	for _, test := range []struct{ flag, expected string }{
		{"--accounts=", "element 0"},
		{"--accounts=" + strings.Repeat("account,", 500) + "last", "divide the accounts"},
		{"--certificate=", "--certificate"},
		{"--max-amount=", "--max-amount"},
		{"--max-amount=0", "at least 1"},
		{"--expires=", "expected a time"},
		{"--expires=2020-01-01T00:00:00Z", "in the future"},
	} {
		requireFailure(t, test.expected, "tokens", "create", "--dir", path, "--scopes", "pay", test.flag, "name")
	}
	requireFailure(t, "only transfers", "tokens", "create", "--dir", path, "--scopes", "read-own", "--accounts", "a", "name")
	requireSuccess(t, "tokens", "create", "--dir", path, "--scopes", "pay", "name")
}
