package main

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const detailHeader = "debtor_name,creditor_name,debtor_address,creditor_address,debtor_bic,creditor_bic,purpose_code,envelope"

// privateTexts are the reference and the details of formatPrivateMessage.
var privateTexts = []string{"Confidential invoice", "Jürgen Müller", "ACME S.A.", "Hauptstraße 1, Berlin, DE", "Rue de Rivoli 2", "COBADEFFXXX", "PSSTFRPP", "SALA"}

// formatPrivateMessage returns a pacs.008 with one payment from member 0 to member 1.
func formatPrivateMessage(paymentID string) string {
	return fmt.Sprintf(`<Document><FIToFICstmrCdtTrf><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
<PmtId><TxId>%s</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>
<Dbtr><Nm>Jürgen Müller</Nm><PstlAdr><StrtNm>Hauptstraße 1</StrtNm><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>
<DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>COBADEFFXXX</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PSSTFRPP</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>ACME S.A.</Nm><PstlAdr><AdrLine>Rue de Rivoli 2</AdrLine></PstlAdr></Cdtr><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct>
<Purp><Cd>SALA</Cd></Purp><RmtInf><Ustrd>Confidential invoice</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
		paymentID, payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID)
}

func (c *governedCluster) readGatewayStream(member int) string {
	token, err := os.ReadFile(c.getPath(member, config.GatewayTokenFileName))
	require.NoError(c.t, err)
	request, err := http.NewRequestWithContext(newTestContext(c.t), http.MethodGet, "http://"+c.Config.Replicas[member].GatewayAddress+"/v1/stream", nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	events, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(events)
}

func readAllFiles(t *testing.T, directory string) string {
	var content []byte
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		content = append(content, data...)
		return err
	}))
	return string(content)
}

func TestThirdMemberFindsNoPrivateText(t *testing.T) {
	const paymentID, thirdMember = "public-identifier", 2
	c := startGovernedCluster(t, 0)
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage(paymentID)))...).stdout, paymentID+",settled,")
	// A refusal's record, a cancellation and a return have texts of their own.
	changed := writeTemporaryFile(t, strings.Replace(formatPrivateMessage(paymentID), "1.00", "2.00", 1))
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+changed)...).stdout, "duplicate_id")
	requireContains(t, runViewsync(t, c.getArguments(0, "cancel "+writeTemporaryFile(t, formatPrivateMessage("given-up")))...).stdout, "cancelled")
	returnArguments := append(c.getArguments(1, "return --id r --payer 0 --original-id "+paymentID+" 0.50"), "--reference", privateTexts[0])
	requireContains(t, runViewsync(t, returnArguments...).stdout, "settled")

	for member := range 2 {
		requireContains(t, c.readGatewayStream(member), privateTexts...)
	}
	c.requireNodeVerifiesReceipt(0, paymentID, privateTexts...)
	c.requireNodeVerifiesReceipt(0, "given-up", privateTexts...)
	c.requireNodeVerifiesReceipt(1, "r", privateTexts[0])
	exported := c.runCommand(thirdMember, "export payments")
	paid := parseRows(t, exported, paymentHeader)[0]
	// The row lacks the details, so its resend would be a duplicate (W3006).
	header, rows, _ := strings.Cut(exported, "\n")
	sealedRow, _, _ := strings.Cut(rows, "\n")
	requireContains(t, c.runCommand(0, "submit "+writeTemporaryFile(t, header+"\n"+sealedRow+"\n")), paymentID+",settled,")
	receiptArguments := fmt.Sprintf("--position %s-%s", paid[0], paid[1])
	c.requireNodeVerifiesReceipt(1, receiptArguments, privateTexts...)
	c.requireNodeVerifiesReceipt(thirdMember, receiptArguments, "sealed")

	sources := map[string]string{"export": exported, "stream": c.readGatewayStream(thirdMember), "receipt": c.runCommand(thirdMember, "receipt get "+receiptArguments)}
	c.runCommand(thirdMember, "archive")
	for _, id := range c.ListIDs() {
		require.NoError(t, c.Stop(id))
	}
	sources["offline export"] = c.runCommand(thirdMember, "export payments --offline")
	// The directory of the cluster holds the data, the access logs and the process logs of all members.
	sources["disks and logs"] = readAllFiles(t, c.Directory)
	requireContains(t, sources["disks and logs"], "replica listening")
	for name, content := range sources {
		requireContains(t, content, paymentID)
		// Random bytes may contain the purpose code, which is last.
		for _, text := range privateTexts[:len(privateTexts)-1] {
			if strings.Contains(content, text) {
				t.Errorf("%s: found %q", name, text)
			}
		}
	}
}

func TestPartiesReadDetailsAfterRotationsAndARestore(t *testing.T) {
	c := startGovernedCluster(t, 0)
	submission := "submit " + writeTemporaryFile(t, formatPrivateMessage("p"))
	requireContains(t, runViewsync(t, c.getArguments(0, submission)...).stdout, "p,settled,")
	for member := range 2 {
		for range 2 {
			c.runCommand(member, "keys rotate")
			c.waitForVoters(c.ListIDs()...)
		}
		require.NoError(t, c.Stop(member))
		requireContains(t, c.runCommand(member, "export payments --offline"), privateTexts...)
		// The documented backup holds everything but data/.
		require.NoError(t, os.RemoveAll(c.getPath(member, config.DataDirectoryName)))
		require.NoError(t, c.Start(member))
		c.waitForVoters(c.ListIDs()...)
		for _, command := range []string{"export payments", "statement --date current", "statement --date current --format camt.053"} {
			requireContains(t, c.runCommand(member, command), privateTexts...)
		}
		requireContains(t, c.readGatewayStream(member), privateTexts...)
	}
	requireContains(t, runViewsync(t, c.getArguments(0, submission)...).stdout, "p,settled,", ",true\n")
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, c.runCommand(0, "export payments")))...).stdout, "p,settled,")
	otherName := "submit " + writeTemporaryFile(t, strings.Replace(formatPrivateMessage("p"), "ACME", "Other", 1))
	requireContains(t, runViewsync(t, c.getArguments(0, otherName)...).stdout, "p,unknown,duplicate_id")
}

func TestKeysFromAVoteReadEarlierDetailsOnlyAfterAHandover(t *testing.T) {
	c := startGovernedCluster(t, 0)
	submission := c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage("p")))
	requireContains(t, runViewsync(t, submission...).stdout, "p,settled,")
	earlierKey, err := os.ReadFile(c.getPath(0, config.GatewayKeyFileName))
	require.NoError(t, err)
	backupPath := filepath.Join(t.TempDir(), config.GatewayKeyFileName)
	require.NoError(t, os.WriteFile(backupPath, earlierKey, 0o600))

	c.Kill(0)
	require.NoError(t, os.RemoveAll(c.getPath(0)))
	c.runCommand(0, fmt.Sprint("setup keys --name member-0 --host 127.0.0.1 --base-port ", reserveBasePort(t, 1)))
	c.decideProposal("keys 0 "+c.getPath(0, config.DescriptorFileName), 1, 2, 3)
	c.runCommand(0, fmt.Sprintf("setup join --cluster %s/cluster.toml --fingerprint %s", c.Directory, c.Config.Fingerprint))
	require.NoError(t, c.Start(0))
	requireContains(t, runViewsync(t, submission...).stdout, "p,unknown,unreadable_envelope")
	requireContains(t, c.runCommand(0, "statement --date current"), ",unreadable,\n")
	requireContains(t, c.runCommand(1, "statement --date current"), privateTexts...)

	requireFailure(t, "not_authorized", c.getArguments(2, "keys hand-over "+backupPath)...)
	c.runCommand(0, "keys hand-over "+backupPath)
	requireContains(t, c.runCommand(0, "statement --date current"), privateTexts...)
	requireContains(t, runViewsync(t, submission...).stdout, "p,settled,")
}

// Only the gateway's host has gateway.key, so "keys rotate" cannot hand it over (W1760).
func TestGatewayOnItsOwnHostHandsOverItsKey(t *testing.T) {
	for _, isRunningDuringRotation := range []bool{true, false} {
		t.Run(fmt.Sprint("running during the rotation: ", isRunningDuringRotation), func(t *testing.T) {
			c := startGovernedCluster(t, 0)
			requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage("p")))...).stdout, "p,settled,")
			remote := createGatewayDirectory(t, c.Cluster, 1)
			require.NoError(t, c.Stop(1))
			require.NoError(t, os.Remove(c.getPath(1, config.GatewayKeyFileName)))
			c.runCommand(1, "keys rotate --prepare")
			require.NoError(t, os.Link(c.getPath(1, nextGatewayKeyName), filepath.Join(remote.path, nextGatewayKeyName)))
			if isRunningDuringRotation {
				remote.start()
				c.runCommand(1, "keys rotate")
			} else {
				requireMissingHandover(t, c.getArguments(1, "keys rotate"))
				remote.start()
				requireFailure(t, "their rotation is now complete", c.getArguments(1, "keys rotate")...)
			}
			require.NoError(t, c.Start(1))
			c.waitForVoters(c.ListIDs()...)
			requireContains(t, c.runCommand(1, "export payments"), privateTexts...)
		})
	}
}
