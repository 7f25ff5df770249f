// Command goclient makes one payment with the Go client and then reads the debtor's balance.
//
// The client executes each call once, but does not compare payment IDs: every run of this program
// pays again. A member that needs once per ID uses its gateway.
//
//	viewsync local --dir cluster
//	go run ./examples/goclient cluster/replica-0
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/payment"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: goclient REPLICA_DIRECTORY")
	}
	if err := makePayment(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func makePayment(directory string) error {
	member, err := client.Open(directory)
	if err != nil {
		return err
	}
	defer member.Close()

	// In a cluster with generated accounts, member m owns account m.
	debtor := string(payment.AppendGeneratedID(nil, member.Member()))
	creditor := string(payment.AppendGeneratedID(nil, member.Member()+1))
	transfer, err := payment.AppendTransfer(nil, payment.Transfer{ID: rand.Text(), Debtor: debtor, Creditor: creditor, Amount: 1250})
	if err != nil {
		return err
	}
	readBalance, err := payment.AppendReadBalance(nil, debtor)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	saved, err := member.Submit(ctx, transfer, readBalance)
	if errors.Is(err, client.ErrRefused) {
		return fmt.Errorf("nothing was paid: %w", err)
	}
	if err != nil {
		return fmt.Errorf("check the history before paying again: %w", err)
	}

	outcome, outcomeError := payment.DecodeResult(saved.Results[0])
	balance, balanceError := payment.DecodeResult(saved.Results[1])
	if err := errors.Join(outcomeError, balanceError); err != nil {
		return err
	}
	if outcome.Reason != payment.ReasonNone {
		return fmt.Errorf("the payment was rejected: %s", outcome.Reason)
	}
	fmt.Printf("settled at sequence %d, index %d; %s holds %d minor units\n", saved.Sequence, saved.Index, debtor, balance.Balance)
	return nil
}
