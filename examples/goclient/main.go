// Command goclient makes one payment with the Go payments client and then reads the debtor's balance.
// Run again with the same payment ID, it pays nothing and prints the original outcome.
//
//	viewsync local --dir cluster
//	go run ./examples/goclient cluster/replica-0 invoice-1
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 && len(os.Args) != 3 {
		log.Fatal("usage: goclient DIRECTORY_OF_REPLICA_0 [PAYMENT_ID]")
	}
	paymentID := rand.Text()
	if len(os.Args) == 3 {
		paymentID = os.Args[2]
	}
	if err := makePayment(os.Args[1], paymentID); err != nil {
		log.Fatal(err)
	}
}

// payOrCancel resends transfer for ten seconds, and then gives it up. It may have settled by then, so only the
// outcome of the cancellation says whether it was paid.
func payOrCancel(ctx context.Context, member *paymentclient.Client, transfer payment.Transfer) (paymentclient.Outcome, error) {
	paymentContext, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	outcome, err := member.Pay(paymentContext, transfer)
	if errors.Is(err, paymentclient.ErrOutcomeUnknown) {
		return member.Cancel(ctx, transfer)
	}
	return outcome, err
}

func makePayment(directory, paymentID string) error {
	member, err := paymentclient.Open(directory)
	if err != nil {
		return err
	}
	defer member.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	// In a cluster with generated accounts, member m owns account m.
	debtor, creditor := string(payment.AppendGeneratedID(nil, 0)), string(payment.AppendGeneratedID(nil, 1))
	outcome, err := payOrCancel(ctx, member, payment.Transfer{ID: paymentID, Debtor: debtor, Creditor: creditor, Amount: 1250})
	if err != nil {
		return fmt.Errorf("%w; it is safe to retry with payment ID %s", err, paymentID)
	}
	if outcome.Status != payment.StatusSettled {
		return fmt.Errorf("the payment is %s: %s", outcome.Status, outcome.Reason)
	}
	balance, err := member.GetBalance(ctx, debtor)
	if err != nil {
		return err
	}
	fmt.Printf("settled at sequence %d, index %d (repeated: %t); %s holds %d minor units\n", outcome.Sequence, outcome.Index, outcome.Repeated, debtor, balance)
	return nil
}
