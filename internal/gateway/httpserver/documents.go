package httpserver

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// originalTimeout bounds the wait of a stream for the block of a return's original, which the replicas may have pruned.
	originalTimeout = 3 * time.Second
	// originalRetryDelay is the time after such a timeout during which the stream asks for no block up to that one,
	// and waits only shortOriginalTimeout for a later one, which is probably missing too.
	originalRetryDelay   = 30 * time.Second
	shortOriginalTimeout = 500 * time.Millisecond
)

// documentFormatter writes the documents of one stream. It is for one goroutine.
type documentFormatter struct {
	server  *Server
	history *savedPaymentReader
	// missingSequence is the latest block whose read has timed out. It applies until retryTime.
	missingSequence protocol.Sequence
	retryTime       time.Time
}

func (s *Server) newDocumentFormatter() *documentFormatter {
	return &documentFormatter{server: s, history: s.newSavedPaymentReader()}
}

// formatDocument returns api.OrderedPayment.Document.
func (f *documentFormatter) formatDocument(ctx context.Context, ordered *api.OrderedPayment) (string, error) {
	var original *payment.Transfer
	if ordered.Original != nil {
		original = f.findOriginal(ctx, ordered)
		if err := context.Cause(ctx); err != nil && original == nil {
			return "", err
		}
	}
	return iso20022.FormatIncoming(ordered, original, f.server.Committee.ClusterID, f.server.Currency)
}

// findOriginal returns the payment that returned pays back, or nil if the member's history does not supply it. A member that
// signs without a gateway can link a return to any position.
func (f *documentFormatter) findOriginal(ctx context.Context, returned *api.OrderedPayment) *payment.Transfer {
	link := returned.Original
	hasRecentTimeout := time.Now().Before(f.retryTime)
	isMissing := hasRecentTimeout && link.Sequence <= f.missingSequence
	if isMissing || link.Index == nil || link.Sequence > returned.Sequence {
		return nil
	}
	timeout := originalTimeout
	if hasRecentTimeout {
		timeout = shortOriginalTimeout
	}
	// A page must have time left for its response.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, max(time.Until(deadline)/2, shortOriginalTimeout))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	saved, _ := f.history.readPayment(ctx, payment.Position{Sequence: uint64(link.Sequence), Index: *link.Index}) // The document reports the failure.
	if saved != nil && saved.ID == link.ID {
		return &saved.Transfer
	}
	if ctx.Err() != nil {
		f.missingSequence = link.Sequence
		f.retryTime = time.Now().Add(originalRetryDelay)
	}
	return nil
}
