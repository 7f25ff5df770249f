package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/gateway/submitter"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// applyFence wraps an endpoint that changes the ledger. It tells the submitter when the call began, and
// answers a call that a fence has refused.
func (s *server) applyFence(serve endpoint) endpoint {
	return func(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
		origin, marks, err := parseOrigin(request)
		if err != nil {
			return newInvalidError(err)
		}
		if origin.Token != nil && origin.BatchSequence != nil {
			ctx = context.WithValue(ctx, rowMarksKey{}, marks)
			request = request.WithContext(context.WithValue(request.Context(), rowMarksKey{}, marks))
		}
		var getCallKey func() refusedCallKey
		if origin.Token == nil {
			getCallKey = hashRequest(request)
		}
		origin.CheckCaller = getCaller(ctx).CheckToken
		if err = s.submitter.DeferToTokenIssuer(origin); err == nil {
			err = serve(submitter.WithOrigin(ctx, origin), writer, request.WithContext(submitter.WithOrigin(request.Context(), origin)))
		}
		if errors.Is(err, submitter.ErrCallerRevoked) {
			return refuseCaller(writer, err)
		}
		fenced, isFenced := errors.AsType[*submitter.FencedError](err)
		if getCallKey != nil {
			s.refusedCalls.recordAttempt(getCallKey(), isFenced)
		}
		if !isFenced {
			return err
		}
		if origin.Token != nil {
			if writer.Header().Set(api.FenceHeader, fenced.NextToken.String()); origin.BusinessDay != 0 {
				writer.Header().Set(api.BusinessDayHeader, origin.BusinessDay.String())
			}
			if origin.BatchSequence != nil {
				writer.Header().Set(api.BatchSequenceHeader, formatBatchSequence(origin, *marks))
			}
		} else {
			closeAfterSecondRefusal(writer, request)
		}
		message := fmt.Sprintf("this request was not accepted; send it again if it is still intended: %v", fenced)
		switch {
		case fenced.MayHaveExecuted:
			return newOutcomeUnknownError(fenced)
		case origin.Token != nil:
			return newError(http.StatusPreconditionFailed, api.CodeStaleFence, message)
		}
		return newError(http.StatusServiceUnavailable, api.CodeUnavailable, message)
	}
}

// formatBatchSequence returns the value of api.BatchSequenceHeader, without its trailing empty fields.
func formatBatchSequence(origin *submitter.Origin, marks rowMarks) string {
	encodeField := base64.RawURLEncoding.EncodeToString
	return strings.TrimRight(fmt.Sprintf("%d.%s.%s", *origin.BatchSequence, encodeField(marks), encodeField(origin.BatchPredecessors.Bytes())), ".")
}

func parsePredecessors(text string, predecessors *big.Int) error {
	bitmap, err := base64.RawURLEncoding.DecodeString(text)
	if predecessors.SetBytes(bitmap).BitLen() > protocol.MaxReplicas {
		return fmt.Errorf("the bitmap of predecessors has %d bits, expected at most %d", predecessors.BitLen(), protocol.MaxReplicas)
	}
	return err
}

func parseOrigin(request *http.Request) (*submitter.Origin, *rowMarks, error) {
	origin, marks := submitter.NewOrigin(request.Context(), getConnectionState(request.Context()).idleTime), new(rowMarks)
	if text := request.Header.Get(api.FenceHeader); text != "" {
		token, err := submitter.ParseFencingToken(text)
		if err != nil {
			return nil, nil, fmt.Errorf("header %s: %w", api.FenceHeader, err)
		}
		origin.Token = &token
	}
	if text := request.Header.Get(api.BusinessDayHeader); text != "" {
		var err error
		if origin.BusinessDay, err = payment.ParseDate(text); err != nil {
			return nil, nil, fmt.Errorf("header %s: %w", api.BusinessDayHeader, err)
		}
	}
	if text := request.Header.Get(api.BatchSequenceHeader); text != "" {
		sequenceText, suffix, _ := strings.Cut(text, ".")
		marksText, predecessorsText, _ := strings.Cut(suffix, ".")
		sequence, err := strconv.ParseUint(sequenceText, 10, 64)
		if err == nil {
			*marks, err = parseRowMarks(marksText)
		}
		if err == nil {
			err = parsePredecessors(predecessorsText, &origin.BatchPredecessors)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("header %s is %.40q, expected 0 or the value from a gateway's answer", api.BatchSequenceHeader, text)
		}
		origin.BatchSequence = new(protocol.Sequence(sequence))
	}
	return origin, marks, nil
}

// fenceEarlierAttempts precedes an answer with a new pin or new rowMarks. A late copy of an earlier attempt lacks them, so it
// could execute a refused row after later ones. The last row precedes no other.
func (s *server) fenceEarlierAttempts(ctx context.Context, payments []api.Payment, submissions []submission) error {
	var paymentIDs []string
	for index := range len(payments) - 1 {
		date, _ := payment.ParseDate(payments[index].Date) // parseSubmission has validated it.
		if _, isRefused := markedReasons[submissions[index].mark]; isRefused || submitter.IsAfterPinnedDay(ctx, date) {
			paymentIDs = append(paymentIDs, payments[index].ID)
		}
	}
	if _, err := s.submitter.FenceRefusedPayments(ctx, paymentIDs); err != nil {
		return newOutcomeUnknownError(err)
	}
	return nil
}

// fenceRefusals makes each refusal final: no earlier call executes such a row afterwards. A row that an earlier call
// has executed meanwhile gets that outcome. ReasonExpiredDate needs no fence, because its status is unknown.
func (s *server) fenceRefusals(ctx context.Context, payments []api.Payment, submissions []submission) error {
	var refused []*submission
	var paymentIDs []string
	for index := range submissions {
		if outcome := &submissions[index].outcome; outcome.State == submitter.StateRefused && outcome.Reason != payment.ReasonExpiredDate {
			refused, paymentIDs = append(refused, &submissions[index]), append(paymentIDs, payments[index].ID)
		}
	}
	if len(refused) == 0 {
		return nil
	}
	records, err := s.submitter.FenceRefusedPayments(ctx, paymentIDs)
	if err != nil {
		return newOutcomeUnknownError(err)
	}
	isReported := map[api.Position]bool{}
	for index := range submissions {
		if record := submissions[index].outcome.Record; record != nil {
			isReported[api.Position{Sequence: record.Sequence, Index: record.Index}] = true
		}
	}
	for index, record := range records {
		switch current := refused[index]; {
		case record == nil || isReported[api.Position{Sequence: record.Sequence, Index: record.Index}]:
		case current.Return == nil && payment.HasSameContent(record.Instruction, current.instruction), current.Return != nil && current.isEvidentRepeat(record):
			current.outcome = submitter.Outcome{State: submitter.StateRepeated, Record: record}
		}
	}
	return nil
}
