package clientrecord

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
)

// The promises about returns.
const (
	PromiseReturnedOnce = "returned-once"
	PromiseTrueCreditor = "true-creditor"
)

// TakeoverRecord is all that CheckTakeover knows about a run in which bank 1 returns payments of bank 0, and member 0 then takes over its accounts.
type TakeoverRecord struct {
	Payments []*ReturnedPayment
	// Creditors holds, by the ID of each return in the payer's incoming stream, the creditor that the stream shows.
	Creditors map[string]string
	Faults    []Fault
}

// ReturnedPayment is a settled payment, with its returns in the order in which they were sent and answered.
type ReturnedPayment struct {
	Entry
	Returns []Entry
}

// RunTakeover records clientCount concurrent clients in two phases, each with faults of the gateways that return. Bank 1 rotates its
// keys during the first. The new owner gets only the earlier key, so it can open some payments and returns, and not the others.
func RunTakeover(ctx context.Context, options Options, clientCount int) (*TakeoverRecord, error) {
	options.isInstant, options.HasParticipants, options.hasRealDays = true, true, true
	e, record := newEnvironment(options), &TakeoverRecord{Creditors: map[string]string{}}
	err := e.startDeployment(ctx)
	if err == nil {
		err = e.runTakeoverPhases(ctx, record, clientCount)
	}
	record.Faults = e.recorder.record.Faults
	return record, errors.Join(err, e.deployment.Close())
}

