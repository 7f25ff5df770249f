package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func TestAcceptanceInCommandsFilesStatementsAndReceipts(t *testing.T) {
	c := startGovernedCluster(t, 0)
	requireContains(t, c.runCommand(1, "acceptance mode manual"), `"manual"`)
	requireFailure(t, "no payment was reserved", c.getArguments(1, "acceptance accept 1-0")...)
	debtor, creditor := payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID
	rows := []string{"id,debtor,creditor,amount,expires_at,requires_acceptance"}
	for id, timeout := range map[string]time.Duration{"accepted": 50 * time.Second, "rejected": 50 * time.Second, "unanswered": 3 * time.Second} {
		rows = append(rows, fmt.Sprintf("%s,%s,%s,1.00,%s,TRUE", id, debtor, creditor, payment.NewDeadline(time.Now().Add(timeout))))
	}
	report := filepath.Join(t.TempDir(), "pacs002.xml")
	submitArguments := c.getArguments(0, "submit --status-report "+report+" "+writeTemporaryFile(t, strings.Join(rows, "\n")+"\n"))
	outputs := make(chan string, 1)
	go func() { outputs <- runViewsync(t, submitArguments...).stdout }()

	payee, err := paymentclient.Open(c.getPath(1))
	require.NoError(t, err)
	defer payee.Close()
	commands := map[string]string{"accepted": "acceptance accept", "rejected": "acceptance reject --reason AC04"}
	require.ErrorIs(t, payee.FollowReserved(newTestContext(t), func(reserved paymentclient.ReservedPayment) error {
		if command, exists := commands[reserved.ID]; exists {
			requireContains(t, c.runCommand(1, fmt.Sprintf("%s %d-%d", command, reserved.Reservation.Sequence, reserved.Reservation.Index)), reserved.ID)
			delete(commands, reserved.ID)
		}
		if len(commands) == 0 {
			return os.ErrClosed
		}
		return nil
	}), os.ErrClosed)
	requireContains(t, <-outputs, "accepted,settled,", "rejected,rejected,rejected_by_payee,", "unanswered,rejected,expired,")
	reportContent, err := os.ReadFile(report)
	require.NoError(t, err)
	requireContains(t, string(reportContent), "<Cd>AC04</Cd>")
	requireContains(t, c.runCommand(0, "position"), `"net_position": "-1.00"`, `"reserved": "0.00"`)

	exported := c.runCommand(2, "export payments")
	require.Equal(t, strings.Count(exported, "\n"), len(rows))
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, exported))...).stderr, "3 repeated")
	for member, side := range []string{"debit", "credit"} {
		statement := c.runCommand(member, "statement --date current")
		require.Equal(t, strings.Count(statement, "\n"+side+","), 1)
		requireContains(t, statement, ",accepted,", debtor+","+creditor+",0,1,")
	}
	c.requireNodeVerifiesReceipt(0, "accepted", "settled", "requires_acceptance")
	c.requireNodeVerifiesReceipt(0, "rejected", "rejected_by_payee", "AC04")
	c.requireNodeVerifiesReceipt(0, "unanswered", "expired")
}
