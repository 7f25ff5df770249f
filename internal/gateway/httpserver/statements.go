package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/payment"
)

var statementContentTypes = map[statement.Format]string{statement.FormatCSV: "text/csv; charset=utf-8", statement.FormatCamt053: "application/xml"}

var errStatementTimeout = errors.New("the replicas did not serve the first blocks of the statement within timeout_ms; they may be down, or the blocks offline")

// countingWriter counts the bytes that it passes to output.
type countingWriter struct {
	output      io.Writer
	beforeWrite func()
	size        int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	w.size += int64(len(data))
	return w.output.Write(data)
}

func (s *Server) parseStatementRequest(request *http.Request) (statement.Request, error) {
	parameters := request.URL.Query()
	if !parameters.Has("format") {
		parameters.Set("format", string(statement.FormatCSV))
	}
	format, formatError := statement.ParseFormat(parameters.Get("format"))
	date, dateError := statement.ParseDate(getPathValue(request, "date"))
	if err := cmp.Or(formatError, dateError); err != nil {
		return statement.Request{}, newInvalidError(err)
	}
	if parameters.Has("cursor") && parameters.Get("cursor") == "" {
		return statement.Request{}, newCursorError("cursor is empty, expected that of a statement")
	}
	isResumable, err := parseBoolean(parameters, "resumable")
	return statement.Request{
		Opener:  s.Keyring,
		Genesis: s.Committee, Currency: s.Currency, Member: s.Member, Date: date, Format: format, Cursor: parameters.Get("cursor"), HasCursorLines: isResumable,
	}, err
}

func (s *Server) getStatement(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	selected, err := s.parseStatementRequest(request)
	if err != nil {
		return err
	}
	if !s.statementSlots.TryAcquire(1) {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, fmt.Sprintf("%d statements are being written", maxStatements))
	}
	defer s.statementSlots.Release(1)
	var head statement.Head
	head.ReadLater = func(ctx context.Context) (statement.Head, error) {
		read, _, err := s.orderDayRead(ctx, payment.CurrentDay)
		if err == nil {
			head.Position, head.Result = api.Position{Sequence: read.Sequence, Index: read.Index}, read.Result
		}
		return head, err
	}
	if _, err = head.ReadLater(ctx); err != nil {
		return err
	}
	output := &download{writer: writer, caller: getCaller(ctx)}
	output.setDeadline(time.Time{})
	setContentType(writer, statementContentTypes[selected.Format])
	// The call's timeout applies until the first part is ready.
	writeContext, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	stopTimeout := context.AfterFunc(ctx, func() { cancel(errStatementTimeout) })
	writeStatement := func(output io.Writer) (int64, error) {
		counter := &countingWriter{output: output, beforeWrite: func() { stopTimeout() }}
		err := s.Statements.WriteStatement(writeContext, counter, selected, head)
		head.ReadLater = nil // A second pass must end where the first one did.
		if err != nil && counter.size == 0 && errors.Is(context.Cause(writeContext), errStatementTimeout) {
			err = errStatementTimeout
		}
		return counter.size, err
	}
	// nginx takes the reset of a TLS connection for its regular end, so only a stated size reveals a truncation.
	// Cursor lines depend on timing, and their caller reads the last line.
	if request.TLS != nil && !request.ProtoAtLeast(1, 1) && !selected.HasCursorLines {
		var size int64
		if size, err = writeStatement(io.Discard); err == nil {
			writer.Header().Set("Content-Length", strconv.FormatInt(size, 10))
		}
	}
	serveDownload(request, func() (isTruncated bool) {
		if err == nil {
			_, err = writeStatement(output)
		}
		if isTruncated = err != nil && output.hasBegun; isTruncated {
			// The cursor in err holds balances, which the log must not.
			s.Logger.Warn("statement aborted", "token", output.caller.TokenName, "path", request.URL.Path, "error", cmp.Or(errors.Unwrap(err), err))
		}
		return isTruncated
	})
	output.setDeadline(time.Now().Add(transferTimeout))
	switch {
	case errors.Is(err, statement.ErrUnknownDay):
		return newError(http.StatusNotFound, api.CodeNotFound, err.Error())
	case errors.Is(err, statement.ErrInvalidCursor):
		return newCursorError("%v", err)
	}
	return err
}
