package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const xmlContentType = "application/xml"

// flagReplacer turns the advice in an error of iso20022, which names flags of viewsync submit, into query parameters.
var flagReplacer = strings.NewReplacer(
	"pass --ignore-element ", "add the query parameter "+api.IgnoredElementsParameter+"=",
	"pass --instant-timeout", "add the query parameter "+api.InstantTimeoutParameter,
	"pass --shorten-references", "add the query parameter "+api.ShortenReferencesParameter+"=true",
)

// transactionStatus is one TxInfAndSts of a response.
type transactionStatus struct {
	reported paymentfile.Payment
	outcome  iso20022.Outcome
}

// contextReader ends the parsing of a body once ctx has ended.
type contextReader struct {
	ctx   context.Context
	input io.Reader
}

var errParsingEnded = errors.New("the request ended before its message was read")

func (r *contextReader) Read(buffer []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, errParsingEnded
	}
	return r.input.Read(buffer)
}

func newMessageError(cause error) error {
	if errors.Is(cause, errParsingEnded) {
		return api.NewOverloadedError(errParsingEnded)
	}
	if errors.Is(cause, api.ErrBatchTooLarge) {
		return newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, cause.Error())
	}
	return newInvalidError(errors.New(flagReplacer.Replace(cause.Error())))
}

func (s *Server) exchangeISO20022(ctx context.Context, x *exchange) error {
	hasConflicts, err := parseBoolean(x.request.URL.Query(), api.ConflictsParameter)
	if err != nil {
		return err
	}
	if hasConflicts {
		return s.submitMessageConflicts(ctx, x)
	}
	scope, executeMessage := access.ScopePay, s.executePaymentMessages
	kind := iso20022.FindMessageKind(x.body)
	switch kind {
	case iso20022.KindDecisions:
		executeMessage = s.executeDecisionMessage
	case iso20022.KindStatusRequests:
		scope, executeMessage = access.ScopeReadOwn, s.executeStatusRequestMessage
	case iso20022.KindPayments:
	}
	if !x.hasScope(scope) {
		return newError(http.StatusForbidden, api.CodeInsufficientScope, fmt.Sprintf("the token lacks the scope %s, which this message needs", scope))
	}
	if kind != iso20022.KindPayments && len(x.body) > maxDecisionsBodySize {
		return newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, fmt.Sprintf("a pacs.002 or pacs.028 has more than %d bytes", maxDecisionsBodySize))
	}
	statuses, err := executeMessage(ctx, x)
	if err != nil {
		return err
	}
	var report bytes.Buffer
	writer, err := iso20022.NewStatusReportWriter(&report, rand.Text(), time.Now())
	for index := 0; index < len(statuses) && err == nil; index++ {
		err = writer.WriteStatus(&statuses[index].reported, statuses[index].outcome)
	}
	if err := cmp.Or(err, writer.Close()); err != nil {
		return dispatch.MarkUnknown(err)
	}
	writeContent(x.writer, http.StatusOK, xmlContentType, report.Bytes())
	return nil
}

func (s *Server) executePaymentMessages(ctx context.Context, x *exchange) ([]transactionStatus, error) {
	options, err := s.parseReaderOptions(x.request)
	if err != nil {
		return nil, err
	}
	releaseDecodedBytes, err := s.admitBatch(ctx, int64(len(x.body)))
	if err != nil {
		return nil, err
	}
	defer releaseDecodedBytes()
	statuses, err := s.readPaymentMessages(ctx, x.body, options)
	if err != nil {
		return nil, err
	}
	if err := s.checkSavedIDs(ctx, x, statuses); err != nil {
		return nil, err
	}
	submitted := &transfers{payments: make([]api.Payment, len(statuses)), isBatch: true}
	for index := range statuses {
		submitted.payments[index] = statuses[index].reported.ToAPI(s.Currency)
		submitted.messageIDs = append(submitted.messageIDs, statuses[index].reported.Original.MessageID)
	}
	if err := submitted.parseRows(s.Currency, false); err != nil {
		return nil, err
	}
	outcomes, err := s.executeBatch(ctx, x, submitted, releaseDecodedBytes)
	for index := range outcomes {
		statuses[index].outcome = iso20022.NewOutcome(&outcomes[index])
	}
	if err != nil {
		return nil, err
	}
	conflicts := paymentfile.ListMessageConflicts(outcomes, func(index int) *paymentfile.Payment { return &statuses[index].reported })
	return statuses, s.recordMessageConflicts(ctx, x, conflicts)
}

