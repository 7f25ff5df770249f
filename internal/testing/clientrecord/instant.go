package clientrecord

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	viewsyncclient "mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/payment"
)

// The deadline of an instant payment is between these two, so most reservations outlast a business day.
const (
	minInstantTimeout = 300 * time.Millisecond
	maxInstantTimeout = 4 * time.Second
)

// bankCodes are mapped to the accounts of the banks.
var bankCodes = [bankCount]string{"DE10000000", "DE20000000"}

// InstantPayment is a payment that requires acceptance.
type InstantPayment struct {
	Payment
	ExpiresAt          time.Time `json:"expires_at"`
	RequiresAcceptance bool      `json:"requires_acceptance"`
	DebtorName         string    `json:"debtor_name"`
}

// PrivateDetails are the fields of an InstantPayment that are, or may be, in its envelope.
type PrivateDetails struct {
	Debtor     string `json:"debtor"`
	Creditor   string `json:"creditor"`
	Reference  string `json:"reference"`
	DebtorName string `json:"debtor_name"`
}

// instantEvent is a line of a stream.
type instantEvent struct {
	Type, Cursor, Document string
	InstantOutcome
	PrivateDetails
}

// InstantOutcome is what a response or a stream says about an InstantPayment.
type InstantOutcome struct {
	ID string `json:"id"`
	Outcome
	Time        time.Time `json:"time"`
	Reservation Position  `json:"reservation"`
	PayeeReason string    `json:"payee_reason"`
}

// InstantDecision is a decision as a payee sends it.
type InstantDecision struct {
	Position
	Accept bool   `json:"accept"`
	Reason string `json:"reason,omitempty"`
}

// InstantRecord is all that CheckInstant knows about a run in which two banks pay each other.
type InstantRecord struct {
	Banks  [bankCount]BankRecord
	Faults []Fault
	// HasParticipants is that of Options.
	HasParticipants bool
}

// BankRecord is what one bank has sent and learned.
type BankRecord struct {
	// Payments is by ID. No two payments of a run have the same.
	Payments map[string]InstantPayment
	// PayerOutcomes holds the responses to its submissions, cancellations and lookups, and PayeeOutcomes those to Decisions.
	PayerOutcomes, PayeeOutcomes []InstantOutcome
	Decisions                    []InstantDecision
	// MessageOutcomes holds the responses to the decisions that it sent as pacs.002.
	MessageOutcomes []Entry
	// Reserved holds the events of its streams of reserved payments.
	Reserved []InstantOutcome
	// Followed holds the events of the stream that it followed by cursor, and Incoming those with incoming=true after the run.
	Followed, Incoming             []InstantOutcome
	OpeningBalance, ClosingBalance int64
	// Details holds, by payment ID, what each event of any of these streams has shown.
	Details map[string][]PrivateDetails
	// LateLookups holds the results of lookUpOnLastDay.
	LateLookups []LateLookup
	// ReservationCount is the number of its reservations that the ledger holds after the run.
	ReservationCount uint32
}

// bank is a member that pays the other one, and decides on its payments.
type bank struct {
	*environment
	member   int
	gateways []*gatewayProcess

	mutex  sync.Mutex
	random *rand.Rand
	record *BankRecord

	lateLookups sync.WaitGroup
}

// drawCustomerAccount returns an ID that debits and credits getBankAccount(member).
func (d *deployment) drawCustomerAccount(random *rand.Rand, member int) string {
	if random.IntN(2) == 0 {
		return d.getBankAccount(member).ID
	}
	return payment.NewIBAN("DE", fmt.Sprintf("%s%010d", bankCodes[member][2:], random.Uint32()))
}

// RunInstant is Run for two banks that each have payerCount concurrent payments. The gateways of both suffer faults, the
// network is partitioned, and each bank rotates its keys once.
func RunInstant(ctx context.Context, options Options, payerCount int) (*InstantRecord, error) {
	options.isInstant = true
	e, record := newEnvironment(options), &InstantRecord{HasParticipants: options.HasParticipants}
	err := e.startDeployment(ctx)
	if err == nil {
		err = e.runBanks(ctx, record, payerCount)
	}
	record.Faults = e.recorder.record.Faults
	return record, errors.Join(err, e.deployment.Close())
}

