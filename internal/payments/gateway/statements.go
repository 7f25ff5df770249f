package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/payments/gateway/access"
	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/payment"
)

var statementContentTypes = map[statement.Format]string{statement.FormatCSV: "text/csv; charset=utf-8", statement.FormatCamt053: "application/xml"}

func (s *server) getStatement(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	if !parameters.Has("format") {
		parameters.Set("format", string(statement.FormatCSV))
	}
	format, err := statement.ParseFormat(parameters.Get("format"))
	if err != nil {
		return newInvalidError(err)
	}
	date, err := statement.ParseDate(getPathValue(request, "date"))
	if err != nil {
		return newInvalidError(err)
	}
	if !s.statementSlots.TryAcquire(1) {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("%d statements are being written", maxStatements))
	}
	defer s.statementSlots.Release(1)
	read, _, err := s.orderDayRead(ctx, payment.CurrentDay)
	if err != nil {
		return err
	}
	output := &download{writer: writer, caller: getCaller(ctx)}
	output.setDeadline(time.Time{})
	setContentType(writer, statementContentTypes[format])
	err = s.statements.WriteStatement(request.Context(), output,
		statement.Request{Genesis: s.committee, Currency: s.currency, Member: s.member, Date: date, Format: format},
		statement.Head{Position: api.Position{Sequence: read.Sequence, Index: read.Index}, Result: read.Result})
	output.setDeadline(time.Now().Add(transferTimeout))
	switch {
	case errors.Is(err, statement.ErrUnknownDay):
		return newError(http.StatusNotFound, api.CodeNotFound, err.Error())
	case err != nil && output.hasBegun:
		s.logger.Warn("statement aborted", "token", output.caller.TokenName, "path", request.URL.Path, "error", err)
		panic(http.ErrAbortHandler) // The caller sees a truncated response.
	}
	return err
}

// download is an answer of any duration. Only its writes have a deadline, and it ends with the caller's token.
type download struct {
	writer   http.ResponseWriter
	caller   *access.Caller
	hasBegun bool
}

func (d *download) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(d.writer).SetWriteDeadline(deadline) // It fails only if the connection is closed.
}

func (d *download) Write(data []byte) (int, error) {
	if err := d.caller.CheckToken(); err != nil {
		return 0, err
	}
	d.hasBegun = true
	d.setDeadline(time.Now().Add(transferTimeout))
	defer d.setDeadline(time.Time{})
	return d.writer.Write(data)
}