// checkSavedIDs applies the checks that viewsync submit makes before it sends a file.
func (s *Server) checkSavedIDs(ctx context.Context, x *exchange, statuses []transactionStatus) error {
	findStatus := func(paymentID string) (string, error) {
		term, err := s.waitForTerm(ctx, x)
		if err != nil {
			return "", err
		}
		subjects := []payment.Subject{{Kind: payment.SubjectPaymentID, Text: paymentID}}
		holders, err := term.FindHolders(ctx, subjects)
		if err != nil {
			return "", err
		}
		inherited, err := term.ListInheritedRecords(ctx, subjects)
		for _, holder := range slices.Concat(holders, slices.Concat(inherited...)) {
			if holder != nil && dispatch.DecodeTransfer(holder).ID == paymentID {
				result, err := api.DecodeOutcome(holder.Instruction, holder.Result)
				return result.Status, err
			}
		}
		return "", err
	}
	for index := range statuses {
		row := &statuses[index].reported
		var err error
		if iso20022.MayHaveMisreadIDs(s.Committee.Version) {
			err = row.CheckMisreadIDs(findStatus)
		}
		if err == nil && row.RepeatOnlyError != nil {
			err = s.requireRepeat(ctx, x, row)
		}
		_, isRefusal := errors.AsType[*paymentfile.Error](err)
		switch {
		case isRefusal:
			// A superseded term may lack the payment.
			return cmp.Or(x.route.Term.Confirm(ctx), newMessageError(err))
		case err != nil && ctx.Err() != nil:
			// An earlier request may have made the payments.
			return dispatch.MarkUnknown(err)
		case err != nil:
			return err
		}
	}
	return nil
}

// readReferenceMessage reads the pacs.002 or pacs.028 of x. One of the usual size waits behind no backlog of batches.
func readReferenceMessage[T any](ctx context.Context, s *Server, x *exchange, read func(io.Reader, paymentfile.Options) ([]T, error)) ([]T, error) {
	if len(x.body) > maxBodySize && s.waitForProcessor(ctx) != nil {
		return nil, api.NewOverloadedError(errors.New("earlier requests are waiting for a processor"))
	}
	options := paymentfile.Options{ClusterID: s.Committee.ClusterID, Currency: s.Currency, IgnoredElements: parseIgnoredElements(x.request)}
	transactions, err := read(&contextReader{ctx: ctx, input: bytes.NewReader(x.body)}, options)
	if err != nil {
		return nil, newMessageError(err)
	}
	return transactions, nil
}

func parseIgnoredElements(request *http.Request) []string {
	return strings.FieldsFunc(request.URL.Query().Get(api.IgnoredElementsParameter), func(character rune) bool { return character == ',' })
}

func (s *Server) parseReaderOptions(request *http.Request) (paymentfile.Options, error) {
	parameters := request.URL.Query()
	timeout, timeoutError := parseInteger(parameters, api.InstantTimeoutParameter, 0, 0, uint64(payment.MaxAcceptanceTime.Milliseconds()))
	shortensReferences, shortenError := parseBoolean(parameters, api.ShortenReferencesParameter)
	return paymentfile.Options{
		Member: int(s.Member), Currency: s.Currency, InstantTimeout: time.Duration(timeout) * time.Millisecond, ShortensReferences: shortensReferences,
		IgnoredElements: parseIgnoredElements(request),
		// Before payment.CompactVersion the parties are refused like those of any request, and never dropped.
		CarriesDetails: func() (bool, error) { return true, nil },
	}, cmp.Or(timeoutError, shortenError)
}

// readPaymentMessages orders a read of the business day only if a date may be later than the one that it last read.
func (s *Server) readPaymentMessages(ctx context.Context, body []byte, options paymentfile.Options) (statuses []transactionStatus, err error) {
	today := payment.Date(s.knownDay.Load())
	hasDate := false
	options.GetToday = func() (payment.Date, error) {
		hasDate = true
		return today, nil
	}
	readPayments := func() error {
		statuses = statuses[:0]
		return iso20022.ReadPayments(&contextReader{ctx: ctx, input: bytes.NewReader(body)}, options, func(next paymentfile.Payment) error {
			if len(statuses) == api.MaxBatchPayments {
				return api.ErrBatchTooLarge
			}
			statuses = append(statuses, transactionStatus{reported: next})
			return nil
		})
	}
	err = readPayments()
	if err != nil && hasDate && ctx.Err() == nil {
		calendar, readError := s.readCalendar(ctx, payment.CurrentDay)
		if readError != nil {
			// An earlier request may have made the payments.
			return nil, dispatch.MarkUnknown(readError)
		}
		if calendar.Today != today {
			today = calendar.Today
			s.knownDay.Store(uint32(today))
			err = readPayments()
		}
	}
	if err == nil && len(statuses) == 0 {
		err = errors.New("the message has no transaction")
	}
	// Only a read of the business day could confirm the refusal of a date.
	if err != nil && hasDate && ctx.Err() != nil {
		err = errParsingEnded
	}
	if err != nil {
		return nil, newMessageError(err)
	}
	return statuses, nil
}