func (e *environment) runBanks(ctx context.Context, record *InstantRecord, payerCount int) error {
	var banks [bankCount]*bank
	for member := range banks {
		record.Banks[member] = BankRecord{Payments: map[string]InstantPayment{}, Details: map[string][]PrivateDetails{}, OpeningBalance: e.deployment.getBankAccount(member).Balance}
		b := &bank{environment: e, member: member, gateways: e.deployment.listGateways(member), random: e.newRandom(), record: &record.Banks[member]}
		banks[member] = b
		if err := retryUntilSuccess(ctx, func() error {
			return errors.Join(b.sendJSON(ctx, http.MethodPut, "/v1/acceptance", map[string]string{"mode": "manual"}, nil), b.mapBankCode(ctx))
		}); err != nil {
			return err
		}
	}
	faultPhase, endFaultPhase := context.WithCancel(ctx)
	defer endFaultPhase()
	e.faultPhase = faultPhase
	following, stopFollowing := context.WithCancel(ctx)
	var payers, injectors errgroup.Group
	var followers sync.WaitGroup
	var cursors [bankCount]string
	for member, b := range banks {
		injector := faultInjector{environment: e, random: e.newRandom(), gateways: b.gateways, sparesReplicas: member > 0}
		injectors.Go(injector.runSchedule)
		rotationDelay := drawDuration(e.newRandom(), e.options.Duration/2)
		injectors.Go(func() error {
			sleepFor(ctx, rotationDelay)
			return b.rotateKeys(ctx)
		})
		followers.Go(func() { b.decidePayments(following) })
		followers.Go(func() {
			for ; following.Err() == nil; sleepFor(following, retryDelay) {
				_ = b.followHistory(following, &cursors[member], true) // The next stream resumes at the cursor.
			}
		})
		for index := range payerCount {
			random := e.newRandom()
			payers.Go(func() error { return b.makePayments(ctx, index, random) })
		}
	}
	partitionRandom := e.newRandom()
	injectors.Go(func() error { return e.injectPartitions(ctx, partitionRandom) })
	err := injectors.Wait()
	endFaultPhase()
	err = errors.Join(err, payers.Wait())
	for _, b := range banks {
		err = errors.Join(err, b.waitUntilNoReservationIsLeft(ctx))
		b.lateLookups.Wait()
	}
	stopFollowing()
	followers.Wait()
	for member, b := range banks {
		err = errors.Join(err, retryUntilSuccess(ctx, func() error { return b.followHistory(ctx, &cursors[member], false) }))
		err = errors.Join(err, retryUntilSuccess(ctx, func() error { return b.readClosingState(ctx) }))
	}
	return err
}

func (b *bank) mapBankCode(ctx context.Context) error {
	// The timeout skips the wait for other gateways, so the first payments may have to be encrypted again.
	path := "/v1/bank-codes/" + bankCodes[b.member] + "?timeout_ms=300"
	return b.sendJSON(ctx, http.MethodPut, path, map[string]string{"settlement_account": b.deployment.getBankAccount(b.member).ID}, nil)
}

// rotateKeys follows the steps of docs/operating/keys.md for gateways on other hosts.
func (b *bank) rotateKeys(ctx context.Context) error {
	const nextKeyName = config.GatewayKeyFileName + config.NextKeySuffix
	directory := b.deployment.getMemberDirectory(b.member)
	if _, err := runProgram(ctx, b.options.Binary, "keys", "rotate", "--prepare", "--dir", directory); err != nil {
		return err
	}
	nextKey, err := os.ReadFile(filepath.Join(directory, nextKeyName))
	for _, gateway := range b.gateways {
		// A gateway that starts meanwhile must not read a partial file.
		temporaryPath := filepath.Join(gateway.directory, "copy")
		err = errors.Join(err, os.WriteFile(temporaryPath, nextKey, 0o600), os.Rename(temporaryPath, filepath.Join(gateway.directory, nextKeyName)))
	}
	if err != nil {
		return err
	}
	b.recorder.addFault(fmt.Sprint("rotate the keys: member ", b.member))
	if _, err := runProgram(ctx, b.options.Binary, "keys", "rotate", "--dir", directory); err != nil {
		return err
	}
	for _, gateway := range b.gateways {
		err = errors.Join(err, os.Rename(filepath.Join(gateway.directory, nextKeyName), filepath.Join(gateway.directory, config.GatewayKeyFileName)))
	}
	return err
}

func (b *bank) updateRecord(update func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update()
}

// statusError is an HTTP status that has no outcome.
type statusError int

func (e statusError) Error() string { return fmt.Sprint("status ", int(e)) }

