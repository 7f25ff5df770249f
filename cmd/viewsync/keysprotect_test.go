package main

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// rot13Script stands in for both key commands.
const rot13Script = "tr A-Za-z N-ZA-Mn-za-m"

// appendKeyCommands adds [keys] to the settings of the directory at path. The commands are shell scripts.
func appendKeyCommands(t *testing.T, path, storeScript, loadScript string) {
	require.NoError(t, os.MkdirAll(path, 0o700))
	file, err := os.OpenFile(filepath.Join(path, config.SettingsFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	_, err = fmt.Fprintf(file, "[keys]\nstore_command = ['sh', '-c', %q]\nload_command = ['sh', '-c', %q]\n", storeScript, loadScript)
	require.NoError(t, errors.Join(err, file.Close()))
}

// keySearch collects every key that its directories have had.
type keySearch struct {
	t    *testing.T
	keys []ed25519.PrivateKey
}

// requireNoPlainKey adds the keys in the directory at path, and searches its files for all keys in each encoding.
func (s *keySearch) requireNoPlainKey(path string) {
	s.t.Helper()
	keyPaths, err := config.KeyStore{Directory: path}.ListKeyFiles()
	require.NoError(s.t, err)
	for _, keyPath := range keyPaths {
		key, err := config.ReadPrivateKey(keyPath)
		require.NoError(s.t, err)
		s.keys = append(s.keys, key)
	}
	content := readAllFiles(s.t, path)
	require.Equal(s.t, strings.Contains(content, "PRIVATE KEY"), false)
	for _, key := range s.keys {
		encoded, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(s.t, err)
		for _, form := range []string{string(key.Seed()), hex.EncodeToString(key.Seed()), base64.StdEncoding.EncodeToString(encoded)} {
			if strings.Contains(content, form) {
				s.t.Fatalf("%s holds the private half of %s", path, config.GetPublicKey(key))
			}
		}
	}
}

func TestProtectedKeysAreNeverOnDiskInPlainForm(t *testing.T) {
	t.Parallel()
	t.Run("stand-in", func(t *testing.T) { checkProtectedKeys(t, rot13Script, rot13Script) })
	t.Run("systemd-creds", func(t *testing.T) {
		if _, err := exec.LookPath("systemd-creds"); err != nil {
			t.Skip("requires systemd-creds")
		}
		program := "SYSTEMD_CREDENTIAL_SECRET=" + filepath.Join(t.TempDir(), "host.secret") + " systemd-creds --name=$VIEWSYNC_KEY_ID"
		checkProtectedKeys(t, program+" --with-key=host encrypt - -", program+" decrypt - -")
	})
}

func checkProtectedKeys(t *testing.T, storeScript, loadScript string) {
	c, ctx, search := startGovernedCluster(t, 0), newTestContext(t), &keySearch{t: t}
	// Member 0 is the payee, because a paying gateway orders reads at an unknown time after a rotation, and the load counts them.
	ownAccount, otherAccount := payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID
	incoming := strings.NewReplacer(ownAccount, otherAccount, otherAccount, ownAccount).Replace(formatPrivateMessage("private"))
	requireContains(t, c.runCommand(1, "submit "+writeTemporaryFile(t, incoming)), "private,settled,")

	// The running replica started with plain keys and without commands. Each rotation orders one handover, and one read of the paying gateway's claim.
	appendKeyCommands(t, c.getPath(0), storeScript, loadScript)
	c.runCommand(0, "keys protect")
	search.requireNoPlainKey(c.getPath(0))
	runWithLoadAndInstructions(ctx, t, c.Cluster, 4, func(context.Context) error {
		c.runCommand(0, "keys rotate")
		c.runCommand(0, "keys rotate --prepare")
		c.runCommand(0, "keys rotate")
		return nil
	})
	c.waitForVoters(0, 1, 2, 3)
	transfer := payment.Transfer{ID: "embedded", Debtor: ownAccount, Creditor: otherAccount, Amount: 1}
	requireOutcome(t, openPaymentClient(t, c.getPath(0)), transfer, payment.ReasonNone, false)
	require.NoError(t, c.Stop(0))
	search.requireNoPlainKey(c.getPath(0))

	// A backup is the directory without data/.
	require.NoError(t, os.RemoveAll(c.getPath(0, config.DataDirectoryName)))
	standby := createGatewayDirectory(t, c.Cluster, 0)
	appendKeyCommands(t, standby.path, storeScript, loadScript)
	standby.start()
	transfer.ID = "standby"
	requireOutcome(t, openPaymentClient(t, standby.path), transfer, payment.ReasonNone, false)
	standby.kill()
	search.requireNoPlainKey(standby.path)
	require.NoError(t, c.Start(0))
	c.waitForVoters(0, 1, 2, 3)
	requireContains(t, c.runCommand(0, "statement --date current"), privateTexts...)

	participant := &testParticipant{t: t, path: t.TempDir(), account: "protected"}
	appendKeyCommands(t, participant.path, storeScript, loadScript)
	participant.runCommand(fmt.Sprint("setup keys --participant --name protected --base-port ", reserveBasePort(t, 1)))
	search.requireNoPlainKey(participant.path)
	c.decideProposal("add-participants "+participant.getDescriptorPath(), 0, 1, 2)
	participant.joinAndStart(c, protocol.MaxReplicas)
	participant.runCommand("keys rotate")
	require.NoError(t, participant.OpenAccount(ctx, participant.account))
	participant.kill()
	search.requireNoPlainKey(participant.path)

	require.NoError(t, c.Stop(0))
	search.requireNoPlainKey(c.getPath(0))
	c.runCommand(0, "keys unprotect")
	require.NoError(t, os.Remove(c.getPath(0, config.SettingsFileName)))
	requireContains(t, c.runCommand(0, "export payments --offline"), privateTexts...)
}

func TestFailingKeyCommandStopsNothingThatRunsAndLosesNoKey(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	setLoadPrelude := func(script string) { require.NoError(t, os.WriteFile(c.getPath(0, "prelude"), []byte(script), 0o600)) }
	setLoadPrelude("")
	appendKeyCommands(t, c.getPath(0), rot13Script, ". ./prelude; "+rot13Script)
	c.runCommand(0, "keys protect")

	setLoadPrelude("exit 1")
	requireFailure(t, "key command failed", c.getArguments(0, "keys rotate")...)
	payer := openPaymentClient(t, c.getPath(0))
	transfer := payment.Transfer{ID: "first", Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 1, Reference: "private text"}
	requireOutcome(t, payer, transfer, payment.ReasonNone, false)

	// Without the handover, the rotation would overwrite the only key that opens the reference.
	gatewayKeyFile, err := os.ReadFile(c.getPath(0, config.GatewayKeyFileName))
	require.NoError(t, err)
	_, keyID, _ := strings.Cut(string(gatewayKeyFile), "Key-ID: ")
	setLoadPrelude("test $VIEWSYNC_KEY_ID != " + strings.Fields(keyID)[0] + " || exit 1")
	requireFailure(t, "key command failed", c.getArguments(0, "keys rotate")...)
	requireFailure(t, "key command failed", c.getArguments(0, "statement --date current")...)

	const isReplicaScript = "grep -qaP '\\x00replica\\x00' /proc/$PPID/cmdline"
	setLoadPrelude("if " + isReplicaScript + "; then echo vault is sealed >&2; exit 1; fi")
	requireFailure(t, "vault is sealed", c.getArguments(0, "keys rotate")...)
	requireContains(t, c.runCommand(0, "members list"), "Epoch 0,")
	c.waitForVoters(0, 1, 2, 3)

	// The command hangs only in the replica's process, which cannot load its next keys until the prelude changes. The rotation
	// cannot ask it, as from another host.
	settings, err := os.ReadFile(c.getPath(0, config.SettingsFileName))
	require.NoError(t, err)
	settings = fmt.Appendf(settings, "[listen]\nadmin = '127.0.0.1:%d'\n", reserveBasePort(t, 1))
	require.NoError(t, os.WriteFile(c.getPath(0, config.SettingsFileName), settings, 0o600))
	setLoadPrelude("while " + isReplicaScript + " && test -s prelude; do sleep 0.05; done")
	c.runCommand(0, "keys rotate --ignore-gateway")
	_, err = c.WaitUntil(ctx, []int{0}, func(samples []localcluster.Sample) error {
		if sample := &samples[0]; sample.Err != nil || sample.Epoch != 1 || !strings.Contains(sample.Reason, "key has been replaced") {
			return fmt.Errorf("%s; expected a replica that waits for its key in epoch 1", sample)
		}
		return nil
	})
	require.NoError(t, err)
	setLoadPrelude("")
	requireVoting(ctx, t, c.Cluster, 0)
	requireOutcome(t, payer, transfer, payment.ReasonNone, true)
	transfer.ID = "second"
	requireOutcome(t, payer, transfer, payment.ReasonNone, false)
	require.Equal(t, strings.Count(c.runCommand(0, "statement --date current"), transfer.Reference), 2)
}