func (s *Server) readCalendar(ctx context.Context, date payment.Date) (payment.Result, error) {
	if err := waitForRateLimit(ctx, s.ReadLimit); err != nil {
		return payment.Result{}, err
	}
	_, calendar, err := s.orderDayRead(ctx, date)
	return calendar, err
}

// verifyCaller is confirmToken for an exchange, which a standby may have forwarded.
func (s *Server) verifyCaller(ctx context.Context, x *exchange) error {
	if err := s.Elector.WaitForRevocations(ctx); err != nil {
		return err
	}
	return x.attempt.VerifyCaller(ctx)
}

func (s *Server) executeDecisionMessage(ctx context.Context, x *exchange) ([]transactionStatus, error) {
	stated, err := readReferenceMessage(ctx, s, x, iso20022.ReadDecisions)
	if err != nil {
		return nil, err
	}
	if err := s.Elector.WaitForRecentRevocations(ctx); err != nil {
		return nil, err
	}
	if err := x.attempt.VerifyCaller(ctx); err != nil {
		return nil, err
	}
	decisions, err := s.resolveDecisions(ctx, stated)
	if err != nil {
		return nil, err
	}
	limits, err := x.getLimits()
	if err != nil {
		return nil, err
	}
	results, err := s.orderDecisions(ctx, x.attempt.TokenName, limits, decisions)
	if err != nil {
		return nil, err
	}
	statuses := make([]transactionStatus, len(results))
	for index := range results {
		var instruction payment.Instruction
		reservation := decisions[index].Reservation
		outcome := newDecisionOutcome(&results[index], reservation, &instruction)
		messageID := iso20022.FormatMessageID(s.Committee.ClusterID, api.Position{Sequence: protocol.Sequence(reservation.Sequence), Index: reservation.Index})
		statuses[index].outcome = iso20022.NewOutcome(&outcome)
		statuses[index].reported.Original = paymentfile.OriginalIDs{MessageID: messageID, MessageName: iso20022.IncomingTransferName}
		statuses[index].setIdentifiers(instruction.CopyTransfer())
	}
	return statuses, nil
}

// resolveDecisions refuses a status that describes another payment than the one at its position.
func (s *Server) resolveDecisions(ctx context.Context, stated []iso20022.Decision) ([]payment.Decision, error) {
	decisions := make([]payment.Decision, len(stated))
	for index := range stated {
		decisions[index] = stated[index].Decision
	}
	if err := s.Acceptance.FindTransfers(ctx, decisions); err != nil {
		return nil, convertChangeError(err)
	}
	for index := range decisions {
		if decisions[index].Transfer == nil {
			continue
		}
		reserved, err := iso20022.DecodeSavedPayment(decisions[index].Transfer, s.Keyring)
		if err == nil && stated[index].NeedsEntry(reserved) {
			reserved, err = s.describeReserved(ctx, decisions[index].Reservation)
		}
		if reserved == nil {
			return nil, cmp.Or(err, errors.New("the member's history lacks the reserved payment"))
		}
		reserved.Payee = int(s.Member)
		if err := stated[index].CheckTransfer(reserved, s.Currency); err != nil {
			return nil, newMessageError(err)
		}
	}
	return decisions, nil
}

// describeReserved returns nil if the member has no reserved payment at reservation.
func (s *Server) describeReserved(ctx context.Context, reservation payment.Position) (*iso20022.SavedPayment, error) {
	entry, err := s.Acceptance.FindReserved(ctx, reservation)
	if entry == nil {
		return nil, err
	}
	return s.describeEntry(entry)
}

// isDecisionMessage reports whether x holds a pacs.002.
func isDecisionMessage(x *exchange) bool {
	return x.request.URL.Path == api.ISO20022Path && iso20022.FindMessageKind(x.body) == iso20022.KindDecisions
}

// setIdentifiers reports the identifiers with which transfer was saved.
func (t *transactionStatus) setIdentifiers(transfer payment.Transfer) {
	original := &t.reported.Original
	original.TransactionID = cmp.Or(transfer.TransactionID, transfer.ID)
	original.EndToEndID = transfer.EndToEndID
	original.UETR = transfer.UETR
	// That of a return is a hash.
	if transfer.Purpose != payment.PurposeReturn {
		original.InstructionID = transfer.InstructionID
	}
}

// requireRepeat is row.RequireSavedID for the gateway. A predecessor must have saved the same content, since it may be another firm.
func (s *Server) requireRepeat(ctx context.Context, x *exchange, row *paymentfile.Payment) error {
	submitted := &transfers{payments: []api.Payment{row.ToAPI(s.Currency)}}
	if submitted.parseRows(s.Currency, false) != nil {
		return row.RepeatOnlyError
	}
	term, err := s.waitForTerm(ctx, x)
	if err != nil {
		return err
	}
	if isSaved, err := submitted.isSavedExactly(ctx, term, 0); isSaved || err != nil {
		return err
	}
	return row.RepeatOnlyError
}