// openResponse returns the body of a response with status 200 or 409 from a random gateway. It follows redirects.
func (b *bank) openResponse(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	var gateway *gatewayProcess
	b.updateRecord(func() { gateway = drawElement(b.random, b.gateways) })
	request, err := http.NewRequestWithContext(ctx, method, gateway.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+gateway.token)
	response, err := (&http.Client{Transport: singleUseTransport}).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusConflict {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body) // The status is the failure.
		return nil, fmt.Errorf("%s %s at %v: %w: %s", method, path, gateway, statusError(response.StatusCode), message)
	}
	return response.Body, nil
}

// sendJSON makes one attempt. body and result may be nil.
func (b *bank) sendJSON(ctx context.Context, method, path string, body, result any) (err error) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // Every body has a JSON form.
	}
	response, err := b.openResponse(ctx, method, path, encoded)
	if err != nil {
		return err
	}
	defer response.Close()
	return json.NewDecoder(response).Decode(&result)
}

// makePayments pays until the faults end. It abandons some payments after one attempt, and resends, cancels or looks up the others.
func (b *bank) makePayments(ctx context.Context, payerIndex int, random *rand.Rand) error {
	for number := 0; b.faultPhase.Err() == nil; number++ {
		sent := InstantPayment{RequiresAcceptance: true, Payment: Payment{
			ID: fmt.Sprintf("%d-%d-%d", b.member, payerIndex, number), Amount: fmt.Sprintf("%d.%02d", 1+random.IntN(9), random.IntN(100)),
			Debtor: b.deployment.drawCustomerAccount(random, b.member), Creditor: b.deployment.drawCustomerAccount(random, 1-b.member), Reference: fmt.Sprint("invoice ", number),
		}}
		sent.DebtorName = fmt.Sprint("Customer ", random.IntN(1000))
		sent.ExpiresAt = time.Now().Add(minInstantTimeout + drawDuration(random, maxInstantTimeout-minInstantTimeout)).Truncate(time.Millisecond)
		if random.IntN(4) == 0 {
			sent.Date = b.getDate(-1)
		}
		b.updateRecord(func() { b.record.Payments[sent.ID] = sent })
		var final InstantOutcome
		requestOutcome := func(method, path string, body any) error {
			// The response to a lookup has no field repeated.
			outcome := InstantOutcome{Outcome: Outcome{Repeated: method == http.MethodGet}}
			err := b.sendJSON(ctx, method, fmt.Sprintf("%stimeout_ms=%d", path, 1+random.IntN(1500)), body, &outcome)
			if err == nil {
				b.updateRecord(func() { b.record.PayerOutcomes = append(b.record.PayerOutcomes, outcome) })
				final = outcome
			}
			return err
		}
		_ = requestOutcome(http.MethodPost, "/v1/payments?", sent)
		if random.IntN(5) == 0 {
			continue
		}
		path := drawElement(random, []string{"/v1/payments?", "/v1/payments?", "/v1/cancellations?"})
		if err := retryUntilSuccess(ctx, func() error {
			_ = requestOutcome(http.MethodGet, "/v1/payments/"+sent.ID+"?fence=false&", nil)
			return requestOutcome(http.MethodPost, path, sent)
		}); err != nil {
			return fmt.Errorf("payment %s has no outcome: %w", sent.ID, err)
		}
		if sent.Date != "" && final.Status == statusSettled {
			b.lateLookups.Go(func() { b.lookUpOnLastDay(ctx, final) })
		}
	}
	return nil
}

