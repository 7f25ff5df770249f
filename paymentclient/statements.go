package paymentclient

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

const (
	// resumeTimeout is how long a statement that has begun is retried without progress. It exceeds the time in
	// which a replica rejoins.
	resumeTimeout = 15 * time.Second
	// maxSilence exceeds the time after which a working gateway gives up on the replicas.
	maxSilence = 45 * time.Second
	// maxPartSilence replaces maxSilence once a response has delivered a cursor. It leaves a part of resumeTimeout to other gateways.
	maxPartSilence = 8 * time.Second
	// maxLineSize and maxPartSize exceed any line of a statement, and the text between two cursors.
	maxLineSize = 64 << 10
	maxPartSize = 16 << 20
)

// errStatementCursorRefused may concern one gateway alone, since v0.5.0 refuses the cursor of a later release's CSV statement.
var errStatementCursorRefused = errors.New("the gateway cannot resume the statement")

// StatementFormat is one of the formats of docs/integrating/statements.md.
type StatementFormat string

// The formats of a statement.
const (
	StatementCSV     StatementFormat = "csv"
	StatementCamt053 StatementFormat = "camt.053"
)

// IncompleteStatementError means that the output holds only the beginning of a statement. Its field Cursor is for
// ResumeStatement.
type IncompleteStatementError = api.IncompleteStatementError

// WriteStatement streams the member's statement of a business day to output. date may be payment.CurrentDay.
// It returns nil only once the last line is written.
//
// It resumes an interrupted response by itself, at any gateway. After 15 seconds without progress it returns an
// *IncompleteStatementError. After any other error, discard the output.
func (c *Client) WriteStatement(ctx context.Context, output io.Writer, date payment.Date, format StatementFormat) error {
	return c.ResumeStatement(ctx, output, date, format, "")
}

// ResumeStatement is WriteStatement for the part after cursor, which is that of an *IncompleteStatementError.
func (c *Client) ResumeStatement(ctx context.Context, output io.Writer, date payment.Date, format StatementFormat, cursor string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	download := &statementDownload{output: output, date: date, format: format, cursor: cursor, progressTime: time.Now()}
	if cursor != "" {
		download.resumeTimer = time.AfterFunc(resumeTimeout, cancel)
	}
	defer download.recordProgress()
	err := api.Retry(ctx, func() error {
		err := c.fetchStatement(ctx, download)
		if download.outputError != nil {
			cancel()
		} else if err != nil && download.cursor != "" && download.resumeTimer == nil {
			download.resumeTimer = time.AfterFunc(resumeTimeout-time.Since(download.progressTime), cancel)
		}
		return err
	})
	if err == nil || download.cursor == "" || download.outputError != nil {
		return cmp.Or(download.outputError, err)
	}
	return &IncompleteStatementError{Cursor: download.cursor, Cause: fmt.Errorf("%w; last failure: %w", io.ErrUnexpectedEOF, err)}
}

// fetchStatement makes one attempt at the rest of download.
func (c *Client) fetchStatement(ctx context.Context, download *statementDownload) error {
	// A statement has no timeout, so a request that has one selects the gateway. Like a statement, it needs no paying gateway.
	if _, err := c.GetCurrentDay(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimer := time.AfterFunc(maxSilence, func() { cancel(errors.New("the gateway has stopped sending the statement")) })
	defer silenceTimer.Stop()
	return c.sendToSelectedGateway(func(gateway *api.Client) error {
		body, err := gateway.OpenDownload(ctx, download.getPath())
		if api.HasCode(err, api.CodeInvalidCursor) {
			return fmt.Errorf("%w: %w", errStatementCursorRefused, err)
		}
		if err != nil {
			return err
		}
		defer body.Close()
		return download.receiveResponse(body, silenceTimer)
	})
}

// statementDownload is one statement, across the responses that deliver it.
type statementDownload struct {
	output      io.Writer
	outputError error
	date        payment.Date
	format      StatementFormat
	// cursor selects what output lacks. It is empty if that is the whole statement.
	cursor string
	// resumeTimer runs from a failure until the next line arrives.
	resumeTimer *time.Timer
	// progressTime is when output last took a part, or when the download began.
	progressTime time.Time
}

func (d *statementDownload) getPath() string {
	dateText, parameters := d.date.String(), url.Values{"format": {string(d.format)}, "resumable": {"true"}}
	if d.date == payment.CurrentDay {
		dateText = "current"
	}
	if d.cursor != "" {
		parameters.Set("cursor", d.cursor)
	}
	return "/v1/statements/" + dateText + "?" + parameters.Encode()
}

func (d *statementDownload) recordProgress() {
	if d.resumeTimer != nil {
		d.resumeTimer.Stop()
		d.resumeTimer = nil
	}
}

// cutAnyPrefix returns line without the first of prefixes that it has.
func cutAnyPrefix(line []byte, prefixes ...string) (rest []byte, found bool) {
	for _, prefix := range prefixes {
		if rest, found = bytes.CutPrefix(line, []byte(prefix)); found {
			break
		}
	}
	return rest, found
}

// receiveResponse writes the lines of body once a cursor or the last line has followed them. The end of body proves
// nothing, because a proxy may have ended it.
func (d *statementDownload) receiveResponse(body io.Reader, silenceTimer *time.Timer) error {
	var part []byte
	for lines := bufio.NewReaderSize(body, maxLineSize); len(part) <= maxPartSize; {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return errors.New("the response ends before the last line of the statement")
		}
		if err != nil {
			return err
		}
		// On a slow link, one part can take longer than either timeout.
		if d.recordProgress(); d.cursor == "" {
			silenceTimer.Reset(maxSilence)
		} else {
			silenceTimer.Reset(maxPartSilence)
		}
		cursor, isCursor := cutAnyPrefix(line, api.StatementCursorRow, api.StatementCursorComment)
		_, isLast := cutAnyPrefix(line, api.StatementClosingRow, api.StatementProvisionalRow, api.StatementEndTags)
		if !isCursor {
			if part = append(part, line...); !isLast {
				continue
			}
		}
		silenceTimer.Stop() // A slow output is no silence of the gateway.
		if _, d.outputError = d.output.Write(part); d.outputError != nil || isLast {
			return d.outputError
		}
		d.cursor, part = string(bytes.TrimRight(cursor, ", ->\n")), part[:0]
		d.progressTime = time.Now()
		silenceTimer.Reset(maxPartSilence)
	}
	return fmt.Errorf("the response has no cursor within %d bytes", maxPartSize)
}