func (e *environment) runTakeoverPhases(ctx context.Context, record *TakeoverRecord, clientCount int) error {
	// The former member returns each payment at most twice, and the new owner twice.
	const paymentsPerClient = 4
	var banks [bankCount]*bank
	for member := range banks {
		banks[member] = &bank{environment: e, member: member, gateways: e.deployment.listGateways(member), random: e.newRandom()}
		banks[member].record = &BankRecord{Details: map[string][]PrivateDetails{}}
		if err := retryUntilSuccess(ctx, func() error { return banks[member].mapBankCode(ctx) }); err != nil {
			return err
		}
	}
	payer, payee := banks[0], banks[1]
	for range clientCount * paymentsPerClient {
		record.Payments = append(record.Payments, &ReturnedPayment{})
	}
	earlierKey, err := os.ReadFile(filepath.Join(e.deployment.getMemberDirectory(payee.member), config.GatewayKeyFileName))
	if err != nil {
		return err
	}
	// A payment is made in one of the former member's two rounds.
	payOrReturn := func(isLastRound bool) func(int, *rand.Rand) error {
		return func(index int, random *rand.Rand) error {
			original := record.Payments[index]
			if original.ID == "" && (isLastRound || random.IntN(2) == 0) {
				if err := payer.settlePayment(ctx, original, fmt.Sprint("payment-", index), random); err != nil {
					return err
				}
			}
			if original.ID == "" || random.IntN(3) == 0 {
				return nil
			}
			return payee.returnPayment(ctx, original, random)
		}
	}
	returnAgain := func(index int, random *rand.Rand) error {
		return errors.Join(payee.returnPayment(ctx, record.Payments[index], random), payee.returnPayment(ctx, record.Payments[index], random))
	}
	runRound := func(step func(int, *rand.Rand) error) func() error {
		return func() error { return payee.runRound(ctx, len(record.Payments), clientCount, step) }
	}
	for _, runStep := range []func() error{
		runRound(payOrReturn(false)),
		func() error { return payee.rotateKeys(ctx) },
		runRound(payOrReturn(true)),
		func() error { return payee.passAccountsToSuccessor(ctx, earlierKey) },
		runRound(returnAgain),
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return retryUntilSuccess(ctx, func() error {
		return payer.readStream(ctx, "incoming=true", func(isPayment bool, event *instantEvent) {
			if isPayment {
				record.Creditors[event.ID] = event.Creditor
			}
		})
	})
}

// runRound calls step with each index below stepCount, from clientCount goroutines, while the gateways of b suffer faults.
func (b *bank) runRound(ctx context.Context, stepCount, clientCount int, step func(int, *rand.Rand) error) error {
	const roundCount = 3
	duration := b.options.Duration / roundCount
	b.faultPhase = ctx
	injector := faultInjector{environment: b.environment, random: b.newRandom(), gateways: b.gateways, sparesReplicas: true}
	var group errgroup.Group
	group.Go(func() error { return injector.injectFaults(duration) })
	for firstIndex := range clientCount {
		random := b.newRandom()
		group.Go(func() (err error) {
			for index := firstIndex; index < stepCount && err == nil; index += clientCount {
				sleepFor(ctx, drawDuration(random, duration/2))
				err = step(index, random)
			}
			return err
		})
	}
	return group.Wait()
}

func (b *bank) settlePayment(ctx context.Context, target *ReturnedPayment, id string, random *rand.Rand) error {
	target.Payment = Payment{
		ID: id, Reference: id, Amount: "10.00", Debtor: b.deployment.drawCustomerAccount(random, b.member), Creditor: b.deployment.drawCustomerAccount(random, 1-b.member),
	}
	err := retryUntilSuccess(ctx, func() error { return b.sendJSON(ctx, http.MethodPost, "/v1/payments", target.Payment, &target.Outcome) })
	if err == nil && target.Status != statusSettled {
		return fmt.Errorf("payment %s has the outcome %+v, expected the status %s", id, target.Outcome, statusSettled)
	}
	return err
}

// returnPayment returns all or a part of original, whatever has been returned before, and retries until it has an outcome.
func (b *bank) returnPayment(ctx context.Context, original *ReturnedPayment, random *rand.Rand) error {
	sent := Entry{Payment: Payment{ID: fmt.Sprint(original.ID, "-return-", len(original.Returns)), Amount: drawElement(random, []string{"3.00", "5.00", original.Amount})}}
	request := map[string]any{"purpose": purposeReturn, "id": sent.ID, "amount": sent.Amount, "return_reason": "AC04", "original": original.Position}
	err := retryUntilSuccess(ctx, func() error {
		return b.sendJSON(ctx, http.MethodPost, "/v1/payments?timeout_ms=2000", request, &sent.Outcome)
	})
	original.Returns = append(original.Returns, sent)
	return err
}

// passAccountsToSuccessor removes the member of b, gives its accounts and handedKey to member 0, and replaces its gateways with those of member 0.
func (b *bank) passAccountsToSuccessor(ctx context.Context, handedKey []byte) error {
	const quorum = 3
	formerMember := fmt.Sprint(b.deployment.firstMember + b.member)
	b.recorder.addFault("reassign the accounts of member " + formerMember)
	successorDirectory := b.deployment.memberDirectory
	token, err := readToken(successorDirectory)
	for _, gateway := range b.gateways {
		gateway.token = token
		err = errors.Join(err, gateway.kill(), os.RemoveAll(gateway.directory), gateway.createDirectory(successorDirectory, false), gateway.start())
	}
	keyPath := filepath.Join(b.options.Directory, "handed.key")
	if err := errors.Join(err, os.WriteFile(keyPath, handedKey, 0o600)); err != nil {
		return err
	}
	for _, proposal := range [][]string{{"remove", formerMember}, {"motion", "reassign-accounts", formerMember, "0"}} {
		for voter := range quorum {
			arguments := []string{"members", "propose", "--dir", config.GetReplicaPath(b.deployment.cluster.Directory, voter)}
			if _, err := runProgram(ctx, b.options.Binary, append(arguments, proposal...)...); err != nil {
				return err
			}
		}
	}
	_, err = runProgram(ctx, b.options.Binary, "keys", "hand-over", "--dir", successorDirectory, keyPath)
	return err
}

// CheckTakeover returns the violations of each promise that record breaks.
func CheckTakeover(record *TakeoverRecord) map[string][]string {
	violations := violationSet{}
	for _, original := range record.Payments {
		remainder, _ := parseAmount(original.Amount) // The clients send only valid amounts.
		for _, sent := range original.Returns {
			amount, _ := parseAmount(sent.Amount)
			creditor, isInStream := record.Creditors[sent.ID]
			isValid := amount <= remainder
			isTrueOutcome := isValid && sent.Status == statusSettled || !isValid && sent.Reason == reasonReturnExceedsOriginal
			violations.requireThat(PromiseReturnedOnce, isTrueOutcome && isInStream == isValid,
				"a return with a remainder of %d has the outcome %+v, and its presence in the payer's stream is %t", remainder, sent, isInStream)
			if isInStream {
				remainder -= amount
				violations.requireThat(PromiseTrueCreditor, creditor == original.Debtor || creditor == bankCodes[0],
					"return %s credits %s, expected %s or its bank code", sent.ID, creditor, original.Debtor)
			}
		}
	}
	return violations
}
