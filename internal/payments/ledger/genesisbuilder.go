package ledger

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

// insertGroupSize is the number of accounts whose cache misses in the index overlap.
const insertGroupSize = 64

// GenesisBuilder checks opening accounts and writes them as a genesis file.
// Equal accounts in equal order give an equal file.
type GenesisBuilder struct {
	// IsVersion1 stores IBANs unchecked and as they are spelled, to reproduce the genesis file of a
	// cluster that started at protocol version 1.
	IsVersion1 bool

	ledger       *Ledger
	totalBalance int64
	totals       []MemberTotal
}

// MemberTotal sums the opening accounts of one member.
type MemberTotal struct {
	AccountCount int
	Balance      int64
}

// NewGenesisBuilder returns a builder without accounts.
func NewGenesisBuilder(memberCount int) *GenesisBuilder {
	return &GenesisBuilder{ledger: New(Config{MemberCount: memberCount}), totals: make([]MemberTotal, memberCount)}
}

// AddAccounts calls AddAccount for each of accounts until one fails, and overlaps
// their cache misses in the index.
func (builder *GenesisBuilder) AddAccounts(accounts []payment.Account) (addedCount int, err error) {
	index := &builder.ledger.table.index
	var addressBuffer [insertGroupSize]uintptr
	for group := range slices.Chunk(accounts, insertGroupSize) {
		for offset := range group {
			addressBuffer[offset] = index.getSlotAddress(index.hashID([]byte(group[offset].ID)))
		}
		memory.Prefetch(addressBuffer[:len(group)])
		for _, account := range group {
			if err := builder.AddAccount(account); err != nil {
				return addedCount, err
			}
			addedCount++
		}
	}
	return addedCount, nil
}

// AddAccount adds account, or returns a *payment.FieldError that names the
// field "account", "member", "balance" or "status".
func (builder *GenesisBuilder) AddAccount(account payment.Account) error {
	if !builder.IsVersion1 {
		if account.ID = payment.NormalizeAccountID(account.ID); payment.HasWrongCheckDigits(account.ID) {
			return &payment.FieldError{Field: "account", Problem: "is an IBAN with wrong check digits"}
		}
	}
	if err := payment.ValidateAccountID(account.ID); err != nil {
		return err
	}
	table, memberCount, id := &builder.ledger.table, builder.ledger.config.MemberCount, []byte(account.ID)
	_, exists := table.findAccount(id, table.index.hashID(id))
	switch {
	case exists:
		return &payment.FieldError{Field: "account", Problem: "is listed twice"}
	case table.accountCount == MaxGenesisAccounts:
		return &payment.FieldError{Field: "account", Problem: fmt.Sprintf("exceeds the limit of %d accounts", MaxGenesisAccounts)}
	case account.Member < 0 || account.Member >= memberCount:
		return &payment.FieldError{Field: "member", Problem: fmt.Sprintf("is %d, expected 0 to %d", account.Member, memberCount-1)}
	case account.Balance < 0:
		return &payment.FieldError{Field: "balance", Problem: "is negative"}
	case account.Balance > math.MaxInt64-builder.totalBalance:
		return &payment.FieldError{Field: "balance", Problem: "is too large: " + errTotalOverflow.Error()}
	case account.Status == payment.AccountClosed && account.Balance != 0:
		return &payment.FieldError{Field: "status", Problem: fmt.Sprintf("is closed, but the balance is %d, expected 0", account.Balance)}
	case account.Status != payment.AccountOpen:
		builder.ledger.openingStatuses.setStatus(table.accountCount, account.Status)
	}
	builder.totalBalance += account.Balance
	builder.totals[account.Member].AccountCount++
	builder.totals[account.Member].Balance += account.Balance
	table.appendAccount(id, account.Member, account.Balance)
	return nil
}

// ListTotals returns the total of each member.
func (builder *GenesisBuilder) ListTotals() []MemberTotal { return builder.totals }

// AssignBankCodes returns the member, or SeveralOwners, that each bank code will have under Rules.BankCodes.
func (builder *GenesisBuilder) AssignBankCodes(declared map[string]int) map[string]int {
	return builder.ledger.table.scanAccounts(declared).bankCodeOwners
}

// encodeStatusChunk returns the last chunk of the file with its size, or nil if every account is open.
func (builder *GenesisBuilder) encodeStatusChunk() []byte {
	statuses := &builder.ledger.openingStatuses
	if statuses.pages == nil {
		return nil
	}
	return appendList(nil, statuses.appendEncoding(nil, len(builder.ledger.table.balances)))
}

// GetFileSize returns the number of bytes that Write writes.
func (builder *GenesisBuilder) GetFileSize() int {
	accountCount := builder.ledger.table.accountCount
	header := appendHeader(nil, tableFormat, accountCount, make([]uint32, builder.ledger.config.MemberCount))
	return len(genesisMagic) + len(header) + countChunks(accountCount)*chunkPrefixSize + accountCount*(recordSize+balanceSize) + len(builder.encodeStatusChunk())
}

// Write writes the genesis file to output.
func (builder *GenesisBuilder) Write(output io.Writer) error {
	captured := builder.ledger.Capture()
	defer captured.Release()
	// bufio.Writer keeps its first error for Flush.
	writer := bufio.NewWriter(output)
	magic, statusChunk := genesisMagic, builder.encodeStatusChunk()
	if statusChunk != nil {
		magic = statusMagic
	}
	_, _ = writer.WriteString(magic)
	var chunk []byte
	for chunkIndex := range captured.ChunkCount() {
		chunk = captured.AppendChunk(chunk[:0], chunkIndex)
		_, _ = writer.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(chunk))))
		_, _ = writer.Write(chunk)
	}
	_, _ = writer.Write(statusChunk)
	return writer.Flush()
}
