package statement

import (
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/api"
)

// maxOutputDelay is the time after which a partWriter writes less than bufferSize bytes, so that a slow statement
// makes progress that can be resumed.
const maxOutputDelay = 2 * time.Second

// partWriter buffers the parts of a statement, and writes only up to points from which it can be resumed. A short
// statement that fails therefore writes nothing.
type partWriter struct {
	*summary
	output    io.Writer
	buffer    []byte
	writeTime time.Time
	// writtenCursor continues what output has received. It is empty before the first write and after a failed one.
	writtenCursor string
}

func (w *partWriter) appendPart(write func(encoder) error) error {
	part, err := w.encodePart(write)
	w.buffer = append(w.buffer, part...)
	return err
}

// writeChunk adds formatted entries.
func (w *partWriter) writeChunk(formatted formattedChunk) error {
	if w.buffer = append(w.buffer, formatted.text...); len(w.buffer) < bufferSize && time.Since(w.writeTime) < maxOutputDelay {
		return nil
	}
	cursor := w.formatCursor(formatted.rest)
	if w.HasCursorLines {
		if err := w.appendPart(func(line encoder) error { return line.writeCursor(cursor) }); err != nil {
			return err
		}
	}
	return w.flushBuffer(cursor)
}

func (w *partWriter) flushBuffer(cursor string) error {
	w.writtenCursor = ""
	if _, err := w.output.Write(w.buffer); err != nil {
		return err
	}
	w.buffer, w.writeTime, w.writtenCursor = w.buffer[:0], time.Now(), cursor
	return nil
}

// describeFailure adds to cause the cursor that continues the output, if there is one.
func (w *partWriter) describeFailure(cause error) error {
	if w.writtenCursor == "" {
		return cause
	}
	return &api.IncompleteStatementError{Cursor: w.writtenCursor, Cause: cause}
}
