package export

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"strconv"

	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/pipeline"
	"mirova.example/viewsync/payment"
)

// accountQueueLength is the number of pages of accounts that are formatted ahead of the output.
const accountQueueLength = 6

var accountColumns = csvfile.AccountExportHeadings

// accountRecord is an account as a replica lists it.
type accountRecord struct {
	id      []byte
	member  protocol.MemberID
	balance int64
	status  payment.AccountStatus
}

func (r *accountRecord) Code(c *protocol.Codec) {
	c.Bytes(&r.id, payment.MaxAccountIDSize)
	protocol.Uint16(c, &r.member)
	protocol.Uint64(c, &r.balance)
	protocol.Uint8(c, &r.status)
}

// EncodeAccounts is the replica's side of WriteAccounts. Each record is valid until the next.
func EncodeAccounts(accounts iter.Seq[payment.Account]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var record accountRecord
		var encoded []byte
		for account := range accounts {
			record = accountRecord{append(record.id[:0], account.ID...), protocol.MemberID(account.Member), account.Balance, account.Status}
			encoded = protocol.Append(encoded[:0], &record)
			if !yield(encoded) {
				return
			}
		}
	}
}

// WriteAccounts writes every account as of one point in the order, with balances in minor units.
func (e *Exporter) WriteAccounts(ctx context.Context, output io.Writer) error {
	if _, err := e.waitForReplica(ctx); err != nil {
		return err
	}
	if _, err := e.waitForBarrier(ctx); err != nil {
		return err
	}
	memberNames, err := e.readMemberNames(ctx)
	if err != nil {
		return err
	}
	if err := writeHeader(output, accountColumns); err != nil {
		return err
	}
	formatPage := func(records [][]byte) ([]byte, error) { return formatAccounts(records, memberNames) }
	return pipeline.Map(ctx, accountQueueLength, e.Reader.ReadState, formatPage, func(text []byte) error {
		_, err := output.Write(text)
		return err
	})
}

func (e *Exporter) readMemberNames(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	participants, err := e.Reader.ListParticipants(ctx)
	return addParticipantNames(e.MemberNames, e.Reader.GetEpochs().Latest(), participants), err
}

// addParticipantNames returns a copy of memberNames that also has the name of each member of committee and of participants at its member number.
func addParticipantNames(memberNames []string, committee *protocol.Committee, participants []*protocol.Participant) []string {
	firstParticipant := int(committee.GetFirstParticipant())
	names := make([]string, firstParticipant+len(participants))
	copy(names, memberNames)
	// memberNames lacks a member that joined in an epoch which the directory has not stored.
	for id, member := range committee.Members {
		names[id] = cmp.Or(names[id], member.Name)
	}
	for index, participant := range participants {
		names[firstParticipant+index] = participant.Name
	}
	return names
}

func formatAccounts(records [][]byte, memberNames []string) ([]byte, error) {
	const typicalRowSize = 56
	buffer := bytes.NewBuffer(make([]byte, 0, typicalRowSize*len(records)))
	rows := csvfile.NewWriter(buffer)
	var record accountRecord
	for _, encoded := range records {
		if err := protocol.Decode(encoded, &record); err != nil {
			return nil, err
		}
		if err := writeAccount(rows, payment.Account{ID: string(record.id), Member: int(record.member), Balance: record.balance, Status: record.status}, memberNames); err != nil {
			return nil, err
		}
	}
	err := rows.Flush()
	return buffer.Bytes(), err
}

// writeAccount names the owner, so that a cluster whose members have other numbers refuses the row.
func writeAccount(rows *csvfile.Writer, account payment.Account, memberNames []string) error {
	if account.Member >= len(memberNames) || memberNames[account.Member] == "" {
		return fmt.Errorf("an account belongs to member %d, which was unknown when the export began; repeat the export", account.Member)
	}
	return rows.WriteRow(csvfile.EscapeAccountID(account.ID), strconv.Itoa(account.Member), strconv.FormatInt(account.Balance, 10), memberNames[account.Member], account.Status.String())
}
