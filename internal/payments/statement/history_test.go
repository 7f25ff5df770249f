package statement

import (
	"context"
	"encoding/csv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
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

const (
	memberCount, accountCount = 4, 8
	agentMember               = 3
)

var (
	startTime = time.Date(2027, 1, 8, 9, 30, 0, 0, time.UTC)
	firstDate = payment.GetDate(startTime)
	euro      = payment.Currency{Code: "EUR", Exponent: 2}
)

// history is one replica with the production ledger and query handler, and the index of each member.
type history struct {
	*querytest.Chain
	t          testing.TB
	identity   *protocol.Identity
	ledger     *ledger.Ledger
	reader     *query.Reader
	indexers   []*Indexer
	lastNumber [memberCount]uint64
	readCount  atomic.Int64
	// firstStored is the lowest block that the replica holds.
	firstStored atomic.Uint64
}

func newHistory(t testing.TB) *history {
	h := &history{
		t: t, identity: &protocol.Identity{Committee: fixture.NewCommittee(memberCount), Signer: signing.NewPrivateKey([32]byte{1})},
		ledger: ledger.New(ledger.Config{MemberCount: memberCount, AccountCount: accountCount, Rules: ledger.Rules{IsTrial: true, DuplicateWindowDays: 7}}),
	}
	var err error
	h.Chain, err = querytest.NewChain(h.identity, h.ledger)
	require.NoError(t, err)
	h.SetTime(startTime)
	handler := queryserver.NewHandler(queryserver.HandlerConfig{
		Identity: h.identity, QueryApplication: h.QueryApplication,
		Source: querytest.View{Chain: h.Chain, HasBlock: func(sequence protocol.Sequence) bool {
			h.readCount.Add(1)
			return uint64(sequence) >= h.firstStored.Load()
		}},
		GetLastExecuted: func() (protocol.Sequence, bool) { return h.GetLastSequence(), true },
	})
	h.reader = query.NewReplicaReader(protocol.NewEpochs(h.identity.Committee), func(ctx context.Context, _ int, payload []byte) ([]byte, error) {
		return handler.HandleQuery(ctx, 0, payload)
	}, 0).Reader
	for member := range memberCount {
		h.indexers = append(h.indexers, NewIndexer(h.newIndex(member)))
	}
	for member := range memberCount {
		h.appendRequest(member, &protocol.Request{Kind: protocol.RequestOpen, InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, 16))})
	}
	h.ledger.ApplyMotion(application.Context{Sequence: uint64(h.GetLastSequence()), Time: startTime}, application.Motion{"settlement-agent", "3"})
	return h
}

// newIndex returns an empty and writable index of member.
func (h *history) newIndex(member int) Index {
	directory := h.t.TempDir()
	index := Index{directory: filepath.Join(directory, indexDirectoryName), keyDirectory: directory, member: protocol.MemberID(member)}
	h.writeKey(index, "first key")
	return h.reopenIndex(index)
}

func (h *history) writeKey(index Index, key string) {
	require.NoError(h.t, os.WriteFile(filepath.Join(index.keyDirectory, config.GatewayKeyFileName), []byte(key), 0o600))
}

// reopenIndex returns index as another process opens it.
func (h *history) reopenIndex(index Index) Index {
	index.writer = &indexWriter{reportWrite: func(err error) {
		if err != nil {
			h.t.Error(err)
		}
	}}
	return index
}

func (h *history) getKey(member int) protocol.KeyID {
	return protocol.KeyID(slices.IndexFunc(h.identity.Committee.ClientKeys, func(key protocol.ClientKey) bool { return int(key.Member) == member }))
}

func (h *history) appendRequest(member int, request *protocol.Request) {
	request.Key, request.Session = h.getKey(member), 1
	request.Sign(h.identity.Committee, h.identity.Signer)
	h.AppendBlock(request)
	h.indexBlock(h.GetLastSequence(), h.indexers...)
}

func (h *history) indexBlock(sequence protocol.Sequence, indexers ...*Indexer) {
	block, err := querytest.View{Chain: h.Chain, HasBlock: func(protocol.Sequence) bool { return true }}.ReadExecutedBlock(h.t.Context(), sequence)
	require.NoError(h.t, err)
	for _, indexer := range indexers {
		indexer.AddBlock(&block.FullBlock, block.Results, nil)
		indexer.indexBlocks()
	}
}

// appendTransfers executes transfers of member in one block.
func (h *history) appendTransfers(member int, transfers ...payment.Transfer) {
	h.lastNumber[member]++
	request := &protocol.Request{Kind: protocol.RequestExecute, Number: h.lastNumber[member], Acknowledged: h.lastNumber[member] - 1}
	for _, transfer := range transfers {
		instruction, err := payment.AppendUnsealedTransfer(nil, transfer)
		require.NoError(h.t, err)
		request.Payload = protocol.AppendItem(request.Payload, instruction)
		request.InstructionCount++
	}
	h.appendRequest(member, request)
}

func getAccountID(index int) string { return payment.GenerateAccount(index, memberCount).ID }

func newTransfer(id string, debtor, creditor int, amount int64) payment.Transfer {
	return payment.Transfer{ID: id, Debtor: getAccountID(debtor), Creditor: getAccountID(creditor), Amount: amount}
}

func (h *history) readHead(member int) Head {
	answer := h.QueryApplication(h.getKey(member), payment.AppendReadDay(nil, payment.CurrentDay))
	return Head{Position: api.Position{Sequence: answer.Sequence + 1}, Result: answer.Data}
}

func (h *history) newSource(member int) *Source {
	return &Source{Reader: h.reader, Index: h.indexers[member].index, Timeout: time.Minute}
}

func (h *history) newRequest(member int, date payment.Date, format Format) Request {
	return Request{Genesis: h.identity.Committee, Currency: euro, Member: protocol.MemberID(member), Date: date, Format: format}
}

func (h *history) writeStatement(output io.Writer, member int, date payment.Date, format Format, head Head) error {
	return h.newSource(member).WriteStatement(h.t.Context(), output, h.newRequest(member, date, format), head)
}

func (h *history) readStatement(member int, date payment.Date, format Format) string {
	h.t.Helper()
	var output strings.Builder
	require.NoError(h.t, h.writeStatement(&output, member, date, format, h.readHead(member)))
	return output.String()
}

// selectColumns returns one line with the named fields for each row of a CSV statement.
func selectColumns(t testing.TB, text string, columns ...string) string {
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	require.NoError(t, err)
	var lines []string
	for _, row := range rows[1:] {
		var fields []string
		for _, column := range columns {
			fields = append(fields, row[slices.Index(rows[0], column)])
		}
		lines = append(lines, strings.Join(fields, ","))
	}
	return strings.Join(lines, "\n")
}
