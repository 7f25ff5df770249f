package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/gateway/submitter"
	"mirova.example/viewsync/payment"
)

// applyFence wraps an endpoint that submits payments or status changes. It tells the submitter when the call began, and
// answers a call that a fence has refused.
func applyFence(serve endpoint) endpoint {
	return func(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
		origin, err := parseOrigin(request)
		if err != nil {
			return newInvalidError(err)
		}
		err = serve(submitter.WithOrigin(ctx, origin), writer, request.WithContext(submitter.WithOrigin(request.Context(), origin)))
		fenced, isFenced := errors.AsType[*submitter.FencedError](err)
		if !isFenced {
			return err
		}
		if origin.Token != nil {
			if writer.Header().Set(api.FenceHeader, fenced.NextToken.String()); origin.BusinessDay != 0 {
				writer.Header().Set(api.BusinessDayHeader, origin.BusinessDay.String())
			}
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

func parseOrigin(request *http.Request) (*submitter.Origin, error) {
	origin := submitter.NewOrigin(request.Context())
	if text := request.Header.Get(api.FenceHeader); text != "" {
		token, err := submitter.ParseFencingToken(text)
		if err != nil {
			return nil, fmt.Errorf("header %s: %w", api.FenceHeader, err)
		}
		origin.Token = &token
	}
	if text := request.Header.Get(api.BusinessDayHeader); text != "" {
		var err error
		if origin.BusinessDay, err = payment.ParseDate(text); err != nil {
			return nil, fmt.Errorf("header %s: %w", api.BusinessDayHeader, err)
		}
	}
	return origin, nil
}

// fenceRefusals makes final each refusal that time or another payment can reverse: no earlier call executes such a row
// afterwards. A row that an earlier call has executed meanwhile gets that outcome.
func (s *server) fenceRefusals(ctx context.Context, payments []api.Payment, submissions []submission) error {
	var refused []*submission
	var paymentIDs []string
	for index := range submissions {
		switch submissions[index].outcome.Reason {
		case payment.ReasonFutureDate, payment.ReasonUnknownOriginal, payment.ReasonAmbiguousOriginal:
			refused, paymentIDs = append(refused, &submissions[index]), append(paymentIDs, payments[index].ID)
		}
	}
	if len(refused) == 0 {
		return nil
	}
	records, err := s.submitter.FenceAbsentPayments(ctx, paymentIDs)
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
