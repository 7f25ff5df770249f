package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// keyChangeRun changes the keys and owners of three payees, which member 0 pays.
type keyChangeRun struct {
	governedCluster
	payer       *paymentclient.Client
	participant *testParticipant
	// codeOwner is member 1 or 2.
	codeOwner int
	// readerByID holds the directory of each payment's payee.
	readerByID map[string]string
	// rounds holds the IDs that were paid to each payee after each step, and changedPayees the payees whose key that step replaced.
	rounds        [][3]string
	changedPayees [][3]bool
}

const (
	voterPayee = iota
	participantPayee
	customerPayee

	movingBankCode, movingIBAN = "DE37040044", "DE89370400440532013000"
)

func (r *keyChangeRun) moveBankCode(owner int) {
	r.codeOwner = owner
	r.decideProposal(fmt.Sprint("motion bank-code ", movingBankCode, " ", owner), 1, 2, 3)
	r.runCommand(owner, "bank-codes map "+movingBankCode+" "+payment.GenerateAccount(owner, 4).ID)
}

// changePayee returns the payees that have another key afterwards.
func (r *keyChangeRun) changePayee(payee int) (isChanged [3]bool) {
	isChanged[payee] = true
	switch payee {
	case voterPayee:
		r.runCommand(1, "keys rotate")
		isChanged[customerPayee] = r.codeOwner == 1
	case participantPayee:
		r.participant.runCommand("keys rotate")
	default:
		r.moveBankCode(3 - r.codeOwner)
	}
	return isChanged
}

func (r *keyChangeRun) payEachPayee(isChanged [3]bool) {
	debtor := payment.GenerateAccount(0, 4).ID
	transfers := [...]payment.Transfer{
		voterPayee:       {Debtor: debtor, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 1},
		participantPayee: r.participant.newTransferTo("", debtor, 1),
		customerPayee:    {Debtor: debtor, Creditor: movingIBAN, Amount: 1},
	}
	readers := [...]string{r.getPath(1), r.participant.path, r.getPath(r.codeOwner)}
	var ids [3]string
	var failures [3]error
	var payments sync.WaitGroup
	for payee, transfer := range transfers {
		ids[payee] = fmt.Sprintf("p-%d-%d", len(r.rounds), payee)
		transfer.ID = ids[payee]
		transfer.Reference = "private " + transfer.ID
		r.readerByID[transfer.ID] = readers[payee]
		payments.Go(func() { _, failures[payee] = r.payer.Pay(newTestContext(r.t), transfer) })
	}
	payments.Wait()
	require.Equal(r.t, failures, [3]error{})
	r.rounds = append(r.rounds, ids)
	r.changedPayees = append(r.changedPayees, isChanged)
}

func TestOnlyTheCurrentPartiesReadPaymentsAfterRandomKeyChanges(t *testing.T) {
	const stepCount = 6
	c := startGovernedCluster(t, 0)
	run := &keyChangeRun{governedCluster: c, readerByID: map[string]string{}}
	run.participant, _, run.payer = c.admitParticipants()
	run.moveBankCode(1)
	run.payEachPayee([3]bool{})
	random := rand.New(rand.NewPCG(1, 0))
	// Each payee changes twice: while the payer's process is paused, or while it runs and another replica is killed.
	for _, step := range random.Perm(stepCount) {
		var isChanged [3]bool
		if payee := step % 3; random.IntN(2) == 0 {
			c.Pause(0)
			isChanged = run.changePayee(payee)
			c.Resume(0)
		} else {
			isChanged = run.changePayee(payee)
			c.Kill(3)
			require.NoError(t, c.Start(3))
		}
		run.payEachPayee(isChanged)
		c.waitForVoters(c.ListIDs()...)
	}

	keys := c.listRecipientKeys()
	for round := 1; round < len(run.rounds); round++ {
		for payee, id := range run.rounds[round] {
			// Two keys would mean that a refused attempt was for a retired key or a previous owner.
			require.Equal(t, slices.Min(keys[id]), slices.Max(keys[id]))
			require.Equal(t, keys[id][0] != keys[run.rounds[round-1][payee]][0], run.changedPayees[round][payee])
		}
	}
	for _, path := range []string{c.getPath(0), c.getPath(1), c.getPath(2), c.getPath(3), run.participant.path} {
		command := "export payments"
		if path == run.participant.path {
			command = "statement --date current"
		}
		output := requireSuccess(t, append(strings.Fields(command), "--dir", path)...)
		for id, payeePath := range run.readerByID {
			if isParty := path == payeePath || path == c.getPath(0); strings.Contains(output, "private "+id) != isParty {
				t.Errorf("%s reads the reference of %s: %t, expected %t", path, id, !isParty, isParty)
			}
		}
	}
}
