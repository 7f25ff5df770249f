package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/query/querytest"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// lastSequence lies beyond what the queues hold, and inside a range.
const lastSequence = 10*query.ScanRangeBlocks + 5

// newExporter returns an exporter of a replica that lacks block missing, and the rows of all blocks from 2.
// Queries take varying times, so ranges finish out of order.
func newExporter(t *testing.T, missing protocol.Sequence) (exporter *Exporter, rows []string) {
	key := signing.NewPrivateKey([32]byte{1})
	committee := fixture.NewCommittee(1)
	identity := &protocol.Identity{Committee: committee, Signer: key}
	chain, err := querytest.NewChain(identity, ledger.New(ledger.Config{MemberCount: 1, AccountCount: 2, Rules: ledger.Rules{IsTrial: true}}))
	if err != nil {
		t.Fatal(err)
	}
	appendRequest := func(kind protocol.RequestKind, number int, item []byte) {
		request := &protocol.Request{Kind: kind, Session: 1, Number: uint64(number), InstructionCount: 1, Payload: protocol.AppendItem(nil, item)}
		request.Sign(committee, key)
		chain.AppendBlock(request)
	}
	appendRequest(protocol.RequestOpen, 0, make([]byte, 16))
	debtor, creditor := payment.GenerateAccount(0, 1).ID, payment.GenerateAccount(1, 1).ID
	for number := 1; number < lastSequence; number++ {
		instruction, err := payment.AppendTransfer(nil, payment.Transfer{ID: fmt.Sprint("p", number), Debtor: debtor, Creditor: creditor, Amount: 1})
		if err != nil {
			t.Fatal(err)
		}
		appendRequest(protocol.RequestExecute, number, instruction)
		emptyColumns := strings.Repeat(",", len(paymentColumns)-slices.Index(paymentColumns, "date"))
		rows = append(rows, fmt.Sprintf("%d,0,0,p%d,%s,%s,0.01,settled,,,0,0,,payment%s\n", number+1, number, debtor, creditor, emptyColumns))
	}
	handler := queryserver.NewHandler(queryserver.HandlerConfig{
		Identity:        identity,
		Source:          querytest.View{Chain: chain, HasBlock: func(sequence protocol.Sequence) bool { return sequence != missing }},
		GetLastExecuted: func() (protocol.Sequence, bool) { return lastSequence, true },
	})
	transport := func(ctx context.Context, _ int, payload []byte) ([]byte, error) {
		answer, err := handler.HandleQuery(ctx, 0, payload)
		select {
		case <-time.After(time.Duration(len(answer)%7) * time.Millisecond):
			return answer, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &Exporter{
		Opener: payment.NoKeys{},
		Reader: query.NewReplicaReader(protocol.NewEpochs(committee), transport, 0), Currency: payment.Currency{Exponent: 2}, Timeout: time.Second,
		OrderBarrier: func(context.Context) (protocol.Sequence, error) { return lastSequence, nil },
	}, rows
}

func TestStaleReplicaExportsOnlyARangeThatItHasExecuted(t *testing.T) {
	for expected, barrierErr := range map[string]error{"the replica is stale": nil, "no quorum confirms": context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			exporter, rows := newExporter(t, 0)
			exporter.OrderBarrier = func(context.Context) (protocol.Sequence, error) { return lastSequence + 1, barrierErr }
			require.ErrorContains(t, exporter.WriteAccounts(t.Context(), io.Discard), expected)
			for _, selection := range []Selection{{}, {First: 3, Last: lastSequence + 1}} {
				require.ErrorContains(t, exporter.WritePayments(t.Context(), io.Discard, selection), expected)
			}
			var output strings.Builder
			require.NoError(t, exporter.WritePayments(t.Context(), &output, Selection{Last: lastSequence}))
			require.Equal(t, strings.HasSuffix(output.String(), strings.Join(rows, "")), true)
		})
	}
}

func TestPaymentsAreWrittenInOrderUpToAGap(t *testing.T) {
	const gap = 4*query.ScanRangeBlocks + 7
	for _, test := range []struct{ first, missing, last protocol.Sequence }{
		{2, 0, lastSequence}, {50, 0, lastSequence}, {lastSequence + 1, 0, lastSequence}, {2, gap, gap - 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			exporter, rows := newExporter(t, test.missing)
			var output strings.Builder
			err := exporter.WritePayments(t.Context(), &output, Selection{First: test.first})
			_, actual, _ := strings.Cut(output.String(), "\n")
			if expected := strings.Join(rows[test.first-2:test.last-1], ""); actual != expected || (err != nil) != (test.missing != 0) {
				t.Errorf("%+v: error %v and rows\n%s\nexpected\n%s", test, err, actual, expected)
			}
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestPaymentsStopAfterACancellationOrAWriteError(t *testing.T) {
	for _, expected := range []error{context.Canceled, io.ErrClosedPipe} {
		synctest.Test(t, func(t *testing.T) {
			exporter, _ := newExporter(t, 0)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			writeCount := 0
			err := exporter.WritePayments(ctx, writerFunc(func(data []byte) (int, error) {
				if writeCount++; writeCount == 3 && errors.Is(expected, io.ErrClosedPipe) {
					return 0, expected
				} else if writeCount == 3 {
					cancel()
				}
				return len(data), nil
			}), Selection{})
			if !errors.Is(err, expected) {
				t.Errorf("error = %v, expected %v", err, expected)
			}
		})
	}
}