// readStream calls visit with each event of a stream. It returns nil after an end event.
func (b *bank) readStream(ctx context.Context, parameters string, visit func(isPayment bool, event *instantEvent)) error {
	body, err := b.openResponse(ctx, http.MethodGet, "/v1/stream?"+parameters, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	for lines := bufio.NewReader(body); ; {
		line, err := lines.ReadBytes('\n')
		var event instantEvent
		if err := errors.Join(err, json.Unmarshal(line, &event)); err != nil || event.Type == "error" {
			return errors.Join(err, fmt.Errorf("the stream has ended with %q", line))
		}
		if event.Type == "payment" {
			b.updateRecord(func() { b.record.Details[event.ID] = append(b.record.Details[event.ID], event.PrivateDetails) })
		}
		visit(event.Type == "payment", &event)
		if event.Type == "end" {
			return nil
		}
	}
}

// followHistory adds the events from cursor on to Followed, and advances cursor.
func (b *bank) followHistory(ctx context.Context, cursor *string, isFollowing bool) error {
	parameters := fmt.Sprint("follow=", isFollowing)
	if *cursor != "" {
		parameters += "&cursor=" + *cursor
	}
	return b.readStream(ctx, parameters, func(isPayment bool, event *instantEvent) {
		*cursor = event.Cursor
		if isPayment {
			b.updateRecord(func() { b.record.Followed = append(b.record.Followed, event.InstantOutcome) })
		}
	})
}

// decidePayments decides on each event of the stream of reserved payments until ctx ends. A payment that a new stream
// repeats gets another random decision.
func (b *bank) decidePayments(ctx context.Context) {
	var deciders sync.WaitGroup
	defer deciders.Wait()
	for ; ctx.Err() == nil; sleepFor(ctx, retryDelay) {
		_ = b.readStream(ctx, "reserved=true&follow=true&format=pacs.008", func(isPayment bool, event *instantEvent) {
			if isPayment {
				b.updateRecord(func() { b.record.Reserved = append(b.record.Reserved, event.InstantOutcome) })
				deciders.Go(func() { b.decidePayment(ctx, event.Position, event.Document) })
			}
		})
	}
}

// decidePayment accepts, rejects, does both, does either late, or does nothing. For a third of the blocks, a pacs.002 precedes the JSON request.
func (b *bank) decidePayment(ctx context.Context, reservation Position, document string) {
	var decisions []InstantDecision
	var delay time.Duration
	b.updateRecord(func() {
		accept, reject := InstantDecision{Position: reservation, Accept: true}, InstantDecision{Position: reservation, Reason: fmt.Sprintf("R%03d", b.random.IntN(1000))}
		decisions = drawElement(b.random, [][]InstantDecision{{accept}, {accept}, {accept}, {accept}, {accept}, {reject}, {reject}, {accept, reject}, {reject, accept}, nil})
		if b.random.IntN(4) == 0 {
			delay = drawDuration(b.random, maxInstantTimeout/2)
		}
		b.record.Decisions = append(b.record.Decisions, decisions...)
	})
	if decisions == nil {
		return
	}
	sleepFor(ctx, delay)
	if reservation.Sequence%3 == 0 {
		_ = b.sendDecisionMessage(ctx, document, decisions[0]) // The JSON request repeats the decision.
	}
	var response struct{ Outcomes []InstantOutcome }
	if retryUntilSuccess(ctx, func() error {
		return b.sendJSON(ctx, http.MethodPost, "/v1/decisions", map[string]any{"decisions": decisions}, &response)
	}) == nil {
		b.updateRecord(func() { b.record.PayeeOutcomes = append(b.record.PayeeOutcomes, response.Outcomes...) })
	}
}

// waitUntilNoReservationIsLeft sets ReservationCount. It asks the ledger, because the API does not count decided reservations.
func (b *bank) waitUntilNoReservationIsLeft(ctx context.Context) error {
	member, err := viewsyncclient.Open(b.deployment.getMemberDirectory(b.member))
	if err != nil {
		return err
	}
	defer member.Close()
	// A payment that its payer has abandoned may be reserved until its deadline.
	sleepFor(ctx, maxInstantTimeout/bankCount)
	return retryUntilSuccess(ctx, func() error {
		reply, err := member.Submit(ctx, payment.AppendReadPosition(nil))
		if err != nil {
			return err
		}
		result, err := payment.DecodeResult(reply.Results[0])
		b.record.ReservationCount = result.Position.OutgoingCount + result.Position.DecidedCount
		if err == nil && b.record.ReservationCount > 0 {
			err = fmt.Errorf("member %d has the position %+v, expected no reservation", b.member, result.Position)
		}
		return err
	})
}

func (b *bank) readClosingState(ctx context.Context) (err error) {
	var account struct{ Balance string }
	if err := b.sendJSON(ctx, http.MethodGet, "/v1/accounts/"+b.deployment.getBankAccount(b.member).ID, nil, &account); err != nil {
		return err
	}
	b.record.ClosingBalance, err = parseAmount(account.Balance)
	b.record.Incoming = nil
	return errors.Join(err, b.readStream(ctx, "incoming=true", func(isPayment bool, event *instantEvent) {
		if isPayment {
			b.record.Incoming = append(b.record.Incoming, event.InstantOutcome)
		}
	}))
}
